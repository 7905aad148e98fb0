package dev.millrace.simulator.check;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.sequencer.SequencerState;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.simulator.fleet.Fleet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The voters' state follows from the log alone. Each tick is made again by a copy that was lately restored from a snapshot, and that nothing
 * but the log has touched. At the end of its life, every voter must have the same state as that copy.
 */
public final class Repeatable {
    private static final long LOOK_GAP_MS = 50;
    /** A copy serves for 1, 2, 3 ... ticks up to this, so that both brief and lasting state is missed by some snapshot. */
    private static final int LONGEST_LIFE_TICKS = 13;

    private static final int MOST_STATES_KEPT = 64;
    /** A snapshot of each voter costs more than all else here, so only some ticks are kept for those that come later. */
    private static final int COPIES_FOR_A_KEPT_STATE = 4;

    private static final Codec<Tick> TICKS = Codec.of(Tick.class);

    /** What the replay had after a tick. Another log may have a tick of the same index, after a loss. */
    private record Replayed(Head head, int checksum) {}

    private final TreeMap<Long, Replayed> replayed = new TreeMap<>();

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
            Replayed known = replayed.get(tick.index());
            if (known != null && known.head().equals(Head.of(after.view()))) {
                compare(after.encoded().checksum(), known.checksum(), tick);
            }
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
            Bytes state = after.encoded();
            if (copy != null && follows) {
                compare(state.checksum(), copy.encoded().checksum(), tick);
            }
            if (copies % COPIES_FOR_A_KEPT_STATE == 0) {
                replayed.put(tick.index(), new Replayed(Head.of(after.view()), state.checksum()));
            }
            if (replayed.size() > MOST_STATES_KEPT) {
                replayed.pollFirstEntry();
            }
            copy = SequencerState.decode(state);
            copiedAt = tick.index();
            copies++;
        }
    }

    private static void compare(int ofVoter, int ofReplay, Tick tick) {
        if (ofVoter != ofReplay) {
            throw new Violation(
                    "Repeatable", "after tick " + tick.index() + ", a voter's state is not that of a replay");
        }
    }
}
