package dev.millrace.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.cluster.archive.Archiver;
import dev.millrace.cluster.archive.NodeLine;
import dev.millrace.cluster.archive.Restorer;
import dev.millrace.cluster.archive.SinkLocker;
import dev.millrace.cluster.backup.BackupRequest;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.routing.Routers;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.sinks.Receivers;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.workload.WholeWindows;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Some simulated nodes, as a command or an operator reaches them. Each call runs the world until it is answered. */
public final class Site {
    static final long PATIENCE_MS = 10_000;

    private static final long LIMIT_MS = 120_000;

    final World world;
    /** All that backups and restores have sent. */
    final List<Bytes> requests = new ArrayList<>();

    private final Supplier<List<String>> addresses;
    private final Function<String, @Nullable NodeApi> nodes;

    /** That of the commands that are run at this site. */
    SinkLocker locker = new ToyLocker(1);

    private Site(World world, Supplier<List<String>> addresses, Function<String, @Nullable NodeApi> nodes) {
        this.world = world;
        this.addresses = addresses;
        this.nodes = nodes;
    }

    static Site of(Fleet fleet) {
        return new Site(
                fleet.world(),
                () -> fleet.hosts().stream().map(Host::address).toList(),
                address -> fleet.hosts().stream()
                        .filter(host -> host.address().equals(address))
                        .findAny()
                        .map(Host::node)
                        .orElse(null));
    }

    /** Nodes that wait for {@code init}, and start again whenever they are down. */
    static Site ofEmptyNodes(World world, String prefix, Shape shape) {
        return ofEmptyNodes(world, prefix, shape, Receivers.UNREACHABLE);
    }

    public static Site ofEmptyNodes(World world, String prefix, Shape shape, Receivers receivers) {
        List<String> all = IntStream.range(0, shape.nodes())
                .mapToObj(number -> prefix + number + ":8000")
                .toList();
        NodeOptions options = new NodeOptions(all, null, Routers.DEFAULT, shape.shardBudget(), true);
        Map<String, NodeApi> running = new HashMap<>();
        Runnable startAll = () -> all.stream()
                .map(world::machine)
                .filter(machine -> !machine.isUp())
                .forEach(machine -> {
                    running.remove(machine.address());
                    machine.setMemory(shape.memoryBytes(), shape.heapBytes());
                    Environment environment = machine.start();
                    machine.execute(() -> running.put(machine.address(), new Node(environment, options, receivers)));
                });
        startAll.run();
        world.every(300, startAll);
        return new Site(world, () -> all, address -> world.machine(address).isUp() ? running.get(address) : null);
    }

    static Site ofNewCluster(World world, Shape shape) {
        Site site = ofEmptyNodes(world, "old", shape);
        site.ask(NodeApi::init);
        site.awaitReady();
        return site;
    }

    List<String> addresses() {
        return addresses.get();
    }

    public List<Machine> machines() {
        return addresses().stream().map(world::machine).toList();
    }

    Archiver archiverTo(ArchiveStore store) {
        return archiverTo(store, NodeApi::backup, true);
    }

    Archiver archiverTo(
            ArchiveStore store, BiFunction<NodeApi, Bytes, CompletableFuture<Bytes>> endpoint, boolean mayBegin) {
        return new Archiver(
                store,
                locker,
                line(endpoint, () -> {}),
                addresses(),
                world.random().nextLong(),
                PATIENCE_MS,
                mayBegin);
    }

    /** What a backup has sent, without the number of its dialect. */
    static BackupRequest requestIn(Bytes sent) {
        return Codec.of(BackupRequest.Addressed.class)
                .decode(sent.slice(Integer.BYTES, sent.length() - Integer.BYTES))
                .request();
    }

    public Archiver.Standing backUp(ArchiveStore store) {
        Archiver archiver = archiverTo(store);
        Archiver.Standing standing = archiver.backUp();
        archiver.release();
        store.flush();
        return standing;
    }

    Site restore(ArchiveStore store) {
        return restore(new Restorer(store));
    }

    Site restore(Restorer restorer) {
        restore(restorer, () -> {});
        awaitReady();
        return this;
    }

    public void restore(ArchiveStore store, Runnable beforeEachCall) {
        restore(new Restorer(store), beforeEachCall);
    }

