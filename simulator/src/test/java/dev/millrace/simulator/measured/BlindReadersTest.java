package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.DerivedStreams;
import dev.millrace.records.Limits;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.measured.Desk.Seen;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader of results goes on, or says that it does not. */
final class BlindReadersTest {
    private static final String PLAIN = "CREATE STREAM s (ts TIMESTAMP, kw BIGINT);";
    private static final String SECONDS =
            "CREATE QUERY seconds AS SELECT SUM(kw) AS kw FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end;";
    private static final String READER = "CREATE QUERY reader AS SELECT kw FROM seconds";

    @ParameterizedTest
    @ValueSource(longs = {800_000_000L, 1_700_000_000_000_000L, 1_700_000_000_000_000_000L})
    void aTimeThatIngestWouldTakeForAnotherUnitIsRead(long time) {
        Desk desk = new Desk(
                PLAIN
                        + "CREATE QUERY times AS SELECT CAST(kw AS TIMESTAMP) AS booted FROM s; CREATE QUERY reader AS SELECT booted FROM times");
        desk.send(null, "{\"kw\":" + time + "}");

        assertThat(desk.windows("reader")).isEqualTo(desk.windows("times")).hasSize(1);
    }

    @Test
    void writersTakeNoneOfTheUsersSubscriptions() {
        int unions = DerivedStreams.MOST_INPUTS / Limits.UNION_BRANCHES;
        String branch =
                "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' HOUR) WHERE kw = %d GROUP BY window_end";
        Desk desk = new Desk(
                Shape.ofNodes(1),
                PLAIN + "CREATE QUERY alert AS SELECT kw FROM s;"
                        + IntStream.range(0, unions)
                                .mapToObj(union -> "CREATE QUERY u" + union + " AS "
                                        + IntStream.range(union, union + Limits.UNION_BRANCHES)
                                                .mapToObj(branch::formatted)
                                                .collect(Collectors.joining(" UNION ALL ")))
                                .collect(Collectors.joining(";")));
        desk.world.runFor(300);
        desk.sql("CREATE QUERY reader AS SELECT kw FROM alert");
        desk.send(0);
        for (int user = unions * Limits.UNION_BRANCHES; user < Limits.SUBSCRIPTIONS_PER_NODE; user++) {
            desk.await(desk.nextNode().subscribe(List.of(new Cursor("alert", 0L)), (lines, sent) -> sent.run()))
                    .start();
        }

        assertThat(desk.windows("reader")).hasSize(1);
        assertThatThrownBy(() -> desk.sql("CREATE QUERY more AS "
                        + String.join(" UNION ALL ", Collections.nCopies(20, branch.formatted(0)))))
                .hasMessageContaining("inputs of derived streams");
    }

    @Test
    void windowsOfOneEndThatCannotFitTogetherStopTheReader() {
        Desk desk = wideUnion(0);

        assertThat(Desk.only(ResultLine.Stopped.class, desk.follow(new Cursor("total", 0L))))
                .singleElement()
                .asString()
                .contains("windows of one end");
    }

    @Test
    void windowsThatEndApartNeedNotFitTogether() {
        Desk desk = wideUnion(10);

        assertThat(desk.windows("total")).extracting(Seen::values).isEqualTo(Collections.nCopies(20, List.of(9_000L)));
    }

    /** Twenty windows of over 2 MiB, on a heap that has room for seventeen. They wait for one more input. */
    private static Desk wideUnion(int apartMs) {
        Desk desk = new Desk(
                Shape.ofNodes(1).withHeap(104 << 20),
                "CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts); CREATE STREAM slow (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts);");
        String branch =
                "SELECT kw, REPEAT('x', 250) AS note FROM TUMBLE(%s, ts, INTERVAL '10 ms') GROUP BY window_end, kw";
        List<String> branches = new ArrayList<>(List.of(branch.formatted("slow")));
        for (int input = 0; input < 20; input++) {
            desk.sql("CREATE STREAM s%d (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts)".formatted(input));
            branches.add(branch.formatted("s" + input));
        }
        desk.sql("CREATE QUERY total AS SELECT COUNT(*) AS n FROM (" + String.join(" UNION ALL ", branches)
                + ") GROUP BY window_end");
        long start = Desk.at("2007-01-01T00:00:00Z");
        String later = "{\"ts\":" + (start + 1_000) + "}";
        for (int input = 0; input < 20; input++) {
            long stamp = start + (long) input * apartMs;
            desk.send(
                    "s" + input,
                    null,
                    LongStream.range(0, 9_000)
                                    .mapToObj(kw -> "{\"ts\":" + stamp + ",\"kw\":" + kw + "}\n")
                                    .collect(Collectors.joining())
                            + later);
            desk.world.runFor(300);
        }
        desk.send("slow", null, later);
        desk.world.runFor(5_000);
        return desk;
    }

    @Test
    void logProgressWaitsForWhatHasNotGotThrough() {
        Desk desk = new Desk(
                PLAIN
                        + "CREATE QUERY alert AS SELECT kw FROM s; CREATE QUERY reader AS SELECT COUNT(*) AS n FROM (SELECT kw FROM alert) GROUP BY window_end");
        List<ResultLine> lines = desk.follow(new Cursor("reader", 0L));
        assertThat(last(lines).logTime()).isGreaterThan(desk.now() - 500);

        // With no room for windows, a large one must wait.
        desk.world.machines().stream()
                .map(machine -> machine.memory().share(MemoryUse.WINDOWS))
                .forEach(room -> room.take(room.limitBytes() + 1));
        long acceptedAt = desk.send(new long[130_000]).acceptedAt();
        desk.world.runFor(4_000);

        assertThat(Desk.windowsIn(lines)).isEmpty();
        assertThat(last(lines).logTime()).isLessThanOrEqualTo(acceptedAt);
    }

    @Test
    void logProgressGoesOnOverAReplayThatStandsStill() {
        Desk desk = new Desk("CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts);"
                + SECONDS.replace("accepted_at", "ts") + READER);
        desk.send(Desk.at("2007-01-01T00:00:00Z"), Desk.at("2007-01-01T00:00:05.5Z"));
        List<ResultLine> lines = desk.follow(new Cursor("reader", 0L));
        desk.world.runFor(5_000);

        assertThat(last(lines).logTime()).isGreaterThan(desk.now() - 300);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void progressGoesOnPastAReaderThatHasEndedAndIntoItsNextLife(boolean stops) {
        Desk desk = new Desk(PLAIN + SECONDS + READER);
        List<ResultLine> lines = desk.follow(new Cursor("seconds", 0L), new Cursor("reader", 0L));
        if (stops) {
            desk.stop("reader");
        } else {
            desk.sql("DROP QUERY reader");
        }
        desk.world.runFor(5_000);
        assertThat(last(lines).time()).isGreaterThan(desk.now() - 300);
        assertThat(last(desk.follow(new Cursor("reader", 0L))).time()).isGreaterThan(desk.now() - 300);

        desk.sql(READER.replace("CREATE", "CREATE OR REPLACE"));
        desk.send(0);
        desk.world.runFor(2_000);
        assertThat(Desk.only(ResultLine.Window.class, lines))
                .extracting(window -> window.query().name().written())
                .containsExactly("seconds", "reader");
        assertThat(Desk.only(ResultLine.Failed.class, lines)).isEmpty();
    }

    private static ResultLine.Progress last(List<ResultLine> lines) {
        List<ResultLine.Progress> beats = Desk.only(ResultLine.Progress.class, lines);
        return beats.get(beats.size() - 1);
    }
}
