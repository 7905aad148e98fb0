package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.LayoutCache;
import dev.millrace.cluster.view.Member;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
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
final class HolderChoice {
    /** A copy that has had no receipt for this long is taken for lost. */
    private static final long FORGET_AFTER_MS = 2_000;

    /** What a refusal counts as. */
    private static final long REFUSAL_MS = 400;

    private static final int VOTERS_THAT_SPARE_TWO = 5;
    private static final int COUNT = 8;
    private static final int FIRST_CHOICES_IN_RACK = 2;

    private final ClusterView view;
    private final Clock clock;
    private final PeerHealth health;

    /** By holder, when the receipt for each batch fell due, the oldest first. */
    private final Map<String, Long2LongLinkedOpenHashMap> owed = new HashMap<>();

    /** By the id of the node that chooses, which is known only once it has joined. */
    private final LayoutCache<Map<Integer, List<Member>>> nearest;

    HolderChoice(ClusterView view, Clock clock, PeerHealth health) {
        this.health = health;
        this.view = view;
        this.clock = clock;
        nearest = new LayoutCache<>(view, HashMap::new);
    }

    /** Whether a batch that these have synced may be acknowledged. */
    boolean areEnough(List<Member> holders) {
        return holders.size() >= syncsNeeded() && !view.topology().racks().wouldLose(holders);
    }

    /** Five voters go on without any two nodes, and could not if those two had the only copies of a batch. */
    static boolean awaitsThird(ClusterView view) {
        return view.voters().size() >= VOTERS_THAT_SPARE_TWO;
    }

    /** While a cluster is being founded, its first member is not alone: the other voters have yet to be admitted. */
    private int syncsNeeded() {
        return view.topology().active().size() == 1
                        && view.members().size() >= view.voters().size()
                ? 1
                : 2;
    }

    /**
     * The best neighbour that has not been tried, to hold a copy beside the given holders. It may be down.
     *
     * @param silent those that have not answered for this batch. Their whole racks may have failed
     */
    @Nullable
    Member pick(Member self, List<Member> holders, Collection<Member> tried, List<Member> silent) {
        Member best = null;
        int bestRank = -1;
        boolean needsNewRack = view.topology().racks().wouldLose(holders);
        for (Member member : nearest.get().computeIfAbsent(self.id(), id -> nearestTo(self))) {
            boolean isInNewRack = Placement.isInNewRack(member, holders);
            int rank = (needsNewRack && isInNewRack && member.up() ? 16 : 0)
                    + (isPrompt(member) ? 8 : 0)
                    + (member.up() ? 4 : 0)
                    + (Placement.isInNewRack(member, silent) ? 2 : 0)
                    + (isInNewRack ? 1 : 0);
            if (rank > bestRank && tried.stream().noneMatch(other -> other.id() == member.id())) {
                best = member;
                bestRank = rank;
            }
        }
        return best;
    }

    /** A large batch is given {@code extraMs} longer. */
    void onSent(Member holder, BatchId id, long extraMs) {
        owed.computeIfAbsent(holder.address(), unused -> new Long2LongLinkedOpenHashMap())
                .put(id.number(), clock.steadyMs() + extraMs);
        reviewDebts(holder);
    }

    void onVerdict(String holder, BatchId id, Copy.Verdict verdict) {
        Long2LongLinkedOpenHashMap debts = owed.get(holder);
        if (debts != null && debts.containsKey(id.number())) {
            long tookMs = Math.max(0, clock.steadyMs() - debts.remove(id.number()));
            health.onAnswered(holder, verdict == Copy.Verdict.SYNCED ? tookMs : Math.max(tookMs, REFUSAL_MS));
        }
    }

    boolean isPrompt(Member member) {
        reviewDebts(member);
        return member.up() && !view.isDegraded(member) && health.isPrompt(member.address());
    }

    private void reviewDebts(Member holder) {
        Long2LongLinkedOpenHashMap debts = owed.get(holder.address());
        while (debts != null && !debts.isEmpty()) {
            long owedMs = clock.steadyMs() - debts.get(debts.firstLongKey());
            if (owedMs > health.patienceMs()) {
                health.suspect(holder.address());
            }
            if (owedMs <= FORGET_AFTER_MS) {
                return;
            }
            debts.removeFirstLong();
        }
    }

    /** The next active members on the ring: those that are up before those that are not, and from many racks. */
    private List<Member> nearestTo(Member self) {
        List<Member> ring = new ArrayList<>(view.members());
        Collections.rotate(ring, -self.id());
        ring.removeIf(member -> !member.isActive());
        ring.removeIf(member -> member.id() == self.id());
        Map<String, Integer> countByRack = new HashMap<>();
        Stream<Member> firstChoices = ring.stream()
                .filter(member ->
                        member.up() && countByRack.merge(member.rack(), 1, Integer::sum) <= FIRST_CHOICES_IN_RACK);
        return Stream.of(firstChoices, ring.stream().filter(Member::up), ring.stream())
                .flatMap(Function.identity())
                .distinct()
                .limit(COUNT)
                .toList();
    }
}
