package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.fleet.TickWatcher;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stall, or data that runs fast, makes no fork. In second t, meter m of each feeder reads {@code m * t}. */
final class SurgesTest {
    private final List<ShardId> forks = new ArrayList<>();
    private Desk desk;
    private int queries;
    private int meters;
    private long firstStamp;
    private int sentSeconds;
    private boolean isSending;

    /** Many small queries, or a few large ones that give all their rows. */
    @ParameterizedTest
    @CsvSource({"accepted_at, 40, 300, false", "ts, 40, 300, false", "accepted_at, 2, 3000, true", "ts, 2, 3000, true"})
    void stallsInARowMakeNoFork(String followed, int queryCount, int meterCount, boolean givesAll) {
        begin(followed, queryCount, meterCount, givesAll);
        goLive();

        for (int stall = 0; stall < 2; stall++) {
            desk.world.runFor(6_000);
            standStill(8_000);
            desk.world.runFor(10_000);
        }

        assertThat(forks).isEmpty();
        assertRight(42, givesAll);
    }

    @Test
    void aReplicaThatStartsAgainWorksTheSameSurge() {
        begin("accepted_at", 2, 3000, true);
        goLive();
        desk.world.runFor(6_000);
        standStill(8_000);
        desk.world.runUntil(() -> desk.view(0).spells(0).holds().lastUntil() > desk.now(), 5_000);
        desk.world.runUntil(() -> desk.view(0).spells(0).holds().lastUntil() < desk.now() - 300, 20_000);

        desk.fleet.hosts().forEach(host -> host.machine().cutPower());
        desk.world.runFor(25_000);

        assertThat(forks).isEmpty();
        assertRight(36, true);
    }

    @Test
    void historyAtTenTimesTheClockMakesNone() {
        begin("ts", 40, 300, false);
        firstStamp -= 9 * 86_400_000L;
        desk.world.every(100, () -> sendThrough(Math.min(50, sentSeconds + 1)));

        desk.world.runFor(10_000);

        assertThat(forks).isEmpty();
        assertRight(46, false);
    }

    @Test
    void aCostlyQueryStillLeavesInAHold() {
        begin("accepted_at", 2, 3000, false);
        goLive();
        desk.world.runFor(3_000);
        standStill(4_000);
        desk.sql("CREATE QUERY costly AS SELECT meter, feeder, COUNT(*), MIN(w), MAX(w), AVG(w)"
                + " FROM HOP(s, ts, INTERVAL '1' SECOND, INTERVAL '1' MINUTE) GROUP BY window_end, meter, feeder, w");

        // Each keeps the hold going.
        for (int stall = 0; stall < 4; stall++) {
            standStill(1_500);
            desk.world.runFor(1_000);
        }

        long costly = desk.view(0).catalog().findLives("costly").get(0).id();
        assertThat(desk.view(0).shardMap().forks())
                .anyMatch(fork ->
                        fork.has(costly) && desk.view(0).spells(0).holds().isHeldAt(fork.splitAt()));
    }

    private void begin(String followed, int queryCount, int meterCount, boolean givesAll) {
        queries = queryCount;
        meters = meterCount;
        desk = new Desk(
                Shape.ofNodes(3).withHeap(48 << 20),
                "CREATE STREAM s (ts TIMESTAMP, feeder INT, meter BIGINT, w BIGINT, WATERMARK FOR ts AS " + followed
                        + " - INTERVAL '2' SECOND);"
                        + IntStream.range(0, queries)
                                .mapToObj(feeder -> "CREATE QUERY q" + feeder + " AS SELECT meter, SUM(w) AS w"
                                        + " FROM TUMBLE(s, ts, INTERVAL '1' SECOND) WHERE feeder = " + feeder
                                        + " GROUP BY window_end, meter" + (givesAll ? ";" : " HAVING meter < 2;"))
                                .collect(Collectors.joining()));
        TickWatcher.start(
                desk.fleet,
                tick -> tick.changes().stream()
                        .filter(Change.ShardSplit.class::isInstance)
                        .forEach(split ->
                                forks.add(((Change.ShardSplit) split).child().shard())));
        desk.world.runFor(2_000);
        firstStamp = desk.now() / 1000 * 1000;
    }

    private void goLive() {
        desk.world.every(100, () -> sendThrough((int) ((desk.now() - firstStamp) / 1000) + 1));
    }

    private void standStill(long ms) {
        desk.fleet.hosts().forEach(host -> host.machine().pause());
        desk.world.runFor(ms);
        desk.fleet.hosts().forEach(host -> host.machine().resume());
    }

    /** Sends the next second, if that is among so many and the last has been answered. */
    private void sendThrough(int seconds) {
        if (isSending || sentSeconds >= seconds) {
            return;
        }
        isSending = true;
        long second = sentSeconds;
        String csv = IntStream.range(0, queries * meters)
                .mapToObj(row -> firstStamp + 1000 * second + "," + row / meters + "," + row % meters + ","
                        + row % meters * second)
                .collect(Collectors.joining("\n", "ts,feeder,meter,w\n", "\n"));
        Bytes body = Bytes.of(csv.getBytes(StandardCharsets.UTF_8));
        desk.fleet.call(
                "ingest",
                desk.fleet.hosts().get(0),
                node -> node.ingest("s", RecordFormat.CSV, body, new ProducerNumber("gateway", second)),
                ack -> {
                    sentSeconds++;
                    isSending = false;
                },
                error -> isSending = false);
    }

    private void assertRight(int leastWindows, boolean givesAll) {
        String name = "q" + (queries - 1);
        Watcher watcher = new Watcher(desk.fleet, List.of(name), false);
        desk.world.runUntil(() -> watcher.windows.get(name).size() >= leastWindows, 10_000);
        List<SerialRun.Result> windows = watcher.results(name);
        assertThat(windows).hasSizeGreaterThanOrEqualTo(leastWindows);
        for (int index = 0; index < windows.size(); index++) {
            long second = index;
            assertThat(windows.get(index).start()).isEqualTo(firstStamp + 1000 * second);
            assertThat(windows.get(index).values())
                    .isEqualTo(LongStream.range(0, givesAll ? meters : 2)
                            .flatMap(meter -> LongStream.of(meter, meter * second))
                            .boxed()
                            .toList());
        }
    }
}
