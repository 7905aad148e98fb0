package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.sequencer.SequencerState;
import dev.millrace.records.Ack;
import dev.millrace.records.Condition;
import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.ResultValues;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.history.Row;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rival connectors copy one source into a stream, and senders repeat points, while nodes lose power. */
class ConditionsTest {
    private static final int ROWS = 5000;
    private static final int POINTS = 5000;
    private static final long SERIES = 17;
    private static final long FREE_PRODUCER_BYTES = 4 << 20;
    private static final Bytes ONE_ROW = Bytes.of("id\n1\n".getBytes(StandardCharsets.UTF_8));

    private final Scene scene = new Scene(3, "SELECT id FROM s");
    private final List<Long> log = new ArrayList<>();
    private Random random;
    private boolean bySeries;
    private int finished;
    private int acknowledged;
    private long requests;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aSourceIsCopiedOnceAndInOrder(int seed) {
        random = new Random(seed);
        IntStream.range(0, 3).forEach(rival -> resume());
        runWithPowerCutsUntil(() -> finished == 3);
        assertThat(log).isEqualTo(LongStream.range(0, ROWS).boxed().toList());
    }

    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "1,true", "2,true"})
    void aPointCountsOnceHoweverBodiesAreCut(int seed, boolean bySeries) {
        this.bySeries = bySeries;
        random = new Random(seed);
        IntStream.range(0, 3).forEach(sender -> sendPoints(0));
        runWithPowerCutsUntil(() -> finished == 3);
        assertThat(log).isEqualTo(LongStream.range(0, POINTS).boxed().toList());
        assertThat(acknowledged).as("rows that replies said were taken").isBetween(1, POINTS);
    }

    @Test
    void pointsKeepWithinASmallHeapThroughARestart() {
        long heapBytes = 64 << 20;
        Scene small = new Scene(Shape.ofNodes(3).withHeap(heapBytes), "SELECT id FROM s WHERE id < 0");
        for (int from = 0; from < 400_000; from += 5000) {
            assertThat(sendTo(small, from, from + 5000).accepted()).isEqualTo(5000);
            if (from == 200_000) {
                small.machine(1).execute(((Node) small.node(1))::takeSnapshot);
                small.world.runFor(1000);
                small.machine(1).kill();
                small.world.runFor(1000);
                small.awaitReady();
            }
        }

        for (int node = 0; node < 3; node++) {
            assertThat(stateOf(small, node).pointBytes()).isBetween(1L << 20, heapBytes / 6);
        }
        assertThat(sendTo(small, 1, 9).accepted()).isZero();
        assertThat(sendTo(small, 399_990, 400_001).accepted()).isOne();
    }

    @Test
    void pointsAndNumbersTakeNoRoomFromWindowsAndOnlyNumbersMakeWay() {
        long heapBytes = 64 << 20;
        Scene small = new Scene(Shape.ofNodes(3).withHeap(heapBytes), "SELECT id FROM s WHERE id < 0");
        MemoryAccount.Share windows = small.machine(1).memory().share(MemoryUse.WINDOWS);
        small.world.runFor(1000);
        long roomBytes = windows.limitBytes();
        for (int from = 0; from < 150_000; from += 5000) {
            sendTo(small, from, from + 5000);
        }
        for (int sequence = 0; sequence < Limits.REMEMBERED_SEQUENCES; sequence++) {
            int number = sequence;
            small.await(CompletableFuture.allOf(IntStream.range(0, 2200)
                    .mapToObj(id -> small.node(id % 3)
                            .ingest("s", RecordFormat.CSV, ONE_ROW, new ProducerNumber("meter" + id, number)))
                    .toArray(CompletableFuture[]::new)));
        }
        assertThat(stateOf(small, 1).pointBytes()).isGreaterThan(heapBytes / 20);
        assertThat(stateOf(small, 1).producerBytes()).isGreaterThan(FREE_PRODUCER_BYTES + heapBytes / 30);
        assertThat(windows.limitBytes()).isEqualTo(roomBytes);

        long pointBytes = stateOf(small, 1).pointBytes();
        windows.take(roomBytes * 4 / 5);
        small.world.runFor(5000);

        assertThat(stateOf(small, 1).pointBytes()).isEqualTo(pointBytes);
        assertThat(stateOf(small, 1).producerBytes()).isLessThan(FREE_PRODUCER_BYTES + heapBytes / 50);
        assertThat(sendTo(small, 1, 9).accepted()).isZero();
        assertThat(sendTo(small, 149_990, 150_001).accepted()).isOne();
    }

    @Test
    void pointsThatFitKeepTheFullLimits() {
        sendTo(scene, 0, 5000);
        scene.world.runFor(1000);
        assertThat(((Node) scene.node(0)).view().pointHalvings()).isZero();
    }

    private static SequencerState stateOf(Scene cluster, int node) {
        CompletableFuture<SequencerState> state = new CompletableFuture<>();
        ((Node) cluster.node(node)).observeSequencer((command, tick, after) -> state.complete(after));
        return cluster.await(state);
    }

    /** 10,000 series take turns. */
    private static Ack sendTo(Scene cluster, int from, int to) {
        RowsWriter rows = new RowsWriter(Row.TYPES);
        ByteWriter fingerprints = new ByteWriter();
        ByteWriter places = new ByteWriter();
        for (int id = from; id < to; id++) {
            rows.putLong(0, id);
            rows.endRow();
            places.putLong(id % 10_000).putSigned(id == from ? id : 1);
            Random ofPoint = new Random(id);
            fingerprints.putLong(ofPoint.nextLong()).putLong(ofPoint.nextLong());
        }
        Condition points = new Condition.SeriesPoints(
                new Condition.Points(fingerprints.view()), null, places.view(), new int[0], true);
        return cluster.await(cluster.node(0)
                .ingest("s", RecordFormat.BINARY, rows.finish().bytes(), new ProducerNumber("p" + from, 0, points)));
    }

    private void resume() {
        send(0, 0, new Condition.Ask("source"), ack -> copyFrom(ack.position()), this::resume);
    }

    private void copyFrom(String position) {
        int from = position.isEmpty() ? 0 : Integer.parseInt(position);
        if (from == ROWS) {
            finished++;
            return;
        }
        int to = Math.min(ROWS, from + 1 + random.nextInt(9));
        send(from, to, new Condition.Move("source", position, "" + to), ack -> copyFrom("" + to), this::resume);
    }

    /** Each try is cut anew, and may begin with points that were acknowledged. */
    private void sendPoints(int next) {
        if (next == POINTS) {
            finished++;
            return;
        }
        int from = Math.max(0, next - random.nextInt(3));
        int to = Math.min(POINTS, next + 1 + random.nextInt(9));
        ByteWriter fingerprints = new ByteWriter();
        ByteWriter places = new ByteWriter();
        for (int id = from; id < to; id++) {
            places.putLong(SERIES).putSigned(id == from ? id : 1);
            Random ofPoint = new Random(id);
            fingerprints.putLong(ofPoint.nextLong()).putLong(ofPoint.nextLong());
        }
        Consumer<Ack> goOn = ack -> {
            assertThat(ack.refused()).isNull();
            acknowledged += ack.accepted();
            sendPoints(to);
        };
        Condition.Points lines = new Condition.Points(fingerprints.view());
        Condition condition =
                bySeries ? new Condition.SeriesPoints(lines, null, places.view(), new int[0], true) : lines;
        send(from, to, condition, goOn, () -> sendPoints(next));
    }

    private void send(int from, int to, Condition condition, Consumer<Ack> then, Runnable otherwise) {
        RowsWriter rows = new RowsWriter(Row.TYPES);
        for (int id = from; id < to; id++) {
            rows.putLong(0, id);
            rows.endRow();
        }
        Bytes body = rows.finish().bytes();
        ProducerNumber number = new ProducerNumber("p" + requests++, 0, condition);
        scene.fleet.call(
                "ingest",
                scene.fleet.hosts().get(random.nextInt(3)),
                node -> node.ingest("s", RecordFormat.BINARY, body, number),
                then,
                error -> scene.world.after(random.nextInt(100), otherwise));
    }

    private void runWithPowerCutsUntil(BooleanSupplier done) {
        for (int cut = 0; cut < 4; cut++) {
            scene.world.runFor(50 + random.nextInt(300));
            assertThat(done.getAsBoolean()).as("the cuts fall among the writes").isFalse();
            int victim = random.nextInt(5);
            IntStream.range(0, 3)
                    .filter(node -> victim >= 3 || node == victim)
                    .forEach(node -> scene.machine(node).cutPower());
            scene.world.runFor(50);
            scene.awaitReady();
        }
        assertThat(scene.world.runUntil(done, 120_000)).isTrue();
        scene.subscribe(0);
        scene.world.runFor(3000);
        for (var line : scene.lines) {
            if (line instanceof ResultLine.Window window) {
                ByteReader values = new ByteReader(window.rows());
                while (values.remaining() > 0) {
                    log.add((Long) ResultValues.read(values));
                }
            }
        }
    }
}