    private void restore(Restorer restorer, Runnable beforeEachCall) {
        restorer.restore(
                line(NodeApi::restore, beforeEachCall),
                addresses(),
                locker,
                world.random().nextLong(),
                PATIENCE_MS);
    }

    ClusterStatus status() {
        return ask(NodeApi::status);
    }

    public void awaitReady() {
        for (long endMs = world.nowMs() + LIMIT_MS; !status().ready(); world.runFor(250)) {
            assertThat(world.nowMs())
                    .as(() -> "the cluster is ready: " + status().problems())
                    .isLessThan(endMs);
        }
    }

    /** The view of some node that is up. */
    public ClusterView view() {
        return ask(node -> node.time().thenApply(time -> ((Node) node).view()));
    }

    /** Does nothing if the node that it draws is down. */
    void sendToAny(Consumer<NodeApi> request) {
        NodeApi node = nodes.apply(anyAddress());
        if (node != null) {
            request.accept(node);
        }
    }

    /** Does not wait for the reply. The node that it draws must be up. */
    <T> CompletableFuture<T> send(Function<NodeApi, CompletableFuture<T>> request) {
        return request.apply(Objects.requireNonNull(nodes.apply(anyAddress())));
    }

    /** Tries node after node while the refusals are retryable. */
    public <T> T ask(Function<NodeApi, CompletableFuture<T>> request) {
        for (long endMs = world.nowMs() + LIMIT_MS; ; world.runFor(100)) {
            try {
                return call(anyAddress(), request, PATIENCE_MS);
            } catch (MillraceException refusal) {
                if (!refusal.code().retryable() || world.nowMs() > endMs) {
                    throw refusal;
                }
            }
        }
    }

    /** The lines of one query, until its progress has passed the time. */
    List<ResultLine> read(String query, long after, long through) {
        List<ResultLine> lines = new ArrayList<>();
        AtomicBoolean done = new AtomicBoolean();
        Subscriber subscriber = (more, sent) -> {
            lines.addAll(more);
            done.compareAndSet(false, more.stream().anyMatch(line -> isLast(line, through)));
            sent.run();
        };
        Subscription subscription =
                ask(node -> node.subscribe(List.of(new Cursor(query, after)), new WholeWindows(subscriber)));
        subscription.start();
        assertThat(world.runUntil(done::get, LIMIT_MS))
                .as("%s reaches %d", query, through)
                .isTrue();
        subscription.cancel();
        return List.copyOf(lines);
    }

    private String anyAddress() {
        return addresses().get(world.random().nextInt(addresses().size()));
    }

    private static boolean isLast(ResultLine line, long through) {
        return line instanceof ResultLine.Failed
                || (line instanceof ResultLine.Progress progress && progress.time() >= through)
                || (line instanceof ResultLine.Ended ended && !ended.goesOn())
                || (line instanceof ResultLine.Stopped stopped && !stopped.goesOn());
    }

    private <T> T call(String address, Function<NodeApi, CompletableFuture<T>> request, long timeoutMs) {
        world.runFor(1);
        NodeApi node = nodes.apply(address);
        CompletableFuture<T> reply = node == null ? new CompletableFuture<>() : request.apply(node);
        if (node == null
                || !world.runUntil(() -> reply.isDone() || !node.equals(nodes.apply(address)), timeoutMs)
                || !reply.isDone()) {
            throw new MillraceException(ErrorCode.UNAVAILABLE, address + " does not answer");
        }
        try {
            return reply.join();
        } catch (CompletionException e) {
            throw ((MillraceException) e.getCause()).withStackTrace();
        }
    }

    private NodeLine line(BiFunction<NodeApi, Bytes, CompletableFuture<Bytes>> endpoint, Runnable beforeEachCall) {
        return new NodeLine() {
            @Override
            public Bytes call(String address, Bytes request, long timeoutMs) {
                beforeEachCall.run();
                requests.add(request);
                return Site.this.call(address, node -> endpoint.apply(node, request), timeoutMs);
            }

            @Override
            public long steadyMs() {
                return world.nowMs();
            }

            @Override
            public void sleep(long ms) {
                world.runFor(ms);
            }
        };
    }
}
