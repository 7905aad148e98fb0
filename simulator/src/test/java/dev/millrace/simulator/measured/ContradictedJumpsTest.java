package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.ProducerNumber;
import dev.millrace.simulator.check.Repeatable;
import dev.millrace.testkit.KnownBug;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A head end replays history in order, and another producer's rows jump ahead of it by hours or by a year. */
final class ContradictedJumpsTest {
    private static final long HOURS = 6 * 3_600_000L;
    private static final long YEAR = 365 * 86_400_000L;

    private final Desk desk = new Desk(ON_DATA);
    private long reached = HISTORY;
    private long sequence;

    @BeforeEach
    void watch() {
        Repeatable.watch(desk.fleet);
    }

    @ParameterizedTest
    @CsvSource({HOURS + ", 30, 1", YEAR + ", 30, 1", HOURS + ", 5000, 3"})
    void theJumpIsNotBelievedWhileTheHeadEndGoesOn(long jumpMs, long pauseMs, int uploads) {
        int late = replay(3, pauseMs);
        for (int upload = 0; upload < uploads; upload++) {
            send("logger", reached + jumpMs);
        }
        desk.world.runFor(pauseMs);
        late += replay(3, pauseMs);
        desk.world.runFor(30_000);
        late += replay(1, pauseMs);

        assertThat(late).isZero();
        assertThat(watermark()).isLessThan(reached);
    }

    @ParameterizedTest
    @ValueSource(longs = {HOURS, YEAR})
    void itIsOnceTheHeadEndHasStopped(long jumpMs) {
        replay(3, 30);
        send("logger", reached + jumpMs);
        desk.world.runFor(2_500);

        assertThat(watermark()).isGreaterThan(reached + jumpMs - 3_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {HOURS, YEAR})
    void orHasJumpedToo(long jumpMs) {
        replay(3, 30);
        send("second", reached);
        for (String producer : List.of("second", "head end")) {
            send(producer, reached + jumpMs);
        }

        assertThat(watermark()).isGreaterThan(reached + jumpMs - 3_000);
    }

    @Test
    @KnownBug(value = "XZ11", shows = "late rows")
    void norIfTheHeadEndPassesTheLoggersRowsOn() {
        replay(3, 30);
        send("head end", reached + HOURS);

        assertThat(replay(3, 30)).as("late rows").isZero();
    }

    private int replay(int requests, long pauseMs) {
        int late = 0;
        for (int request = 0; request < requests; request++) {
            late += send("head end", reached);
            reached += 1_000;
            desk.world.runFor(pauseMs);
        }
        return late;
    }

    private int send(String producer, long from) {
        String rows = LongStream.range(from, from + 120)
                .mapToObj(ts -> "{\"ts\":" + ts + "}\n")
                .collect(Collectors.joining());
        return Objects.requireNonNull(
                desk.send(new ProducerNumber(producer, sequence++), rows).late());
    }

    private long watermark() {
        desk.world.runFor(100);
        return desk.view(0).watermarks(0).at(desk.view(0).time());
    }
}
