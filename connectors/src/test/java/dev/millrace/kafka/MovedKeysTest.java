package dev.millrace.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The key k moves to a new partition, among keys whose clocks are wrong. */
class MovedKeysTest {
    private static final Schema STREAM =
            new Schema(List.of(new Column(Name.unquoted("ts"), ColumnType.TIMESTAMP)), false);

    /** However little memory it may take, it keeps the four first messages' keys, each with two messages in each partition. */
    private static final long BYTES_OF_HEADS = 4 * (35 + 4 * (256 + 2 * 32));

    private long mostBytes = 20_000;
    private int mostTurns = 400;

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
            int mostInAFetch = 1 + random.nextInt(9);
            // With no memory, each message takes a look and a second one for detail.
            mostTurns = mostBytes >= 20_000 ? 400 : 124 * (2 + 124 / mostInAFetch);

            assertEachKeyIsInOrder(seed, merged(STREAM, true, mostInAFetch, logs));
        }
    }

    @Test
    void orIfMoreAreWrittenWhileItIsRead() {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            int keys = 1 + random.nextInt(26);
            int[] clocks = random.ints(keys, 0, 1 + random.nextInt(900)).toArray();
            int[] homes = random.ints(keys, 0, 4).toArray();
            int stay = 1 + random.nextInt(6);
            int mostInAFetch = 1 + random.nextInt(9);
            int rate = 2 + random.nextInt(4);
            mostBytes = random.nextInt(1 << random.nextInt(18));
            ModelTopic topic = new ModelTopic(STREAM, 4, mostInAFetch, true, mostBytes);
            PrimitiveIterator.OfInt times = IntStream.range(0, 200).iterator();
            IntConsumer writeSome = count -> {
                for (int n = 0; n < count && times.hasNext(); n++) {
                    int key = random.nextInt(keys);
                    homes[key] = random.nextInt(stay) == 0 ? random.nextInt(4) : homes[key];
                    topic.write(homes[key], (char) ('a' + key) + "" + (clocks[key] + times.nextInt()));
                }
            };
            writeSome.accept(random.nextInt(100));
            topic.producer = () -> writeSome.accept(random.nextInt(rate));
            while (times.hasNext()) {
                topic.turn();
            }
            mostTurns = 200 * (2 + 200 / mostInAFetch);
            readUntil(topic, 0);

            assertEachKeyIsInOrder(seed, topic.passed);
        }
    }

    /** Each message goes to any partition. The reader can take ten times what is written. */
    @ParameterizedTest
    @CsvSource({
        // All keys fit, and there is always one that has just come back to a partition.
        "3000, 10000000, 400",
        // More is written during one look through the backlog than fits.
        "40000, 40000, 2000"
    })
    void aBacklogIsCaughtUpWithBesideLiveTraffic(int keys, long bytes, int turns) {
        mostBytes = bytes;
        mostTurns = turns;
        Random random = new Random(1);
        ModelTopic topic = new ModelTopic(STREAM, 4, 50, true, mostBytes);
        topic.nowMs = Long.MAX_VALUE;
        PrimitiveIterator.OfInt times = IntStream.iterate(0, time -> time + 1).iterator();
        IntConsumer writeSome = count -> random.ints(count, 0x100, 0x100 + keys)
                .forEach(key -> topic.write(random.nextInt(4), (char) key + "" + times.nextInt()));
        writeSome.accept(8000);
        topic.producer = () -> writeSome.accept(10);

        readUntil(topic, 100);

        assertEachKeyIsInOrder(0, topic.passed);
    }

    /** They fit until their detail is read. */
    @Test
    void keysThatAllComeBackKeepWithinTheMemory() {
        String[] logs = {"", ""};
        for (int time = 0; time < 360; time++) {
            logs[time / 120 % 2] += " " + (char) (0x100 + time % 120) + time;
        }
        mostTurns = 1000;

        assertEachKeyIsInOrder(0, merged(STREAM, true, 10, logs[0].strip(), logs[1].strip()));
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
    }

    @Test
    void aStreamsBacklogIsReadHoweverManyKeysItHasIfNoneHasMoved() {
        String keys =
                IntStream.range(0x100, 0x200).mapToObj(key -> (char) key + "1").collect(Collectors.joining(" "));

        assertThat(merged(STREAM, true, 3, keys, "k1")).hasSize(257);
    }

    private static void assertEachKeyIsInOrder(int seed, List<Message> merged) {
        Map<ByteBuffer, List<Long>> times = merged.stream()
                .collect(Collectors.groupingBy(
                        Message::storedKey, Collectors.mapping(Message::timestamp, Collectors.toList())));
        assertThat(times.values())
                .as("seed %d", seed)
                .allSatisfy(own -> assertThat(own).isSorted());
    }

    private void assertOrderIsKept(Schema stream, boolean looksAhead, int mostInAFetch, String... texts) {
        assertThat(merged(stream, looksAhead, mostInAFetch, texts))
                .filteredOn(message -> message.storedKey().get(0) == 'k')
                .extracting(Message::partition)
                .as("the partitions of its messages")
                .containsExactly(0, 1);
    }

    private List<Message> merged(Schema stream, boolean looksAhead, int mostInAFetch, String... texts) {
        ModelTopic topic = new ModelTopic(stream, texts.length, mostInAFetch, looksAhead, mostBytes);
        for (int partition = 0; partition < texts.length; partition++) {
            for (String message : texts[partition].split(" ", -1)) {
                topic.write(partition, message);
            }
        }
        readUntil(topic, 0);
        return topic.passed;
    }

    private void readUntil(ModelTopic topic, int mostUnread) {
        for (int turn = 1; turn < mostTurns && topic.unread() > mostUnread; turn++) {
            topic.turn();
        }
        assertThat(topic.unread()).as("unread messages").isLessThanOrEqualTo(mostUnread);
        assertThat(topic.peakBytes).as("the index's bytes").isLessThanOrEqualTo(Math.max(mostBytes, BYTES_OF_HEADS));
    }
}
