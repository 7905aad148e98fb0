package dev.millrace.kafka;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * What the topic of losses has. Like rows, its lines may have been committed without their cursors, and are then not written again.
 *
 * <pre>text = the topic's id, a space, and its {@link ResultEnds}</pre>
 */
final class WrittenLosses {
    private final Uuid topicId;
    private final ResultEnds ends;

    /** By {@link CursorTopic#keyOf} and then by their ends, the lines that lie past their queries' cursors. */
    private final Map<String, NavigableMap<Long, String>> uncounted = new HashMap<>();

    /** A stored text says nothing of a topic that has since been created again. */
    WrittenLosses(Uuid topicId, @Nullable String stored) {
        this.topicId = topicId;
        ends = stored != null && stored.startsWith(topicId + " ") ? ResultEnds.parse(stored) : new ResultEnds();
    }

    boolean isOf(Uuid id) {
        return topicId.equals(id);
    }

    /** Finds the lines that these cursors do not count, and moves the cursors past the notices among them. Throws if one that they do count is not committed. */
    void readOn(KafkaConsumer<byte[], byte[]> consumer, Map<TopicPartition, Long> settled, Map<String, Place> cursors) {
        settled.forEach((partition, end) -> {
            if (ends.reaches(partition.partition(), end)) {
                throw CursorTopic.lostEndOf(partition);
            }
            ends.beginAt(Map.of(partition, 0L));
        });
        ends.readOn(consumer, settled, line -> take(line, cursors));
    }

    boolean has(WindowMessages loss) {
        NavigableMap<Long, String> lines = uncounted.get(CursorTopic.keyOf(loss.query()));
        return lines != null && text(loss.values().get(0)).equals(lines.get(loss.end()));
    }

    /** The text to store with the cursors after these windows. It is null while an uncounted line must still be found by the last. */
    @Nullable
    String textAfter(List<WindowMessages> windows, List<RecordMetadata> lines) {
        lines.forEach(line -> ends.note(line.partition(), line.offset()));
        for (WindowMessages window : uncounted.isEmpty() ? List.<WindowMessages>of() : windows) {
            uncounted.computeIfPresent(CursorTopic.keyOf(window.query()), (key, waiting) -> {
                waiting.headMap(window.end(), true).clear();
                return waiting.isEmpty() ? null : waiting;
            });
        }
        return uncounted.isEmpty() ? topicId + " " + ends.text() : null;
    }

    private void take(ConsumerRecord<byte[], byte[]> line, Map<String, Place> cursors) {
        String key = CursorTopic.keyOf(line.key() == null ? "" : text(line.key()));
        Place place = cursors.get(key);
        if (place == null || line.value() == null) {
            return;
        }
        Optional<Place> further = LossLines.placeAfter(line.value(), place);
        further.ifPresent(next -> cursors.put(key, next));
        long end = UncountedRows.numberIn(line, "to").orElse(Long.MIN_VALUE);
        if (further.isEmpty() && end > place.after()) {
            uncounted.computeIfAbsent(key, unused -> new TreeMap<>()).put(end, text(line.value()));
        }
    }

    private static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
