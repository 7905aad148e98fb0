package dev.millrace.cluster.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Gap;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LikeSpellsTest {
    private static final int STREAMS = 12;
    private static final LikeSpells.Kind[] KINDS = LikeSpells.Kind.values();

    @Test
    void eachStreamGetsTheSameChangesInTheSameOrder() {
        SplittableRandom dice = new SplittableRandom(9);
        for (int round = 0; round < 500; round++) {
            List<Change> changes = IntStream.range(0, dice.nextInt(80))
                    .mapToObj(unused -> anyChange(dice))
                    .toList();
            List<Change> unpacked = LikeSpells.pack(changes).stream()
                    .flatMap(LikeSpells::unpack)
                    .toList();

            for (int streamId = 0; streamId < STREAMS; streamId++) {
                assertThat(seenBy(streamId, unpacked)).isEqualTo(seenBy(streamId, changes));
            }
        }
    }

    @Test
    void aStallOfTenThousandStreamsTakesAFewBytes() {
        List<Change> changes = new ArrayList<>();
        for (int streamId = 0; streamId < 10_000; streamId++) {
            for (LikeSpells.Kind kind : KINDS) {
                changes.add(new LikeSpells.Step(kind, 1_000, 4_000).forStream(streamId));
            }
        }
        Tick tick = new Tick(1, 1_001, List.of(), LikeSpells.pack(changes), List.of());

        assertThat(Codec.of(Tick.class).encode(tick).length()).isLessThan(200);
    }

    @Test
    void aSetHasExactlyItsIds() {
        StreamSet set = StreamSet.of(IntStream.of(9, 3, 4, 0, 5, 7));

        assertThat(set.runs()).hasSize(4);
        assertThat(set.ids()).containsExactly(0, 3, 4, 5, 7, 9);
        assertThat(IntStream.range(-1, 12).filter(set::contains)).containsExactly(0, 3, 4, 5, 7, 9);
    }

    private static Change anyChange(SplittableRandom dice) {
        int streamId = dice.nextInt(STREAMS);
        return switch (dice.nextInt(30)) {
            case 0 -> new Change.TimeBent(new Gap(1, 2 + dice.nextInt(100)));
            case 1 -> new Change.HoldOwed(streamId, 5, true);
            default ->
                new LikeSpells.Step(KINDS[dice.nextInt(KINDS.length)], 1, 5 + dice.nextInt(2)).forStream(streamId);
        };
    }

    private static List<Change> seenBy(int streamId, List<Change> changes) {
        return changes.stream()
                .filter(change -> !(change instanceof Change.OfStream own) || own.streamId() == streamId)
                .toList();
    }
}
