package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The few members that this node sends its batches to, so that its connections do not grow with the cluster. */
final class Neighbours {
    /** A holder that owes an answer for this long is passed over. */
    static final long SLOW_MS = 100;

    private static final long RETRY_SLOW_MS = 2_000;
    private static final int COUNT = 8;
    private static final int FIRST_CHOICES_IN_RACK = 2;

    private final ClusterView view;
    private final Clock clock;
    private final Map<Integer, Long> owesSinceMs = new HashMap<>();
    private List<Member> nearest = List.of();
    private int activeCount;
    private long layoutVersion = -1;

    Neighbours(ClusterView view, Clock clock) {
        this.view = view;
        this.clock = clock;
    }

    /** While a cluster is being founded, its first member is not alone: the other voters have yet to be admitted. */
    int syncsNeeded(Member self) {
        refresh(self);
        return activeCount == 1 && view.members().size() >= view.voters().size() ? 1 : 2;
    }

    /** The best neighbour that has not been tried, to hold a copy beside the given holders. It may be down. */
    @Nullable
    Member pick(Member self, Collection<Member> holders, Collection<Member> tried) {
        refresh(self);
        Member best = null;
        int bestRank = -1;
        for (Member member : nearest) {
            int rank = (isPrompt(member) ? 4 : 0)
                    + (member.up() ? 2 : 0)
                    + (Placement.isInNewRack(member, holders) ? 1 : 0);
            if (rank > bestRank && tried.stream().noneMatch(other -> other.id() == member.id())) {
                best = member;
                bestRank = rank;
            }
        }
        return best;
    }

    void onSent(Member member) {
        long nowMs = clock.steadyMs();
        owesSinceMs.merge(member.id(), nowMs, (sinceMs, unused) -> nowMs - sinceMs > RETRY_SLOW_MS ? nowMs : sinceMs);
    }

    void onVerdict(Member member, Copy.Verdict verdict) {
        if (verdict == Copy.Verdict.SYNCED) {
            owesSinceMs.remove(member.id());
        } else {
            owesSinceMs.put(member.id(), clock.steadyMs() - SLOW_MS);
        }
    }

    private boolean isPrompt(Member member) {
        Long sinceMs = owesSinceMs.get(member.id());
        long owedMs = sinceMs == null ? 0 : clock.steadyMs() - sinceMs;
        return member.up() && !view.isStraggler(member) && (owedMs < SLOW_MS || owedMs > RETRY_SLOW_MS);
    }

    /** The next active members on the ring: those that are up before those that are not, and from many racks. */
    private void refresh(Member self) {
        if (layoutVersion == view.layoutVersion()) {
            return;
        }
        layoutVersion = view.layoutVersion();
        List<Member> ring = new ArrayList<>(view.members());
        Collections.rotate(ring, -self.id());
        ring.removeIf(member -> !member.isActive());
        activeCount = ring.size();
        ring.removeIf(member -> member.id() == self.id());
        Map<String, Integer> countByRack = new HashMap<>();
        Stream<Member> firstChoices = ring.stream()
                .filter(member ->
                        member.up() && countByRack.merge(member.rack(), 1, Integer::sum) <= FIRST_CHOICES_IN_RACK);
        nearest = Stream.of(firstChoices, ring.stream().filter(Member::up), ring.stream())
                .flatMap(Function.identity())
                .distinct()
                .limit(COUNT)
                .toList();
    }
}
