package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Network.Traffic;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fault.Nemesis;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.world.CpuCosts;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cheap forks of one stream read each live batch together. Request n has a row with the value n for each feeder. */
final class SharedPassTest {
    private static final int FORKS = 8;
    private static final int FEEDERS = 2000;
    private static final List<String> NAMES =
            IntStream.range(0, FORKS).mapToObj(index -> "q" + index).toList();

    private final class Counting implements CpuCosts {
        @Override
        public long ofTask() {
            return 1000;
        }

        @Override
        public long of(Work work, long amount) {
            foldedUnits += work == Work.FOLD_UNIT ? amount : 0;
            return 0;
        }

        @Override
        public long ofSending(int frameBytes) {
            return 0;
        }

        @Override
        public long ofReceiving(int frameBytes, Traffic traffic) {
            return 0;
        }
    }

    private Desk desk;
    private long foldedUnits;
    private long firstStamp;
    private int sent;
    private boolean isSending;

    @Test
    void eightForksFoldAboutAsMuchAsOne() {
        begin(1);
        desk.fleet.hosts().get(0).machine().setCpuCosts(new Counting());
        desk.restartFromCheckpoints();
        long alone = unitsInFourSeconds();
        desk.fork("q0");
        long forOne = unitsInFourSeconds() - alone;

        NAMES.forEach(desk::fork);

        assertThat(unitsInFourSeconds() - alone).isBetween(1L, 2 * forOne);
        assertRight(NAMES);
    }

    /** Pairs of the queries have one fold, whose rows each fork must get. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theirWindowsAreRightThroughFaultsAndADrop(boolean hasFaults) {
        begin(3);
        NAMES.forEach(desk::fork);
        desk.world.runFor(12_000);
        desk.sql("DROP QUERY q0");
        if (hasFaults) {
            Nemesis nemesis = new Nemesis(desk.fleet, new Operator(desk.fleet), new History());
            desk.world.runFor(20_000);
            nemesis.heal();
            assertThat(desk.world.runUntil(nemesis::isMended, 120_000)).isTrue();
        }
        desk.world.runFor(12_000);

        assertRight(NAMES.subList(1, FORKS));
    }

    private long unitsInFourSeconds() {
        desk.world.runFor(8_000);
        foldedUnits = 0;
        desk.world.runFor(4_000);
        return foldedUnits;
    }

    private void begin(int nodes) {
        desk = new Desk(
                Shape.ofNodes(nodes),
                "CREATE STREAM s (ts TIMESTAMP, feeder INT, w BIGINT, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);"
                        + IntStream.range(0, FORKS)
                                .mapToObj(index ->
                                        "CREATE QUERY q%d AS SELECT SUM(w + feeder) + %d".formatted(index, index)
                                                + " FROM TUMBLE(s, ts, INTERVAL '1' SECOND) WHERE feeder = %d GROUP BY window_end;"
                                                        .formatted(index / 2))
                                .collect(Collectors.joining()));
        firstStamp = desk.now() / 1000 * 1000;
        desk.world.every(250, this::send);
    }

    private void send() {
        if (isSending) {
            return;
        }
        isSending = true;
        String csv = IntStream.range(0, FEEDERS)
                .mapToObj(feeder -> firstStamp + 250L * sent + "," + feeder + "," + sent)
                .collect(Collectors.joining("\n", "ts,feeder,w\n", "\n"));
        Bytes body = Bytes.of(csv.getBytes(StandardCharsets.UTF_8));
        ProducerNumber number = new ProducerNumber("gateway", sent);
        desk.fleet.call(
                "ingest",
                desk.fleet.anyHost(),
                node -> node.ingest("s", RecordFormat.CSV, body, number),
                ack -> {
                    sent++;
                    isSending = false;
                },
                error -> isSending = false);
    }

    private void assertRight(List<String> names) {
        int seconds = sent / 4 - 2;
        Watcher watcher = new Watcher(desk.fleet, names, false);
        desk.world.runUntil(() -> watcher.windows.values().stream().allMatch(all -> all.size() >= seconds), 60_000);
        for (String name : names) {
            int index = NAMES.indexOf(name);
            assertThat(watcher.results(name))
                    .extracting(result -> result.values().get(0))
                    .startsWith(LongStream.range(0, seconds)
                            .mapToObj(second -> 16 * second + 6 + 4L * (index / 2) + index)
                            .toArray(Long[]::new));
        }
    }
}
