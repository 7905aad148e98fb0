package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file of history is the first input of a query that cannot be split by key, and is sent as fast as it is taken. Level 9 paces it, and level 10 divides its steps. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class SlowStartTest {
    private static final int ROWS_IN_A_REQUEST = 6000;
    private static final long DAY_MS = 86_400_000;
    private static final String WINDOWS = " FROM TUMBLE(s, ts, INTERVAL '1' SECOND) ";
    private static final String INCREASE =
            "SELECT meter, INCREASE(kwh) AS x" + WINDOWS + "%s GROUP BY window_end, meter";
    private static final String RANKED =
            "SELECT meter, MAX(kwh) AS x" + WINDOWS + "GROUP BY window_end, meter ORDER BY x DESC, meter LIMIT 1";

    @Parameter
    boolean isFinalized;

    private Desk desk;
    private int taken;
    private int refusals;

    @ParameterizedTest
    @CsvSource({"false, 3000, 0", "false, 3000, 9", "false, 20, 9", "true, 3000, 9"})
    void itStopsNoQuery(boolean isRanked, int meters, int daysOld) {
        begin(isRanked ? RANKED : INCREASE.formatted("") + " HAVING meter = 0");
        int seconds = 150_000 / meters;
        long first = (desk.now() - daysOld * DAY_MS) / 1000 * 1000 - 1000L * seconds;

        send(desk.fleet.hosts().get(0), 25, meters, row -> first + row / meters * 1000L);
        desk.world.runFor(60_000);

        assertThat(desk.status().stoppedQueries()).isEmpty();
        assertThat(taken).isEqualTo(25);
        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L))))
                .hasSizeGreaterThanOrEqualTo(seconds - 4);
    }

    @Test
    void norDoesOneThatANewLeaderMeets() {
        begin(INCREASE.formatted("") + " HAVING meter = 0");
        long first = (desk.now() - 9 * DAY_MS) / 1000 * 1000;
        String leader = desk.status().leader();
        Map<Boolean, List<Host>> byLead = desk.fleet.hosts().stream()
                .collect(Collectors.partitioningBy(host -> host.address().equals(leader)));
        send(byLead.get(false).get(0), 20, 3000, row -> first + row / 3000 * 1000L);
        desk.world.runFor(3_000);

        byLead.get(true).get(0).machine().pause();
        desk.world.runFor(4_000);
        byLead.get(true).get(0).machine().resume();
        desk.world.runFor(30_000);

        assertThat(desk.status().stoppedQueries()).isEmpty();
        assertThat(taken).isEqualTo(20);
    }

    @Test
    void rowsThatCostNothingSoonPassFreely() {
        begin(INCREASE.formatted("WHERE meter = 0"));
        long first = desk.now() - 9 * DAY_MS;

        send(desk.fleet.hosts().get(0), 25, 1000, row -> first + row / 1000 * 1000L);
        desk.world.runFor(8_000);

        assertThat(taken).as("requests, of which one a second would surely fit").isEqualTo(25);
    }

    @Test
    void aSteadyStreamIsRefusedForNeitherANewQueryNorANewLeader() {
        begin("SELECT kwh FROM s WHERE kwh < 0");
        String leader = desk.status().leader();
        List<Host> others = desk.fleet.hosts().stream()
                .filter(host -> !host.address().equals(leader))
                .toList();
        desk.world.every(500, () -> send(others.get(0), 10, row -> desk.now(), null, () -> taken++, () -> {}));
        desk.world.runFor(5_000);
        desk.sql("CREATE QUERY ranked AS " + RANKED);
        desk.world.runFor(5_000);
        desk.fleet.hosts().stream()
                .filter(host -> !others.contains(host))
                .forEach(host -> host.machine().pause());
        desk.world.runFor(10_000);

        assertThat(taken).isGreaterThan(37);
        assertThat(refusals).isZero();
    }

    private void begin(String select) {
        desk = new Desk(
                Shape.ofNodes(3).withHeap(12 << 20),
                "CREATE STREAM s (ts TIMESTAMP, meter BIGINT, kwh DOUBLE, WATERMARK FOR ts AS ts - INTERVAL '2' SECOND);"
                        + "CREATE QUERY q AS " + select,
                isFinalized);
    }

    /** One request at a time. */
    private void send(Host host, int requests, int meters, IntToLongFunction stampOfRow) {
        Runnable next = () -> send(host, requests, meters, stampOfRow);
        if (taken < requests) {
            send(
                    host,
                    meters,
                    stampOfRow,
                    new ProducerNumber("file", taken),
                    () -> {
                        taken++;
                        next.run();
                    },
                    () -> desk.world.after(50, next));
        }
    }

    private void send(
            Host host,
            int meters,
            IntToLongFunction stampOfRow,
            @Nullable ProducerNumber number,
            Runnable then,
            Runnable otherwise) {
        String csv = IntStream.range(taken * ROWS_IN_A_REQUEST, (taken + 1) * ROWS_IN_A_REQUEST)
                .mapToObj(row -> stampOfRow.applyAsLong(row) + "," + row % meters + "," + row + "\n")
                .collect(Collectors.joining("", "ts,meter,kwh\n", ""));
        desk.fleet.call(
                "ingest",
                host,
                node -> node.ingest("s", RecordFormat.CSV, Bytes.of(csv.getBytes(StandardCharsets.UTF_8)), number),
                ack -> then.run(),
                error -> {
                    refusals += String.valueOf(error).contains("no room for more rows") ? 1 : 0;
                    otherwise.run();
                });
    }
}
