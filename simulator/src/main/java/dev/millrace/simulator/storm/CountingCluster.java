package dev.millrace.simulator.storm;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.access.Backend;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.routing.Ingest;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.engine.Lane;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Invariants;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Priority;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.ResultValues;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One-core nodes, and streams that each have a query that counts their records. Every window is checked against the
 * acks. A CPU task costs the same whatever it holds, so load is a matter of how many tasks there are.
 */
public final class CountingCluster {
    private static final long WINDOW_MS = 200;
    private static final long SETTLE_IN_MS = 2500;
    private static final long START_WITHIN_MS = 120_000;
    private static final long SETTLE_WITHIN_MS = 60_000;

    private record WindowName(String stream, long end) {}

    private final World world;
    private final List<CostlySteps> pools = new ArrayList<>();
    private final List<Backend> nodes = new ArrayList<>();
    private final Map<WindowName, Long> acknowledged = new HashMap<>();
    private final Map<WindowName, Long> counted = new HashMap<>();
    private final Map<Long, Long> latenessByEnd = new HashMap<>();
    private final TreeMap<Long, Long> longestWaitByEnd = new TreeMap<>();
    private final Map<String, Long> lastEndByQuery = new TreeMap<>();
    private long progress;
    private long rowsInDoubt;
    private int unanswered;

    /** A task of the fold step costs as much as {@code tasksPerFold} others. */
    public CountingCluster(long seed, int size, String router, int streams, int tasksPerFold) {
        this(seed, size, router, Collections.nCopies(streams, Priority.NORMAL), tasksPerFold);
    }

    /** With a stream for each of these priorities. */
    public CountingCluster(long seed, int size, String router, List<Priority> streams, int tasksPerFold) {
        world = new World(seed);
        List<String> founders = IntStream.range(0, Math.min(5, size))
                .mapToObj(CountingCluster::addressOf)
                .toList();
        for (int number = 0; number < size; number++) {
            Machine machine = world.machine(addressOf(number));
            machine.setCpuCount(1);
            machine.setMemory(256 << 20, 256 << 20);
            pools.add(new CostlySteps(machine.start(), tasksPerFold));
            Environment environment = pools.get(number).environment();
            machine.execute(() -> nodes.add(
                    new Node(environment, new NodeOptions(founders, null, router, NodeOptions.DEFAULT_SHARD_BUDGET))));
            world.runFor(1);
        }
        for (long waitedMs = 0; !isReady(size); waitedMs += 500) {
            Invariants.check(waitedMs < START_WITHIN_MS, "the cluster starts");
            world.runFor(500);
        }
        // Nodes are sent requests only once they have settled in.
        world.runFor(SETTLE_IN_MS);
        define(streams);
    }

    public static String streamName(int number) {
        return "s" + number;
    }

    /** Rows of the streams' one column. */
    public static Bytes body(RecordFormat format, int rows) {
        return format == RecordFormat.BINARY
                ? rowsOf(1, rows)
                : Bytes.of("{\"k\":1}\n".repeat(rows).getBytes(StandardCharsets.UTF_8));
    }

    /** Encoded rows that all have this value. */
    public static Bytes rowsOf(long value, int rows) {
        RowsWriter writer = new RowsWriter(List.of(ColumnType.BIGINT));
        for (int row = 0; row < rows; row++) {
            writer.putLong(0, value);
            writer.endRow();
        }
        return writer.finish().bytes();
    }

    public World world() {
        return world;
    }

    public List<Backend> nodes() {
        return List.copyOf(nodes);
    }

    public Machine machine(int number) {
        return world.machine(addressOf(number));
    }

    public String firstHome(int node) {
        CompletableFuture<String> reply = nodes.get(node).firstHome();
        world().runUntil(reply::isDone, 1000);
        return reply.join();
    }

    public @Nullable String takeSecondNode(int node, ProducerNumber number) {
        return nodes.get(node).takeSecondNode(number);
    }

    /** Where a producer that follows advice goes after a reply from this node. */
    public int nextNode(int node, ProducerNumber number) {
        String next = nodes.get(node).nextNode(number, true);
        return next == null ? node : Integer.parseInt(next.substring(1, next.indexOf(':')));
    }

    /** Parsing a body that is not small then costs this node as much as so many other tasks. */
    public void setTasksPerParse(int node, int tasks) {
        pools.get(node).setTasksPerParse(tasks);
    }

    public ClusterStatus status() {
        return await(nodes.get(0).status());
    }

