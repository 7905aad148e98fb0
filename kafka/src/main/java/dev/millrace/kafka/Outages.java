package dev.millrace.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * Finds the partitions whose messages Kafka may be holding up. Such a one looks idle, since its leader tells only of the messages that every
 * replica has. It lasts through a connector's attempts, so that one which begins after an outage knows of it.
 */
final class Outages {
    /** What it asks of Kafka. */
    interface Questions {
        /** Completes with the time at which the broker gave any answer, or at which waiting for one was given up. */
        CompletableFuture<Long> call(Node broker, int partition);

        /** How many replicas must be in step for the topic to take messages. */
        int leastInStep();
    }

    /** By default a producer waits 30 s for a leader that has stopped answering, and may wait 10 s more before it connects again. */
    static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(45);

    static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Call(long madeAtNanos, CompletableFuture<Long> endedAtNanos) {}

    /** By broker. */
    private final Map<Integer, Call> calls = new HashMap<>();

    /** By partition, when it was last known to be held up. */
    private final Map<Integer, Long> heldUpAtNanos = new HashMap<>();

    private List<TopicPartitionInfo> partitions = List.of();
    private int leastInStep = 1;
    private long nextRoundNanos;

    Outages(long nowNanos) {
        nextRoundNanos = nowNanos;
    }

    /** Call it with each description of the topic. */
    void watch(List<TopicPartitionInfo> described, Questions kafka, long nowNanos) {
        noteOverdue(nowNanos);
        partitions = described;
        boolean isRound = nowNanos - nextRoundNanos >= 0;
        if (isRound) {
            nextRoundNanos = nowNanos + ROUND_NANOS;
            calls.values().removeIf(call -> call.endedAtNanos.isDone());
            if (partitions.stream()
                    .anyMatch(each -> each.isr().size() < each.replicas().size())) {
                leastInStep = kafka.leastInStep();
            }
        }
        for (TopicPartitionInfo each : partitions) {
            if (each.leader() == null
                    || each.leader().isEmpty()
                    || each.isr().size() < Math.min(leastInStep, each.replicas().size())) {
                heldUpAtNanos.put(each.partition(), nowNanos);
            }
            for (Node broker : isRound ? each.isr() : List.<Node>of()) {
                calls.computeIfAbsent(broker.id(), id -> new Call(nowNanos, kafka.call(broker, each.partition())));
            }
        }
    }

    /** The partitions whose silence does not show that nothing was sent to them. */
    Set<Integer> heldUp(long nowNanos) {
        noteOverdue(nowNanos);
        heldUpAtNanos.values().removeIf(at -> nowNanos - at >= RECOVERY_NANOS);
        return Set.copyOf(heldUpAtNanos.keySet());
    }

    private void noteOverdue(long nowNanos) {
        calls.forEach((brokerId, call) -> {
            long until = call.endedAtNanos.getNow(nowNanos);
            if (until - call.madeAtNanos >= OVERDUE_NANOS) {
                partitions.stream()
                        .filter(each -> each.isr().stream().anyMatch(broker -> broker.id() == brokerId))
                        .forEach(each -> heldUpAtNanos.put(each.partition(), until));
            }
        });
    }
}
