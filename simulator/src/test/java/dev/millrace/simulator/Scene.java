package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.access.Gate;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.Token;
import dev.millrace.records.Ack;
import dev.millrace.records.ResultValues;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.history.Row;
import dev.millrace.simulator.history.StreamSpec;
import dev.millrace.simulator.workload.WholeWindows;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A small cluster with one stream and one query, for tests that stage a scene of their own. */
final class Scene {
    private static final StreamSpec STREAM = new StreamSpec("s", StreamSpec.DEFAULT_RETENTION_MS);
    private static final long LIMIT_MS = 30_000;

    final World world = new World(1);
    final Fleet fleet;
    final List<ResultLine> lines = new ArrayList<>();

    Scene(int nodes, String select) {
        this(Shape.ofNodes(nodes), select);
    }

    Scene(Shape shape, String select) {
        fleet = new Fleet(world, shape, line -> {});
        awaitReady();
        await(node(0).sql(STREAM.sql() + "; CREATE QUERY q AS " + select, null));
    }

    Machine machine(int index) {
        return fleet.hosts().get(index).machine();
    }

    NodeApi node(int index) {
        return Objects.requireNonNull(fleet.hosts().get(index).node());
    }

    /** Every record has the given id. */
    CompletableFuture<Ack> ingest(int node, long id, int records) {
        return ingest(node, LongStream.generate(() -> id).limit(records));
    }

    CompletableFuture<Ack> ingest(int node, LongStream ids) {
        RowsWriter writer = new RowsWriter(Row.TYPES);
        ids.forEach(id -> {
            writer.putLong(0, id);
            writer.endRow();
        });
        return node(node)
                .ingest(STREAM.name(), RecordFormat.BINARY, writer.finish().bytes(), null);
    }

    /** Gives the reply to the first statement. */
    StatementResult sql(int node, String statements) {
        return await(node(node).sql(statements, null)).get(0);
    }

    List<List<Object>> rows(int node, String inquiry) {
        return sql(node, inquiry).listing().rows();
    }

    void subscribe(int node) {
        subscribe(node, "q");
    }

    void subscribe(int node, String query) {
        subscribe(node, query, 0);
    }

    Subscription subscribe(int node, String query, long after) {
        Subscriber subscriber = (more, sent) -> {
            lines.addAll(more);
            sent.run();
        };
        Subscription subscription =
                await(node(node).subscribe(List.of(new Cursor(query, after)), new WholeWindows(subscriber)));
        subscription.start();
        return subscription;
    }

    /** The query must select one integer, and give one row in each window. */
    List<Long> results() {
        return windows()
                .map(window -> (Long) ResultValues.read(new ByteReader(window.rows())))
                .toList();
    }

    Stream<ResultLine.Window> windows() {
        return lines.stream().filter(ResultLine.Window.class::isInstance).map(ResultLine.Window.class::cast);
    }

    <T> T await(CompletableFuture<T> reply) {
        assertThat(world.runUntil(reply::isDone, LIMIT_MS)).isTrue();
        return reply.join();
    }

    /** One that takes this secret for an administrator's. */
    Gate gate(int node, String firstSecret) {
        AtomicReference<Gate> gate = new AtomicReference<>();
        machine(node).execute(() -> gate.set(((Node) node(node)).newTokenGate(Token.first(Token.hashOf(firstSecret)))));
        world.runFor(200);
        return gate.get();
    }

    void awaitReady() {
        CompletableFuture<Boolean> ready = new CompletableFuture<>();
        new Operator(fleet).whenReady(() -> ready.complete(true));
        await(ready);
    }
}
