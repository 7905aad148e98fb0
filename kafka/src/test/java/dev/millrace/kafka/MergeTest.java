package dev.millrace.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two partitions under a clock that the test moves. Stamps are given in seconds from the start of 2020. */
class MergeTest {
    private static final long START_MS = 1_577_836_800_000L;
    private static final int DAY = 86_400;
    private static final int NOW = 1000 * DAY;
    private static final int NO_STAMP = Integer.MIN_VALUE;

    /** As the time at which a waiting message was written, it makes that no history. */
    private static final long LIVE = START_MS;

    private final List<PartitionFeed> feeds = IntStream.range(0, 2)
            .mapToObj(partition -> new PartitionFeed(new TopicPartition("t", partition), 0))
            .toList();
    private final Map<TopicPartition, Long> ends = new HashMap<>();
    private final Merge merge = new Merge(feeds, asked -> ends, 0);
    private boolean followsData = true;
    private long writtenAt = LIVE;
    private long watermark;
    private long nowNanos;

    MergeTest() {
        for (PartitionFeed feed : feeds) {
            feed.restartAt(Mark.at(0), 0);
            ends.put(feed.partition, 0L);
        }
    }

    @Test
    void aQuietPartitionDoesNotRaceAhead() {
        fetch(0, 1, 50, 90);
        fetch(1, 2, 3);
        assertThat(due()).containsExactly(1, 2, 3);
        fetch(1, 4, 50, 60);
        assertThat(due()).containsExactly(4, 50, 50, 60);
        assertThat(merge.awaited()).isEqualTo(feeds.get(1).partition);
    }

    @Test
    void anEmptyPartitionIsPassedOnlyOnceItIsIdle() {
        fetch(0, 1);
        assertThat(dueAfter(4)).isEmpty();
        assertThat(dueAfter(1)).containsExactly(1);
        fetch(0, 2);
        assertThat(due()).containsExactly(2);
    }

    @Test
    void aPartitionWithUnreadMessagesIsNeverIdle() {
        fetch(0, 9);
        ends.put(feeds.get(1).partition, 1L);
        assertThat(dueAfter(600)).isEmpty();
        fetch(1, 1, 10);
        assertThat(due()).containsExactly(1, 9);
    }

    @Test
    void aLullInTheWholeTopicMakesNoPartitionIdle() {
        assertThat(dueAfter(600)).isEmpty();
        fetch(0, 9);
        assertThat(dueAfter(1)).isEmpty();
        fetch(1, 1);
        assertThat(due()).containsExactly(1);
    }

    @Test
    void aPartitionThatWakesHoldsTheOthersAgain() {
        fetch(0, 1);
        assertThat(dueAfter(5)).containsExactly(1);
        fetch(1, 2);
        fetch(0, 9);
        assertThat(dueAfter(4)).containsExactly(2);
    }

    @Test
    void messagesThatAreFetchedAgainDoNotRenewTheWait() {
        fetch(0, 9);
        fetch(1, 1);
        assertThat(dueAfter(4)).containsExactly(1);
        feeds.get(1).restartAt(Mark.at(0), nowNanos);
        fetch(1, 1);
        assertThat(dueAfter(1)).containsExactly(1, 9);
    }

    @Test
    void aPartitionThatAnotherCopyHasReadIsNotIdle() {
        fetch(0, 1);
        assertThat(dueAfter(5)).containsExactly(1);
        feeds.get(1).restartAt(Mark.at(7), nowNanos);
        fetch(0, 9);
        assertThat(dueAfter(4)).isEmpty();
    }

    @Test
    void aMissingOrWildStampHoldsNothingUp() {
        fetch(0, 1, NO_STAMP, 500 * DAY, 3, NOW + DAY, 5);
        fetch(1, 2, 4, 6);
        assertThat(due()).containsExactly(1, NO_STAMP, 500 * DAY, 2, 3, NOW + DAY, 4, 5);
    }

    @Test
    void aHoleInOnePartitionsHistoryIsWaitedOut() {
        fetch(0, 1, 500 * DAY, 500 * DAY + 1);
        fetch(1, 2, 3);
        assertThat(due()).containsExactly(1, 2, 3);
    }

    @Test
    void nothingWaitsForAWatermarkOnTheClock() {
        followsData = false;
        fetch(0, 9, 10);
        assertThat(due()).containsExactly(9, 10);
    }

    @Test
    void aPartitionWhoseRowsAreAllLateHoldsNothingUp() {
        watermark = START_MS;
        fetch(0, 9);
        List<Integer> passed = new ArrayList<>();
        for (int second = 0; second < 7; second++) {
            fetch(1, -DAY + second);
            passed.addAll(dueAfter(1));
        }
        assertThat(passed).contains(9);
    }

