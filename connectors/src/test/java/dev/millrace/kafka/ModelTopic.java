package dev.millrace.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.connector.Fields;
import dev.millrace.records.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;

/** A topic, and its reader's turns. A message is written as its key and its time, and Kafka's after an @ if that differs. */
final class ModelTopic implements KeysAhead.Scout {
    private static final long START_MS = 1_577_836_800_000L;

    final List<Message> passed = new ArrayList<>();

    /** Runs between the steps of a turn. */
    Runnable producer = () -> {};

    long nowMs = START_MS + 500;

    /** Of the index, after a look's step, and after the messages have passed. */
    long peakBytes;

    private final Schema stream;
    private final int mostInAFetch;
    private final List<List<Message>> logs = new ArrayList<>();
    private final List<PartitionFeed> feeds = new ArrayList<>();
    private final KeysAhead ahead;
    private final KeyOrder keys;
    private final Merge merge;
    private long clock;
    private int turns;

    ModelTopic(Schema stream, int partitions, int mostInAFetch, boolean looksAhead, long mostBytes) {
        this.stream = stream;
        this.mostInAFetch = mostInAFetch;
        for (int partition = 0; partition < partitions; partition++) {
            logs.add(new ArrayList<>());
            feeds.add(new PartitionFeed(new TopicPartition("t", partition), Fields.BY_NAME, 0));
            feeds.get(partition).restartAt(Mark.at(0), 0);
        }
        ahead = new KeysAhead(feeds, this, mostBytes, () -> {});
        keys = looksAhead ? ahead : new MovedKeys(feeds);
        merge = new Merge(feeds, Merge.Horizon.UNLIMITED, keys);
    }

    void write(int partition, String message) {
        logs.get(partition)
                .add(Message.ofJson(new ConsumerRecord<>(
                        "t",
                        partition,
                        logs.get(partition).size(),
                        timeOf(message.replaceFirst("\\d+@", "")),
                        TimestampType.CREATE_TIME,
                        0,
                        0,
                        message.substring(0, 1).getBytes(UTF_8),
                        ("{\"ts\": " + timeOf(message) + "}").getBytes(UTF_8),
                        new RecordHeaders(),
                        Optional.empty())));
    }

    int unread() {
        return logs.stream().mapToInt(List::size).sum() - passed.size();
    }

    void turn() {
        clock++;
        for (PartitionFeed feed : feeds) {
            KeysAhead.Sight polled = fetch(feed.partition, feed.fetchedUpTo());
            if (feed.wantsMore() && !polled.messages().isEmpty()) {
                feed.take(polled.messages(), Mark.at(polled.upTo()), stream, 0, nowMs, clock);
            }
        }
        producer.run();
        merge.onEnds(ends());
        producer.run();
        keys.lookOn();
        peakBytes = Math.max(peakBytes, ahead.bytes());
        merge.drain(feed -> passed.add(feed.head()));
        peakBytes = Math.max(peakBytes, ahead.bytes());
        if (++turns % 4 == 0) {
            ahead.onWritten(ends());
        }
    }

    @Override
    public List<KeysAhead.Sight> readFrom(Map<TopicPartition, Long> offsets) {
        return feeds.stream()
                .filter(feed -> offsets.containsKey(feed.partition))
                .map(feed -> fetch(feed.partition, offsets.getOrDefault(feed.partition, 0L)))
                .toList();
    }

    @Override
    public long[] timesOf(List<Message> messages) {
        return MessageStamps.asWritten(messages, stream, Fields.BY_NAME);
    }

    private Ends ends() {
        return new Ends(
                IntStream.range(0, logs.size()).boxed().collect(Collectors.toMap(at -> feeds.get(at).partition, at ->
                        (long) logs.get(at).size())),
                ++clock);
    }

    private KeysAhead.Sight fetch(TopicPartition partition, long from) {
        List<Message> log = logs.get(partition.partition());
        int to = Math.min(log.size(), (int) from + mostInAFetch);
        return new KeysAhead.Sight(partition.partition(), List.copyOf(log.subList((int) from, to)), to);
    }

    private static long timeOf(String message) {
        return START_MS + Long.parseLong(message.substring(1).replaceFirst("@.*", ""));
    }
}
