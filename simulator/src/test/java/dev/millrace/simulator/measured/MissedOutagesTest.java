package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Outages that an alarm must see. A change is shown as its key, + or -, and its minute, with a ! if it has the mark. */
final class MissedOutagesTest {
    private static final long MINUTE = 60_000;
    private static final String BY_CLOCK = "accepted_at - INTERVAL '10' MINUTE";
    private static final String BY_DATA = "ts - INTERVAL '10' MINUTE";
    private static final String DARK = "CREATE OR REPLACE ALARM dark ON RAISED(off) PER xfmr RAISE WHEN COUNT(*) >= 2";
    private static final Pattern CHANGE = Pattern.compile(" ?(raised|cleared) (\\d+) \\d+ \\S*\\w");

    private final Desk desk = new Desk("CREATE STREAM plain (kw INT)");
    private final long first = desk.now() - 8 * MINUTE;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TUMBLE(s, ts, INTERVAL '10' SECOND)",
                "TUMBLE(s, accepted_at, INTERVAL '10' SECOND)",
                "HOP(s, ts, INTERVAL '10' SECOND, INTERVAL '30' SECOND)",
                "TUMBLE(heard, window_end, INTERVAL '10' SECOND)"
            })
    void aMeterThatDiesInTheFirstWindowRaises(String windows) {
        createStream("accepted_at - INTERVAL '1' SECOND");
        desk.world.runFor(21_000 - desk.now() % 10_000);
        desk.sql(
                "CREATE QUERY heard AS SELECT meter FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, meter;"
                        + "CREATE ALARM dead ON " + windows + " PER meter RAISE WHEN COUNT(*) = 0");
        desk.send(null, "{\"ts\":" + desk.now() + ",\"meter\":7}");
        desk.world.runFor(45_000);

        assertThat(shown("dead")).matches("7\\+\\d+");
    }

    @ParameterizedTest
    @ValueSource(strings = {BY_CLOCK, BY_DATA})
    void anOutageInOneRequestCountsInEveryLayer(String watermark) {
        createAlarms(watermark, DARK + "; CREATE ALARM wide ON RAISED(dark) RAISE WHEN COUNT(*) >= 1");

        send(readings(1, ".0000.0.") + readings(2, "..00000."));

        assertThat(shown("dark")).isEqualTo("1+2 1-5 1+6 1-7");
        assertThat(shown("wide")).isEqualTo("+2-5+6-7");
    }

    @ParameterizedTest
    @ValueSource(strings = {BY_CLOCK, BY_DATA})
    void soDoesOneThatComesMeterByMeter(String watermark) {
        createAlarms(watermark, DARK);

        send(readings(1, ".0000.0."));
        desk.restartFromCheckpoints();
        desk.world.runFor(20_000);
        send(readings(2, "..00000."));

        assertThat(shown("dark")).endsWith("1+2 1-5 1+6 1-7");
    }

    @ParameterizedTest
    @ValueSource(strings = {BY_CLOCK, BY_DATA})
    void aHoldGoesByTheStamps(String watermark) {
        createAlarms(watermark, DARK + " FOR 2 MINUTES");

        send(readings(1, "000.00.0") + readings(2, "000.00.0"));
        assertThat(shown("dark")).isEqualTo("1+2 1-3");

        desk.world.runFor(13 * MINUTE);
        send(readings(9, " ".repeat(20) + ".").repeat(100));
        assertThat(shown("dark")).isEqualTo("1+2 1-3 1+9");
    }

    @Test
    void aChangeThatComesTooLateToBePutInOrderIsToldOnlyIfItMatters() {
        createAlarms(BY_CLOCK, DARK);
        send(readings(1, "00...000") + readings(2, ".....000"));

        send(readings(3, "...0...."));
        assertThat(shown("dark")).isEqualTo("1+5");

        send(readings(4, "0......."));
        assertThat(shown("dark")).isEqualTo("1+5 lost");
    }

    @Test
    void aRaiseThatALaterRequestDisprovesIsClearedWithTheMark() {
        createAlarms(BY_CLOCK, DARK);

        send(readings(1, "0") + readings(2, "...0"));
        send(readings(1, " ."));

        assertThat(shown("dark")).isEqualTo("1+3 1-3!");
    }

    /** Each meter's readings come in order, in requests that are cut anywhere, and the meters in any order. */
    @ParameterizedTest
    @ValueSource(strings = {"", " FOR 1 MINUTE CLEAR WHEN COUNT(*) = 0"})
    void howReadingsAreCutIntoRequestsChangesNothingUntold(String rest) {
        createStream(BY_CLOCK.replace("'10'", "'60'"));
        desk.sql("CREATE ALARM off ON s PER xfmr, meter RAISE WHEN v = 0");
        desk.world.runFor(10_000);
        Random random = new Random(1);
        int exact = 0;
        for (int round = 0; round < 20; round++) {
            List<String> meters = Stream.generate(() ->
                            random.ints(6, 0, 2)
                                            .mapToObj(bit -> bit == 0 ? "0" : ".")
                                            .collect(Collectors.joining()) + ".")
                    .limit(3)
                    .toList();
            int whole = 10 * round;
            int cut = whole + 5;
            for (int base : List.of(whole, cut)) {
                desk.sql("CREATE ALARM a%d ON RAISED(off) WHERE meter / 5 = %d RAISE WHEN COUNT(*) >= 2%s"
                        .formatted(base, base / 5, rest));
            }
            desk.send(
                    null,
                    IntStream.range(0, 3)
                            .mapToObj(meter -> readings(whole + meter, meters.get(meter)))
                            .collect(Collectors.joining()));
            for (int[] sent = new int[3]; IntStream.of(sent).sum() < 21; ) {
                int meter = random.nextInt(3);
                int to = Math.min(7, sent[meter] + 1 + random.nextInt(4));
                if (to > sent[meter]) {
                    desk.send(
                            null,
                            readings(
                                    cut + meter,
                                    " ".repeat(sent[meter]) + meters.get(meter).substring(sent[meter], to)));
                }
                sent[meter] = to;
            }

            String changes = shown("a" + cut);
            assertThat(changes.replaceAll("[^-+]", "")).matches("(\\+-)*");
            if (!changes.contains("lost") && !changes.contains("!")) {
                assertThat(changes.replace(" ", "")).isEqualTo(shown("a" + whole));
                exact += changes.isEmpty() ? 0 : 1;
            }
        }
        assertThat(exact).isGreaterThan(2);
    }

    @Test
    void aKeyThatATableClearsStopsCountingWhereTheDataIs() {
        createStream("ts");
        desk.sql(
                "CREATE TABLE meters (meter INT PRIMARY KEY, live BOOLEAN); INSERT INTO meters VALUES (1, TRUE), (2, TRUE);"
                        + "CREATE ALARM off ON s JOIN meters USING (meter) PER xfmr, meter WHERE live RAISE WHEN v = 0;"
                        + DARK);
        send(readings(1, "0"));

        desk.sql("UPDATE meters SET live = FALSE WHERE meter = 1");
        desk.world.runFor(1_000);
        send(readings(2, " 0."));

        assertThat(shown("dark")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ts", BY_DATA})
    void aRaiseWithAFastStampHidesNoLaterOutage(String watermark) {
        createAlarms(watermark, DARK);
        send(readings(4, ".").repeat(30));
        desk.send(null, readings(1, "       0"));
        send(readings(1, " ."));

        send(readings(2, " 0.") + readings(3, " 0."));

        assertThat(shown("dark")).isEqualTo("lost 1+1 1-2");
    }

    @Test
    void anAlarmOverANewPatternDoesNotWaitForItsWithin() {
        createStream("accepted_at - INTERVAL '1' SECOND");
        send("{\"ts\":" + desk.now() + "}");
        desk.sql("""
                CREATE QUERY trips AS SELECT * FROM s MATCH_RECOGNIZE (PARTITION BY meter ORDER BY ts MEASURES A.v AS v
                  PATTERN (A) WITHIN INTERVAL '1' DAY DEFINE A AS v = 0);
                CREATE ALARM tripped ON TUMBLE(trips, window_end, INTERVAL '1' SECOND) PER meter RAISE WHEN COUNT(*) >= 1""");
        desk.world.runFor(3_000);

        send("{\"ts\":" + desk.now() + ",\"meter\":7,\"v\":0}");
        desk.world.runFor(3_000);

        assertThat(shown("tripped")).isEqualTo("7+8! 7-8!");
    }

    @Test
    void aHoldThatBeginsWithItsAlarmGoesByTheData() {
        createAlarms("ts", DARK.replace("dark", "older"));
        send(readings(1, "0") + readings(2, "0"));
        desk.sql(DARK + " FOR 2 MINUTES");

        desk.world.runFor(1_000);
        send(readings(3, " 0.").replace("\"xfmr\":1", "\"xfmr\":2"));
        assertThat(shown("dark")).isEmpty();

        send(readings(1, "   0"));
        assertThat(shown("dark")).isEqualTo("1+2");
    }

    @Test
    void aHoldWaitsWhileTheWatermarkDoes() {
        createAlarms("ts", DARK + " FOR 1 SECOND");

        send(readings(1, "0") + readings(2, "0"));
        send("{\"ts\":" + (first + 500) + ",\"xfmr\":1,\"meter\":1,\"v\":230}");

        assertThat(shown("dark")).isEmpty();
    }

    @Test
    void anAlarmMayGoByArrivalInstead() {
        createAlarms(BY_CLOCK, DARK.replace("RAISE WHEN", "TIMED BY accepted_at RAISE WHEN") + " FOR 1 SECOND");

        send(readings(1, "0") + readings(2, "0"));

        assertThat(shown("dark")).isEqualTo("1+8");
    }

    @Test
    void aBackfillFromBeforeTheClusterBeganHoldsNoAlarmBack() {
        desk.world.runFor(8_000);
        desk.send("plain", null, "{\"kw\":1}");
        desk.sql("""
                CREATE QUERY total WITH (backfill = '45 seconds') AS
                SELECT SUM(kw) AS kw FROM HOP(plain, accepted_at, INTERVAL '1' SECOND, INTERVAL '45' SECOND) GROUP BY window_end;
                CREATE ALARM low ON TUMBLE(total, window_end, INTERVAL '2' SECOND) RAISE WHEN SUM(kw) < 100""");
        desk.world.runFor(15_000);

        assertThat(shown("low")).isEqualTo("+8");
    }

    private void createStream(String watermark) {
        desk.sql("CREATE STREAM s (ts TIMESTAMP, xfmr INT, meter INT, v INT, WATERMARK FOR ts AS " + watermark + ")");
    }

    private void createAlarms(String watermark, String counting) {
        createStream(watermark);
        desk.sql("CREATE ALARM off ON s PER xfmr, meter RAISE WHEN v = 0;" + counting);
        desk.world.runFor(10_000);
    }

    /** Each minute has a 0 for no voltage, a dot for the usual one, or a space for no reading. */
    private String readings(int meter, String minutes) {
        return IntStream.range(0, minutes.length())
                .filter(minute -> minutes.charAt(minute) != ' ')
                .mapToObj(minute -> "{\"ts\":%d,\"xfmr\":1,\"meter\":%d,\"v\":%d}\n"
                        .formatted(first + minute * MINUTE, meter, minutes.charAt(minute) == '0' ? 0 : 230))
                .collect(Collectors.joining());
    }

    private void send(String rows) {
        desk.send(null, rows);
        desk.world.runFor(3_000);
    }

    private String shown(String alarm) {
        List<ResultLine> lines = desk.follow(new Cursor(alarm, 0L));
        return lines.stream()
                .flatMap(line -> line instanceof ResultLine.Window window
                        ? Stream.of(inMinutes(Desk.shown(window)))
                        : line instanceof ResultLine.Lost ? Stream.of("lost") : Stream.empty())
                .collect(Collectors.joining(" "));
    }

    private String inMinutes(String changes) {
        return CHANGE.matcher(changes)
                .replaceAll(change -> (change.group(1).equals("raised") ? "+" : "-")
                        + (Long.parseLong(change.group(2)) - first) / MINUTE);
    }
}
