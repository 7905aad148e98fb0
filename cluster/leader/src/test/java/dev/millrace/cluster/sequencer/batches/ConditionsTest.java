package dev.millrace.cluster.sequencer.batches;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.sequencer.batches.ProducerTable.Lookup;
import dev.millrace.records.Condition;
import dev.millrace.records.Limits;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.List;
import org.junit.jupiter.api.Test;

public class ConditionsTest {
    private final RecentPoints points = new RecentPoints();
    private Conditions conditions = new Conditions(points);

    @Test
    void aPositionMovesOnlyFromWhereItIsAndLastsAsLongAsItsStream() {
        assertThat(isTaken(0, new Condition.Move("a", "", "10"))).isTrue();
        restart();
        assertThat(isTaken(0, new Condition.Move("a", "", "15"))).isFalse();
        assertThat(isTaken(1, new Condition.Move("a", "", "15"))).isTrue();
        assertThat(isTaken(0, new Condition.Move("a", "10", "20"))).isTrue();
        assertThat(positionOf(0, "a")).isEqualTo("20");
        assertThat(positionOf(0, "b")).isEmpty();

        conditions.forget(0);
        assertThat(positionOf(0, "a")).isEmpty();
        assertThat(positionOf(1, "a")).isEqualTo("15");
    }

    @Test
    void pastTheLimitOfSourcesOnlyNewOnesAreRefused() {
        for (int source = 0; source < Limits.SOURCES; source++) {
            assertThat(isTaken(source % 2, new Condition.Move("s" + source, "", "1")))
                    .isTrue();
        }
        restart();
        assertThat(isTaken(0, new Condition.Move("new", "", "1"))).isFalse();
        assertThat(isTaken(0, new Condition.Move("s0", "1", "2"))).isTrue();
        conditions.forget(1);
        assertThat(isTaken(0, new Condition.Move("new", "", "1"))).isTrue();
    }

    @Test
    void theNewestBodiesAreKnownInTheirOwnStream() {
        for (long body = 0; body < Limits.REMEMBERED_BODIES; body++) {
            assertThat(isTaken(0, body(body))).isTrue();
        }
        restart();
        assertThat(isTaken(0, body(0))).isFalse();
        assertThat(isTaken(1, body(0))).isTrue();
        assertThat(isTaken(0, body(2))).isFalse();
        assertThat(isTaken(0, body(1))).as("the oldest made way").isTrue();
    }

    @Test
    void aPointIsARepeatInItsOwnStreamHoweverRequestsAreCut() {
        assertThat(repeats(0, 1, 2, 2, 3)).containsExactly(2, 3);
        assertThat(repeats(0, 1, 2, 4, 3, 5)).containsExactly(0, 2, 3, 4);
        assertThat(repeats(1, 1, 2, 2, 3)).containsExactly(2, 3);
    }

    @Test
    void pointsThatAreTooOldAreStillKnownAllTogether() {
        assertThat(repeats(0, 1, 2, 4)).isEmpty();
        points.forgetOld(RecentPoints.KEPT_TICKS + 1);
        restart();
        assertThat(repeats(0, 4, 2, 1)).containsExactly(0, 3);
        assertThat(repeats(0, 1, 2)).isEmpty();
    }

    private List<Integer> repeats(int stream, long... numbers) {
        return conditions
                .sift(pointsOf(numbers), new SeriesRule.Target(stream, false, true), new SeriesRule.Moment(0, 0))
                .rows();
    }

    public static Condition.Points pointsOf(long... numbers) {
        ByteWriter out = new ByteWriter();
        for (long number : numbers) {
            out.putLong(number << 20).putLong(number);
        }
        return new Condition.Points(out.view());
    }

    private static Condition body(long number) {
        return new Condition.Unseen(number << 20, number);
    }

    private void restart() {
        Codec<Conditions.Saved> codec = Codec.of(Conditions.Saved.class);
        Bytes saved = codec.encode(conditions.snapshot());
        conditions = new Conditions(points);
        conditions.restore(codec.decode(saved));
    }

    private boolean isTaken(int stream, Condition condition) {
        return conditions.judge(condition, stream, 1, 0) instanceof Lookup.New;
    }

    private String positionOf(int stream, String source) {
        return ((Lookup.Repeat) conditions.judge(new Condition.Ask(source), stream, 1, 0))
                .records()
                .position();
    }
}
