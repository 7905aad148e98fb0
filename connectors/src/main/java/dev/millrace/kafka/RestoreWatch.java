package dev.millrace.kafka;

import dev.millrace.kafka.LastMessages.Print;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;

/**
 * A broker that is restored from a copy can give the same offsets and epochs to other messages, and only their content shows that. No
 * connection outlasts a restore. So after each new one, a partition must show that it still has the last message that was read of it.
 */
final class RestoreWatch {
    private final KafkaConsumer<byte[], byte[]> reader;
    private final KafkaConsumer<byte[], byte[]> scout;
    private final LastMessages stored;
    private final HoleScan holes;
    private final Map<TopicPartition, Print> fetched = new HashMap<>();
    private final Set<TopicPartition> checked = new HashSet<>();
    private List<? extends Metric> connectionCounts = List.of();
    private long connectionsAtCheck;

    /** It watches the reader's connections, and looks with the scout. */
    RestoreWatch(
            KafkaConsumer<byte[], byte[]> reader,
            KafkaConsumer<byte[], byte[]> scout,
            LastMessages stored,
            HoleScan holes) {
        this.holes = holes;
        this.scout = scout;
        this.stored = stored;
        this.reader = reader;
    }

    /**
     * The partitions that have lost their last message. Call it after each poll, before anything of that is taken.
     *
     * @param quiet others to check, which must have leaders
     */
    List<TopicPartition> restored(ConsumerRecords<byte[], byte[]> polled, Collection<TopicPartition> quiet) {
        long connections = connectionsMade();
        if (connections != connectionsAtCheck) {
            connectionsAtCheck = connections;
            checked.clear();
        }
        Set<TopicPartition> asked = new HashSet<>(polled.nextOffsets().keySet());
        asked.addAll(quiet);
        asked.removeAll(checked);
        Map<TopicPartition, Print> prints = new HashMap<>();
        asked.forEach(partition -> lastOf(partition).ifPresent(print -> prints.put(partition, print)));
        checked.addAll(asked);
        List<TopicPartition> restored = prints.isEmpty()
                ? List.of()
                : lacking(prints, polled.nextOffsets().keySet());

        restored.forEach(fetched::remove);
        for (TopicPartition partition : polled.partitions()) {
            List<ConsumerRecord<byte[], byte[]>> messages = polled.records(partition);
            fetched.put(partition, printOf(messages.get(messages.size() - 1)));
        }
        return restored;
    }

    /** The reader goes on from what is stored, which another copy may have read. */
    void onSeek(TopicPartition partition) {
        checked.remove(partition);
        fetched.remove(partition);
    }

    private long connectionsMade() {
        if (connectionCounts.isEmpty()) {
            connectionCounts = reader.metrics().values().stream()
                    .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
                    .toList();
        }
        return connectionCounts.stream()
                .mapToLong(metric -> ((Number) metric.metricValue()).longValue())
                .sum();
    }

    private Optional<Print> lastOf(TopicPartition partition) {
        return Optional.ofNullable(fetched.get(partition)).or(() -> stored.of(partition.partition()));
    }

    /** One that ends too early is left to the reader, which can say where, unless it has just given more. */
    private List<TopicPartition> lacking(Map<TopicPartition, Print> prints, Set<TopicPartition> polled) {
        Map<TopicPartition, Long> firsts = scout.beginningOffsets(prints.keySet());
        Map<TopicPartition, Long> ends = scout.endOffsets(prints.keySet());
        List<TopicPartition> lacking = new ArrayList<>();
        Map<TopicPartition, Print> kept = new HashMap<>();
        prints.forEach((partition, print) -> {
            boolean endsEarly = print.offset() >= ends.getOrDefault(partition, 0L);
            if (endsEarly && polled.contains(partition)) {
                lacking.add(partition);
            } else if (endsEarly) {
                checked.remove(partition);
            } else if (print.offset() >= firsts.getOrDefault(partition, 0L)) {
                kept.put(partition, print);
            }
        });
        lacking.addAll(differing(kept));
        return lacking;
    }

    private List<TopicPartition> differing(Map<TopicPartition, Print> prints) {
        Map<TopicPartition, Print> unread = new HashMap<>(prints);
        Map<TopicPartition, Print> found = new HashMap<>();
        scout.assign(List.of()); // That drops what it has fetched before.
        scout.assign(prints.keySet());
        prints.forEach((partition, print) -> scout.seek(partition, print.offset()));
        for (long startedAtNanos = System.nanoTime(); !unread.isEmpty(); scout.assign(unread.keySet())) {
            ConsumerRecords<byte[], byte[]> polled = Topics.readOn(scout, startedAtNanos);
            polled.partitions()
                    .forEach(partition -> found.put(
                            partition, printOf(polled.records(partition).get(0))));
            unread.entrySet()
                    .removeIf(at -> scout.position(at.getKey()) > at.getValue().offset());
        }
        List<TopicPartition> differing = new ArrayList<>();
        prints.forEach((partition, print) -> {
            Print there = found.get(partition);
            // A marker or an aborted message leaves a hole, but so does compaction.
            boolean isHole = there == null || there.offset() != print.offset();
            Map<TopicPartition, List<Hole>> hole =
                    Map.of(partition, List.of(new Hole(print.offset(), print.offset() + 1)));
            if (isHole ? holes.firstDeleted(hole).isEmpty() : !print.equals(there)) {
                differing.add(partition);
            }
        });
        return differing;
    }

    private static Print printOf(ConsumerRecord<byte[], byte[]> message) {
        return Print.of(Message.ofJson(message));
    }
}
