package dev.millrace.simulator;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.simulator.check.Accounted;
import dev.millrace.simulator.check.NeverSilentlyStale;
import dev.millrace.simulator.check.Promise;
import dev.millrace.simulator.check.Reference;
import dev.millrace.simulator.check.Repeatable;
import dev.millrace.simulator.check.SameOnReplicas;
import dev.millrace.simulator.check.Violation;
import dev.millrace.simulator.fault.Nemesis;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.history.Allowance;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Request;
import dev.millrace.simulator.history.ShardEvents;
import dev.millrace.simulator.workload.Workload;
import dev.millrace.simulator.world.World;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run: faults under load, recovery, a calm spell under load, a reading back of everything, and the checks. */
public final class Simulation {
    /** Seeds from this on have reducers however few nodes fold. Earlier ones have the default, which small clusters run. */
    static final long FIRST_REDUCED_SEED = 2_000_000;

    /** Each step of recovery must be done within this, which leaves room for a 20 s wait to replace a node. */
    private static final long CONVERGE_WITHIN_MS = 60_000;

    /** How long nodes that started with a wrong clock doubt its correction. */
    private static final long CLOCK_DOUBT_MS = 300_000;

    /** About what a frame costs a small virtual machine whose traffic goes through a tunnel. */
    private static final long DEAREST_PACKET_MICROS = 50;

    /** With much less, nodes refuse requests, and that is a stall. */
    private static final long HEALTHY_HEAP_BYTES = 256 << 20;

    private static final long CALM_MS = 1500;
    private static final long POLL_MS = 100;

    /** What a run that passed amounted to. Two runs of one seed give equal summaries. */
    public record Summary(
            long virtualMs,
            long acknowledged,
            long windows,
            long notices,
            long noticesThroughLayers,
            Map<ShardEvents.Kind, Long> shardEvents,
            long fingerprint) {}

    private final World world;
    private final History history = new History();
    private final Fleet fleet;
    private final Operator operator;
    private final Workload workload;
    private final @Nullable Nemesis nemesis;
    private final Accounted accounts;

    private Simulation(long seed, Set<Allowance> withdrawn, boolean healthy, Consumer<String> trace) {
        history.allowances.removeAll(withdrawn);
        world = new World(seed);
        Shape drawn = Shape.draw(new Dice(world.random()));
        Shape sized = healthy ? drawn.withHeap(HEALTHY_HEAP_BYTES) : drawn;
        Shape shape = seed >= FIRST_REDUCED_SEED ? sized.withReducers() : sized;
        fleet = new Fleet(world, shape, trace);
        history.heapBytes = shape.heapBytes();
        long packetMicros = fleet.dice().chance(0.5) ? fleet.dice().anyScale(1, DEAREST_PACKET_MICROS) : 0;
        world.network().setPacketMicros(packetMicros);
        fleet.note(shape + ", and a frame costs " + packetMicros + " microseconds");
        operator = new Operator(fleet);
        if (healthy) {
            awaitReady();
            history.healthyFrom = world.wallMs();
        }
        workload = new Workload(fleet, history);
        nemesis = healthy ? null : new Nemesis(fleet, operator, history);
        accounts = new Accounted(fleet, history.allowances, () -> history.largestRequestBytes);
        Repeatable.watch(fleet);
    }

    /** Throws an {@link AssertionError} if a promise or one of a node's own invariants is broken. */
    public static Summary run(long seed, Consumer<String> trace) {
        return runWithout(Set.of(), seed, trace);
    }

    /** A stricter run. */
    public static Summary runWithout(Set<Allowance> withdrawn, long seed, Consumer<String> trace) {
        return new Simulation(seed, withdrawn, false, trace).run();
    }

    /**
     * The same run with one more client, whose calls block. It is given the fleet and the length of the faults, and passes that time itself.
     * Gives the fleet and the serial run once every check has passed.
     */
    public static Checked runBeside(ObjLongConsumer<Fleet> client, long seed, Consumer<String> trace) {
        Simulation simulation = new Simulation(seed, Set.of(), false, trace);
        simulation.run(durationMs -> client.accept(simulation.fleet, durationMs));
        return new Checked(simulation.fleet, new Reference(simulation.history));
    }

    public record Checked(Fleet fleet, Reference serial) {}

    /** A run with no fault and ample memory, whose clients wait until the cluster is ready. */
    public static Summary runHealthy(long seed, Consumer<String> trace) {
        return new Simulation(seed, Set.of(), true, trace).run();
    }

