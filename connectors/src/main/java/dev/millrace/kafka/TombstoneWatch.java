package dev.millrace.kafka;

import dev.millrace.connector.Source;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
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

    /** A topic that is written in transactions has a hole in nearly every fetch. */
    private static final long RECHECK_MS = 2000;

    private final SourceTopic topic;
    private final Source readThrough;
    private final LeastSetting retention;
    private final LongSupplier clusterTimeMs;

    private long retentionMs;
    private long lookedAtMs;

    /** Where the partitions ended at {@link #askedAtMs}. Empty while no note is due. */
    private Map<TopicPartition, Long> ends = Map.of();

    private long askedAtMs;

    private TombstoneWatch(SourceTopic topic, Source readThrough, LeastSetting retention, LongSupplier clusterTimeMs) {
        this.retention = retention;
        this.topic = topic;
        this.readThrough = readThrough;
        this.clusterTimeMs = clusterTimeMs;
    }

    /**
     * When the topic is new to it, the table has no row that an earlier tombstone could delete. Otherwise a missing time may be any, since
     * release 0.4.0 noted none unless the topic was compacted.
     */
    static TombstoneWatch load(
            SourceTopic topic, Source readThrough, Source spared, boolean isNew, LongSupplier clusterTimeMs) {
        LeastSetting retention = new LeastSetting(topic, TopicConfig.DELETE_RETENTION_MS_CONFIG, spared);
        TombstoneWatch watch = new TombstoneWatch(topic, readThrough, retention, clusterTimeMs);
        watch.lookAtSettings();
        Brokers.await(readThrough.load());
        if (readThrough.position().isEmpty()) {
            watch.note(isNew ? clusterTimeMs.getAsLong() : 0);
        } else if (!readThrough.position().matches("\\d{1,18}")) {
            throw Mark.foreign(readThrough.position());
        }
        return watch;
    }

    /** For a hole that compaction may have made. */
    boolean mayHaveMissedAny() {
        lookAtSettings();
        return ageMs() > retentionMs;
    }

    void startAfresh() {
        note(clusterTimeMs.getAsLong());
    }

    /** Call it every few seconds. */
    void follow(List<TopicPartition> partitions, IntFunction<Mark> marks) {
        retention.follow(partitions, marks);
        lookAtSettings();
        if (ends.isEmpty() && ageMs() > retentionMs / NOTES_IN_RETENTION) {
            askedAtMs = clusterTimeMs.getAsLong();
            ends = Topics.endOffsets(topic.admin(), partitions, IsolationLevel.READ_COMMITTED);
        }
        if (!ends.isEmpty() && Mark.allReach(marks, ends)) {
            ends = Map.of();
            note(askedAtMs);
        }
    }

    private void lookAtSettings() {
        if (Math.abs(clusterTimeMs.getAsLong() - lookedAtMs) > RECHECK_MS) {
            retentionMs = retention.lookUpMs();
            lookedAtMs = clusterTimeMs.getAsLong();
        }
    }

    private long ageMs() {
        return clusterTimeMs.getAsLong() - Long.parseLong(readThrough.position());
    }

    private void note(long timeMs) {
        Brokers.await(readThrough.move(Source.NO_ROWS, Long.toString(timeMs)));
    }
}
