package dev.millrace.kafka;

import dev.millrace.connector.Source;
import dev.millrace.connector.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * Tells when a hole in a topic's offsets may have held a stream's rows. Transactions leave holes too, which look the same. But Kafka
 * compacts nothing from the first message on that is younger than {@code min.compaction.lag.ms}.
 */
final class CompactionWatch {
    private final SourceTopic topic;
    private final CompactedOffsets compacted;
    private final LeastSetting lag;
    private final LongSupplier clusterTimeMs;

    /** The offsets that had been written by the last report. */
    private final Map<TopicPartition, Long> toldUpTo = new HashMap<>();

    private long toldUntilNanos = System.nanoTime();

    CompactionWatch(SourceTopic topic, CompactedOffsets compacted, Source spared, LongSupplier clusterTimeMs) {
        this.compacted = compacted;
        this.clusterTimeMs = clusterTimeMs;
        this.topic = topic;
        lag = new LeastSetting(topic, TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG, spared);
    }

    /** Call it at first, and then every few seconds. */
    void follow(List<TopicPartition> partitions, IntFunction<Mark> marks) {
        if (!compacted.wasDenied()) {
            lag.follow(partitions, marks);
        }
    }

    /** The report covers all that the partition has now, and whatever is written in the next moment. */
    void skip(TopicPartition partition, Runnable report) {
        Map<TopicPartition, Long> end =
                Topics.endOffsets(topic.admin(), List.of(partition), IsolationLevel.READ_UNCOMMITTED);
        long nowNanos = System.nanoTime();
        report.run();
        toldUpTo.putAll(end);
        toldUntilNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(Target.REPORT_COVERS_MS);
    }

    /** A hole before this offset has been told of. */
    long toldUpTo(TopicPartition partition) {
        return toldUpTo.getOrDefault(partition, 0L);
    }

    /** Null if nothing can have been deleted there. Otherwise, what would let such a hole pass in future. */
    @Nullable
    String doubtAbout(TopicPartition partition, long hole) {
        if (System.nanoTime() - toldUntilNanos < 0) {
            return null;
        }
        try {
            if (!compacted.include(partition, hole)) {
                return null;
            }
            long lagMs = lag.lookUpMs();
            long safeFrom = lagMs == 0
                    ? -1
                    : Topics.firstOffsetSince(topic.admin(), partition, Math.max(0, clusterTimeMs.getAsLong() - lagMs));
            return safeFrom >= 0 && safeFrom <= hole
                    ? null
                    : "It is older than min.compaction.lag.ms has been. For the future, raise that setting, or set cleanup.policy to delete";
        } catch (AuthorizationException denied) {
            return "Let this connector describe the topic's settings, to see whether it is compacted";
        }
    }
}
