package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.Arrears;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.measured.Desk.Seen;
import dev.millrace.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No window falls between a query's definitions, before a reader's start or behind its DROP. */
final class SkippedWindowsTest {
    private static final String REPLAY = "CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts);";
    private static final String PLAIN = "CREATE STREAM s (ts TIMESTAMP, kw BIGINT);";
    private static final String SUMS =
            "QUERY %s AS SELECT SUM(kw) AS kw FROM TUMBLE(%s, INTERVAL '%s') GROUP BY window_end;";
    private static final long T = Desk.at("2007-01-01T00:00:00Z");
    private static final long HOUR = 3_600_000;

    @Test
    void aReaderThatIsReplacedWhileItIsBehindSkipsNothing() {
        Desk desk = new Desk(Shape.ofNodes(1), REPLAY + """
CREATE QUERY wide AS SELECT kw, REPEAT('x', 200) || kw AS note FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end, kw;
CREATE QUERY total AS SELECT COUNT(*) AS n FROM wide GROUP BY window_end""");
        desk.send(T);
        desk.sql(
                "CREATE OR REPLACE QUERY total AS SELECT COUNT(*) AS n FROM HOP(wide, window_end, INTERVAL '1 s', INTERVAL '3 s') GROUP BY window_end");
        desk.send(
                null,
                LongStream.range(1_000, 20_001)
                        .mapToObj(ms -> "{\"ts\":%d,\"kw\":%d}\n".formatted(T + ms, ms))
                        .collect(Collectors.joining()));
        desk.writer().pause();
        desk.world.runFor(Arrears.FORGIVEN_MS + 1_000);
        desk.writer().resume();
        desk.world.runFor(3_000);

        assertThat(Desk.only(ResultLine.Stopped.class, desk.follow(new Cursor("total", 0L))))
                .isEmpty();

        assertThat(desk.windows("total"))
                .extracting(Seen::end)
                .isEqualTo(LongStream.rangeClosed(1, 20)
                        .map(second -> T + 1_000 * second)
                        .boxed()
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 13})
    void aReplacementTakesOverAtOneEndHoweverTheWatermarkJumps(int rowsInARequest) {
        Desk desk = new Desk(REPLAY + "CREATE " + SUMS.formatted("q", "s, ts", "1 minute"));
        desk.send(T + 300_000);
        List<ResultLine> live = desk.follow(new Cursor("q", 0L));
        desk.sql("CREATE OR REPLACE " + SUMS.formatted("q", "s, ts", "1 hour"));
        for (int first = 1; first <= 13; first += rowsInARequest) {
            desk.send(LongStream.range(first, Math.min(14, first + rowsInARequest))
                    .map(quarter -> T + 300_000 + quarter * HOUR / 4)
                    .toArray());
        }

        List<Seen> due = new ArrayList<>();
        LongStream.range(0, 4)
                .map(quarter -> T + 300_000 + quarter * HOUR / 4)
                .forEach(start -> due.add(new Seen(start, start + 60_000, List.of(1L))));
        due.add(new Seen(T + HOUR, T + 2 * HOUR, List.of(4L)));
        due.add(new Seen(T + 2 * HOUR, T + 3 * HOUR, List.of(4L)));
        assertThat(desk.windows("q")).isEqualTo(due);
        assertThat(Desk.windowsIn(live)).isEqualTo(due);
        for (int seen = 0; seen < due.size(); seen++) {
            assertThat(Desk.windowsIn(desk.follow(new Cursor("q", due.get(seen).end()))))
                    .isEqualTo(due.subList(seen + 1, due.size()));
        }
    }

    @ParameterizedTest
    @CsvSource({"10 ms, 2 s, 2000", "2 s, 10 ms, 10"})
    void aReplacementTakesOverThoughNoTickFallsOnItsEnd(String before, String after, long sizeMs) {
        Desk desk = new Desk(PLAIN + "CREATE " + SUMS.formatted("q", "s, accepted_at", before));
        List<ResultLine> live = desk.follow(new Cursor("q", 0L));
        long startsAt = desk.sql("CREATE OR REPLACE " + SUMS.formatted("q", "s, accepted_at", after))
                .get(0)
                .startsAt();
        long end = startsAt - startsAt % 2_000 + 2_000;
        long sent = 0;
        for (; desk.now() < end + 1_500; sent++) {
            desk.send(0);
            if (desk.now() > end - 100 && desk.now() < end) {
                desk.world.machines().forEach(Machine::pause);
                desk.world.runFor(200);
                desk.world.machines().forEach(Machine::resume);
            }
        }
        desk.world.runFor(1_000);

        List<Seen> all = desk.windows("q");
        assertThat(all)
                .isEqualTo(Desk.windowsIn(live))
                .allMatch(window -> (window.end() - window.start() == sizeMs) == (window.end() > end));
        assertThat(all.stream().mapToLong(window -> window.values().get(0)).sum())
                .isEqualTo(sent);
    }