    @Test
    void aPartitionThatIsNeverAtItsEndIsIdleIfItGivesNoStamps() {
        fetch(0, 9);
        List<Integer> passed = new ArrayList<>();
        for (int second = 0; second < 8; second++) {
            fetch(1, NO_STAMP);
            ends.merge(feeds.get(1).partition, 1L, Long::sum);
            passed.addAll(due());
            nowNanos += TimeUnit.SECONDS.toNanos(1);
        }
        assertThat(passed).contains(9);
    }

    @Test
    void aWildStampAtTheEndOfAFetchLetsNoRowsPassThoseBehindIt() {
        fetch(0, 1, 500 * DAY);
        fetch(1, 2, 4, 6);
        assertThat(dueAfter(2)).containsExactly(1);
        fetch(0, 3, 5);
        assertThat(due()).containsExactly(500 * DAY, 2, 3, 4, 5);
    }

    @Test
    void aJumpThatNothingFollowsGoesInAfterAll() {
        fetch(0, 1, 500 * DAY);
        fetch(1, 2);
        assertThat(dueAfter(11)).containsExactly(1, 2, 500 * DAY);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "60, false"})
    void aSlowClockIsPassedFromTheFirstStartButAReplayIsWaitedFor(int secondsInASecond, boolean isPassed) {
        fetch(0, 3600);
        List<Integer> passed = new ArrayList<>();
        for (int second = 0; second < 35; second++) {
            fetch(1, second * secondsInASecond);
            passed.addAll(dueAfter(1));
        }
        assertThat(passed.contains(3600)).isEqualTo(isPassed);
    }

    @ParameterizedTest
    @CsvSource({"false, 8, 1", "false, 28, 1.5", "true, 8, 1", "true, 600, 0.5", "true, 3000, 1.9"})
    void aReplayThatStartsSlowlyIsWaitedFor(boolean isAllHistory, int slowSeconds, double pace) {
        writtenAt = isAllHistory ? START_MS + 1000L * NOW : LIVE;
        assertThat(passedBesideAReplay(slowSeconds, pace)).isSorted().contains(DAY / 2);
    }

    @ParameterizedTest
    @CsvSource({"43200, 3600", "40000000, 30"})
    void aSlowClockBesideHistoryIsPassedInTheEnd(int secondsAhead, int secondsWaited) {
        writtenAt = START_MS + 1000L * NOW;
        fetch(0, secondsAhead, secondsAhead);
        int second = 0;
        do {
            fetch(1, second);
        } while (!dueAfter(1).contains(secondsAhead) && ++second < DAY);
        assertThat(second).isBetween(secondsWaited - 1, secondsWaited + 1);
    }

    /** So far it has given what a slow clock gives, and that must not hold up live results. */
    @Test
    @KnownBug("E12")
    void aReplayThatIsSlowForLongBesideLiveMessagesIsWaitedFor() {
        assertThat(passedBesideAReplay(40, 1)).isSorted();
    }

    /** So far it has given what an unused partition gives. */
    @Test
    @KnownBug("E12")
    void aPartitionThatPausesIsWaitedFor() {
        fetch(0, 600);
        fetch(1, 1);
        List<Integer> passed = dueAfter(6);
        fetch(1, 2);
        passed.addAll(due());
        assertThat(passed).isSorted();
    }

    /** One partition is at noon, and the other starts at midnight. */
    private List<Integer> passedBesideAReplay(int slowSeconds, double pace) {
        fetch(0, DAY / 2);
        List<Integer> passed = new ArrayList<>();
        double stamp = 0;
        for (int second = 0; stamp < DAY; second++) {
            fetch(1, (int) stamp);
            passed.addAll(dueAfter(1));
            stamp += second < slowSeconds ? pace : 600;
        }
        return passed;
    }

    /** Each round of readings has one stamp, or stamps that run for as long as it takes to arrive. */
    @ParameterizedTest
    @CsvSource({"11, 1, 0", "11, 8, 0", "900, 120, 0", "11, 3, 1"})
    void roundsOfReadingsAreWaitedFor(int secondsInARound, int secondsBehind, int pace) {
        List<List<Integer>> unfetched = List.of(new ArrayList<>(), new ArrayList<>());
        List<Integer> passed = new ArrayList<>();
        for (int second = 0; second < 4 * secondsInARound; second++) {
            for (int partition = 0; partition < 2; partition++) {
                int at = second - partition * secondsBehind;
                if (at >= 0) {
                    unfetched.get(partition).add(at / secondsInARound * 900 + at % secondsInARound * pace);
                }
                if (at >= 0 && !feeds.get(partition).isWaiting()) {
                    fetch(
                            partition,
                            unfetched.get(partition).stream()
                                    .mapToInt(stamp -> stamp)
                                    .toArray());
                    unfetched.get(partition).clear();
                }
            }
            passed.addAll(dueAfter(1));
        }
        assertThat(passed.subList(passed.indexOf(900), passed.size()))
                .isSorted()
                .contains(2700);
    }

    @ParameterizedTest
    @CsvSource({"1, 60", "900, 900", "86400, 3600", "40000000, 5"})
    void aClockThatHasStoppedIsPassedInTheEnd(int secondsAhead, int secondsWaited) {
        fetch(0, secondsAhead, secondsAhead);
        int second = 0;
        do {
            fetch(1, 0);
        } while (!dueAfter(1).contains(secondsAhead) && ++second < DAY);
        assertThat(second).isBetween(secondsWaited - 1, secondsWaited + 1);
    }

    @Test
    void stampsThatCreepWithinARoundAreNoSlowClock() {
        Lag lag = new Lag();
        assertThat(IntStream.range(0, 1000)
                        .filter(second -> lag.showsWrongClock(
                                START_MS + 5L * second, START_MS + 900_000, LIVE, TimeUnit.SECONDS.toNanos(second)))
                        .findFirst())
                .hasValue(896);
    }

    @Test
    void aBacklogBeforeAClockStopsDoesNotLengthenTheWait() {
        Lag lag = new Lag();
        long stoppedAt = START_MS + TimeUnit.DAYS.toMillis(1);
        assertThat(IntStream.range(0, 1000)
                        .filter(second -> lag.showsWrongClock(
                                second == 0 ? START_MS : stoppedAt,
                                stoppedAt + 70_000,
                                LIVE,
                                TimeUnit.SECONDS.toNanos(second)))
                        .findFirst())
                .hasValue(75);
    }

    @Test
    void aReplayThatStumblesIsNoSlowClockButOneThatEndsInASlowClockIs() {
        Lag lag = new Lag();
        long reached = START_MS;
        for (int second = 0; second < 100; second++) {
            reached += second < 10 || second >= 35 || second % 5 == 4 ? 5000 : 0;
            assertThat(lag.showsWrongClock(reached, START_MS + 3_600_000, LIVE, TimeUnit.SECONDS.toNanos(second)))
                    .isFalse();
        }
        long replayed = reached;
        assertThat(IntStream.range(0, 70))
                .anyMatch(second -> lag.showsWrongClock(
                        replayed + 1000L * second, START_MS + 3_600_000, LIVE, TimeUnit.SECONDS.toNanos(100 + second)));
    }

    @ParameterizedTest
    @ValueSource(longs = {15_000, 60_000})
    void norIsOneThatStumblesJustAfterItHasPassedARound(long roundMs) {
        Lag lag = new Lag();
        long reached = START_MS;
        for (int second = 0; second < 30; second++) {
            long waiting = second < 12 ? reached + roundMs - (reached - START_MS) % roundMs : START_MS + 3_600_000;
            assertThat(lag.showsWrongClock(reached, waiting, LIVE, TimeUnit.SECONDS.toNanos(second)))
                    .isFalse();
            reached += second < 12 || second == 15 || second > 19 ? 5000 : 0;
        }
    }

    @Test
    void aSlowClockThatShowsOnlyMinutesIsPassed() {
        fetch(0, 3600);
        List<Integer> passed = new ArrayList<>();
        for (int second = 0; second < 70; second++) {
            fetch(1, second / 60 * 60);
            passed.addAll(dueAfter(1));
        }
        assertThat(passed).contains(3600);
    }

    private void fetch(int partition, int... seconds) {
        PartitionFeed feed = feeds.get(partition);
        long offset = feed.fetchedUpTo();
        List<ConsumerRecord<byte[], byte[]>> messages = new ArrayList<>();
        for (int second : seconds) {
            String value = second == NO_STAMP ? "{" : "{\"ts\": " + (START_MS + 1000L * second) + "}";
            messages.add(new ConsumerRecord<>(
                    "t",
                    partition,
                    offset++,
                    writtenAt,
                    TimestampType.CREATE_TIME,
                    0,
                    0,
                    utf8("" + second),
                    utf8(value),
                    new RecordHeaders(),
                    Optional.empty()));
        }
        Watermark rule = new Watermark(0, followsData, 0, 60_000, 1000L * DAY);
        Schema schema =
                new Schema(List.of(new Column(Name.unquoted("ts"), ColumnType.TIMESTAMP)), false, 0, List.of(), rule);
        feed.take(messages, Mark.at(offset), schema, watermark, START_MS + 1000L * NOW, nowNanos);
        ends.put(feed.partition, offset);
    }

    private List<Integer> dueAfter(int seconds) {
        List<Integer> all = due();
        for (int second = 0; second < seconds; second++) {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            all.addAll(due());
        }
        return all;
    }

    private List<Integer> due() {
        List<Integer> seconds = new ArrayList<>();
        merge.findIdle(Merge.IDLE_NANOS, nowNanos);
        merge.drain(feed -> seconds.add(Integer.valueOf(new String(feed.head().key(), StandardCharsets.UTF_8))));
        return seconds;
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
