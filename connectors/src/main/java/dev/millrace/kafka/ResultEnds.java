package dev.millrace.kafka;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Where the rows that the cursors speak for end, in each partition of the results. A transaction can come to be committed in one topic
 * alone, as when an operator aborts what a broker left hanging in the other. Only this shows that the two topics then disagree.
 *
 * <pre>text = (partition "@" offset of its last row | partition ">" offset at which its rows will begin) separated by spaces</pre>
 */
final class ResultEnds {
    private static final Pattern ENTRY = Pattern.compile("(\\d{1,9})([@>])(\\d{1,18})");

    private static final End OF_ADDED_PARTITION = new End(0, false);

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

    /** Whether the last row that it names in this partition is at this offset or later. */
    boolean reaches(int partition, long offset) {
        End end = ends.get(partition);
        return end != null && end.isRow && end.offset >= offset;
    }

    void note(int partition, long offset) {
        ends.merge(partition, new End(offset, true), (old, last) -> last.offset >= old.offset ? last : old);
    }

    /**
     * Hands on each committed message that lies after these ends, and moves them past it. Throws if a row that they name is not committed.
     *
     * @param settled where each partition ended before the cursors were read. A newer writer may have gone on since
     */
    void readOn(
            KafkaConsumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> settled,
            Consumer<ConsumerRecord<byte[], byte[]>> later) {
        if (!ends.isEmpty()) {
            settled.forEach((partition, offset) -> readOn(consumer, partition, offset, later));
        }
    }

    private void readOn(
            KafkaConsumer<byte[], byte[]> consumer,
            TopicPartition partition,
            long settled,
            Consumer<ConsumerRecord<byte[], byte[]>> later) {
        End end = ends.getOrDefault(partition.partition(), OF_ADDED_PARTITION);
        consumer.assign(List.of(partition));
        long first = Objects.requireNonNull(
                consumer.beginningOffsets(List.of(partition)).get(partition));
        consumer.seek(partition, Math.max(first, end.offset));
        boolean lacksRow = end.isRow && end.offset >= first && end.offset < settled;
        for (long startedAt = System.nanoTime(); consumer.position(partition) < settled; ) {
            for (ConsumerRecord<byte[], byte[]> row : Topics.readOn(consumer, startedAt)) {
                if (end.isRow && row.offset() == end.offset) {
                    lacksRow = false;
                } else if (row.offset() < settled) {
                    later.accept(row);
                    note(row.partition(), row.offset());
                }
            }
        }
        if (lacksRow) {
            throw CursorTopic.lost(partition + " lacks the row at offset " + end.offset
                    + " that the cursors count, so going on would skip it");
        }
    }
}
