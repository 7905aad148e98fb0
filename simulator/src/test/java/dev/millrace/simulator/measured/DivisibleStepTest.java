package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Condition;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.SentThrough;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Far more rows come at once than one step of a query has room for. None is refused, and every window is right. */
final class DivisibleStepTest {
    private static final int METERS = 1000;
    private static final int WAITING_SECONDS = 19;
    private static final long DAY_MS = 86_400_000;
    private static final String WINDOWS = " FROM TUMBLE(s, ts, INTERVAL '1' SECOND) ";
    private static final String BY_METER = " GROUP BY window_end, s.meter";
    private static final String RANKING = " ORDER BY x DESC, s.meter LIMIT 1";

    /** None can be split by key. Meter m reads {@code (m + 1) * t} in second t. */
    enum Kind {
        INCREASE("SELECT INCREASE(kwh) AS x" + WINDOWS + BY_METER + " HAVING s.meter = 6", second -> 7),
        RANKED("SELECT MAX(kwh) AS x" + WINDOWS + BY_METER + RANKING, second -> METERS * second),
        DISTINCT("SELECT COUNT(DISTINCT kwh) AS x" + WINDOWS + "GROUP BY window_end", second -> METERS),
        JOINED(
                "SELECT MAX(kwh + site) AS x" + WINDOWS + "JOIN sites ON s.meter % 2 = sites.id" + BY_METER + RANKING,
                second -> METERS * second + 11);

        final String select;

        @SuppressWarnings("ImmutableEnumChecker") // A pure function.
        final IntUnaryOperator valueIn;

        Kind(String select, IntUnaryOperator valueIn) {
            this.select = select;
            this.valueIn = valueIn;
        }
    }

    private final List<String> refusals = new ArrayList<>();
    private Desk desk;
    private long firstStamp;
    private int sequence;
    private int unanswered;

    @ParameterizedTest
    @CsvSource({"INCREASE, true", "INCREASE, false", "RANKED, true", "RANKED, false", "DISTINCT, true", "JOINED, false"
    })
    void oneRequestOfHistory(Kind kind, boolean isInOrder) {
        begin("ts", "CREATE QUERY q AS " + kind.select);
        firstStamp = desk.now() / 1000 * 1000 - 9 * DAY_MS;

        send(0, 80, isInOrder);
        desk.world.runFor(30_000);

        assertThat(refusals).isEmpty();
        assertRight(kind, "q", 75);
    }

    @Test
    void aBacklogIsNeverHeldToAPace() {
        begin("ts", "CREATE QUERY q AS " + Kind.RANKED.select);
        firstStamp = desk.now() / 1000 * 1000 - 9 * DAY_MS;

        for (int second = 0; second < 100; second += 4) {
            send(second, second + 4, true);
            desk.world.runUntil(() -> unanswered == 0, 10_000);
        }
        desk.world.runFor(30_000);

        assertThat(refusals).isEmpty();
        assertRight(Kind.RANKED, "q", 96);
    }

    @ParameterizedTest
    @EnumSource(names = {"JOINED", "RANKED"})
    void aBackfillOverHistoryThatWasLoadedAtOnce(Kind kind) {
        begin("ts", "");
        firstStamp = desk.now() / 1000 * 1000 - 9 * DAY_MS;
        desk.world.runFor(2_000);
        for (int second = 0; second < 120; second += 30) {
            send(second, second + 30, true);
            desk.world.runUntil(() -> unanswered == 0, 10_000);
        }

        desk.sql("CREATE QUERY q WITH (backfill = '10 minutes') AS " + kind.select);
        desk.world.runFor(40_000);

        assertRight(kind, "q", 116);
    }

    /** Each replica must find out again that the step needs parts, though another has given its windows. */
    @ParameterizedTest
    @ValueSource(ints = {300, 1000, 2500, 6000})
    void nodesDieInTheMiddleOfIt(int afterMs) {
        begin("ts", "CREATE QUERY q AS " + Kind.RANKED.select);
        firstStamp = desk.now() / 1000 * 1000 - 9 * DAY_MS;
        desk.fork("q");
        for (int second = 0; second < 120; second += 10) {
            send(second, second + 10, true);
            desk.world.runUntil(() -> unanswered == 0, 10_000);
        }

        desk.world.runFor(afterMs);
        desk.fleet.hosts().forEach(host -> host.machine().cutPower());
        desk.world.runFor(40_000);

        assertRight(Kind.RANKED, "q", 116);
        assertSavesAgain();
    }

    /** Rows from a node that stood still land in its hold, in which no window closes. */
    @ParameterizedTest
    @EnumSource(names = {"INCREASE", "RANKED"})
    void aBacklogThatLandsInAHoldWaitsInTheLog(Kind kind) {
        begin("accepted_at", "CREATE QUERY q AS " + kind.select);
        liveThenAStall(4 * METERS);

        assertRight(kind, "q", 35);
        assertSavesAgain();
    }

