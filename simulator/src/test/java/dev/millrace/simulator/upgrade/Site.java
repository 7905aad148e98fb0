package dev.millrace.simulator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.access.Gate;
import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.Token;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.fleet.Webhooks;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Three simulated nodes that need tokens. A token's secret is its name. */
final class Site {
    static final String ADMIN = "the first";

    private static final long LIMIT_MS = 15_000;
    private static final long READING_MS = 1000;
    /** So small that some queries count as heavy. */
    private static final long SHARD_BUDGET = 2;

    private final World world;
    private final Webhooks webhooks;
    private final long startMs;
    private final List<Gate> gates = new ArrayList<>();
    private int calls;

    /** Starts on whatever disks the world has, with the clocks at this second of the {@link Story}. */
    Site(World world, long second) {
        this(new Fleet(world, Shape.ofNodes(3).withShardBudget(SHARD_BUDGET), line -> {}), timeAt(second));
    }

    private Site(Fleet fleet, long time) {
        world = fleet.world();
        webhooks = fleet.webhooks();
        startMs = time - World.START_WALL_MS;
        world.machines().forEach(machine -> machine.setClockErrorMs(startMs));
        CompletableFuture<Boolean> ready = new CompletableFuture<>();
        new Operator(fleet).whenReady(() -> ready.complete(true));
        await(ready);
        for (Host host : fleet.hosts()) {
            host.machine()
                    .execute(() -> gates.add(((Node) host.node()).newTokenGate(Token.first(Token.hashOf(ADMIN)))));
        }
        world.runFor(200);
    }

    /** Starts on the disks of real nodes, under their addresses, with the clocks at this time. */
    static Site ofRealNodes(World world, long time) {
        List<Machine> machines = world.machines();
        return new Site(
                new Fleet(
                        world,
                        Shape.ofNodes(3),
                        line -> {},
                        number -> machines.get(number).address()),
                time);
    }

    static long timeAt(long second) {
        return World.START_WALL_MS + second * 1000;
    }

    void runUntil(long second) {
        long leftMs = second * 1000 - startMs - world.nowMs();
        assertThat(leftMs).as("the time left until second %d", second).isPositive();
        world.runFor(leftMs);
    }

    void runFor(long durationMs) {
        world.runFor(durationMs);
    }

    void freezeFor(long durationMs) {
        world.machines().forEach(Machine::pause);
        runFor(durationMs);
        world.machines().forEach(Machine::resume);
    }

    Webhooks webhooks() {
        return webhooks;
    }

    /** On each node in turn. */
    Session as(String token) {
        return as(token, calls++ % gates.size());
    }

    Session as(String token, int node) {
        return await(gates.get(node).admit(token));
    }

    List<StatementResult> sql(String token, String statements) {
        return await(as(token).sql(statements, null));
    }

    /** What a subscription gets at once. */
    List<ResultLine> read(List<Cursor> cursors) {
        List<ResultLine> lines = new ArrayList<>();
        Subscription subscription = await(as(ADMIN).subscribe(cursors, (more, sent) -> {
            lines.addAll(more);
            sent.run();
        }));
        subscription.start();
        runFor(READING_MS);
        subscription.cancel();
        return lines;
    }

    <T> T await(CompletableFuture<T> reply) {
        assertThat(world.runUntil(reply::isDone, LIMIT_MS)).as("a reply comes").isTrue();
        return reply.join();
    }
}
