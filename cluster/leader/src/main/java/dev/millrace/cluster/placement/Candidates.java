package dev.millrace.cluster.placement;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ranks nodes for a seat in a group whose members should not fail together: a shard's replicas, or the voters. */
public final class Candidates {
    /** Longer than a restart, after which a node catches up faster than a new one could. */
    public static final long REPLACE_AFTER_MS = 20_000;

    private Candidates() {}

    public static @Nullable Member best(
            ClusterView view, List<Member> beside, List<Member> excluded, Comparator<Member> byLoad) {
        // The leader does this for every shard a few times a second, over all the members.
        Member best = null;
        long bestRackmates = Long.MAX_VALUE;
        for (Member member : view.topology().active()) {
            boolean isLessLoaded = best == null || byLoad.compare(member, best) < 0;
            if (member.up()
                    && (isLessLoaded || bestRackmates > 0)
                    && excluded.stream().noneMatch(other -> other.id() == member.id())) {
                long rackmates = rackmates(member, beside);
                if (rackmates < bestRackmates || (rackmates == bestRackmates && isLessLoaded)) {
                    best = member;
                    bestRackmates = rackmates;
                }
            }
        }
        return best;
    }

    /** Of equals it takes the first, so that a newcomer is not the one to go. */
    public static Member worst(List<Member> group, Evidence evidence, Comparator<Member> byLoad) {
        return Collections.max(
                group,
                Comparator.<Member, Boolean>comparing(member -> isUnfit(member, evidence))
                        .thenComparingLong(member -> rackmates(member, group))
                        .thenComparing(byLoad));
    }

    /** Whether the exchange mends the group, or else does it no harm and spreads the load. */
    public static boolean isBetter(
            Member added, Member leaving, List<Member> staying, Evidence evidence, boolean muchLessLoaded) {
        long gain = rackmates(leaving, staying) - rackmates(added, staying);
        return isUnfit(leaving, evidence) || gain > 0 || (gain == 0 && muchLessLoaded);
    }

    /** If not, only its load can speak against its seat, which spares a search of all members. */
    public static boolean needsMending(Member member, List<Member> group, Evidence evidence) {
        return isUnfit(member, evidence) || rackmates(member, group) > 0;
    }

    static boolean isUnfit(Member member, Evidence evidence) {
        return !member.isActive() || evidence.silenceMs(member.address()) > REPLACE_AFTER_MS;
    }

    private static long rackmates(Member member, List<Member> group) {
        long count = 0;
        for (Member other : group) {
            count += other.id() != member.id() && other.rack().equals(member.rack()) ? 1 : 0;
        }
        return count;
    }
}
