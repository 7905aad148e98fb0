package dev.millrace.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.connector.Fields;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.SentThrough;
import dev.millrace.records.Watermark;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two partitions under a clock that the test moves, and a stream with no delay whose watermark goes as far as the statements let it.
 * Stamps are given in seconds from the start of 2020.
 */
class MergeTest {
    private static final long START_MS = 1_577_836_800_000L;
    private static final int DAY = 86_400;
    private static final int NOW = 1000 * DAY;
    private static final int NO_STAMP = Integer.MIN_VALUE;
    private static final int PATIENCE = 45;

    private final List<PartitionFeed> feeds = IntStream.range(0, 2)
            .mapToObj(partition -> new PartitionFeed(new TopicPartition("t", partition), Fields.BY_NAME, 0))
            .toList();

    /** By partition, all that Kafka has. */
    private final List<List<Integer>> logs = List.of(new ArrayList<>(), new ArrayList<>());

    private final List<Integer> passed = new ArrayList<>();
    private final List<Integer> late = new ArrayList<>();
    private Watermark rule = new Watermark(0, true, 0, 60_000, 1000L * DAY);
    private Progress progress = Progress.of(rule, feeds);
    private Merge merge = new Merge(feeds, progress, new MovedKeys(feeds));
    private boolean hasKeys;
    private boolean passesAPartition;
    private boolean answers = true;
    private int mostInAFetch = Integer.MAX_VALUE;
    private int unfetchable = -1;
    private long highestWritten;
    private long watermark;
    private long nowNanos;
    private long lookedAtNanos = -1;

    MergeTest() {
        feeds.forEach(feed -> feed.restartAt(Mark.at(0), 0));
    }

    @AfterEach
    void noRowIsLateUnlessItsPartitionHasBeenPassed() {
        assertThat(passesAPartition ? List.of() : late).isEmpty();
    }

    @Test
    void aQuietPartitionDoesNotRaceAhead() {
        send(0, 1, 50, 90);
        send(1, 2, 3);
        assertThat(due()).containsExactly(1, 2, 3);
        send(1, 4, 50, 60);
        assertThat(due()).containsExactly(4, 50, 50, 60);
        assertThat(merge.awaited()).isEqualTo(feeds.get(1).partition);
        assertThat(through()).isEqualTo(60);
    }

    @Test
    void messagesWithKeysGoAheadAtOnceByAMinuteAndOneLeap() {
        hasKeys = true;
        send(0, 1, 50, 900, 950, 970);
        send(1, 2, 3);
        assertThat(due()).containsExactly(1, 2, 3, 50, 900, 950);
        assertThat(through()).isEqualTo(3);
    }

    @Test
    void norDoesASparseTopicsNextMessageWait() {
        hasKeys = true;
        for (int round = 1; round < 5; round++) {
            send(0, 900 * round);
            assertThat(due()).containsExactly(900 * round);
            assertThat(through()).isLessThan(900L * round);
            dueAfter(900);
        }
    }

    @Test
    void rowsPassASilentPartitionSoonAndTheWatermarkLater() {
        send(0, 0);
        send(1, 0);
        assertThat(due()).containsExactly(0, 0);
        send(0, 1);
        assertThat(dueAfter(4)).isEmpty();
        assertThat(dueAfter(1)).containsExactly(1);
        for (int second = 6; second < 100; second++) {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            send(0, second);
            assertThat(due()).containsExactly(second);
            assertThat(through()).isLessThanOrEqualTo(Math.max(1, second - PATIENCE));
        }
        assertThat(through()).isEqualTo(99 - PATIENCE);
    }

    @Test
    void aPartitionThatHasNeverHadAMessageIsWaitedForOnlyAtFirst() {
        hasKeys = true;
        dueAfter(600);
        for (int second = 1; second < 100; second++) {
            send(0, second);
            dueAfter(1);
            assertThat(through()).isEqualTo(second <= PATIENCE ? -START_MS / 1000 : second);
        }
        send(1, 99);
        for (int second = 100; second < 130; second++) {
            send(0, second);
            dueAfter(1);
        }
        assertThat(through()).isEqualTo(99);
    }

    @Test
    void historyBesideAnEmptyPartitionWaitsOnlyOnce() {
        mostInAFetch = 10;
        send(0, IntStream.range(0, 1000).map(hour -> 3600 * hour).toArray());
        assertThat(dueAfter(PATIENCE - 1)).containsExactly(0);
        assertThat(dueAfter(1)).hasSize(999);
    }

