package dev.millrace.engine.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Watermark;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stamps count from {@link #FIRST}. The clock is saved and restored after each request. */
class DataClockTest {
    private static final long FIRST = 1_000_000_000_000L;
    private static final long MINUTE = 60_000;
    private static final long QUARTER = 15 * MINUTE;
    private static final long HOUR = 60 * MINUTE;
    private static final long DAY = 24 * HOUR;
    private static final Watermark RULE = new Watermark(0, true, 0, MINUTE, DAY);

    private DataClock clock = new DataClock(RULE);
    private long now = 2 * FIRST;

    @ParameterizedTest
    @CsvSource({"100, 1200", "100, 180", "5, 1200", "1, 1200", "100, 500000"})
    void aLoneStampAmongCurrentRowsMovesNothing(int meters, long aheadMinutes) {
        for (long quarter = 0; quarter < 60; quarter++) {
            long stamp = quarter * QUARTER;
            LongStream wrong =
                    LongStream.of(stamp + aheadMinutes * MINUTE).limit(quarter == 25 || quarter > 40 ? 1 : 0);
            send(LongStream.concat(same(meters, stamp), wrong));
            assertThat(watermark()).isBetween(stamp - 2 * QUARTER, stamp);
        }
        pass(120_000);

        assertThat(watermark()).isEqualTo(59 * QUARTER);
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 10_000})
    void aLoneStampInARequestOfItsOwnMovesNothing(long paceMs) {
        for (long quarter = 0; quarter < 30; quarter++) {
            send(same(100, quarter * QUARTER));
            pass(paceMs);
            if (quarter > 3) {
                send(LongStream.of(quarter * QUARTER + 20 * HOUR));
                pass(paceMs);
            }
            assertThat(watermark()).isEqualTo(quarter * QUARTER);
        }
    }

    @Test
    void aLoneStampInTheFirstRequestMovesNothing() {
        send(LongStream.concat(LongStream.of(20 * HOUR), same(100, 0)));

        assertThat(watermark()).isZero();
    }

    @Test
    void aLoneStampBesideManyStepsInOneRequestMovesNothing() {
        send(LongStream.concat(
                LongStream.of(40 * HOUR), LongStream.range(0, 9600).map(row -> row / 100 * QUARTER + row % 100)));

        assertThat(watermark()).isEqualTo(95 * QUARTER + 99);
    }

    @Test
    void aLoneStampInsideARequestIsNotBelievedAtAPause() {
        send(LongStream.range(0, 1000).map(row -> row * 30 + (row == 500 ? 20 * HOUR : 0)));
        pass(120_000);

        assertThat(watermark()).isEqualTo(999 * 30);
    }

    @Test
    void theClustersOwnDelayIsNoPause() {
        send(same(100, 0));
        send(LongStream.of(20 * HOUR));
        for (int second = 0; second < 90; second++) {
            clock.noteDelay(now);
            pass(1_000);
        }

        assertThat(watermark()).isZero();
    }

    @Test
    void aDozenWrongRowsDoNotOutweighManySmallRequests() {
        sendInPieces(LongStream.range(0, 200).map(row -> row * 30), 5);
        send(same(12, 20 * HOUR));

        assertThat(watermark()).isEqualTo(199 * 30);
    }

    @Test
    void aLaterRowStillEndsAReplay() {
        send(same(100, 0));
        send(LongStream.of(20 * HOUR));
        send(same(100, MINUTE));
        send(LongStream.of(2 * HOUR));
        pass(2_000);

        assertThat(watermark()).isEqualTo(2 * HOUR);
    }

    @Test
    void aStuckClockDoesNotKeepTheOthersFromCrossingAHole() {
        send(same(30, 0));
        for (long row = 0; row < 110; row++) {
            send(LongStream.of(0));
            send(LongStream.of(5 * HOUR + row * 1000));
        }

        assertThat(watermark()).isEqualTo(5 * HOUR + 109_000);
    }

    @Test
    void liveDataIsBelievedAfterAnySilence() {
        send(same(100, 0));
        pass(HOUR);
        send(LongStream.of(HOUR));

        assertThat(watermark()).isEqualTo(HOUR);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 400})
    void dailyReadingsCrossADayOf25Hours(int rowsInARequest) {
        sendInPieces(LongStream.range(0, 334).map(day -> day * DAY + (day > 298 ? HOUR : 0)), rowsInARequest);

        assertThat(watermark()).isEqualTo(333 * DAY + HOUR);
    }

    @ParameterizedTest
    @CsvSource({"7, 1", "7, 3", "7, 60", "30, 1", "30, 12"})
    void readingsThatAreFurtherApartThanTheLongestJumpAdvance(long days, int rowsInARequest) {
        sendInPieces(LongStream.range(0, 60).map(step -> step * days * DAY), rowsInARequest);

        assertThat(watermark()).isEqualTo(59 * days * DAY);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 40})
    void dailyReadingsCrossAHole(int rowsInARequest) {
        sendInPieces(LongStream.range(0, 40).map(day -> (day + (day >= 20 ? 90 : 0)) * DAY), rowsInARequest);

        assertThat(watermark()).isEqualTo(129 * DAY);
    }

    @Test
    void aSparseStreamIsNotCarriedOffByAWrongYear() {
        for (long day = 0; day < 30; day++) {
            send(LongStream.of(day * DAY));
            send(LongStream.of((day + 365) * DAY));
        }

        assertThat(watermark()).isEqualTo(29 * DAY);
    }

    @Test
    void aPauseReleasesAHistoryOfUnevenStepsThoughMoreThanADayOfItAwaitedBelief() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            clock = new DataClock(RULE);
            long[] stamp = {0};
            for (int request = 0; request < 30; request++) {
                int rows = List.of(1, 5, 20, 60).get(random.nextInt(4));
                send(random.longs(rows, 1, 12).map(step -> stamp[0] += step * 200_000));
            }
            pass(MINUTE);

            assertThat(watermark()).as("seed %d", seed).isEqualTo(stamp[0]);
        }
    }

    @Test
    void aFewWrongStampsDoNotCarryEachOtherPastTheLongestJump() {
        send(same(100, 0));
        send(same(100, QUARTER));
        send(same(5, 20 * HOUR));
        send(same(5, 40 * HOUR));
        pass(MINUTE);

        assertThat(watermark()).isLessThan(DAY);
    }

    @Test
    void theOldRulesBelieveAnyStampWithinTheLongestJump() {
        clock = DataClock.underOldRules(RULE);
        send(same(100, 0));
        send(LongStream.of(20 * HOUR));
        sendInPieces(LongStream.range(2, 12).map(step -> step * 2 * DAY), 1);

        assertThat(watermark()).isEqualTo(20 * HOUR);
    }

    private static LongStream same(int rows, long stamp) {
        return LongStream.generate(() -> stamp).limit(rows);
    }

    private void sendInPieces(LongStream stamps, int rowsInARequest) {
        long[] all = stamps.toArray();
        for (int from = 0; from < all.length; from += rowsInARequest) {
            send(LongStream.of(all).skip(from).limit(rowsInARequest));
        }
    }

    private void send(LongStream stamps) {
        long[] all = stamps.map(stamp -> FIRST + stamp).toArray();
        clock.observe(StampSummary.of(all, all.length, RULE.maxJumpMs(), Long.MAX_VALUE), now);
        pass(20);
        clock = new DataClock(RULE, clock.save(), clock.learnt());
    }

    private void pass(long ms) {
        now += ms;
        clock.tick(now);
    }

    private long watermark() {
        return clock.watermark() - FIRST;
    }
}
