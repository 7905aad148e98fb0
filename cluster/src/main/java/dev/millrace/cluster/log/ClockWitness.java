package dev.millrace.cluster.log;

import dev.millrace.cluster.ticks.NodeReport.Testimony;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Stamps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What this node's rows say of the jumps in the cluster's time. The nodes cannot tell a shutdown from clocks that all came back fast, but
 * then no row is ever on time again.
 */
public final class ClockWitness {
    /** A stream with slow meters stays in doubt from one reading to the next. */
    private static final long DOUBT_MS = 15 * 60_000;

    private final ClusterView view;
    private final Set<Integer> onTime = new TreeSet<>();

    /** By stream, when a request last came that only the jump made late. */
    private final Map<Integer, Long> lateAt = new TreeMap<>();

    private @Nullable Gap jump;

    ClockWitness(ClusterView view) {
        this.view = view;
    }

    void onAccepted(int streamId, Stamps stamps, long acceptedAt, boolean hasLateRows) {
        Gap last = followJump();
        long jumpedMs = last == null || acceptedAt < last.to() ? 0 : view.unprovenJumpsMs(streamId);
        if (jumpedMs == 0 || onTime.contains(streamId)) {
            return;
        }
        stamps.behindClockMs(acceptedAt).ifPresent(behindMs -> {
            if (behindMs <= 0) {
                onTime.add(streamId);
                lateAt.remove(streamId);
            } else if (hasLateRows && behindMs <= jumpedMs) {
                lateAt.put(streamId, acceptedAt);
            }
        });
    }

    public Testimony testimony() {
        followJump();
        lateAt.values().removeIf(time -> view.time() - time > DOUBT_MS);
        onTime.removeIf(id -> view.unprovenJumpsMs(id) == 0);
        lateAt.keySet().removeIf(id -> view.unprovenJumpsMs(id) == 0);
        return new Testimony(List.copyOf(onTime), List.copyOf(lateAt.keySet()));
    }

    private @Nullable Gap followJump() {
        Gap last = view.running().lastSkip();
        if (!Objects.equals(last, jump)) {
            jump = last;
            onTime.clear();
            lateAt.clear();
        }
        return last;
    }
}