    @Test
    void aTopicWithNothingNewHoldsNoOtherProducerUp() {
        send(0, 9);
        send(1, 1);
        dueAfter(PATIENCE - 1);
        assertThat(through()).isOne();
        dueAfter(3);
        assertThat(progress.through()).isEqualTo(SentThrough.END);
        send(0, 20);
        dueAfter(6);
        assertThat(through()).isEqualTo(9);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartitionWithUnreadMessagesIsNeverPassed(boolean withKeys) {
        hasKeys = withKeys;
        unfetchable = 1;
        send(0, 9);
        send(1, 1, 10);
        assertThat(dueAfter(600)).isEmpty();
        assertThat(progress.through()).isEqualTo(new SentThrough(0));
        unfetchable = -1;
        assertThat(due()).startsWith(1, 9);
    }

    @Test
    void anOutageOfKafkaIsNoPartOfTheWait() {
        send(0, 9);
        send(1, 1);
        dueAfter(10);
        answers = false;
        dueAfter(600);
        answers = true;
        dueAfter(30);
        assertThat(through()).isOne();
    }

    @Test
    void aLullInTheWholeTopicMakesNoPartitionIdle() {
        assertThat(dueAfter(600)).isEmpty();
        send(0, 9);
        assertThat(dueAfter(1)).isEmpty();
        send(1, 1);
        assertThat(due()).containsExactly(1);
    }

    @Test
    void aPartitionThatWakesHoldsTheOthersAgain() {
        send(0, 1);
        assertThat(dueAfter(5)).containsExactly(1);
        send(1, 2);
        send(0, 9);
        assertThat(dueAfter(4)).containsExactly(2);
    }

    @Test
    void messagesThatAreFetchedAgainDoNotRenewTheWait() {
        send(0, 9);
        send(1, 1);
        assertThat(dueAfter(4)).containsExactly(1);
        feeds.get(1).restartAt(Mark.at(0), nowNanos);
        assertThat(dueAfter(1)).containsExactly(1, 9);
    }

    @Test
    void aPartitionThatAnotherCopyHasReadIsNotIdle() {
        send(0, 1);
        assertThat(dueAfter(5)).containsExactly(1);
        send(1, 2, 3);
        feeds.get(1).restartAt(Mark.at(2), nowNanos);
        send(0, 9);
        assertThat(dueAfter(4)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3600, 500 * DAY})
    void aMissingOrWildStampHoldsNothingUp(int wild) {
        send(0, 1, NO_STAMP, wild, 3, NOW + DAY, 5);
        send(1, 2, 4, 6);
        assertThat(due()).containsExactly(1, NO_STAMP, wild, 2, 3, NOW + DAY, 4, 5);
        assertThat(through()).isEqualTo(5);
    }

    @Test
    void aHoleInOnePartitionsHistoryIsWaitedOut() {
        send(0, 1, 500 * DAY, 500 * DAY + 1);
        send(1, 2, 3);
        assertThat(due()).containsExactly(1, 2, 3);
    }

    @Test
    void aPartitionWhoseRowsAreAllLateHoldsNothingUp() {
        watermark = START_MS;
        send(0, 9);
        assertThat(secondsUntil(() -> passed.contains(9), second -> send(1, -DAY + second)))
                .isLessThan(7);
        assertThat(secondsUntil(() -> through() >= 9, second -> send(1, -DAY + second)))
                .isLessThan(PATIENCE);
    }

    @Test
    void aPartitionThatIsNeverAtItsEndIsIdleIfItGivesNoStamps() {
        mostInAFetch = 1;
        send(0, 9);
        send(1, NO_STAMP);
        IntConsumer staysBehind = second -> {
            send(1, NO_STAMP);
            step();
            send(1, NO_STAMP);
        };
        int rowWaited = secondsUntil(() -> passed.contains(9), staysBehind);
        assertThat(rowWaited).isLessThan(8);
        assertThat(rowWaited + secondsUntil(() -> through() >= 9, staysBehind)).isLessThan(PATIENCE + 2);
    }

    @Test
    void aWildStampAtTheEndOfAFetchLetsNoRowsPassThoseBehindIt() {
        send(0, 1, 500 * DAY);
        send(1, 2, 4, 6);
        assertThat(dueAfter(2)).containsExactly(1);
        send(0, 3, 5);
        assertThat(due()).containsExactly(500 * DAY, 2, 3, 4, 5);
    }

    @Test
    void aJumpThatNothingFollowsGoesInAfterAll() {
        send(0, 1, 500 * DAY);
        send(1, 2);
        assertThat(dueAfter(11)).containsExactly(1, 2, 500 * DAY);
    }

    @ParameterizedTest
    @CsvSource({"3600, 1", "40000000, 1", "3600, 60"})
    void aSlowClockIsPassedFromTheFirstStart(int secondsAhead, int secondsInAStep) {
        send(0, secondsAhead, secondsAhead);
        assertThat(secondsUntil(
                        () -> through() >= secondsAhead, second -> send(1, second / secondsInAStep * secondsInAStep)))
                .isBetween(PATIENCE - 1, 61);
    }

    @Test
    void aPartitionThatStaysAMinuteBehindIsWaitedFor() {
        for (int second = 0; second < 300; second++) {
            send(0, second + 60);
            send(1, second);
            dueAfter(1);
        }
        assertThat(late).isEmpty();
        assertThat(through()).isEqualTo(299);
    }

    /** One partition is at noon, and the other starts at midnight. Its pace is a multiple of a clock's. */
    @ParameterizedTest
    @CsvSource({"8, 1", "28, 1.5", "40, 1", "40, 0", "3000, 2.5"})
    void aReplayThatIsSlowForLongBesideLiveMessagesIsWaitedFor(int slowSeconds, double pace) {
        send(0, DAY / 2);
        double stamp = 0;
        for (int second = 0; stamp < DAY; second++) {
            send(1, (int) stamp);
            dueAfter(1);
            stamp += second < slowSeconds ? pace : 600;
        }
        assertThat(late).isEmpty();
        assertThat(passed).contains(DAY / 2);
    }

    @Test
    void soIsOneThatStumbles() {
        send(0, 3600);
        int stamp = 0;
        for (int second = 0; stamp < 3600; second++) {
            stamp += second < 10 || second >= 35 || second % 5 == 4 ? 5 : 0;
            send(1, stamp);
            dueAfter(1);
        }
        assertThat(late).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 60})
    void orStumblesJustAfterItHasPassedARound(int secondsInARound) {
        send(
                0,
                IntStream.rangeClosed(1, 60 / secondsInARound)
                        .map(round -> round * secondsInARound)
                        .toArray());
        send(0, 3600);
        int stamp = 0;
        for (int second = 0; stamp <= 3600; second++) {
            send(1, stamp);
            dueAfter(1);
            stamp += second < 12 || second == 15 || second > 19 ? 5 : 0;
        }
        assertThat(passed).contains(3600);
    }

