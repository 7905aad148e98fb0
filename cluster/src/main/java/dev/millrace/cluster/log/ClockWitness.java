package dev.millrace.cluster.log;

import dev.millrace.cluster.ticks.NodeReport.Testimony;
import dev.millrace.cluster.view.ClockDoubt;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.engine.time.Stamps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What this node's rows say of the cluster's time. The nodes cannot tell a shutdown from clocks that all came back fast, nor that a new
 * cluster's are fast. But then no row is ever on time.
 */
public final class ClockWitness {
    /** A stream with slow meters stays in doubt from one reading to the next. */
    private static final long DOUBT_MS = 15 * 60_000;

    /** With no jump to explain them, late rows are live if their stamps keep pace with the clock for this long, within a fifth. */
    private static final long PACED_MS = 5_000;

    private static final int PACED_REQUESTS = 3;

    /** Late requests since one that came at this time, and was so far behind. */
    private record LateRun(long since, long behindMs, long requests) {}

    private final ClusterView view;
    private final ClockDoubt doubt;
    private final Set<Integer> onTime = new TreeSet<>();

    /** By stream, when a request last came that a fast clock would explain. */
    private final Map<Integer, Long> lateAt = new TreeMap<>();

    private final Map<Integer, LateRun> lateRuns = new TreeMap<>();
    private long jumpedTo;

    ClockWitness(ClusterView view) {
        this.view = view;
        doubt = new ClockDoubt(view);
    }

    void onAccepted(int streamId, Stamps stamps, long acceptedAt, boolean hasLateRows) {
        followJump();
        if (acceptedAt < jumpedTo || !doubt.isAbout(streamId) || onTime.contains(streamId)) {
            return;
        }
        stamps.behindClockMs(acceptedAt).ifPresent(behindMs -> {
            if (behindMs <= 0) {
                onTime.add(streamId);
                lateAt.remove(streamId);
            } else if (hasLateRows
                    && (keepsPace(streamId, acceptedAt, behindMs) || behindMs <= doubt.unprovenJumpsMs(streamId))) {
                lateAt.put(streamId, acceptedAt);
            }
        });
    }

    /** History runs faster than the clock, and a straggler comes alone. */
    private boolean keepsPace(int streamId, long acceptedAt, long behindMs) {
        LateRun fresh = new LateRun(acceptedAt, behindMs, 1);
        LateRun run = lateRuns.merge(
                streamId,
                fresh,
                (old, same) -> acceptedAt - old.since >= PACED_MS
                                && Math.abs(behindMs - old.behindMs) > (acceptedAt - old.since) / 5
                        ? fresh
                        : new LateRun(old.since, old.behindMs, old.requests + 1));
        return acceptedAt - run.since >= PACED_MS && run.requests >= PACED_REQUESTS;
    }

    public Testimony testimony() {
        followJump();
        lateAt.values().removeIf(time -> view.time() - time > DOUBT_MS);
        List.of(onTime, lateAt.keySet(), lateRuns.keySet()).forEach(ids -> ids.removeIf(id -> !doubt.isAbout(id)));
        return new Testimony(view.time(), List.copyOf(onTime), List.copyOf(lateAt.keySet()));
    }

    private void followJump() {
        if (doubt.lastJumpedTo() != jumpedTo) {
            jumpedTo = doubt.lastJumpedTo();
            onTime.clear();
            lateAt.clear();
            lateRuns.clear();
        }
    }
}