    private Summary run() {
        return run(world::runFor);
    }

    private Summary run(LongConsumer passTime) {
        // The long runs outlast the ticks that nodes keep in memory, and see old ones deleted from disk.
        passTime.accept(
                fleet.dice().chance(0.12)
                        ? fleet.dice().between(60_000, 130_000)
                        : fleet.dice().between(15_000, 40_000));
        if (nemesis != null) {
            nemesis.heal();
        }
        // A crash that waits for a disk call may have yet to land.
        world.runFor(POLL_MS);
        workload.stopChangingQueries();
        recover();
        fleet.note("all is calm");
        history.calmFrom = world.wallMs();
        world.runFor(CALM_MS);
        workload.stopProducing();
        long callsMade = fleet.callsMade();
        await("every call is answered", () -> fleet.unanswered(callsMade));
        await("the producers finish", () -> workload.behind(0));
        workload.readEverythingBack();
        long end = world.wallMs();
        await("everything is read back", () -> workload.behind(end));
        await("the partials are given back", accounts::holdingPartials);
        // The checks need the ticks that were behind the last lines.
        workload.stopFollowing();
        long lastHeardAt = world.wallMs();
        await("the last ticks are read", () -> workload.behind(lastHeardAt));
        Promise.checkAll(history);
        SameOnReplicas.check(fleet);
        new NeverSilentlyStale().checkInsideWindows(history);
        return summary();
    }

    private void recover() {
        long faultsEndAtMs = world.busyUntilMs();
        await(
                "the cluster mends",
                () -> nemesis == null || nemesis.isMended() ? List.of() : List.of("a lost disk or node"));
        if (nemesis != null) {
            await("the drained nodes are declared lost", nemesis.declareSwitchedOffLost());
        }
        sitOutClockDoubt();
        AtomicBoolean ready = new AtomicBoolean();
        operator.whenReady(() -> operator.whenStatus(this::keepsTime, () -> {
            history.readyFrom = world.wallMs() + Math.max(0, faultsEndAtMs - world.nowMs());
            ready.set(true);
        }));
        await("the cluster is ready", () -> ready.get() ? List.of() : List.of("the status"));
        world.runFor(Math.max(0, faultsEndAtMs - world.nowMs()));
        long readyAt = world.wallMs();
        await("the clients catch up", () -> workload.behind(readyAt));
    }

    /** Stamps may stay off for that long after the clocks are right, but only while the status says so. */
    private void sitOutClockDoubt() {
        long doubtEndsAtMs = world.nowMs() + CLOCK_DOUBT_MS;
        awaitReady();
        world.runUntil(() -> !blamesClocks(operator.status()), Math.max(0, doubtEndsAtMs - world.nowMs()));
    }

    private void awaitReady() {
        AtomicBoolean ready = new AtomicBoolean();
        operator.whenReady(() -> ready.set(true));
        await("the cluster is ready", () -> ready.get() ? List.of() : List.of("the status"));
    }

    private static boolean blamesClocks(@Nullable ClusterStatus status) {
        return status != null && status.problems().stream().anyMatch(problem -> problem.contains("voters' clocks"));
    }

    private boolean keepsTime(ClusterStatus status) {
        return status.ready() && Math.abs(status.time() - world.wallMs()) < 100;
    }

    private void await(String goal, Supplier<List<String>> outstanding) {
        for (long waitedMs = 0; !outstanding.get().isEmpty(); waitedMs += POLL_MS) {
            if (waitedMs >= CONVERGE_WITHIN_MS) {
                operator.noteStatus();
                throw new Violation("Converges", "waited in vain until " + goal + ", for " + outstanding.get());
            }
            world.runFor(POLL_MS);
        }
    }

    private Summary summary() {
        long acknowledged =
                history.requests.stream().filter(Request::isAcknowledged).count();
        return new Summary(
                world.nowMs(),
                acknowledged,
                count(ResultLine.Window.class, history),
                count(ResultLine.StreamNotice.class, history),
                history.layered.stream()
                        .mapToLong(query -> count(ResultLine.StreamNotice.class, query.heard()))
                        .sum(),
                history.shardEvents.counts(),
                world.fingerprint());
    }

    private static long count(Class<? extends ResultLine> kind, History heard) {
        return heard.lines().filter(kind::isInstance).count();
    }
}
