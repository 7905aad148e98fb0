package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.ticks.WindowsClaim;
import dev.millrace.cluster.view.Change;
import dev.millrace.engine.time.rules.Level8;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Bounds what voters remember in order to know a repeat: producers' numbers, and points of line protocol. Both can be forgotten with no
 * harm to a result, and a stopped query cannot go on. So they are in no share, and have only a part of what all other state leaves on every node.
 */
final class RepeatsRoom {
    private static final int MOST_HALVINGS = 6;

    /** So much is among a node's fixed costs. */
    private static final long FREE_PRODUCER_BYTES = 4 << 20;

    private final MemoryAccount memory;
    private final Supplier<List<WindowsClaim>> claims;

    /** Each may always have this much, which is a fiftieth of the heap and comes out of the collector's part. */
    private final long leastBytes;

    private final long mostProducerBytes;
    private final long mostPointBytes;

    RepeatsRoom(MemoryAccount memory, Supplier<List<WindowsClaim>> claims) {
        this.memory = memory;
        this.claims = claims;
        leastBytes = memory.heapBytes() / 50;
        mostProducerBytes = memory.heapBytes() / 10;
        mostPointBytes = memory.heapBytes() / 6;
    }

    /** Producers come first. The limits on points fall only once those really pass their room, and rise again when little is left. */
    void review(SequencerState state, Consumer<Decision> decisions) {
        long producerBytes = Math.max(0, state.producerBytes() - FREE_PRODUCER_BYTES);
        long pointBytes = state.pointBytes();
        int halvingsNow = state.view().pointHalvings();
        if (producerBytes <= leastBytes && pointBytes <= leastBytes && halvingsNow == 0) {
            return;
        }
        long spareBytes = spareBytes();
        long producersRoom = Math.min(mostProducerBytes, leastBytes + spareBytes);
        if (producerBytes > producersRoom) {
            decisions.accept(new Decision.TrimProducers((FREE_PRODUCER_BYTES + producersRoom) / 8 * 7));
        }
        spareBytes -= Math.max(0, Math.min(producerBytes, producersRoom) - leastBytes);
        long pointsRoom = Math.min(mostPointBytes, leastBytes + spareBytes);
        int step = pointBytes > pointsRoom ? 1 : pointBytes < pointsRoom / 4 ? -1 : 0;
        int halvings = Math.max(0, Math.min(MOST_HALVINGS, halvingsNow + step));
        if (halvings != halvingsNow && state.view().follows(Level8.REMEMBERED_POINTS_FIT_THE_MEMORY)) {
            decisions.accept(new Decision.Make(new Change.PointsLimited(halvings)));
        }
    }

    /** A node that has yet to report claims nothing. */
    private long spareBytes() {
        return claims.get().stream()
                .filter(claim -> claim.roomBytes() > 0)
                .mapToLong(WindowsClaim::spareForRepeats)
                .reduce(WindowsClaim.of(memory).spareForRepeats(), Math::min);
    }
}
