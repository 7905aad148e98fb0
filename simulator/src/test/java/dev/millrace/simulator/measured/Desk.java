package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.Ack;
import dev.millrace.records.Condition;
import dev.millrace.records.Notice;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.ResultValues;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Three healthy nodes, and a user who sends rows of {@code (ts, kw)} and follows queries. */
final class Desk {
    private static final long LIMIT_MS = 30_000;

    final World world = new World(1);
    final Fleet fleet;
    private int calls;

    /** @param values the first of each row's, which is an integer */
    record Seen(long start, long end, List<Long> values) {}

    Desk(String statements) {
        this(Shape.ofNodes(3), statements);
    }

    Desk(Shape shape, String statements) {
        this(shape, statements, true);
    }

    /** @param isFinalized if not, the cluster is at the level of the release before */
    Desk(Shape shape, String statements, boolean isFinalized) {
        if (!isFinalized) {
            world.network().pretendOlderBuild();
        }
        fleet = new Fleet(world, shape, line -> {});
        CompletableFuture<Boolean> ready = new CompletableFuture<>();
        new Operator(fleet).whenReady(() -> ready.complete(true));
        await(ready);
        sql(statements);
    }

    static long at(String isoTime) {
        return Instant.parse(isoTime).toEpochMilli();
    }

    long now() {
        return world.wallMs();
    }

    List<StatementResult> sql(String statements) {
        return await(nextNode().sql(statements, null));
    }

    List<List<Object>> rows(String inquiry) {
        return Objects.requireNonNull(sql(inquiry).get(0).listing()).rows();
    }

    Ack send(long... stamps) {
        return send(
                null,
                Arrays.stream(stamps)
                        .mapToObj(ts -> "{\"ts\":" + ts + ",\"kw\":1}\n")
                        .collect(Collectors.joining()));
    }

    Ack send(@Nullable ProducerNumber number, String ndjson) {
        return send("s", number, ndjson);
    }

    Ack send(String stream, @Nullable ProducerNumber number, String ndjson) {
        Bytes body = Bytes.of(ndjson.getBytes(StandardCharsets.UTF_8));
        return await(nextNode().ingest(stream, RecordFormat.NDJSON, body, number));
    }

    /** Says that the source of {@code s} has lost rows in the last second. */
    void reportLoss() {
        ProducerNumber report = new ProducerNumber("source " + now(), 0, new Condition.Lost(now() - 1000));
        await(nextNode().ingest("s", RecordFormat.BINARY, Bytes.EMPTY, report));
    }

    /** Sends a row of NULLs, and does not wait for the reply. */
    void sendThrough(Host entry) {
        Bytes row = Bytes.of("{}".getBytes(StandardCharsets.UTF_8));
        fleet.call("ingest", entry, node -> node.ingest("s", RecordFormat.NDJSON, row, null), ack -> {}, error -> {});
    }

    /** Once every node has reported. */
    ClusterStatus status() {
        world.runFor(3_000);
        return await(Objects.requireNonNull(fleet.hosts().get(0).node()).status());
    }

    /** With no names, of all alarms. */
    List<ResultLine.Raised> raised(String... alarms) {
        return only(ResultLine.Raised.class, await(nextNode().raised(List.of(alarms))));
    }

    /** The machine that writes the oldest derived stream. */
    Machine writer() {
        DerivedStream derived = view(0).derived().all().iterator().next();
        return world.machine(
                view(0).topology().primaryOf(derived.input(0, view(0).catalog()).shard()));
    }

    /** Waits until every shard has saved its state, and then kills and starts every node. */
    void restartFromCheckpoints() {
        world.runFor(25_000);
        fleet.hosts().forEach(host -> {
            host.hold();
            host.machine().kill();
        });
        world.runFor(1_000);
        fleet.hosts().forEach(Host::release);
        world.runFor(15_000);
    }

    /** The cluster then cannot rule out a loss. */
    void restartWithAnEmptyDisk() {
        world.runFor(2_000);
        for (Host host : fleet.hosts()) {
            host.hold();
            host.machine().cutPower();
        }
        fleet.hosts().get(0).machine().disk().wipe();
        world.runFor(1_000);
        fleet.hosts().forEach(Host::release);
        world.runFor(15_000);
    }

    ClusterView view(int node) {
        return ((Node) Objects.requireNonNull(fleet.hosts().get(node).node())).view();
    }

