package dev.millrace.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Makes Kafka's clients. The user's settings override the defaults, but not those that exactly once depends on. */
public final class Brokers {
    private static final Map<String, Object> DEFAULTS = Map.of(
            // Otherwise a name that does not resolve, as a container's while it is down, counts as a wrong setting.
            CommonClientConfigs.BOOTSTRAP_RESOLVE_TIMEOUT_MS_CONFIG,
            10_000,
            ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG,
            15_000,
            ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG,
            15_000,
            // About one request's worth. The collector copies all that wait.
            ConsumerConfig.MAX_POLL_RECORDS_CONFIG,
            150_000,
            // A fetch from quiet partitions holds up the next one from busy ones.
            ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG,
            50,
            ConsumerConfig.FETCH_MAX_BYTES_CONFIG,
            16 << 20,
            ConsumerConfig.RECEIVE_BUFFER_CONFIG,
            -1,
            ProducerConfig.BATCH_SIZE_CONFIG,
            256 << 10,
            ProducerConfig.COMPRESSION_TYPE_CONFIG,
            "lz4",
            ProducerConfig.TRANSACTION_TIMEOUT_CONFIG,
            30_000);

    /** For all of a topic's partitions, since each may have a fetch waiting its turn. Messages take several times their bytes of the heap. */
    private static final int FETCHED_BYTES =
            (int) Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 32);

    private final Map<String, Object> settings = new HashMap<>(DEFAULTS);

    /** Takes the settings of Kafka's own clients, such as {@code bootstrap.servers}. */
    public Brokers(Properties given) {
        given.stringPropertyNames().forEach(name -> settings.put(name, given.getProperty(name)));
    }

    /** Whether the user has named a consumer group, in which to show how far a topic has been read. */
    boolean hasGroup() {
        return settings.containsKey(ConsumerConfig.GROUP_ID_CONFIG);
    }

    long transactionTimeoutMs() {
        String name = ProducerConfig.TRANSACTION_TIMEOUT_CONFIG;
        return (Integer) ConfigDef.parseType(name, settings.get(name), ConfigDef.Type.INT);
    }

    Admin admin() {
        return Admin.create(settings);
    }

    HoleScan holeScan(SourceTopic topic) {
        return new HoleScan(topic, new AdminClientConfig(settings));
    }

    KafkaConsumer<byte[], byte[]> consumer(int partitions) {
        return consumer(partitions, Map.of());
    }

    /** For one that jumps about, and must not wait behind its own fetch at a partition's end. */
    KafkaConsumer<byte[], byte[]> scout(int partitions) {
        return consumer(partitions, Map.of(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 20));
    }

    private KafkaConsumer<byte[], byte[]> consumer(int partitions, Map<String, Object> own) {
        Map<String, Object> all = new HashMap<>(settings);
        all.putAll(own);
        all.putIfAbsent(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, Math.min(4 << 20, FETCHED_BYTES / partitions));
        all.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        all.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        all.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        all.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        return new KafkaConsumer<>(all, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    KafkaProducer<byte[], byte[]> producer(String transactionalId) {
        Map<String, Object> all = new HashMap<>(settings);
        all.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
        all.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
        all.put(ProducerConfig.ACKS_CONFIG, "all");
        all.put(ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG, false);
        all.remove(ProducerConfig.PARTITIONER_CLASS_CONFIG);
        return new KafkaProducer<>(all, new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Leaves none under way, even if one fails. */
    static void awaitAll(List<? extends CompletableFuture<?>> calls) {
        await(CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)));
    }

    /** Waits for a call to either side, and throws its own failure. */
    static <T> T await(Future<T> call) {
        try {
            return call.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new KafkaException(e.getCause());
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }
}
