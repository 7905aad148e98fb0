package dev.millrace.cluster.runtime;

import dev.millrace.engine.Lane;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Where a node's time goes. It is for reporting, and decides nothing. Safe from any thread. */
public final class Timings {
    /** The points that an epoch passes on its way to a subscriber, in order. Each is timed from the epoch's end. */
    public enum Stage {
        /** The tick that ends the epoch has come. */
        TICK,
        /** This node has finished a partial. */
        FOLDED,
        PARTIAL_ARRIVED,
        /** The shard's primary has its windows. */
        CLOSED,
        /** The log has their place, so the primary may give them. */
        RELEASED,
        /** They have reached the subscriber's node. */
        PUBLISHED,
        /** The subscriber's socket has taken them. */
        WRITTEN
    }

    /** Where tasks wait for a thread. */
    public enum Queue {
        LOOP,
        CPU,
        BACKGROUND,
        DISK
    }

    public record StageCounts(Stage stage, Lane lane, Histogram.Counts counts) {}

    public record QueueCounts(Queue queue, Histogram.Counts counts) {}

    private static final List<Lane> LANES = List.of(Lane.values());

    private final Clock clock;
    private final Map<Stage, Map<Lane, Histogram>> stages = new EnumMap<>(Stage.class);
    private final Map<Queue, Histogram> queues = new EnumMap<>(Queue.class);

    public Timings(Clock clock) {
        this.clock = clock;
        for (Stage stage : Stage.values()) {
            Map<Lane, Histogram> byLane = new EnumMap<>(Lane.class);
            LANES.forEach(lane -> byLane.put(lane, new Histogram()));
            stages.put(stage, byLane);
        }
        for (Queue queue : Queue.values()) {
            queues.put(queue, new Histogram());
        }
    }

    public void reach(Stage stage, Lane lane, long epochEnd) {
        Objects.requireNonNull(Objects.requireNonNull(stages.get(stage)).get(lane))
                .add((clock.wallMs() - epochEnd) * 1000);
    }

    /** Those that have been reached. */
    public List<StageCounts> stages() {
        List<StageCounts> all = new ArrayList<>();
        stages.forEach((stage, byLane) ->
                byLane.forEach((lane, histogram) -> all.add(new StageCounts(stage, lane, histogram.counts()))));
        all.removeIf(each -> each.counts().isEmpty());
        return all;
    }

    public List<QueueCounts> queues() {
        return queues.entrySet().stream()
                .map(each -> new QueueCounts(each.getKey(), each.getValue().counts()))
                .toList();
    }

    void charge(Class<?> code, Runnable work) {
        clock.charge(code, work);
    }

    long nowNanos() {
        return clock.steadyNanos();
    }

    void leave(Queue queue, long joinedAtNanos) {
        Objects.requireNonNull(queues.get(queue)).add((nowNanos() - joinedAtNanos) / 1000);
    }
}
