package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One request spans more history than a step of a query has room for. Level 10 takes it. At level 9 its sender halves its requests until they are taken. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class LargeHistoryTest {
    private static final int ROWS = 32_000;
    private static final String WINDOWS = " FROM TUMBLE(s, ts, INTERVAL '1' SECOND) ";
    private static final String BY_METER = " GROUP BY window_end, meter";
    private static final String RANKING = " ORDER BY x DESC, meter LIMIT 1";

    /** None can be split by key. */
    enum Kind {
        INCREASE("QUERY q AS SELECT meter, INCREASE(kwh) AS x" + WINDOWS + BY_METER + " HAVING meter = 0"),
        RANKED("QUERY q AS SELECT meter, MAX(kwh) AS x" + WINDOWS + BY_METER + RANKING),
        DISTINCT("QUERY q AS SELECT COUNT(DISTINCT kwh) AS x" + WINDOWS + "GROUP BY window_end"),
        JOINED("QUERY q AS SELECT s.meter, MAX(kwh) AS x" + WINDOWS + "JOIN sites ON s.meter % 2 = sites.id"
                + " GROUP BY window_end, s.meter" + RANKING),
        ALARM("ALARM q ON TUMBLE(s, ts, INTERVAL '1' SECOND) PER meter RAISE WHEN MAX(kwh) < 0");

        final String definition;

        Kind(String definition) {
            this.definition = definition;
        }
    }

    private final List<String> refusals = new ArrayList<>();

    @Parameter
    boolean isFinalized;

    private Desk desk;
    private long firstStamp;
    private int meters;
    private int requestRows = ROWS;
    private int lastRow = ROWS;
    private int rowsTaken;
    private int sequence;

    @ParameterizedTest
    @CsvSource({
        "INCREASE, 3000",
        "INCREASE, 20",
        "RANKED, 3000",
        "RANKED, 8",
        "DISTINCT, 500",
        "JOINED, 500",
        "ALARM, 500"
    })
    void itIsTakenOrRefusedWholeAndStopsNoQuery(Kind kind, int meterCount) {
        begin(kind.definition, meterCount);

        sendRest();
        awaitLastRow();

        assertThat(desk.status().stoppedQueries()).isEmpty();
        assertThat(refusals.isEmpty()).isEqualTo(isFinalized);
        assertThat(refusals)
                .allSatisfy(refusal -> assertThat(refusal)
                        .contains("more history than a query on the measured time of s", "nothing was applied"));
        assertThat(rowsTaken).isEqualTo(ROWS);
        if (kind != Kind.ALARM) {
            assertThat(windows()).hasSizeGreaterThanOrEqualTo(ROWS / meters - 4);
        }
    }

    @ParameterizedTest
    @CsvSource({"INCREASE, WHERE meter = 0", "RANKED, WHERE meter < 10", "JOINED, WHERE meter < site"})
    void oneThatCostsTheQueryLittleIsTaken(Kind kind, String filter) {
        begin(kind.definition.replace(" GROUP BY", " " + filter + " GROUP BY"), 1000);

        sendRest();
        desk.world.runFor(10_000);

        assertThat(refusals).isEmpty();
        assertThat(rowsTaken).isEqualTo(ROWS);
        assertThat(windows()).hasSizeGreaterThanOrEqualTo(ROWS / meters - 4);
    }

    @ParameterizedTest
    @CsvSource({"INCREASE, 1000", "INCREASE, 100"})
    void norDoSeveralThatEachJustFitAfterLiveData(Kind kind, int meterCount) {
        begin(kind.definition, meterCount);
        requestRows = meters;
        for (lastRow = meters; lastRow <= 10 * meters; lastRow += meters) {
            sendRest();
            desk.world.runFor(1000);
        }

        lastRow = requestRows = 2 * ROWS;
        sendRest();
        awaitLastRow();

        assertThat(desk.status().stoppedQueries()).isEmpty();
        assertThat(rowsTaken).isEqualTo(lastRow);
    }

    @Test
    void aRepeatOfOneThatCameBeforeTheQueryGetsItsFirstReply() {
        begin("QUERY other AS SELECT kwh FROM s WHERE kwh < 0", 3000);
        sendRest();
        desk.world.runFor(5_000);
        desk.sql("CREATE " + Kind.RANKED.definition);

        rowsTaken = sequence = 0;
        sendRest();
        desk.world.runFor(5_000);

        assertThat(refusals).isEmpty();
        assertThat(rowsTaken).isEqualTo(ROWS);
    }

    private void awaitLastRow() {
        for (int second = 0; second < 60 && rowsTaken < lastRow; second++) {
            desk.world.runFor(1000);
        }
        desk.world.runFor(5_000);
    }

    private List<ResultLine.Window> windows() {
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L)));
    }

    private void begin(String definition, int meterCount) {
        desk = new Desk(
                Shape.ofNodes(3).withHeap(12 << 20),
                "CREATE STREAM s (ts TIMESTAMP, meter BIGINT, kwh DOUBLE, WATERMARK FOR ts AS ts - INTERVAL '2' SECOND);"
                        + "CREATE TABLE sites (id BIGINT PRIMARY KEY, site BIGINT);"
                        + "CREATE " + definition,
                isFinalized);
        desk.sql("INSERT INTO sites VALUES (0, 10), (1, 11)");
        meters = meterCount;
        firstStamp = (desk.now() - 9 * 86_400_000L) / 1000 * 1000;
    }

    private void sendRest() {
        int end = Math.min(lastRow, rowsTaken + requestRows);
        if (rowsTaken == end) {
            return;
        }
        String csv = IntStream.range(rowsTaken, end)
                .mapToObj(row -> firstStamp + row / meters * 1000L + "," + row % meters + "," + row + "\n")
                .collect(Collectors.joining("", "ts,meter,kwh\n", ""));
        Bytes body = Bytes.of(csv.getBytes(StandardCharsets.UTF_8));
        desk.fleet.call(
                "ingest",
                desk.fleet.hosts().get(0),
                node -> node.ingest("s", RecordFormat.CSV, body, new ProducerNumber("file", sequence)),
                ack -> {
                    assertThat(ack.late())
                            .as("rows behind those of a refused request")
                            .isZero();
                    rowsTaken = end;
                    sequence++;
                    sendRest();
                },
                error -> {
                    if (String.valueOf(error).contains("smaller requests")) {
                        refusals.add(String.valueOf(error));
                        requestRows /= 2;
                        sequence++;
                    }
                    desk.world.after(50, this::sendRest);
                });
    }
}