    /** Sends a request once. {@code then} gets null if it was accepted. */
    @SuppressWarnings("FutureReturnValueIgnored") // The reply is handled in a step of its own, where errors surface.
    public void send(int node, Ingest request, int rows, long dueAt, Consumer<@Nullable MillraceException> then) {
        unanswered++;
        nodes.get(node)
                .ingest(request.stream(), request.format(), request.body(), request.number(), request.client())
                .whenComplete((ack, failure) -> world.after(0, () -> {
                    unanswered--;
                    MillraceException error = (MillraceException) failure;
                    if (error == null) {
                        long end = Lane.LONG_PANES.epochEnd(ack.acceptedAt());
                        acknowledged.merge(new WindowName(request.stream(), end), (long) rows, Long::sum);
                        latenessByEnd.merge(end, Math.max(0, ack.acceptedAt() - dueAt), Math::max);
                    } else if (error.code() != ErrorCode.OVERLOADED) {
                        rowsInDoubt += rows;
                    }
                    then.accept(error);
                }));
    }

    /** Waits for the last results. Each must hold what was acknowledged, and no more than was left in doubt besides. */
    public void settleAndCheck() {
        Invariants.check(world.runUntil(() -> unanswered == 0, SETTLE_WITHIN_MS), "every request is answered");
        long end = world.wallMs() + WINDOW_MS;
        Invariants.check(world.runUntil(() -> progress >= end, SETTLE_WITHIN_MS), "the results catch up");
        acknowledged.forEach((window, rows) -> Invariants.check(
                counted.getOrDefault(window, 0L) >= rows, window + " holds all that was acknowledged"));
        Invariants.check(sum(counted) - sum(acknowledged) <= rowsInDoubt, "nothing refused or repeated is counted");
    }

    public int windowsChecked() {
        return counted.size();
    }

    /** By window end, the delay of its slowest result. As in the storm, it includes how late records were accepted. */
    public NavigableMap<Long, Long> delaysMs() {
        NavigableMap<Long, Long> delays = new TreeMap<>(longestWaitByEnd);
        delays.replaceAll((end, waitMs) -> waitMs + latenessByEnd.getOrDefault(end, 0L));
        return delays;
    }

    private boolean isReady(int size) {
        CompletableFuture<ClusterStatus> status = nodes.get(0).status();
        world.runUntil(status::isDone, START_WITHIN_MS);
        return !status.isCompletedExceptionally()
                && status.join().ready()
                && status.join().nodes().size() == size;
    }

    private void define(List<Priority> streams) {
        StringBuilder sql = new StringBuilder();

        for (int number = 0; number < streams.size(); number++) {
            String name = streamName(number);
            sql.append("CREATE STREAM %s (k BIGINT) WITH (priority = '%s');".formatted(name, streams.get(number)))
                    .append(" CREATE QUERY n_%s AS SELECT COUNT(*) AS n".formatted(name))
                    .append(" FROM TUMBLE(%s, accepted_at, INTERVAL '200' MILLISECOND) GROUP BY window_end;"
                            .formatted(name));
            lastEndByQuery.put("n_" + name, 0L);
        }
        await(nodes.get(0).sql(sql.toString(), null));
        subscribe(0);
        world.runFor(2 * WINDOW_MS);
    }

    /** A slow node sends its subscribers away, and they go on at the next. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failure shows as results that never come.
    private void subscribe(int node) {
        List<Cursor> cursors = new ArrayList<>();
        lastEndByQuery.forEach((query, end) -> cursors.add(new Cursor(query, Math.max(end, progress))));
        Runnable moveOn = () -> world.after(WINDOW_MS, () -> subscribe((node + 1) % nodes.size()));
        nodes.get(node)
                .subscribe(cursors, (lines, sent) -> {
                    for (ResultLine line : lines) {
                        if (line instanceof ResultLine.Failed) {
                            moveOn.run();
                        } else {
                            hear(line);
                        }
                    }
                    sent.run();
                })
                .whenComplete(
                        (subscription, failure) -> world.after(0, failure == null ? subscription::start : moveOn));
    }

    private void hear(ResultLine line) {
        if (line instanceof ResultLine.Window window) {
            Long count = (Long) ResultValues.read(new ByteReader(window.rows()));
            WindowName name = new WindowName(window.query().name().written().substring("n_".length()), window.end());
            Invariants.check(counted.put(name, Objects.requireNonNull(count)) == null, name + " comes once");
            lastEndByQuery.put("n_" + name.stream(), window.end());
            longestWaitByEnd.merge(window.end(), world.wallMs() - window.end(), Math::max);
        } else if (!(line instanceof ResultLine.StreamNotice)) {
            progress = ((ResultLine.Progress) line).time();
        }
    }

    private <T> T await(CompletableFuture<T> reply) {
        Invariants.check(world.runUntil(reply::isDone, START_WITHIN_MS), "a call is answered");
        return reply.join();
    }

    private static long sum(Map<WindowName, Long> rows) {
        return rows.values().stream().mapToLong(Long::longValue).sum();
    }

    private static String addressOf(int number) {
        return "n" + number + ":7000";
    }
}
