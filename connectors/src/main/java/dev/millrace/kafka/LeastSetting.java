package dev.millrace.kafka;

import dev.millrace.connector.Source;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.jspecify.annotations.Nullable;

/**
 * A topic's setting of how long compaction spares a message. Raising it brings nothing back, so a higher value counts only once all
 * that lay there under the lower one has been read.
 *
 * <pre>position = the value that counts</pre>
 */
final class LeastSetting {
    private static final long FOR_EVER_MS = Long.MAX_VALUE / 10;

    private record Raise(long toMs, Map<TopicPartition, Long> ends) {}

    private final SourceTopic topic;
    private final String name;
    private final Source least;
    private @Nullable Raise raise;

    LeastSetting(SourceTopic topic, String name, Source least) {
        this.topic = topic;
        this.name = name;
        this.least = least;
        Brokers.await(least.load());
        if (!least.position().matches("\\d{0,18}")) {
            throw Mark.foreign(least.position());
        }
    }

    /** Asks Kafka, and gives the value that counts. */
    long lookUpMs() {
        lookAtTopic();
        return storedMs();
    }

    /** Call it every few seconds. */
    void follow(List<TopicPartition> partitions, IntFunction<Mark> marks) {
        long presentMs = lookAtTopic();
        if (raise == null && presentMs > storedMs()) {
            List<TopicPartitionInfo> all = topic.partitions();
            if (all.size() == partitions.size() && all.stream().allMatch(Topics::hasLeader)) {
                raise = new Raise(
                        presentMs, Topics.endOffsets(topic.admin(), partitions, IsolationLevel.READ_UNCOMMITTED));
            }
        }
        if (raise != null && Mark.allReach(marks, raise.ends)) {
            store(raise.toMs);
            raise = null;
        }
    }

    private long lookAtTopic() {
        long presentMs = Math.min(FOR_EVER_MS, Long.parseLong(Topics.setting(topic.admin(), topic.name(), name)));
        if (raise != null && presentMs < raise.toMs) {
            raise = null;
        }
        if (least.position().isEmpty() || presentMs < storedMs()) {
            store(presentMs);
        }
        return presentMs;
    }

    private long storedMs() {
        return Long.parseLong(least.position());
    }

    private void store(long valueMs) {
        Brokers.await(least.move(Source.NO_ROWS, Long.toString(valueMs)));
    }
}
