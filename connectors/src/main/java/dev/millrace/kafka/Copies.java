package dev.millrace.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/**
 * How a topic that a connector creates is replicated. Kafka's own default is one copy, however many brokers there are, and
 * a lost cursor would skip or repeat results.
 *
 * @param count 1 leaves it to the brokers
 */
record Copies(int count) {
    private static final int SAFE = 3;

    static Copies forNewTopic(int brokers, int atLeast) {
        return new Copies(Math.max(atLeast, Math.min(brokers, SAFE)));
    }

    /** Counts those that are down too. Kafka before 4.0 does not list them, but its topics' replicas name them. */
    static int brokerCount(Admin admin) {
        try {
            return Brokers.await(admin.describeCluster(new DescribeClusterOptions().includeFencedBrokers(true))
                            .nodes())
                    .size();
        } catch (UnsupportedVersionException e) {
            Set<Integer> ids = new HashSet<>();
            Brokers.await(admin.describeCluster().nodes()).forEach(broker -> ids.add(broker.id()));
            Set<String> topics = Brokers.await(
                    admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
            Brokers.await(admin.describeTopics(topics).allTopicNames()).values().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .flatMap(partition -> partition.replicas().stream())
                    .forEach(broker -> ids.add(broker.id()));
            return ids.size();
        }
    }

    /** Throws a failure that may pass if too few brokers can take a copy now. */
    void create(Admin admin, String name, Optional<Integer> partitions, Map<String, String> settings) {
        try {
            Brokers.await(admin.createTopics(List.of(topic(name, partitions, settings)))
                    .all());
        } catch (TopicExistsException e) {
            // Another connector has just made it.
        } catch (InvalidReplicationFactorException e) {
            throw new KafkaException(
                    name + " cannot be created until more brokers are up, unless you create it. " + e.getMessage());
        }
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
