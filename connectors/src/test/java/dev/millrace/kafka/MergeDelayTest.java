package dev.millrace.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.testkit.KnownBug;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How many of its reader's turns a busy topic's messages wait. */
class MergeDelayTest {
    private static final int MESSAGES_A_STEP = 50;
    private static final int STEPS_A_TURN = 2;

    @Test
    void onePartitionsWaitForFew() {
        assertWaitForFewTurns(1);
    }

    @Test
    @KnownBug(value = "G66", shows = "the turns that they wait")
    void soDoThoseOfMany() {
        assertWaitForFewTurns(24);
    }

    private static void assertWaitForFewTurns(int partitions) {
        Schema stream = new Schema(List.of(new Column(Name.unquoted("ts"), ColumnType.TIMESTAMP)), false);
        ModelTopic topic = new ModelTopic(stream, partitions, 100_000, false, 0);
        topic.nowMs = Long.MAX_VALUE;
        Random random = new Random(1);
        PrimitiveIterator.OfInt times = IntStream.iterate(0, time -> time + 1).iterator();
        topic.producer = () -> random.ints(MESSAGES_A_STEP, 0, partitions)
                .forEach(partition -> topic.write(partition, (char) ('a' + partition) + "" + times.nextInt()));

        for (int turn = 0; turn < 200; turn++) {
            topic.turn();
        }

        assertThat(topic.unread() / (MESSAGES_A_STEP * STEPS_A_TURN))
                .as("the turns that they wait")
                .isLessThanOrEqualTo(3);
    }
}
