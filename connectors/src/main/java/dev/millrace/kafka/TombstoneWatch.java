package dev.millrace.kafka;

import dev.millrace.connector.Source;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Tells when a hole in a compacted topic's offsets may have held a table's tombstone. Kafka keeps one for a set time after it was
 * written, so the table keeps the last time by which all that had been written was read.
 */
final class TombstoneWatch {
    /** The time is noted this often in a tombstone's life. */
    private static final int NOTES_IN_RETENTION = 10;

    private final SourceTopic topic;
    private final Source readThrough;
    private final long retentionMs;

    /** Where the partitions ended at {@link #askedAtMs}. Empty while no note is due. */
    private Map<TopicPartition, Long> ends = Map.of();

    private long askedAtMs;

    private TombstoneWatch(SourceTopic topic, Source readThrough, long retentionMs) {
        this.topic = topic;
        this.readThrough = readThrough;
        this.retentionMs = retentionMs;
    }

    /** At a first start, the table has no row that an earlier tombstone could delete. */
    static TombstoneWatch load(SourceTopic topic, Source readThrough) {
        String retention = Topics.setting(topic.admin(), topic.name(), TopicConfig.DELETE_RETENTION_MS_CONFIG);
        TombstoneWatch watch = new TombstoneWatch(topic, readThrough, Long.parseLong(retention));
        Brokers.await(readThrough.load());
        if (readThrough.position().isEmpty()) {
            watch.startAfresh();
        } else if (!readThrough.position().matches("\\d{1,18}")) {
            throw Mark.foreign(readThrough.position());
        }
        return watch;
    }

    boolean mayHaveMissedAny() {
        return ageMs() > retentionMs;
    }

    void startAfresh() {
        note(System.currentTimeMillis());
    }

    /** Call it every few seconds. */
    void follow(List<TopicPartition> partitions, IntFunction<Mark> marks) {
        if (ends.isEmpty() && ageMs() > retentionMs / NOTES_IN_RETENTION) {
            askedAtMs = System.currentTimeMillis();
            ends = Topics.endOffsets(topic.admin(), partitions, IsolationLevel.READ_COMMITTED);
        }
        if (!ends.isEmpty()
                && ends.entrySet().stream()
                        .allMatch(end -> marks.apply(end.getKey().partition()).offset() >= end.getValue())) {
            ends = Map.of();
            note(askedAtMs);
        }
    }

    private long ageMs() {
        return System.currentTimeMillis() - Long.parseLong(readThrough.position());
    }

    private void note(long timeMs) {
        Brokers.await(readThrough.move(Source.NO_ROWS, Long.toString(timeMs)));
    }
}
