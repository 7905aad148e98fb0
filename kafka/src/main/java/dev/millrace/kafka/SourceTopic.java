package dev.millrace.kafka;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;

/** A topic that is being read. Its id tells it from an earlier or a later one of the same name. */
record SourceTopic(Admin admin, String name, Uuid id) implements Outages.Questions {
    static SourceTopic find(Admin admin, String name) {
        return new SourceTopic(admin, name, Topics.describe(admin, name).topicId());
    }

    int partitionCount() {
        return partitions().size();
    }

    List<TopicPartition> firstPartitions(int count) {
        return IntStream.range(0, count)
                .mapToObj(partition -> new TopicPartition(name, partition))
                .toList();
    }

    /** Throws once the name stands for another topic, so that the next attempt meets that one. */
    List<TopicPartitionInfo> partitions() {
        var now = Topics.describe(admin, name);
        if (!now.topicId().equals(id)) {
            throw new KafkaException("the topic " + name + " has been replaced");
        }
        return now.partitions();
    }

    /** The question is one that a follower answers too, and that any reader may ask. */
    @Override
    public CompletableFuture<Long> call(Node broker, int partition) {
        DescribeProducersOptions options = new DescribeProducersOptions()
                .brokerId(broker.id())
                .timeoutMs((int) TimeUnit.NANOSECONDS.toMillis(2 * Outages.OVERDUE_NANOS));
        return admin.describeProducers(List.of(new TopicPartition(name, partition)), options)
                .all()
                .toCompletionStage()
                .handle((answer, failure) -> System.nanoTime())
                .toCompletableFuture();
    }

    /** It takes Kafka's default if it may not ask. */
    @Override
    public int leastInStep() {
        try {
            return Integer.parseInt(Topics.setting(admin, name, TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG));
        } catch (AuthorizationException refused) {
            return 1;
        }
    }

    /** The same for every topic that has had this name in this Kafka cluster, and short enough to name a source. */
    String lineage() {
        String cluster = Brokers.await(admin.describeCluster().clusterId());
        return UUID.nameUUIDFromBytes((cluster + "/" + name).getBytes(StandardCharsets.UTF_8))
                .toString();
    }
}
