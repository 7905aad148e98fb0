package dev.millrace.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.connector.Fields;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The key k moves to a new partition, among keys whose clocks are wrong. A message is written as its key and its time, and Kafka's after an @ if that differs. */
class MovedKeysTest {
    private static final Schema STREAM =
            new Schema(List.of(new Column(Name.unquoted("ts"), ColumnType.TIMESTAMP)), false);
    private static final long START_MS = 1_577_836_800_000L;
    private static final long NOW = START_MS + 500;

    private long mostBytes = 20_000;
    private long peakBytes;

    @ParameterizedTest
    @CsvSource({
        "x300 k1, k2, 100",
        "x300 x301 x302 k1, k2, 100",
        "k11, k12 x1 x2 x3, 100",
        "x1 k11, y2 k300 y12 y13, 100",
        "x300 a1 b2 c3 d4 k5, k6, 3",
        "x900 x901 a1 b2 c3 k5, k6, 3"
    })
    void itsMessagesKeepTheirOrder(String before, String after, int mostInAFetch) {
        assertOrderIsKept(STREAM, false, mostInAFetch, before, after);
        assertOrderIsKept(STREAM, true, mostInAFetch, before, after);
    }

    @Test
    void theyDoSoWhereTheyAreMergedByTheirStamps() {
        Schema onTheData =
                new Schema(STREAM.columns(), false, 0, List.of(), new Watermark(0, true, 60_000, 60_000, 60_000));
        assertOrderIsKept(onTheData, false, 100, "a1 x300 k2 a3", "k4");
        assertOrderIsKept(onTheData, false, 100, "x300 k2@9", "k4@1");
        assertOrderIsKept(onTheData, true, 2, "x300 x301 k2@9", "k4@1");
    }

    @Test
    void theyDoSoBehindAWholeFetchFromAFastClockIfTheBacklogIsLookedThrough() {
        assertOrderIsKept(STREAM, true, 3, "x300 x301 x302 k5", "k6");
    }

    /** Each key has a clock of its own, and may move at each of four additions. */
    @Test
    void soDoEachKeysWhateverTheOthersClocksSay() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            int[] clocks = random.ints(8, 0, 900).toArray();
            int[][] homes = new int[5][];
            Arrays.setAll(homes, era -> random.ints(8, 0, Math.min(era + 2, 4)).toArray());
            String[] logs = {"w1", "x1", "y1", "z1"};
            for (int time = 0; time < 90; time++) {
                int key = random.nextInt(8);
                logs[homes[time / 18][key]] += " " + (char) ('a' + key) + (clocks[key] + time);
            }

