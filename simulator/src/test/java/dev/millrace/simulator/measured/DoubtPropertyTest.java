package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.measured.RandomStack.Layer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares {@linkplain RandomStack random stacks} with an ideal run, which has every row, no stall, sound counters, and queries that began
 * earlier. Every result that differs or is missing has a mark or a notice that covers it, and an undisturbed run has none.
 * {@code -Ddoubt.seeds=N} tries more seeds.
 */
final class DoubtPropertyTest {
    private static final long RUN_MS = 60_000;
    private static final long QUIET_MS = 45_000;
    private static final String STREAM = "CREATE STREAM %s (ts TIMESTAMP, k BIGINT, v BIGINT, wh BIGINT,"
            + " WATERMARK FOR ts AS %s - INTERVAL '2' SECOND) WITH (max_ahead = '1 second');";

    enum Trouble {
        NONE,
        LATE_START,
        COUNTER_FALLS,
        LATE_ROWS,
        PAUSE,
        LOSS,
        RESTART,
        BACKFILL,
        RECREATION,
        REPLACEMENT
    }

    private record Row(long ts, int k, int v, long wh) {
        String json() {
            return "{\"ts\":%d,\"k\":%d,\"v\":%d,\"wh\":%d}\n".formatted(ts, k, v, wh);
        }
    }

    @SuppressWarnings("NullAway.Init")
    private Desk desk;

    private final Random random = new Random(0);

