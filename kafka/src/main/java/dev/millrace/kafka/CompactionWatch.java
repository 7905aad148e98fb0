package dev.millrace.kafka;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Tells when a hole in a compacted topic's offsets may have held what was needed: a table's tombstone, or any message of a stream's.
 * Kafka keeps those for a set time after they were written, so a position has the last time by which all that had been written was read.
 */
final class CompactionWatch {
    /** The time is noted this often in such a message's life. */
    private static final int NOTES_IN_RETENTION = 10;

    private final SourceTopic topic;
    private final Source readThrough;
    private final long retentionMs;

    /** Where the partitions ended at {@link #askedAtMs}. Empty while no note is due. */
    private Map<TopicPartition, Long> ends = Map.of();

    private long askedAtMs;

    private CompactionWatch(SourceTopic topic, Source readThrough, long retentionMs) {
        this.topic = topic;
        this.readThrough = readThrough;
        this.retentionMs = retentionMs;
    }

    /**
     * @param setting the topic's, which says for how long the messages are kept
     * @param missedNone if no time has been noted, whether it is now
     */
    static CompactionWatch load(SourceTopic topic, Source readThrough, String setting, boolean missedNone) {
        String retention = Topics.setting(topic.admin(), topic.name(), setting);
        CompactionWatch watch = new CompactionWatch(topic, readThrough, Long.parseLong(retention));
        Brokers.await(readThrough.load());
        if (readThrough.position().isEmpty()) {
            watch.note(missedNone ? System.currentTimeMillis() : 0);
        } else if (!readThrough.position().matches("\\d{1,18}")) {
            throw Mark.foreign(readThrough.position());
        }
        return watch;
    }

    boolean mayHaveMissedAny() {
        return ageMs() >= retentionMs;
    }

    void startAfresh() {
        note(System.currentTimeMillis());
    }

    /** Call it every few seconds. */
    void follow(List<TopicPartition> partitions, IntFunction<Mark> marks) {
        if (retentionMs > 0 && ends.isEmpty() && ageMs() > retentionMs / NOTES_IN_RETENTION) {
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
