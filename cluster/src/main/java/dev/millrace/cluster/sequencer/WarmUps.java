package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Says which owners subscribers should not wait for. One that has just come back is slow for some time after it has
 * caught up, while its code is compiled. Closing windows in a later turn does that at no cost to anyone.
 */
final class WarmUps {
    private static final long WARM_UP_MS = 20_000;

    private final ClusterView view;
    private final Reports reports;
    private final Map<Integer, Long> warmFromById = new HashMap<>();

    WarmUps(ClusterView view, Reports reports) {
        this.view = view;
        this.reports = reports;
    }

    void review(Consumer<Change> make) {
        List<Integer> warming = view.roles().active().stream()
                .filter(member -> view.roles().isOwner(member) && isWarming(member))
                .map(Member::id)
                .toList();
        warmFromById.keySet().retainAll(warming);
        if (!warming.equals(view.warming())) {
            make.accept(new Change.WarmingChanged(warming));
        }
    }

    /** A new leader starts the wait again for those that the last one named. */
    private boolean isWarming(Member member) {
        NodeReport report = reports.of(member);
        boolean behind = !member.up() || (report != null && !report.health().ready());
        if (behind || (view.warming().contains(member.id()) && !warmFromById.containsKey(member.id()))) {
            warmFromById.put(member.id(), view.time() + WARM_UP_MS);
        }
        return view.time() < warmFromById.getOrDefault(member.id(), 0L);
    }
}
