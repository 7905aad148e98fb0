package dev.millrace.simulator.fleet;

import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.routing.Routers;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The hosts of one run. Calls to them behave as over a connection: they take time, and break when the node dies. */
public final class Fleet {

    private static final long RESTART_GAP_MS = 300;

    private record OpenCall(String what, Host host, NodeApi node, Consumer<@Nullable MillraceException> onFailure) {}

    private final World world;
    private final Dice dice;
    private final Webhooks webhooks;
    private final Shape shape;
    private final Consumer<String> trace;
    private final IntFunction<String> addresses;

    private final List<Host> hosts = new ArrayList<>();
    private final Map<Long, OpenCall> openCalls = new LinkedHashMap<>();
    private List<String> seeds;
    private int hostsMade;
    private long callsMade;

    public Fleet(World world, Shape shape, Consumer<String> trace) {
        this(world, shape, trace, number -> "n" + number + ":7000");
    }

    /** For disks that were written under other addresses. Hosts are numbered from 0. */
    public Fleet(World world, Shape shape, Consumer<String> trace, IntFunction<String> addresses) {
        this.world = world;
        this.addresses = addresses;
        this.shape = shape;
        this.trace = trace;
        webhooks = new Webhooks(world);
        dice = new Dice(world.random());
        seeds = IntStream.range(0, shape.nodes()).mapToObj(addresses).toList();
        IntStream.range(0, shape.nodes()).forEach(number -> addHost());
        world.every(RESTART_GAP_MS, () -> {
            breakCallsToTheDead();
            hosts.forEach(Host::startIfDue);
        });
    }

    public World world() {
        return world;
    }

    public Shape shape() {
        return shape;
    }

    public Webhooks webhooks() {
        return webhooks;
    }

    public Dice dice() {
        return dice;
    }

    /** Without those that have been taken away for good. */
    public List<Host> hosts() {
        return Collections.unmodifiableList(hosts);
    }

    public Host anyHost() {
        return dice.oneOf(hosts);
    }

    public Host addHost() {
        int number = hostsMade++;
        Machine machine = world.machine(addresses.apply(number));
        machine.setCpuCount(dice.between(1, shape.mostCpus()));
        machine.setMemory(shape.memoryBytes(), shape.heapBytes());
        String rack = shape.racks() == 0 ? null : "rack" + number % shape.racks();

        Host host = new Host(
                machine,
                () -> new NodeOptions(
                        seeds, rack, Routers.DEFAULT, shape.shardBudget(), false, shape.dealsEverything()),
                webhooks.from(machine.address()));

        hosts.add(host);
        if (seeds.size() == 1) {
            // As the launcher does, so that a lone founder which loses its disk waits for the others.
            seeds = hosts.stream().map(Host::address).toList();
        }
        world.after(dice.between(0, 100), host::startIfDue);
        return host;
    }

    /** From their next starts, nodes are told to join those that are left. */
    public void takeAway(Host host) {
        host.hold();
        host.machine().kill();
        hosts.remove(host);
        seeds = hosts.stream().map(Host::address).toList();
    }

    /** A line of the run's story. */
    public void note(String event) {
        trace.accept(world.nowMs() + " ms: " + event);
    }

    /** The error is null if the connection broke, so that the request may or may not have been applied. */
    @SuppressWarnings("FutureReturnValueIgnored") // The reply is handled in a step of its own, where errors surface.
    public <T> void call(
            String what,
            Host host,
            Function<NodeApi, CompletableFuture<T>> request,
            Consumer<T> onReply,
            Consumer<@Nullable MillraceException> onFailure) {
        NodeApi node = host.node();
        if (node == null) {
            world.after(1, () -> onFailure.accept(new MillraceException(ErrorCode.UNAVAILABLE, "connection refused")));
            return;
        }
        long number = callsMade++;
        openCalls.put(number, new OpenCall(what, host, node, onFailure));
        request.apply(node)
                .whenComplete((reply, error) -> world.after(dice.between(0, 1), () -> {
                    if (openCalls.remove(number) == null) {
                        return;
                    }
                    if (error == null) {
                        onReply.accept(reply);
                    } else {
                        onFailure.accept((MillraceException) error);
                    }
                }));
    }

    public long callsMade() {
        return callsMade;
    }

    /** Those of the first so many calls that a living node has yet to answer. */
    public List<String> unanswered(long amongFirst) {
        return openCalls.entrySet().stream()
                .filter(call -> call.getKey() < amongFirst)
                .map(call -> call.getValue().what() + " on " + call.getValue().host())
                .toList();
    }

    @SuppressWarnings("ReferenceEquality") // Each start of a node is another object.
    private void breakCallsToTheDead() {
        Predicate<OpenCall> isBroken = call -> call.host().node() != call.node();
        List<OpenCall> broken = openCalls.values().stream().filter(isBroken).toList();
        openCalls.values().removeIf(isBroken);
        broken.forEach(call -> call.onFailure().accept(null));
    }
}