    @Test
    void butOneThatEndsInASlowClockIsPassed() {
        send(0, 3600);
        for (int second = 0; second < 100; second++) {
            send(1, 5 * second);
            dueAfter(1);
        }
        assertThat(late).isEmpty();
        assertThat(secondsUntil(() -> through() >= 3600, second -> send(1, 500 + second)))
                .isLessThan(70);
    }

    /** Beside history too, so that its rows are then told in notices. */
    @ParameterizedTest
    @ValueSource(doubles = {0.5, 1.9})
    void andSoIsOneThatStaysUnderTwiceAClocksPace(double pace) {
        send(0, DAY / 2);
        assertThat(secondsUntil(() -> through() >= DAY / 2, second -> send(1, (int) (second * pace))))
                .isBetween(PATIENCE - 1, PATIENCE + 2);
    }

    @ParameterizedTest
    @CsvSource({"6, false", "44, false", "44, true"})
    void aPartitionThatPausesIsWaitedFor(int seconds, boolean withKeys) {
        hasKeys = withKeys;
        send(0, 600);
        send(1, 1);
        assertThat(dueAfter(seconds)).containsExactly(1, 600);
        send(1, 2);
        assertThat(due()).containsExactly(2);
        assertThat(late).isEmpty();
    }

    /** Each round of readings has one stamp, or stamps that run for as long as it takes to arrive. */
    @ParameterizedTest
    @CsvSource({"11, 1, 0", "11, 8, 0", "900, 120, 0", "11, 3, 1"})
    void roundsOfReadingsAreWaitedFor(int secondsInARound, int secondsBehind, int pace) {
        for (int second = 0; second < 4 * secondsInARound; second++) {
            for (int partition = 0; partition < 2; partition++) {
                int at = second - partition * secondsBehind;
                if (at >= 0) {
                    send(partition, at / secondsInARound * 900 + at % secondsInARound * pace);
                }
            }
            dueAfter(1);
        }
        assertThat(passed).contains(2700);
        assertThat(late).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 45", "900, 900", "86400, 3600", "40000000, 45"})
    void aClockThatHasStoppedIsPassedInTheEnd(int secondsAhead, int secondsWaited) {
        send(0, secondsAhead, secondsAhead);
        assertThat(secondsUntil(() -> through() >= secondsAhead, second -> send(1, 0)))
                .isBetween(secondsWaited - 1, secondsWaited + 1);
    }

    @Test
    void stampsThatCreepWithinARoundAreNoSlowClock() {
        send(0, 900, 900);
        assertThat(secondsUntil(() -> through() >= 900, second -> send(1, second / 200)))
                .isBetween(894, 897);
    }

    @Test
    void aBacklogBeforeAClockStopsDoesNotLengthenTheWait() {
        send(0, DAY + 70, DAY + 70);
        assertThat(secondsUntil(() -> through() > DAY, second -> send(1, second == 0 ? 0 : DAY)))
                .isBetween(69, 75);
    }

    /** The key moved from partition 1 to 0, and the stamps here are Kafka's. */
    @Test
    void onTheClockAMessageWaitsOnlyForThoseThatWereWrittenBeforeIt() {
        followTheClock();
        unfetchable = 1;
        send(1, 1, 2);
        send(0, 3, 4);
        assertThat(due()).isEmpty();
        unfetchable = -1;
        assertThat(due()).containsExactly(1, 2, 3, 4);
    }

    @Test
    void aProducersFastClockDoesNotStarveItsPartition() {
        followTheClock();
        mostInAFetch = 1;
        send(0, DAY);
        send(1, 0, 0, 0);
        for (int round = 1; round < 6; round++) {
            send(1, round);
            step();
        }
        assertThat(passed).contains(DAY);
    }

    @Test
    void onTheClockProgressIsWhenAllHadBeenSentLessHalfTheDelay() {
        followTheClock();
        dueAfter(10);
        assertThat(through()).isEqualTo(10 - 2);
        unfetchable = 1;
        send(1, 1);
        dueAfter(200);
        assertThat(through()).isEqualTo(10 - 2);
        unfetchable = -1;
        due();
        assertThat(through()).isEqualTo(210 - 2);
    }

    private void followTheClock() {
        rule = new Watermark(0, false, 4000, 60_000, 1000L * DAY);
        progress = Progress.of(rule, feeds);
        merge = new Merge(feeds, progress, new MovedKeys(feeds));
    }

    private void send(int partition, int... seconds) {
        IntStream.of(seconds).forEach(logs.get(partition)::add);
    }

    private long through() {
        return (progress.through().epochMs() - START_MS) / 1000;
    }

    private int secondsUntil(BooleanSupplier condition, IntConsumer eachSecond) {
        passesAPartition = true;
        int second = 0;
        do {
            eachSecond.accept(second);
            dueAfter(1);
        } while (!condition.getAsBoolean() && ++second < DAY);
        return second;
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
        int before = passed.size();
        for (int seen = -1; seen < passed.size(); step()) {
            seen = passed.size();
        }
        return new ArrayList<>(passed.subList(before, passed.size()));
    }

    /** One turn of the connector, and what the stream makes of its request. */
    private void step() {
        nowNanos++;
        if (answers && (lookedAtNanos < 0 || nowNanos - lookedAtNanos >= progress.lookEveryNanos())) {
            lookedAtNanos = nowNanos;
            progress.onEnds(ends(), START_MS + TimeUnit.NANOSECONDS.toMillis(nowNanos));
        }
        feeds.forEach(this::fetch);
        progress.onFetched(watermark, nowNanos);
        if (merge.needsEnds()) {
            merge.onEnds(ends());
        }
        merge.drain(feed -> {
            int second =
                    logs.get(feed.partition.partition()).get((int) feed.head().offset());
            if (feed.head().timestamp() < watermark) {
                late.add(second);
            } else if (feed.stamp() != MessageStamps.NONE) {
                highestWritten = Math.max(highestWritten, feed.stamp());
            }
            return passed.add(second);
        });
        watermark =
                Math.max(watermark, Math.min(highestWritten, progress.through().epochMs()));
    }

    private Ends ends() {
        return new Ends(
                feeds.stream().collect(Collectors.toMap(feed -> feed.partition, feed ->
                        (long) logs.get(feed.partition.partition()).size())),
                nowNanos);
    }

    private void fetch(PartitionFeed feed) {
        int partition = feed.partition.partition();
        int from = (int) feed.fetchedUpTo();
        int to = from + Math.min(mostInAFetch, logs.get(partition).size() - from);
        if (feed.wantsMore() && partition != unfetchable && to > from) {
            Schema schema = new Schema(
                    List.of(new Column(Name.unquoted("ts"), ColumnType.TIMESTAMP)), false, 0, List.of(), rule);
            List<ConsumerRecord<byte[], byte[]>> messages = IntStream.range(from, to)
                    .mapToObj(offset -> messageAt(partition, offset))
                    .toList();
            feed.take(
                    messages.stream().map(Message::ofJson).toList(),
                    Mark.at(to),
                    schema,
                    watermark,
                    START_MS + 1000L * NOW,
                    nowNanos);
        }
        feed.endOverdueDoubt(nowNanos);
    }

    private ConsumerRecord<byte[], byte[]> messageAt(int partition, int offset) {
        int second = logs.get(partition).get(offset);
        long stamp = second == NO_STAMP ? 0 : START_MS + 1000L * second;
        return new ConsumerRecord<>(
                "t",
                partition,
                offset,
                stamp,
                TimestampType.CREATE_TIME,
                0,
                0,
                hasKeys ? utf8("meter") : null,
                utf8(second == NO_STAMP ? "{" : "{\"ts\": " + stamp + "}"),
                new RecordHeaders(),
                Optional.empty());
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
