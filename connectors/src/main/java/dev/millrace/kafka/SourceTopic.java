package dev.millrace.kafka;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;

/** A topic that is being read. Its id tells it from an earlier or a later one of the same name. */
record SourceTopic(Admin admin, String name, Uuid id) {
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

    /** The same for every topic that has had this name in this Kafka cluster, and short enough to name a source. */
    String lineage() {
        String cluster = Brokers.await(admin.describeCluster().clusterId());
        return UUID.nameUUIDFromBytes((cluster + "/" + name).getBytes(StandardCharsets.UTF_8))
                .toString();
    }
}
