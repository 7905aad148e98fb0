package dev.millrace.simulator.check;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.sequencer.SequencerState;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.simulator.fleet.Fleet;
import org.jspecify.annotations.Nullable;

/** A sequencer that is restored from a snapshot makes the same ticks as one that ran on. Each tick is made again by a recent copy. */
public final class Repeatable {
    private static final long LOOK_GAP_MS = 50;
    /** A copy serves for 1, 2, 3 ... ticks up to this, so that both brief and lasting state is missed by some snapshot. */
    private static final int LONGEST_LIFE_TICKS = 13;

    private static final Codec<Tick> TICKS = Codec.of(Tick.class);

    private @Nullable SequencerState copy;
    private long checkedThrough;
    private long copiedAt;
    private long copies;

    private Repeatable() {}

    public static void watch(Fleet fleet) {
        Repeatable check = new Repeatable();
        fleet.world()
                .every(
                        LOOK_GAP_MS,
                        () -> fleet.hosts().forEach(host -> {
                            if (host.node() instanceof Node node) {
                                node.observeSequencer(check::onApplied);
                            }
                        }));
    }

    /** Follows whichever voter is first with a tick. */
    private void onApplied(Bytes command, Tick tick, SequencerState after) {
        if (tick.index() <= checkedThrough) {
            return;
        }
        boolean follows = copy != null && tick.index() == checkedThrough + 1;
        if (copy != null && follows) {
            Tick again = copy.apply(command);
            if (!TICKS.encode(again).equals(TICKS.encode(tick))) {
                throw new Violation(
                        "Repeatable", "a sequencer restored at tick " + copiedAt + " made " + again + " for " + tick);
            }
        }
        checkedThrough = tick.index();
        if (!follows || tick.index() - copiedAt > copies % LONGEST_LIFE_TICKS) {
            copy = after.restoredCopy();
            copiedAt = tick.index();
            copies++;
        }
    }
}