    @Test
    void soDoesOneThatManyQueriesHaveNoRoomForTogether() {
        begin(
                "accepted_at",
                IntStream.range(0, 8)
                        .mapToObj(n -> "CREATE QUERY q" + n + " AS "
                                + Kind.RANKED.select.replace(BY_METER, "WHERE meter <> " + n + BY_METER))
                        .collect(Collectors.joining(";")));
        liveThenAStall(METERS);

        IntStream.range(0, 8).forEach(n -> assertRight(Kind.RANKED, "q" + n, 35));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void sourcesThatKeepRowsUnreadAreGivenUpBeforeTheyStopAQuery(int sources) {
        begin("ts", "CREATE QUERY q AS " + Kind.RANKED.select);
        firstStamp = desk.now() / 1000 * 1000 - 200_000;
        IntStream.range(0, sources).forEach(source -> keepStating("gateway" + source, 100 * source));

        send(0, 90, true);
        desk.world.runUntil(() -> unanswered == 0, 10_000);
        send(90, 180, true);
        desk.world.runFor(70_000);

        assertRight(Kind.RANKED, "q", 140);
        assertSavesAgain();
    }

    /** The rows that wait for it take over half of what the query may have. */
    @Test
    void oneIsNotGivenUpIfThoseRowsFit() {
        begin("ts", "CREATE QUERY q AS " + Kind.RANKED.select);
        firstStamp = desk.now() / 1000 * 1000 - 100_000;
        keepStating("gateway", 80 - WAITING_SECONDS);

        send(0, 80, true);
        desk.world.runFor(60_000);

        assertRight(Kind.RANKED, "q", 80 - WAITING_SECONDS - 4);
        assertThat(desk.view(0).watermarks(0).at(desk.now())).isLessThan(firstStamp + 1000L * (80 - WAITING_SECONDS));
        assertSavesAgain();
    }

    @Test
    void rowsThatCouldNeverFitStillStopTheirQuery() {
        begin("ts", "CREATE QUERY q AS " + Kind.RANKED.select.replace("'1' SECOND", "'1' MINUTE"));
        firstStamp = desk.now() / 1000 * 1000 - 9 * DAY_MS;

        send(
                IntStream.range(0, 80_000)
                        .mapToObj(meter -> firstStamp + "," + meter + ",1\n")
                        .collect(Collectors.joining()),
                new ProducerNumber("file", 0));
        desk.world.runFor(60_000);

        assertThat(desk.status().stoppedQueries()).hasSize(1);
        assertSavesAgain();
    }

    private void keepStating(String source, int second) {
        Condition stated = new Condition.Stated(SentThrough.of(firstStamp + 1000L * second), null, true);
        desk.world.every(300, () -> send("", new ProducerNumber(source, sequence++, stated)));
        desk.world.runFor(1_000);
    }

    private void liveThenAStall(int meters) {
        firstStamp = desk.now() / 1000 * 1000;
        int[] sent = {0};
        desk.world.every(1000, () -> {
            int due = (int) ((desk.now() - firstStamp) / 1000);
            if (unanswered == 0 && due > sent[0]) {
                send(sent[0], due, true, meters);
                sent[0] = due;
            }
        });
        desk.world.runFor(10_000);
        desk.fleet.hosts().forEach(host -> host.machine().pause());
        desk.world.runFor(15_000);
        desk.fleet.hosts().forEach(host -> host.machine().resume());
        desk.world.runFor(40_000);
    }

    private void assertRight(Kind kind, String query, int leastWindows) {
        assertThat(desk.status().stoppedQueries()).isEmpty();
        List<ResultLine.Window> windows =
                Desk.only(ResultLine.Window.class, desk.follow(new Cursor(query, 0L))).stream()
                        .filter(window -> window.start() > firstStamp)
                        .toList();
        assertThat(windows).hasSizeGreaterThanOrEqualTo(leastWindows);
        for (int second = 1; second <= windows.size(); second++) {
            ResultLine.Window window = windows.get(second - 1);
            assertThat(window.start()).isEqualTo(firstStamp + 1000L * second);
            assertThat(Desk.valuesOf(window)).containsExactly((long) kind.valueIn.applyAsInt(second));
        }
    }

    private void assertSavesAgain() {
        assertThat(desk.view(0).cut().time()).as("the log's cut").isGreaterThan(desk.now() - 30_000);
    }

    private void begin(String followed, String definitions) {
        desk = new Desk(
                Shape.ofNodes(3).withHeap(12 << 20),
                "CREATE STREAM s (ts TIMESTAMP, meter BIGINT, kwh BIGINT, WATERMARK FOR ts AS " + followed
                        + " - INTERVAL '2' SECOND); CREATE TABLE sites (id BIGINT PRIMARY KEY, site BIGINT);"
                        + definitions);
        desk.sql("INSERT INTO sites VALUES (0, 10), (1, 11)");
    }

    private void send(int from, int until, boolean isInOrder) {
        send(from, until, isInOrder, METERS);
    }

    /** Meters past the first thousand read the same as the first. */
    private void send(int from, int until, boolean isInOrder, int meters) {
        int seconds = until - from;
        String csv = IntStream.range(0, seconds * meters)
                .mapToObj(row -> {
                    long second = (long) from + (isInOrder ? row / meters : row % seconds);
                    int meter = isInOrder ? row % meters : row / seconds;
                    return firstStamp + 1000 * second + "," + meter + "," + (meter < METERS ? meter + 1 : 1) * second
                            + "\n";
                })
                .collect(Collectors.joining());
        unanswered++;
        send(csv, new ProducerNumber("file", sequence++));
    }

    private void send(String csv, ProducerNumber number) {
        Host entry = desk.fleet.hosts().get(0);
        Bytes body = Bytes.of(("ts,meter,kwh\n" + csv).getBytes(StandardCharsets.UTF_8));
        desk.fleet.call(
                "ingest",
                entry,
                node -> node.ingest("s", RecordFormat.CSV, body, number),
                ack -> unanswered -= csv.isEmpty() ? 0 : 1,
                error -> {
                    refusals.add(String.valueOf(error));
                    desk.world.after(50, () -> send(csv, number));
                });
    }
}