    static Stream<Arguments> cases() {
        return LongStream.rangeClosed(1, Long.getLong("doubt.seeds", 3))
                .boxed()
                .flatMap(seed -> Stream.of(Trouble.values()).map(trouble -> Arguments.of(trouble, seed)));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void whatDiffersFromTheIdealRunIsTold(Trouble trouble, long seed) {
        random.setSeed((trouble.name() + seed).hashCode() * 0x9E3779B97F4A7C15L);
        List<Layer> layers = new RandomStack(random).layers;
        boolean followsData = random.nextBoolean();
        desk = new Desk(
                Shape.ofNodes(trouble == Trouble.LOSS ? 3 : 1),
                STREAM.formatted("s", followsData ? "ts" : "accepted_at"));
        int early = trouble == Trouble.LATE_START ? random.nextInt(6) : trouble == Trouble.BACKFILL ? 0 : layers.size();
        create("s", layers.subList(0, early));
        desk.world.runFor(followsData ? 5_000 : QUIET_MS);
        long start = desk.now();
        List<Row> rows = rowsFrom(start);

        live(trouble, start, rows, layers, early);
        desk.world.runFor(Math.max(0, start + RUN_MS + QUIET_MS - desk.now()));
        // It closes the last windows, and its own are not compared.
        Row last = new Row(desk.now(), 0, 0, 0);
        desk.sql(STREAM.formatted("ideal", "ts"));
        create("ideal", layers);
        send("ideal", Stream.concat(rows.stream(), Stream.of(last)).toList());
        send("s", followsData ? List.of(last) : List.of());
        desk.world.runFor(5_000);

        List<String> wrong = new ArrayList<>();
        int results = 0;
        for (Layer layer : layers) {
            Told told = new Told(desk, layer.name().replace("@", "s"));
            Told ideal = new Told(desk, layer.name().replace("@", "ideal"));
            List<String> untold = layer.isAlarm()
                    ? told.untoldChanges(ideal, layer.reachMs())
                    : told.untoldWindows(ideal, layer.reachMs());
            untold.stream().limit(2).forEach(each -> wrong.add(layer.name() + " " + each));
            if (!ideal.warnings.isEmpty() || (trouble == Trouble.NONE && !told.warnings.isEmpty())) {
                wrong.add(layer.name() + " warns needlessly of " + told.warnings + ideal.warnings);
            }
            results += ideal.rowsByEnd.size();
        }
        assertThat(wrong)
                .as("%s %d from %d, following data %s:%n%s", trouble, seed, start, followsData, sqlOf("@", layers))
                .isEmpty();
        assertThat(results).isGreaterThan(50);
    }

    /** Sends the rows as their time comes, in requests of any length, and in any order within each. */
    private void live(Trouble trouble, long start, List<Row> rows, List<Layer> layers, int early) {
        List<Layer> uncreated = layers.subList(early, layers.size());
        long troubleAt = start + 5_000 + random.nextInt(15_000);
        List<Row> unsent = new ArrayList<>(rows);
        sendUntil(troubleAt, unsent);
        switch (trouble) {
            case NONE -> {}
            case LATE_START -> {
                int first = random.nextInt(uncreated.size() + 1);
                create("s", uncreated.subList(0, first));
                sendUntil(troubleAt + random.nextInt(5_000), unsent);
                create("s", uncreated.subList(first, uncreated.size()));
            }
            case RESTART -> {
                desk.fleet.hosts().forEach(host -> host.machine().kill());
                Blackouts.awaitReady(desk);
            }
            case BACKFILL ->
                desk.sql(sqlOf("s", uncreated)
                        .replaceAll(
                                "(s\\d+) (AS SELECT k, SUM\\(v\\) AS v FROM (TUMBLE|HOP|CUMULATE)\\(s,)",
                                "$1 WITH (backfill = '4 seconds') $2"));
            case RECREATION ->
                desk.sql("DROP QUERY s0 CASCADE; DROP QUERY s1 CASCADE; DROP QUERY s2 CASCADE; DROP QUERY s3 CASCADE;"
                        + sqlOf("s", layers));
            case REPLACEMENT ->
                layers.stream()
                        .map(layer -> sqlOf("s", List.of(layer)))
                        .filter(sql -> sql.matches(".* AS SELECT k, \\w+\\(\\w+\\) AS v FROM (TUMBLE|HOP|CUMULATE).*"))
                        .forEach(sql -> desk.sql(
                                sql.replace("CREATE", "CREATE OR REPLACE").replace(") AS v", ") + 0 AS v")));
            case COUNTER_FALLS ->
                unsent.replaceAll(row -> row.k == 1 ? new Row(row.ts, row.k, row.v, row.wh - 60_000) : row);
            case LATE_ROWS -> {
                List<Row> late = List.of(unsent.remove(0), unsent.remove(2));
                sendUntil(troubleAt + 3_000 + random.nextInt(12_000), unsent);
                send("s", late);
            }
            case PAUSE -> {
                desk.fleet.hosts().forEach(host -> host.machine().pause());
                desk.world.runFor(2_000 + random.nextInt(28_000));
                desk.fleet.hosts().forEach(host -> host.machine().resume());
                Blackouts.awaitReady(desk);
            }
            case LOSS -> {
                long lostThrough = Blackouts.loseEnd(desk);
                unsent.removeIf(row -> row.ts < lostThrough);
            }
        }
        sendUntil(start + RUN_MS, unsent);
    }

    private void sendUntil(long time, List<Row> unsent) {
        do {
            desk.world.runFor(100 + random.nextInt(800));
            List<Row> due = unsent.subList(
                    0, (int) unsent.stream().filter(row -> row.ts <= desk.now()).count());
            Collections.shuffle(due, random);
            send("s", due);
            due.clear();
        } while (desk.now() < time);
    }

    /** Each meter begins at its own time, and is silent now and then. Some stamps are on the edges of windows. */
    private List<Row> rowsFrom(long start) {
        List<Row> rows = new ArrayList<>();
        for (int k = 1; k <= 4; k++) {
            long wh = 100_000L * k;
            for (long ts = start + 1_000 + random.nextInt(1 + 8_000 * (k - 1)); ts < start + RUN_MS; ) {
                int v = 1 + random.nextInt(9);
                wh += v;
                rows.add(new Row(ts, k, v, wh));
                ts += 300 + random.nextInt(random.nextInt(10) < k ? 5_000 * k : 1_500);
                ts += random.nextInt(5) == 0 ? Math.floorMod(-ts, 1_000) : 0;
            }
        }
        rows.sort(Comparator.comparingLong(Row::ts));
        return rows;
    }

    private void send(String stream, List<Row> rows) {
        if (!rows.isEmpty()) {
            desk.send(stream, null, rows.stream().map(Row::json).collect(Collectors.joining()));
        }
    }

    private void create(String stream, List<Layer> layers) {
        if (!layers.isEmpty()) {
            desk.sql(sqlOf(stream, layers));
        }
    }

    private static String sqlOf(String stream, List<Layer> layers) {
        return layers.stream().map(layer -> layer.sql().replace("@", stream)).collect(Collectors.joining(";\n"));
    }
}
