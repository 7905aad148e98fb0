package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.Member;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * How much this node delays whatever passes through it, for the leader to compare with the others. A node that is short of
 * CPU, or has a slow link or disk, may have no backlog to show for it.
 *
 * <p>For each report it sets a timer, and then probes one of its next few peers in turn. The time from when the timer was due
 * takes in its loop and its link both ways. So few samples would mostly miss the pauses of a host that loses time, which are measured apart.
 */
public final class SlownessMeter {
    /** A timer is set while the node runs. If it were short, or always the same, it could miss every pause of a node that is throttled. */
    private static final long[] TIMERS_MS = {23, 47, 71, 97};

    private static final long LEAST_GAP_MS = 100;
    private static final long PROBE_WITHIN_MS = 2000;
    private static final int PEERS = 4;

    /** Syncs vary more than round trips, and hold up less, since two holders of three are enough. */
    private static final int SYNC_DISCOUNT = 4;

    private final Environment environment;
    private final Messenger messenger;
    private final Ticks ticks;
    private final LongSupplier syncMs;
    private final LongSupplier waitMs;
    private final long[] samplesMs = new long[PEERS];
    private int turn;
    private long nextSampleAtMs = Long.MIN_VALUE;

    public SlownessMeter(
            Environment environment, Messenger messenger, Ticks ticks, LongSupplier syncMs, LongSupplier waitMs) {
        this.environment = environment;
        this.messenger = messenger;
        this.ticks = ticks;
        this.syncMs = syncMs;
        this.waitMs = waitMs;
    }

    /** Begins the next sample, and gives the second best of the last four: neither a slow peer nor one pause moves it. */
    public long measureMs() {
        long nowMs = environment.clock().steadyMs();
        Member self = ticks.self();
        if (self != null && self.isActive() && nowMs >= nextSampleAtMs) {
            nextSampleAtMs = nowMs + LEAST_GAP_MS;
            long timerMs = TIMERS_MS[turn];
            environment.loop().schedule(timerMs, () -> sample(self, nowMs + timerMs));
        }
        long[] sorted = samplesMs.clone();
        Arrays.sort(sorted);
        return Math.max(Math.max(sorted[1], waitMs.getAsLong()), syncMs.getAsLong() / SYNC_DISCOUNT);
    }

    private void sample(Member self, long dueAtMs) {
        List<Member> members = ticks.view().members();
        int slot = turn++ % PEERS;
        turn %= PEERS;
        Member peer = self;
        for (int passed = 0, step = 1; passed <= slot && step < PEERS * members.size(); step++) {
            Member next = members.get((self.id() + step) % members.size());
            if (next.id() != self.id() && next.isAvailable()) {
                peer = next;
                passed++;
            }
        }
        messenger.probe(
                peer.address(),
                PROBE_WITHIN_MS,
                () -> samplesMs[slot] = environment.clock().steadyMs() - dueAtMs,
                () -> {});
    }
}