    @Test
    void aUnionBeginsEachInputAtItsOwnClock() {
        Desk desk = new Desk(
                "CREATE STREAM live (kw BIGINT); CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '5' SECOND);"
                        + "CREATE " + SUMS.formatted("quick", "live, accepted_at", "1 s") + "CREATE "
                        + SUMS.formatted("slow", "s, ts", "1 s"));
        desk.world.runFor(6_000);
        long earlier = desk.send("live", null, "{\"kw\":7}").acceptedAt();
        desk.world.runFor(1_500);
        desk.sql("PURGE QUERY quick; CREATE QUERY both AS SELECT * FROM quick UNION ALL SELECT * FROM slow");
        desk.send(earlier, desk.now() + 1_500);
        desk.world.runFor(8_000);

        List<ResultLine> lines = desk.follow(new Cursor("both", 0L));
        assertThat(Desk.windowsIn(lines)).isEqualTo(desk.windows("slow"));
        assertThat(Desk.only(ResultLine.Window.class, lines))
                .extracting(ResultLine.Window::isPartial)
                .containsExactly(true, false);
    }

    @Test
    void aCascadeNearAWindowsEndLeavesTheReaderLevelWithItsInput() {
        Desk desk = new Desk(PLAIN);
        for (int early = 0; early < 100; early += 10) {
            desk.sql("CREATE " + SUMS.formatted("q" + early, "s, accepted_at", "1 s")
                    + "CREATE QUERY r%d AS SELECT kw FROM q%d".formatted(early, early));
            desk.world.runFor(1_200 - desk.now() % 1_000);
            desk.send(0);
            desk.world.runFor(1_000 - desk.now() % 1_000 - early);
            desk.sql("DROP QUERY q%d CASCADE".formatted(early));

            assertThat(desk.windows("r" + early)).isEqualTo(desk.windows("q" + early));
        }
    }

    @Test
    void aReaderThatIsNeverLevelEndsWhereItHadCome() {
        Desk desk =
                new Desk(PLAIN + "CREATE QUERY alert AS SELECT kw FROM s; CREATE QUERY reader AS SELECT kw FROM alert");
        List<ResultLine> lines = desk.follow(new Cursor("reader", 0L));
        long sentAt = desk.now();
        CompletableFuture<List<StatementResult>> drop = desk.nextNode().sql("DROP QUERY reader", null);
        while (!drop.isDone()) {
            desk.send(0);
        }
        long endsAt = drop.join().get(0).endsAt();

        assertThat(endsAt)
                .isGreaterThanOrEqualTo(sentAt)
                .isEqualTo(desk.sql("DROP QUERY reader").get(0).endsAt());
        assertThat(desk.windows("reader"))
                .isEqualTo(desk.windows("alert").stream()
                        .filter(window -> window.end() <= endsAt)
                        .toList());
        assertThat(Desk.only(ResultLine.Ended.class, lines))
                .extracting(ended -> ended.query().endsAt())
                .containsExactly(endsAt);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP QUERY reader", "DROP TABLE prices CASCADE"})
    void aDropOutwaitsAFaultBelowTheReader(String statement) {
        Desk desk = new Desk(
                PLAIN
                        + "CREATE TABLE prices (kw BIGINT PRIMARY KEY); INSERT INTO prices VALUES (1); CREATE QUERY alert AS SELECT kw FROM s JOIN prices USING (kw); CREATE QUERY reader AS SELECT COUNT(*) AS n FROM alert GROUP BY window_end");
        // With no room for windows, a large one must wait.
        List<Runnable> cures = new ArrayList<>();
        desk.world.machines().stream()
                .map(machine -> machine.memory().share(MemoryUse.WINDOWS))
                .forEach(room -> {
                    long all = room.limitBytes() + 1;
                    room.take(all);
                    cures.add(() -> room.giveBack(all));
                });
        desk.send(new long[130_000]);
        desk.world.after(7_000, () -> cures.forEach(Runnable::run));
        desk.sql(statement);

        List<ResultLine> lines = desk.follow(new Cursor("reader", 0L));
        assertThat(Desk.windowsIn(lines)).extracting(Seen::values).containsExactly(List.of(130_000L));
        assertThat(Desk.only(ResultLine.Ended.class, lines)).hasSize(1);
    }
}