    /** As the sequencer does with a query that cannot be made to fit. */
    void stop(String query) {
        List<QueryInfo> lives = view(0).catalog().findLives(query);
        QueryInfo life = lives.get(lives.size() - 1);
        // The first time, it only gets a fork of its own.
        while (view(0).catalog().stop(life.id()) == null) {
            outgrow(life, List.of(new long[] {life.id()}));
        }
    }

    /** Gives the query a shard of its own, which is background work. */
    void fork(String query) {
        QueryInfo life = view(0).catalog().findLives(query).get(0);
        while (!view(0).shardMap().hasForked(life.id())) {
            outgrow(life, List.of(new long[] {life.id()}));
        }
    }

    /** Reports that each of these groups of queries is too much for the shard that this one is in. */
    void outgrow(QueryInfo life, List<long[]> groups) {
        outgrow(life, groups, List.of());
    }

    /** Cuts a query whose first key is a number in two, at 0. */
    void slice(String query) {
        QueryInfo life = view(0).catalog().findLives(query).get(0);
        for (int tries = 0; view(0).shardMap().at(life, view(0).time()).size() == 1; tries++) {
            assertThat(tries).isLessThan(20);
            outgrow(life, List.of(new long[] {life.id()}), List.of(Bytes.of(new byte[] {(byte) 128})));
        }
    }

    private void outgrow(QueryInfo life, List<long[]> groups, List<Bytes> keyBounds) {
        List<Submission.Load> loads = groups.stream()
                .map(ids -> new Submission.Load(ids, Long.MAX_VALUE / 4))
                .toList();
        Node node = (Node) Objects.requireNonNull(fleet.hosts().get(0).node());
        ShardId shard = view(0).shardMap().at(life, view(0).time()).get(0).shard();
        Submission outgrown = new Submission.Outgrown(shard, view(0).time(), 1, loads, keyBounds).asAtLimit();
        fleet.hosts().get(0).machine().execute(() -> node.ticks().submit(outgrown, outcome -> {}));
        world.runFor(500);
    }

    /** The list grows as time passes. */
    List<ResultLine> follow(Cursor... cursors) {
        return followOn(nextNode(), cursors);
    }

    List<ResultLine> followOn(Host host, Cursor... cursors) {
        return followOn(Objects.requireNonNull(host.node()), cursors);
    }

    private List<ResultLine> followOn(NodeApi node, Cursor... cursors) {
        List<ResultLine> lines = new ArrayList<>();
        Subscriber subscriber = (more, sent) -> {
            lines.addAll(more);
            sent.run();
        };
        await(node.subscribe(List.of(cursors), subscriber)).start();
        world.runFor(500);
        return lines;
    }

    /** All that a query which selects one integer has given so far. */
    List<Seen> windows(String query) {
        return windowsIn(follow(new Cursor(query, 0L)));
    }

    static List<Seen> windowsIn(List<ResultLine> lines) {
        return only(ResultLine.Window.class, lines).stream()
                .map(window -> new Seen(window.start(), window.end(), valuesOf(window)))
                .toList();
    }

    /** All that a query's subscriber has been told so far, from the query's start. */
    List<Notice> notices(String query) {
        return notices(new Cursor(query, 0L));
    }

    List<Notice> notices(Cursor cursor) {
        return noticesIn(follow(cursor), cursor.name());
    }

    static List<Notice> noticesIn(List<ResultLine> lines, String query) {
        return lines.stream().flatMap(line -> line.noticeFor(query).stream()).toList();
    }

    static <T> List<T> only(Class<T> kind, List<ResultLine> lines) {
        return lines.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** Its values, with a ! if it has the mark. */
    static String shown(ResultLine.Window window) {
        List<String> values = new ArrayList<>();
        for (ByteReader in = new ByteReader(window.rows()); in.remaining() > 0; ) {
            values.add(String.valueOf(ResultValues.read(in)));
        }
        return String.join(" ", values) + (window.gap() ? "!" : "");
    }

    static List<Long> valuesOf(ResultLine.Window window) {
        List<Long> values = new ArrayList<>();
        for (ByteReader in = new ByteReader(window.rows()); in.remaining() > 0; ) {
            values.add((Long) ResultValues.read(in));
        }
        return values;
    }

    /** Calls go to the nodes in turn, so nothing may depend on one node's memory. */
    NodeApi nextNode() {
        return Objects.requireNonNull(
                fleet.hosts().get(calls++ % fleet.hosts().size()).node());
    }

    <T> T await(CompletableFuture<T> reply) {
        assertThat(world.runUntil(reply::isDone, LIMIT_MS)).isTrue();
        return reply.join();
    }
}
