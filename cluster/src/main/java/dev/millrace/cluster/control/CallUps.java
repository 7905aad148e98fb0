package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.sequencer.Decision;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts reserves to work: one for each working node that has gone, and a quarter more while the working nodes' cores are
 * full. A reserve is summoned first, and becomes active only once it has the view, so that nothing waits for it.
 */
public final class CallUps {
    /** Longer than a restart. */
    private static final long REPLACE_AFTER_MS = 10_000;

    private static final long MEASURE_OVER_MS = 3000;

    /** Nodes that share a machine cannot all get this much, so a full machine is not given still more processes. */
    private static final double FULL_SHARE_OF_CORES = 0.8;

    private static final int NODES_PER_NEWCOMER = 4;

    /** Tells a reserve to fetch the view. */
    public record Summons() {}

    private final ClusterView view;
    private final Reports reports;
    private final Messenger messenger;
    private Map<Integer, NodeReport> earlier = Map.of();
    private long measuredAt;
    private long wantedForLoad;

    CallUps(ClusterView view, Reports reports, Messenger messenger) {
        this.view = view;
        this.reports = reports;
        this.messenger = messenger;
    }

    /** Call a few times a second. */
    void review(Consumer<Decision> decide) {
        measure();
        wanted().forEach(reserve -> {
            NodeReport report = reports.of(reserve);
            if (report != null && report.service() == NodeReport.Service.AWAKE) {
                decide.accept(new Decision.CallUp(reserve.id()));
            } else {
                messenger.send(reserve.address(), new Summons());
            }
        });
    }

    /** Whether no reserve is about to be called up. */
    boolean isSettled() {
        return wanted().isEmpty();
    }

    private List<Member> wanted() {
        long regulars =
                view.members().stream().filter(member -> !member.reservist()).count();
        long lacking = Math.max(regulars, wantedForLoad) - working().size();
        return view.members().stream()
                .filter(member -> member.isReserve() && member.up())
                .limit(Math.max(0, lacking))
                .toList();
    }

    private List<Member> working() {
        return view.roles().active().stream()
                .filter(member -> reports.silenceMs(member.address()) < REPLACE_AFTER_MS)
                .toList();
    }

    private void measure() {
        if (view.time() - measuredAt < MEASURE_OVER_MS) {
            return;
        }
        measuredAt = view.time();
        List<Member> working = working();
        Map<Integer, NodeReport> latest = new HashMap<>();
        int full = 0;
        for (Member member : working) {
            NodeReport now = reports.of(member);
            if (now != null) {
                latest.put(member.id(), now);
                full += isFull(earlier.get(member.id()), now) ? 1 : 0;
            }
        }
        earlier = latest;
        wantedForLoad = 2 * full > working.size() ? working.size() + 1L + working.size() / NODES_PER_NEWCOMER : 0;
    }

    private static boolean isFull(@Nullable NodeReport before, NodeReport now) {
        return before != null
                && now.health().cpuMs() - before.health().cpuMs()
                        > FULL_SHARE_OF_CORES * now.cores() * Math.max(1, now.wallMs() - before.wallMs());
    }
}
