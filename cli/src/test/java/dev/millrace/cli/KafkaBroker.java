package dev.millrace.cli;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.metadata.storage.Formatter;

/** A real Kafka broker on loopback, and its controller, each in a process of its own. */
final class KafkaBroker implements AutoCloseable {
    final String address;
    final ChildJvm process;
    private final ChildJvm controller;
    private final String quorum;

    /** Takes two ports. Each further setting is a line of its properties. */
    KafkaBroker(Path dir, int port, String... more) throws Exception {
        address = "127.0.0.1:" + port;
        quorum = "127.0.0.1:" + (port + 1);
        controller = start(dir, "controller", 0, "CONTROLLER://" + quorum, quorum, more);
        process = start(dir, "broker", 1, "PLAINTEXT://" + address, quorum, more);
    }

    /** A broker that is back before its controller has missed it can leave a transaction hanging. See the journal. */
    void killAndRestart() throws InterruptedException {
        int logged = controller.output().length();
        process.close();
        while (controller.output().indexOf("Fencing broker 1", logged) < 0) {
            controller.assertAlive();
            Thread.sleep(50);
        }
        process.start();
    }

    /** Starts broker 2, which the caller must close. */
    ChildJvm addSecond(Path dir, int port, String... more) throws Exception {
        ChildJvm second = start(dir, "broker", 2, "PLAINTEXT://127.0.0.1:" + port, quorum, more);
        try (Admin admin = admin()) {
            while (admin.describeCluster().nodes().get().size() < 2) {
                second.assertAlive();
                Thread.sleep(50);
            }
        }
        return second;
    }

    private static ChildJvm start(Path dir, String role, int id, String listener, String quorum, String... more)
            throws Exception {
        String data = dir.resolve(role).toString();
        Path settings = Files.writeString(
                dir.resolve(role + ".properties"),
                """
                process.roles=%s
                node.id=%d
                log.dirs=%s
                listeners=%s
                controller.listener.names=CONTROLLER
                controller.quorum.voters=0@%s
                broker.heartbeat.interval.ms=300
                broker.session.timeout.ms=2000
                num.partitions=3
                offsets.topic.num.partitions=1
                offsets.topic.replication.factor=1
                transaction.state.log.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                log.cleaner.dedupe.buffer.size=4000000
                log.cleaner.backoff.ms=100
                log.retention.ms=-1
                """.formatted(role, id, data, listener, quorum) + String.join("\n", more));
        new Formatter()
                .setPrintStream(new PrintStream(OutputStream.nullOutputStream()))
                .setNodeId(id)
                .setClusterId(new Uuid(1, 2).toString())
                .setControllerListenerName("CONTROLLER")
                .setMetadataLogDirectory(data)
                .addDirectory(data)
                .run();
        return new ChildJvm(dir.resolve(role + ".log"), "kafka.Kafka", settings.toString());
    }

    String createTopic(String name) throws Exception {
        try (Admin admin = admin()) {
            create(admin, new NewTopic(name, 3, (short) 1));
        }
        return name;
    }

    static void create(Admin admin, NewTopic topic) throws Exception {
        awaitPartitions(
                admin,
                topic.name(),
                admin.createTopics(List.of(topic)).numPartitions(topic.name()).get());
    }

    /** With one partition, which Kafka compacts at once if the policy says so. */
    static NewTopic cleanedAtOnce(String name, String policy, Map<String, String> more) {
        Map<String, String> settings = new HashMap<>(more);
        settings.putAll(Map.of("cleanup.policy", policy, "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
        return new NewTopic(name, 1, (short) 1).configs(settings);
    }

    static String idOf(Admin admin, String topic) throws Exception {
        return admin.describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .get(topic)
                .topicId()
                .toString();
    }

    static void setPolicy(Admin admin, String topic, String policy) throws Exception {
        set(admin, topic, "cleanup.policy", policy);
    }

    static void set(Admin admin, String topic, String setting, String value) throws Exception {
        AlterConfigOp set = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(set)))
                .all()
                .get();
    }

    /** The controller answers before the broker has made them. A producer that writes meanwhile can lose its first batch. */
    static void awaitPartitions(Admin admin, String topic, int count) throws Exception {
        Map<TopicPartition, OffsetSpec> all = new HashMap<>();
        for (int partition = 0; partition < count; partition++) {
            all.put(new TopicPartition(topic, partition), OffsetSpec.latest());
        }
        while (true) {
            try {
                admin.listOffsets(all).all().get();
                return;
            } catch (ExecutionException failure) {
                if (!(failure.getCause() instanceof InvalidMetadataException)) {
                    throw failure;
                }
                Thread.sleep(10);
            }
        }
    }

    Admin admin() {
        return Admin.create(Map.of("bootstrap.servers", address));
    }

    KafkaProducer<String, String> producer(Map<String, Object> settings) {
        return producer(settings, new StringSerializer());
    }

    KafkaProducer<byte[], byte[]> producerOfBytes(Map<String, Object> settings) {
        return producer(settings, new ByteArraySerializer());
    }

    private <T> KafkaProducer<T, T> producer(Map<String, Object> settings, Serializer<T> serializer) {
        Map<String, Object> all = new HashMap<>(settings);
        all.put("bootstrap.servers", address);
        return new KafkaProducer<>(all, serializer, serializer);
    }

    /** Reads a topic from its start, and sees only what is committed. */
    KafkaConsumer<String, String> consumer(String topic) {
        KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        address,
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest"),
                new StringDeserializer(),
                new StringDeserializer());
        List<PartitionInfo> partitions = List.of();
        while (partitions.isEmpty()) { // The broker hears of a new topic a moment after it has been created.
            partitions = consumer.partitionsFor(topic);
        }
        consumer.assign(partitions.stream()
                .map(partition -> new TopicPartition(topic, partition.partition()))
                .toList());
        return consumer;
    }

    @Override
    public void close() {
        process.close();
        controller.close();
    }
}
