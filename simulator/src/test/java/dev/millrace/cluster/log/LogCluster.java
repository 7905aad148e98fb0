package dev.millrace.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.log.batches.BatchSegments;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.LoggedRows;
import dev.millrace.records.Ack;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Nodes that run the log alone. Streams have one BIGINT column, and every record sent has a value of its own. */
final class LogCluster {

    static final long DAY_MS = 86_400_000;
    private static final Schema SCHEMA = new Schema(List.of(new Column(Name.unquoted("n"), ColumnType.BIGINT)), false);

    final World world;
    final FakeSequencer sequencer;
    final StreamInfo stream;

    private final List<String> racks;
    private final Map<Integer, Log> logs = new TreeMap<>();
    private final TreeMap<Long, Long> acknowledgedByOffset = new TreeMap<>();
    private int streamCount;
    private long lastValue;

    LogCluster(long seed, int nodes) {
        this(seed, IntStream.range(0, nodes).mapToObj(node -> "rack" + node).toList());
    }

    LogCluster(long seed, List<String> racks) {
        this.world = new World(seed);
        this.sequencer = new FakeSequencer(world);
        this.racks = racks;
        IntStream.range(0, racks.size()).forEach(this::start);
        stream = createStream("readings", DAY_MS);
        world.every(
                100,
                () -> logs.forEach((node, log) -> machine(node)
                        .execute(() -> sequencer.reportSynced(
                                address(node), log(node).history().syncedThrough()))));
        awaitCaughtUp();
    }

    static String address(int node) {
        return "node" + node;
    }

    Machine machine(int node) {
        return world.machine(address(node));
    }

    Log log(int node) {
        return logs.get(node);
    }

    void start(int node) {
        Environment environment = machine(node).start();
        Ticks ticks = sequencer.admit(machine(node), racks.get(node));
        logs.put(node, new Log(environment, new Messenger(environment), ticks));
    }

    StreamInfo createStream(String name, long retentionMs) {
        StreamInfo created = new StreamInfo(streamCount++, Name.unquoted(name), SCHEMA, 0, retentionMs);
        sequencer.change(new Change.StreamCreated(created));
        return created;
    }

    /** Waits until every running node has audited all that is in the log now. */
    void awaitCaughtUp() {
        long tick = sequencer.view().tickIndex() + 1;
        BooleanSupplier done = () -> logs.keySet().stream()
                .filter(node -> machine(node).isUp())
                .map(this::log)
                .allMatch(log -> log.auditedThrough() >= tick
                        && log.isCaughtUp()
                        && log.history().syncedThrough() >= tick);
        for (int waitedMs = 0; waitedMs < 60_000 && !done.getAsBoolean(); waitedMs += 100) {
            world.runFor(100);
        }
        assertThat(done.getAsBoolean()).as("caught up").isTrue();
    }

    /** Values that differ in all their bits, so that each record takes eight bytes. */
    long[] newValues(int count) {
        return LongStream.range(0, count)
                .map(unused -> ++lastValue * 0x9E3779B97F4A7C15L)
                .toArray();
    }

    CompletableFuture<Ack> send(int node, int records) {
        return send(node, "readings", newValues(records), null);
    }

    CompletableFuture<Ack> send(int node, String streamName, long[] values, ProducerNumber number) {
        RowsWriter writer = new RowsWriter(SCHEMA.types());
        for (long value : values) {
            writer.putLong(0, value);
            writer.endRow();
        }
        return sendBody(node, streamName, RecordFormat.BINARY, writer.finish().bytes(), number)
                .thenApply(ack -> {
                    for (int i = 0; i < values.length && streamName.equals("readings"); i++) {
                        acknowledgedByOffset.put(ack.firstOffset() + i, values[i]);
                    }
                    return ack;
                });
    }

    CompletableFuture<Ack> sendBody(
            int node, String streamName, RecordFormat format, Bytes body, ProducerNumber number) {
        CompletableFuture<Ack> reply = new CompletableFuture<>();
        machine(node).execute(() -> log(node).ingest(streamName, format, body, number, 0, Turn.NOW, rows -> {}, reply));
        return reply;
    }

    /** Sends a request every few milliseconds, and expects each to be acknowledged. */
    void load(int requests, int... nodes) {
        List<CompletableFuture<Ack>> replies = new ArrayList<>();
        for (int i = 0; i < requests; i++) {
            replies.add(send(nodes[i % nodes.length], 1 + world.random().nextInt(20)));
            world.runFor(4);
        }
        replies.forEach(this::await);
    }

    CompletableFuture<LogPage> read(int node, StreamInfo from, long offset) {
        CompletableFuture<LogPage> reply = new CompletableFuture<>();
        machine(node).execute(() -> log(node).read(from, offset, reply));
        return reply;
    }

    <T> T await(CompletableFuture<T> reply) {
        assertThat(world.runUntil(reply::isDone, 30_000)).as("answered").isTrue();
        return reply.join();
    }

    MillraceException awaitError(CompletableFuture<?> reply) {
        try {
            throw new AssertionError("expected an error, and got " + await(reply));
        } catch (CompletionException e) {
            return (MillraceException) e.getCause();
        }
    }

    int acknowledgedCount() {
        return acknowledgedByOffset.size();
    }

    /** Reads the whole stream through this node, and finds each acknowledged record at its offset, and none twice. */
    void checkLogFrom(int node) {
        List<Long> values = new ArrayList<>();
        for (LogPage page = await(read(node, stream, 0));
                !page.batches().isEmpty();
                page = await(read(node, stream, page.nextOffset()))) {
            for (LoggedRows batch : page.batches()) {
                assertThat(batch.firstOffset()).isEqualTo(values.size());
                values.addAll(valuesOf(batch));
            }
        }
        assertThat(new HashSet<>(values)).hasSize(values.size());
        acknowledgedByOffset.forEach(
                (offset, value) -> assertThat(values.get(offset.intValue())).isEqualTo(value));
    }

    /** Reads the stopped node's disk, and gives the batches that are on it. */
    List<TickBatch> batchesOnDisk(int node) {
        machine(node).cutPower();
        BatchSegments shelves = new BatchSegments(machine(node).start().disk(), Runnable::run);
        List<TickBatch> found = sequencer.batches().stream()
                .filter(batch -> shelves.read(batch.id(), DAY_MS) != null)
                .toList();
        machine(node).kill();
        return found;
    }

    private static List<Long> valuesOf(LoggedRows batch) {
        RowsReader reader = new RowsReader(SCHEMA.types());
        reader.reset(batch.rows());
        ColumnBatch columns = new ColumnBatch(SCHEMA.types());
        List<Long> values = new ArrayList<>();
        while (reader.next(columns, new boolean[] {true})) {
            Arrays.stream(columns.column(0).longs, 0, columns.rowCount()).forEach(values::add);
        }
        for (int i = batch.skipped().length - 2; i >= 0; i -= 2) {
            values.subList(batch.skipped()[i], batch.skipped()[i + 1]).clear();
        }
        return values;
    }
}
