package dev.millrace.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.TopicConfig;

/**
 * How a topic that a connector creates is replicated. Kafka's own default is one copy, however many brokers there are, and
 * a lost cursor would skip or repeat results.
 *
 * @param count 1 leaves it to the brokers
 */
record Copies(int count) {
    private static final int SAFE = 3;

    static Copies forNewTopic(int brokers, int atLeast) {
        return new Copies(Math.max(atLeast, brokers >= SAFE ? SAFE : 1));
    }

    NewTopic topic(String name, Optional<Integer> partitions, Map<String, String> settings) {
        Map<String, String> all = new HashMap<>(settings);
        if (count >= SAFE) {
            // By default, "all" replicas may have dwindled to the leader alone.
            all.put(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, "2");
        }
        return new NewTopic(name, partitions, count == 1 ? Optional.empty() : Optional.of((short) count)).configs(all);
    }
}
