package dev.millrace.kafka;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Tells the holes that compaction has made from those of transactions. A consumer hides markers and aborted messages, so this fetches the
 * batches themselves, and reads only their headers. See journal/bugs/b15-compaction-that-came-and-went.md.
 */
final class HoleScan implements AutoCloseable {
    private static final int PARTITION_BYTES = 1 << 20;
    private static final int REQUEST_BYTES = 8 << 20;

    /** A leader that is new may not show at once all that the last one did. */
    private static final int WAIT_MS = 500;

    private static final long MOST_IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final SourceTopic topic;
    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final int timeoutMs;

    HoleScan(SourceTopic topic, AdminClientConfig settings) {
        this.topic = topic;
        timeoutMs = settings.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
        client = ClientUtils.createNetworkClient(
                settings,
                settings.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
                settings.getString(AdminClientConfig.CLIENT_ID_CONFIG),
                metrics,
                "holes",
                new LogContext(),
                new ApiVersions(),
                Time.SYSTEM,
                1,
                timeoutMs,
                null,
                new ManualMetadataUpdater(),
                new DefaultHostResolver(),
                null,
                null);
    }

    /** For each partition that has one, the first offset in these holes whose message has been deleted. The holes are in order. */
    Map<TopicPartition, Long> firstDeleted(Map<TopicPartition, List<Hole>> holes) {
        Map<TopicPartition, Deque<Hole>> open = new HashMap<>();
        holes.forEach((partition, its) -> open.put(partition, new ArrayDeque<>(its)));
        open.values().removeIf(Deque::isEmpty);
        Map<TopicPartition, Long> deleted = new HashMap<>();
        List<TopicPartitionInfo> partitions = open.isEmpty() ? List.of() : topic.partitions();
        for (long movedAtNanos = System.nanoTime(); !open.isEmpty(); ) {
            Node leader = leaderOf(open.keySet().iterator().next(), partitions);
            Map<TopicPartition, FetchRequest.PartitionData> asked = new LinkedHashMap<>();
            open.forEach((partition, its) -> {
                if (leaderOf(partition, partitions).equals(leader)) {
                    asked.put(
                            partition,
                            new FetchRequest.PartitionData(
                                    topic.id(), its.getFirst().first(), -1, PARTITION_BYTES, Optional.empty()));
                }
            });
            for (var answer : fetch(leader, asked).entrySet()) {
                Deque<Hole> its = Objects.requireNonNull(open.get(answer.getKey()));
                for (RecordBatch batch : answer.getValue()) {
                    movedAtNanos = System.nanoTime();
                    if (!its.isEmpty() && !explains(batch, its)) {
                        deleted.put(answer.getKey(), its.getFirst().first());
                        its.clear();
                    }
                }
            }
            open.values().removeIf(Deque::isEmpty);
            if (System.nanoTime() - movedAtNanos > MOST_IDLE_NANOS) {
                throw new TimeoutException(open.keySet() + " could not be read again");
            }
        }
        return deleted;
    }

    /**
     * Takes from the holes what lies in this batch. False if the first of them lies before it, or in a batch from which messages have
     * been removed. Compaction keeps a batch's first and last offset, and lowers its count.
     */
    static boolean explains(RecordBatch batch, Deque<Hole> holes) {
        long end = batch.nextOffset();
        if (holes.getFirst().first() >= end) {
            return true;
        }
        // The formats that have no count have no transactions either.
        Integer count = batch.countOrNull();
        if (count == null
                || holes.getFirst().first() < batch.baseOffset()
                || (count < end - batch.baseOffset() && !batch.isControlBatch())) {
            return false;
        }
        while (!holes.isEmpty() && holes.getFirst().first() < end) {
            Hole hole = holes.removeFirst();
            if (hole.end() > end) {
                holes.addFirst(new Hole(end, hole.end()));
            }
        }
        return true;
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }

    private Map<TopicPartition, Iterable<? extends RecordBatch>> fetch(
            Node leader, Map<TopicPartition, FetchRequest.PartitionData> asked) {
        ClientResponse response = send(
                leader,
                FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), WAIT_MS, 1, asked)
                        .setMaxBytes(REQUEST_BYTES));
        FetchResponse answer = (FetchResponse) response.responseBody();
        answer.error().maybeThrow();
        Map<TopicPartition, Iterable<? extends RecordBatch>> batches = new HashMap<>();
        answer.responseData(
                        Map.of(topic.id(), topic.name()),
                        response.requestHeader().apiVersion())
                .forEach((partition, data) -> {
                    Errors.forCode(data.errorCode()).maybeThrow();
                    batches.put(partition, FetchResponse.recordsOrFail(data).batches());
                });
        return batches;
    }

    /** The broker may have closed a connection that lay idle, which shows only when it is used. */
    private ClientResponse send(Node leader, FetchRequest.Builder request) {
        for (boolean isRetry = false; ; isRetry = true) {
            try {
                if (!NetworkClientUtils.awaitReady(client, leader, Time.SYSTEM, timeoutMs)) {
                    throw new TimeoutException("the broker " + leader + " could not be reached");
                }
                return NetworkClientUtils.sendAndReceive(
                        client,
                        client.newClientRequest(leader.idString(), request, Time.SYSTEM.milliseconds(), true),
                        Time.SYSTEM);
            } catch (IOException broken) {
                if (isRetry) {
                    throw new KafkaException(broken);
                }
                client.close(leader.idString());
            }
        }
    }

    private static Node leaderOf(TopicPartition partition, List<TopicPartitionInfo> partitions) {
        TopicPartitionInfo described = partitions.get(partition.partition());
        if (!Topics.hasLeader(described)) {
            throw new KafkaException(partition + " has no leader");
        }
        return described.leader();
    }
}
