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
 * Bounds what voters remember in order to know a repeat. It is in no share, so that no writer can stop a query.
 *
 * <p>A new point of line protocol may be rejected once too few are remembered, so their room goes by the heap alone. A producer that has lost its
 * numbers is only refused a repeat, so beyond a floor those have what the points and all state leave on every node.
 */
final class RepeatsRoom {
    private static final int MOST_HALVINGS = 6;

    private static final long MOST_FREE_PRODUCER_BYTES = 4 << 20;

    private final MemoryAccount memory;
    private final Supplier<List<WindowsClaim>> claims;

    /** So much is among a node's fixed costs. */
    private final long freeProducerBytes;

    private final long leastProducerBytes;
    private final long mostProducerBytes;
    private final long mostPointBytes;

    RepeatsRoom(MemoryAccount memory, Supplier<List<WindowsClaim>> claims) {
        this.memory = memory;
        this.claims = claims;
        freeProducerBytes = Math.min(MOST_FREE_PRODUCER_BYTES, memory.heapBytes() / 16);
        leastProducerBytes = memory.heapBytes() / 50;
        mostProducerBytes = memory.heapBytes() / 10;
        mostPointBytes = memory.heapBytes() / 6;
    }

    void review(AgreedState state, Consumer<Decision> decisions) {
        long pointBytes = state.pointBytes();
        long producerBytes = state.producerBytes() - freeProducerBytes;
        if (producerBytes > leastProducerBytes) {
            long roomBytes = Math.min(mostProducerBytes, leastProducerBytes + Math.max(0, spareBytes() - pointBytes));
            if (producerBytes > roomBytes) {
                decisions.accept(new Decision.TrimProducers((freeProducerBytes + roomBytes) / 8 * 7));
            }
        }
        // The limits fall only once points really pass their room, and rise again when little is left.
        int step = pointBytes > mostPointBytes ? 1 : pointBytes < mostPointBytes / 4 ? -1 : 0;
        int halvings = Math.max(0, Math.min(MOST_HALVINGS, state.view().pointHalvings() + step));
        if (halvings != state.view().pointHalvings() && state.view().follows(Level8.REMEMBERED_POINTS_FIT_THE_MEMORY)) {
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
