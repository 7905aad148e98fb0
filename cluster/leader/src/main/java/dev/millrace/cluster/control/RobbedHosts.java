package dev.millrace.cluster.control;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Names the members whose hosts lose most time, which are then the last to be given producers. A request's home is the one hop that only its
 * client can race, and each second waits for its slowest request. See journal/the-way-in-on-real-hosts.md.
 */
final class RobbedHosts {
    /** A host that loses less is never named. */
    private static final long LEAST_PERCENT = 8;

    /** One that is named must become so much better than another to take its place, since producers then move. */
    private static final long MARGIN_PERCENT = 5;

    private static final long CHOICE_GAP_MS = 2 * StolenTime.SPAN_MS;

    private final ClusterView view;
    private final Reports reports;
    private long chosenAt;

    RobbedHosts(ClusterView view, Reports reports) {
        this.view = view;
        this.reports = reports;
    }

    /** Every node must have had time to tell the new one. */
    void onLeaderChanged() {
        chosenAt = view.time() + CHOICE_GAP_MS;
    }

    /** Call a few times a second. */
    void review(Consumer<Change> make) {
        if (view.time() - chosenAt < CHOICE_GAP_MS) {
            return;
        }
        List<Integer> robbed = view.avoidsRobbedHosts()
                ? worstOf(
                        view.topology().active().stream().filter(Member::up).toList(),
                        member -> reports.stolenPercent(member) + (view.isRobbed(member) ? MARGIN_PERCENT : 0))
                : List.of();
        if (!robbed.equals(view.robbed())) {
            chosenAt = view.time();
            make.accept(new Change.RobbedChanged(robbed));
        }
    }

    /** Half of a small cluster is left for the producers, and a quarter of a large one. */
    static List<Integer> worstOf(List<Member> members, ToLongFunction<Member> stolenPercent) {
        int kept = Math.min((members.size() + 1) / 2, Math.max(Topology.FIRST_POOL, members.size() / 4));
        return members.stream()
                .sorted(Comparator.comparingLong(stolenPercent))
                .skip(kept)
                .filter(member -> stolenPercent.applyAsLong(member) >= LEAST_PERCENT)
                .map(Member::id)
                .sorted()
                .toList();
    }
}
