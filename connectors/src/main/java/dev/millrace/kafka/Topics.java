package dev.millrace.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TopicListing;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Questions to the brokers about topics. */
final class Topics {
    private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(60);

    private Topics() {}

    /** One step in reading to a known end. Throws if that reading has taken too long. */
    static ConsumerRecords<byte[], byte[]> readOn(KafkaConsumer<byte[], byte[]> consumer, long startedAtNanos) {
        if (System.nanoTime() - startedAtNanos > READ_NANOS) {
            throw new TimeoutException(consumer.assignment() + " could not be read to its end");
        }
        return consumer.poll(Duration.ofMillis(100));
    }

    static TopicDescription describe(Admin admin, String topic) {
        try {
            return Objects.requireNonNull(
                    Brokers.await(admin.describeTopics(List.of(topic)).allTopicNames())
                            .get(topic));
        } catch (UnknownTopicOrPartitionException e) {
            throw new KafkaException("there is no topic " + topic);
        }
    }

    static boolean hasLeader(TopicPartitionInfo partition) {
        return partition.leader() != null && !partition.leader().isEmpty();
    }

    /** Empty if this Kafka cluster has no topic with the id, or does not show it. */
    static Optional<String> nameOf(Admin admin, String topicId) {
        return Brokers.await(admin.listTopics().listings()).stream()
                .filter(topic -> topic.topicId().toString().equals(topicId))
                .map(TopicListing::name)
                .findFirst();
    }

    static String cleanupPolicy(Admin admin, String topic) {
        return setting(admin, topic, TopicConfig.CLEANUP_POLICY_CONFIG);
    }

    static String setting(Admin admin, String topic, String name) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        return Objects.requireNonNull(
                        Brokers.await(admin.describeConfigs(List.of(resource)).all())
                                .get(resource))
                .get(name)
                .value();
    }

    /** Those of committed messages stop at the first open transaction. */
    static Map<TopicPartition, Long> endOffsets(
            Admin admin, Collection<TopicPartition> partitions, IsolationLevel level) {
        return endMarks(admin, partitions, level).entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, end -> end.getValue().offset()));
    }

    /** The same, each with its leader's epoch. */
    static Map<TopicPartition, Mark> endMarks(
            Admin admin, Collection<TopicPartition> partitions, IsolationLevel level) {
        Map<TopicPartition, OffsetSpec> asked =
                partitions.stream().collect(Collectors.toMap(partition -> partition, partition -> OffsetSpec.latest()));
        return Brokers.await(
                        admin.listOffsets(asked, new ListOffsetsOptions(level)).all())
                .entrySet()
                .stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        end -> new Mark(
                                end.getValue().offset(),
                                end.getValue().leaderEpoch().orElse(Mark.NO_DETAIL))));
    }
}