            assertEachKeyIsInOrder(seed, merged(STREAM, true, 1 + random.nextInt(9), logs));
        }
    }

    /** Few keys or many, which move seldom or with every message, on down to no memory at all. */
    @Test
    void soDoTheyIfTheBacklogDoesNotFitInMemory() {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            int keys = 1 + random.nextInt(26);
            int[] clocks = random.ints(keys, 0, 1 + random.nextInt(900)).toArray();
            int[] homes = random.ints(keys, 0, 4).toArray();
            int stay = 1 + random.nextInt(6);
            String[] logs = {"W1", "X1", "Y1", "Z1"};
            for (int time = 0; time < 120; time++) {
                int key = random.nextInt(keys);
                homes[key] = random.nextInt(stay) == 0 ? random.nextInt(4) : homes[key];
                logs[homes[key]] += " " + (char) ('a' + key) + (clocks[key] + time);
            }
            mostBytes = random.nextInt(1 << random.nextInt(16));

            assertEachKeyIsInOrder(seed, merged(STREAM, true, 1 + random.nextInt(9), logs));
        }
    }

    @Test
    void aKeyThatIsSpreadOverThePartitionsMayHaveAnyNumberOfMessages() {
        String[] logs = new String[2];
        Arrays.setAll(
                logs,
                partition -> IntStream.range(0, 1000)
                        .mapToObj(n -> "k" + (2 * n + partition))
                        .collect(Collectors.joining(" ", "x" + 9000 * partition + " ", "")));

        assertEachKeyIsInOrder(0, merged(STREAM, true, 50, logs));
        assertThat(peakBytes).isLessThanOrEqualTo(mostBytes);
    }

    @Test
    void aStreamsBacklogIsReadHoweverManyKeysItHasIfNoneHasMoved() {
        String keys =
                IntStream.range(0x100, 0x200).mapToObj(key -> (char) key + "1").collect(Collectors.joining(" "));

        assertThat(merged(STREAM, true, 3, keys, "k1")).hasSize(257);
        assertThat(peakBytes).isLessThanOrEqualTo(mostBytes);
    }

    private static void assertEachKeyIsInOrder(int seed, List<Message> merged) {
        Map<Character, List<Long>> times = merged.stream()
                .collect(Collectors.groupingBy(
                        MovedKeysTest::keyOf, Collectors.mapping(Message::timestamp, Collectors.toList())));
        assertThat(times.values())
                .as("seed %d", seed)
                .allSatisfy(own -> assertThat(own).isSorted());
    }

    private void assertOrderIsKept(Schema stream, boolean looksAhead, int mostInAFetch, String... texts) {
        assertThat(merged(stream, looksAhead, mostInAFetch, texts))
                .filteredOn(message -> keyOf(message) == 'k')
                .extracting(Message::partition)
                .as("the partitions of its messages")
                .containsExactly(0, 1);
    }

    private List<Message> merged(Schema stream, boolean looksAhead, int mostInAFetch, String... texts) {
        List<PartitionFeed> feeds = IntStream.range(0, texts.length)
                .mapToObj(partition -> new PartitionFeed(new TopicPartition("t", partition), Fields.BY_NAME, 0))
                .toList();
        Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> logs = new HashMap<>();
        Map<TopicPartition, Long> ends = new HashMap<>();
        for (PartitionFeed feed : feeds) {
            feed.restartAt(Mark.at(0), 0);
            var log = logOf(feed.partition.partition(), texts[feed.partition.partition()]);
            logs.put(feed.partition, log);
            ends.put(feed.partition, (long) log.size());
        }
        BiFunction<TopicPartition, Long, KeysAhead.Sight> fetch = (partition, from) -> {
            var log = Objects.requireNonNull(logs.get(partition));
            int to = Math.min(log.size(), from.intValue() + mostInAFetch);
            return new KeysAhead.Sight(
                    partition.partition(),
                    log.subList(from.intValue(), to).stream()
                            .map(Message::ofJson)
                            .toList(),
                    to);
        };
        KeysAhead.Scout scout = new KeysAhead.Scout() {
            @Override
            public List<KeysAhead.Sight> readFrom(Map<TopicPartition, Long> offsets) {
                return offsets.entrySet().stream()
                        .map(at -> fetch.apply(at.getKey(), at.getValue()))
                        .toList();
            }

            @Override
            public long[] timesOf(List<Message> messages) {
                return MessageStamps.asWritten(messages, stream, Fields.BY_NAME);
            }
        };
        KeysAhead ahead = new KeysAhead(feeds, scout, mostBytes, () -> {});
        KeyOrder keys = looksAhead ? ahead : new MovedKeys(feeds);
        Merge merge = new Merge(feeds, Merge.Horizon.UNLIMITED, keys);
        List<Message> passed = new ArrayList<>();
        int count = logs.values().stream().mapToInt(List::size).sum();

        for (long turn = 1; turn < 100_000 && passed.size() < count; turn++) {
            for (PartitionFeed feed : feeds) {
                var polled = fetch.apply(feed.partition, feed.fetchedUpTo());
                if (feed.wantsMore() && !polled.messages().isEmpty()) {
                    feed.take(polled.messages(), Mark.at(polled.upTo()), stream, 0, NOW, turn);
                }
            }
            merge.onEnds(new Ends(ends, turn));
            keys.lookOn();
            peakBytes = Math.max(peakBytes, ahead.bytes());
            merge.drain(feed -> passed.add(feed.head()));
        }
        assertThat(passed).hasSize(count);
        return passed;
    }

    private static char keyOf(Message message) {
        return (char) message.storedKey().get(0);
    }

    private static List<ConsumerRecord<byte[], byte[]>> logOf(int partition, String text) {
        String[] messages = text.split(" ", -1);
        return IntStream.range(0, messages.length)
                .mapToObj(offset -> new ConsumerRecord<>(
                        "t",
                        partition,
                        offset,
                        timeOf(messages[offset].replaceFirst("\\d+@", "")),
                        TimestampType.CREATE_TIME,
                        0,
                        0,
                        messages[offset].substring(0, 1).getBytes(UTF_8),
                        ("{\"ts\": " + timeOf(messages[offset]) + "}").getBytes(UTF_8),
                        new RecordHeaders(),
                        Optional.empty()))
                .toList();
    }

    private static long timeOf(String message) {
        return START_MS + Long.parseLong(message.substring(1).replaceFirst("@.*", ""));
    }
}
