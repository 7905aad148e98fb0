package dev.millrace.kafka;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * Tells when a hole in a topic's offsets may have held a stream's rows. Transactions leave holes too, which look the same. But Kafka
 * compacts nothing from the first message on that is younger than {@code min.compaction.lag.ms}.
 */
final class CompactionWatch {
    /** A connector that skips losses tells of them so often. */
    private static final long REPEAT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final SourceTopic topic;
    private final CompactedOffsets compacted;
    private final LongSupplier clusterTimeMs;
    private long quietUntilNanos = System.nanoTime();

    CompactionWatch(SourceTopic topic, CompactedOffsets compacted, LongSupplier clusterTimeMs) {
        this.compacted = compacted;
        this.clusterTimeMs = clusterTimeMs;
        this.topic = topic;
    }

    void onSkipped() {
        quietUntilNanos = System.nanoTime() + REPEAT_NANOS;
    }

    /** Null if nothing can have been deleted there. Otherwise, what would let such a hole pass in future. */
    @Nullable
    String doubtAbout(TopicPartition partition, long hole) {
        if (System.nanoTime() - quietUntilNanos < 0) {
            return null;
        }
        try {
            if (!compacted.include(partition, hole)) {
                return null;
            }
            long lagMs = Long.parseLong(
                    Topics.setting(topic.admin(), topic.name(), TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG));
            long safeFrom = lagMs == 0
                    ? -1
                    : Topics.firstOffsetSince(topic.admin(), partition, Math.max(0, clusterTimeMs.getAsLong() - lagMs));
            return safeFrom >= 0 && safeFrom <= hole
                    ? null
                    : "It is older than min.compaction.lag.ms. Raise that setting, or set cleanup.policy to delete";
        } catch (AuthorizationException denied) {
            return "Let this connector describe the topic's settings, to see whether it is compacted";
        }
    }
}
