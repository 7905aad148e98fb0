package dev.millrace.cluster.runtime;

import dev.millrace.engine.Lane;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    private record Passing(long epochEnd, Slowest.Hop hop) {
        static final Passing NONE = new Passing(0, new Slowest.Hop("", 0));
    }

    /** A shifted lane's epochs count as whole seconds', if windows wait for them. */
    private static final List<Lane> LANES =
            Stream.of(Lane.values()).filter(lane -> !lane.isShifted()).toList();

    private final Clock clock;
    private final Map<Stage, Map<Lane, Histogram>> stages = new EnumMap<>(Stage.class);
    private final Map<Queue, Histogram> queues = new EnumMap<>(Queue.class);
    private final Slowest slowest = new Slowest();

    /** Of the whole seconds that ended last. */
    private volatile Passing lastTick = Passing.NONE;

    private volatile Passing lastPartial = Passing.NONE;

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
        reach(stage, lane, epochEnd, null);
    }

    /** {@code peer} is the node that this one was waiting for. */
    public void reach(Stage stage, Lane lane, long epochEnd, @Nullable String peer) {
        if (lane.isShifted() && !lane.closesAt(epochEnd)) {
            return;
        }
        long ageMs = clock.wallMs() - epochEnd;
        Objects.requireNonNull(
                        Objects.requireNonNull(stages.get(stage)).get(lane.isShifted() ? Lane.WHOLE_SECONDS : lane))
                .add(ageMs * 1000);
        if (lane.hasSeconds() && ageMs >= 0) {
            switch (stage) {
                case TICK -> lastTick = new Passing(epochEnd, new Slowest.Hop("tick", ageMs, peer));
                case PARTIAL_ARRIVED ->
                    lastPartial = new Passing(epochEnd, new Slowest.Hop("last partial", ageMs, peer));
                case FOLDED -> slowest.note("folded", epochEnd, ageMs, () -> hopsOf(epochEnd, lastTick));
                case WRITTEN -> slowest.note("written", epochEnd, ageMs);
                case CLOSED, RELEASED, PUBLISHED -> {}
            }
        }
    }

    /** A replica on this node has its windows, whether or not it is the primary. */
    public void onClosed(Lane lane, int partition, long epochEnd) {
        if (lane.hasSeconds() && lane.closesAt(epochEnd)) {
            slowest.note(
                    "shard " + partition,
                    epochEnd,
                    clock.wallMs() - epochEnd,
                    () -> hopsOf(epochEnd, lastTick, lastPartial));
        }
    }

    public Slowest slowest() {
        return slowest;
    }

    private static List<Slowest.Hop> hopsOf(long epochEnd, Passing... passings) {
        return Stream.of(passings)
                .filter(passing -> passing.epochEnd() == epochEnd)
                .map(Passing::hop)
                .toList();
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
