package dev.millrace.kafka;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Where the rows that the cursors speak for end, in each partition of the results. A broker can leave a transaction hanging in one
 * topic alone. Once an operator has aborted it there, only this shows that the two topics disagree.
 *
 * <pre>text = (partition "@" offset of its last row | partition ">" offset at which its rows will begin) separated by spaces</pre>
 */
final class ResultEnds {
    private static final Pattern ENTRY = Pattern.compile("(\\d{1,9})([@>])(\\d{1,18})");
    private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(60);

    private record End(long offset, boolean isRow) {}

    private final Map<Integer, End> ends = new TreeMap<>();

    static ResultEnds parse(String text) {
        ResultEnds parsed = new ResultEnds();
        for (Matcher entry = ENTRY.matcher(text); entry.find(); ) {
            parsed.ends.put(
                    Integer.valueOf(entry.group(1)),
                    new End(Long.parseLong(entry.group(3)), entry.group(2).equals("@")));
        }
        return parsed;
    }

    String text() {
        return ends.entrySet().stream()
                .map(end -> end.getKey() + (end.getValue().isRow ? "@" : ">") + end.getValue().offset)
                .collect(Collectors.joining(" "));
    }

    /** Partitions that have had no row yet will have theirs from these offsets on. */
    void beginAt(Map<TopicPartition, Long> offsets) {
        offsets.forEach((partition, offset) -> ends.putIfAbsent(partition.partition(), new End(offset, false)));
    }

    void note(RecordMetadata row) {
        ends.merge(row.partition(), new End(row.offset(), true), (old, last) -> last.offset >= old.offset ? last : old);
    }

    /**
     * Says how the committed rows differ from what this records, or gives null.
     *
     * @param settled where each partition ended before the cursors were read. A newer writer may have gone on since
     * @param keys those of the queries, as {@link CursorTopic#keyOf} gives them
     */
    @Nullable
    String difference(KafkaConsumer<byte[], byte[]> consumer, Map<TopicPartition, Long> settled, Set<String> keys) {
        for (Map.Entry<TopicPartition, Long> each : settled.entrySet()) {
            End end = ends.get(each.getKey().partition());
            String found = end == null ? null : difference(consumer, each.getKey(), end, each.getValue(), keys);
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    private static @Nullable String difference(
            KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition, End end, long settled, Set<String> keys) {
        consumer.assign(List.of(partition));
        long first = Objects.requireNonNull(
                consumer.beginningOffsets(List.of(partition)).get(partition));
        consumer.seek(partition, Math.max(first, end.offset));
        boolean lacksRow = end.isRow && end.offset >= first && end.offset < settled;
        for (long startedAt = System.nanoTime(); consumer.position(partition) < settled; ) {
            if (System.nanoTime() - startedAt > READ_NANOS) {
                throw new TimeoutException(partition + " could not be read to its end");
            }
            for (ConsumerRecord<byte[], byte[]> row : consumer.poll(Duration.ofMillis(100))) {
                if (end.isRow && row.offset() == end.offset) {
                    lacksRow = false;
                } else if (row.offset() < settled
                        && row.key() != null
                        && keys.contains(CursorTopic.keyOf(new String(row.key(), StandardCharsets.UTF_8)))) {
                    return partition + " has a row at offset " + row.offset()
                            + " that the cursors do not count, so going on would repeat it";
                }
            }
        }
        return lacksRow
                ? partition + " lacks the row at offset " + end.offset
                        + " that the cursors count, so going on would skip it"
                : null;
    }
}
