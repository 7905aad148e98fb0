package dev.millrace.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.connector.Fields;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.testkit.KnownBug;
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
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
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
    }

    @Test
    void theyDoSoWhereTheyAreMergedByTheirStamps() {
        Schema onTheData =
                new Schema(STREAM.columns(), false, 0, List.of(), new Watermark(0, true, 60_000, 60_000, 60_000));
        assertOrderIsKept(onTheData, false, 100, "a1 x300 k2 a3", "k4");
        assertOrderIsKept(onTheData, false, 100, "x300 k2@9", "k4@1");
    }

    @Test
    @KnownBug(value = "G32", shows = "the partitions of its messages")
    void theyDoSoInAStreamBehindAWholeFetchFromAFastClock() {
        itsMessagesKeepTheirOrder("x300 x301 x302 k5", "k6", 3);
    }

    /** Each key has a clock of its own, and may move at each of two additions. */
    @Test
    void aTableEndsWithEachKeysLastMessageWhateverTheOthersClocksSay() {
        assertOrderIsKept(STREAM, true, 3, "x300 x301 x302 k5", "k6");
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            int[] clocks = random.ints(8, 0, 900).toArray();
            int[][] homes = new int[3][];
            Arrays.setAll(homes, era -> random.ints(8, 0, era + 2).toArray());
            String[] logs = {"w1", "x1", "y1", "z1"};
            Map<Character, Long> lasts = new HashMap<>();
            for (int time = 0; time < 90; time++) {
                int key = random.nextInt(8);
                logs[homes[time / 30][key]] += " " + (char) ('a' + key) + (clocks[key] + time);
                lasts.put((char) ('a' + key), START_MS + clocks[key] + time);
            }
            Map<Character, Long> table = new HashMap<>();

            merged(STREAM, true, 1 + random.nextInt(9), logs)
                    .forEach(message -> table.put(keyOf(message), message.timestamp()));

            assertThat(table).as("seed %d", seed).containsAllEntriesOf(lasts);
        }
    }

    @Test
    void aBacklogWithTooManyKeysSaysWhatToDo() {
        String keys = IntStream.rangeClosed('A', 'Z')
                .mapToObj(key -> (char) key + "1")
                .collect(Collectors.joining(" "));

        assertThatThrownBy(() -> merged(STREAM, true, 3, keys, "k1")).hasMessageContaining("MILLRACE_OPTS=-Xmx");
    }

    private static void assertOrderIsKept(Schema stream, boolean looksAhead, int mostInAFetch, String... texts) {
        assertThat(merged(stream, looksAhead, mostInAFetch, texts))
                .filteredOn(message -> keyOf(message) == 'k')
                .extracting(Message::partition)
                .as("the partitions of its messages")
                .containsExactly(0, 1);
    }

    private static List<Message> merged(Schema stream, boolean looksAhead, int mostInAFetch, String... texts) {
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
        BiFunction<TopicPartition, Long, ConsumerRecords<byte[], byte[]>> fetch = (partition, from) -> {
            var log = Objects.requireNonNull(logs.get(partition));
            int to = Math.min(log.size(), from.intValue() + mostInAFetch);
            return new ConsumerRecords<>(
                    Map.of(partition, log.subList(from.intValue(), to)), Map.of(partition, new OffsetAndMetadata(to)));
        };
        KeysAhead ahead = new KeysAhead(feeds, 2000);
        Merge merge = new Merge(feeds, Merge.Horizon.UNLIMITED, looksAhead ? ahead : null);
        List<Message> passed = new ArrayList<>();

        for (long turn = 1; turn < 400; turn++) {
            for (PartitionFeed feed : feeds) {
                var polled = fetch.apply(feed.partition, feed.fetchedUpTo());
                if (feed.wantsMore() && !polled.isEmpty()) {
                    List<Message> messages = polled.records(feed.partition).stream()
                            .map(Message::ofJson)
                            .toList();
                    feed.take(messages, Mark.at(feed.fetchedUpTo() + messages.size()), stream, 0, NOW, turn);
                    ahead.see(polled);
                }
            }
            merge.onEnds(new Ends(ends, turn));
            ahead.unseen().forEach((partition, from) -> ahead.see(fetch.apply(partition, from)));
            merge.drain(feed -> passed.add(feed.head()));
        }
        assertThat(passed).hasSize(logs.values().stream().mapToInt(List::size).sum());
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
