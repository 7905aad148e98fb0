package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.engine.Lane;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Cheap forks of one stream spend most of their folding on reading it, so several share a pass over each live batch. Such a <em>convoy</em> is one
 * more {@link Family}, with a partition for each. It decides nothing: its members keep their own for reruns, and go back to those if it overflows or
 * turns costly. Nobody is told of it, since a partial means the same from any graph.
 */
final class Convoys {
    private static final long REVIEW_MS = 2000;
    private static final long APART_MS = 30_000;
    private static final int FEWEST_MEMBERS = 4;

    /** When one member's queries change, all ask again for the open epoch. */
    private static final int MOST_MEMBERS = 16;

    /** In units of about a nanosecond, as for the founding shards' folds. */
    private static final long CHEAP_FOR_A_ROW = 20;

    /** A convoy has one thread, and should need at most half of it. */
    private static final long MOST_WORK_IN_A_MS = 500_000;

    private record Route(int streamId, Lane lane) {}

    private static final class Muster {
        final List<Family> members = new ArrayList<>();
        long work;
    }

    private final FoldContext node;
    private final Consumer<LanePartial> output;
    private final Consumer<Family> onEnded;
    private final Map<Family, List<Family>> membersByConvoy = new LinkedHashMap<>();

    /** Only looked up, as is the next. */
    private final Map<Family, Family> convoyByMember = new HashMap<>();

    private final Map<Family, Long> apartUntilMs = new HashMap<>();
    private long reviewedAtMs;

    /** {@code onEnded} must cancel the convoy. */
    Convoys(FoldContext node, Consumer<LanePartial> output, Consumer<Family> onEnded) {
        this.node = node;
        this.output = output;
        this.onEnded = onEnded;
        reviewedAtMs = nowMs();
    }

    Collection<Family> all() {
        return membersByConvoy.keySet();
    }

    @Nullable
    Family of(Family member) {
        return convoyByMember.get(member);
    }

    /** A convoy that cannot take the batches leaves them to its members. */
    void offer(SharedBatches batches, Collection<Family> families) {
        review(families);
        membersByConvoy.forEach((convoy, members) -> {
            if (!members.stream().allMatch(Family::isBehind) && !convoy.offer(batches)) {
                members.forEach(member -> member.offer(batches));
            }
        });
        families.stream().filter(family -> of(family) == null).forEach(family -> family.offer(batches));
    }

    void onGone(Family family) {
        apartUntilMs.remove(family);
        Family convoy = of(family);
        if (convoy != null) {
            end(convoy);
        }
    }

    private void review(Collection<Family> families) {
        long spanMs = nowMs() - reviewedAtMs;
        boolean isDue = spanMs >= REVIEW_MS;
        for (Family convoy : all().isEmpty() ? List.<Family>of() : List.copyOf(all())) {
            if (convoy.hasFailed() || (isDue && isCostly(convoy, spanMs))) {
                end(convoy).forEach(member -> apartUntilMs.put(member, nowMs() + APART_MS));
            }
        }
        if (isDue) {
            reviewedAtMs = nowMs();
            form(families, spanMs);
        }
    }

    private boolean isCostly(Family convoy, long spanMs) {
        Family.Toil toil = convoy.takeToil();
        int members = Objects.requireNonNull(membersByConvoy.get(convoy)).size();
        return toil.work() > Math.min(members * CHEAP_FOR_A_ROW * toil.rows(), spanMs * MOST_WORK_IN_A_MS);
    }

    private void form(Collection<Family> families, long spanMs) {
        Map<Route, Muster> musters = new LinkedHashMap<>();
        for (Family family : families) {
            Family.Toil toil = family.takeToil();
            if (toil.rows() > 0
                    && toil.work() <= CHEAP_FOR_A_ROW * toil.rows()
                    && of(family) == null
                    && apartUntilMs.getOrDefault(family, Long.MIN_VALUE) <= nowMs()
                    && family.mayShareAPass()) {
                Route route = new Route(family.streamId(), family.shard().lane());
                Muster muster = musters.computeIfAbsent(route, absent -> new Muster());
                if (muster.members.size() == MOST_MEMBERS || muster.work + toil.work() > spanMs * MOST_WORK_IN_A_MS) {
                    begin(muster);
                    muster = new Muster();
                    musters.put(route, muster);
                }
                muster.members.add(family);
                muster.work += toil.work();
            }
        }
        musters.values().forEach(this::begin);
    }

    private void begin(Muster muster) {
        if (muster.members.size() >= FEWEST_MEMBERS) {
            Family convoy = Family.convoyOf(node, muster.members, output);
            membersByConvoy.put(convoy, muster.members);
            muster.members.forEach(member -> convoyByMember.put(member, convoy));
        }
    }

    /** Gives its members. */
    private List<Family> end(Family convoy) {
        List<Family> members = Objects.requireNonNull(membersByConvoy.remove(convoy));
        members.forEach(convoyByMember::remove);
        onEnded.accept(convoy);
        return members;
    }

    private long nowMs() {
        return node.environment().clock().steadyMs();
    }
}
