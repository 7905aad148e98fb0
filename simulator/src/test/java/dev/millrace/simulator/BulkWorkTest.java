package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Single requests that drop thousands of things, or close thousands of windows. */
final class BulkWorkTest {
    private static final int QUERIES = 2500;

    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void aLongListOfDropsGoesInInstalmentsAndSurvivesARestart() {
        scene.sql(0, repeat("CREATE QUERY p%d AS SELECT id FROM s WHERE id = 1", QUERIES));
        Catalog catalog = ((Node) scene.node(0)).view().catalog();

        CompletableFuture<List<StatementResult>> reply =
                scene.node(0).sql(repeat("DROP QUERY IF EXISTS p%d", QUERIES + 1), null);
        scene.world.runUntil(() -> catalog.liveQueryCount() <= QUERIES, 5000);
        scene.machine(1).kill();
        List<StatementResult> results = scene.await(reply);

        assertThat(results).hasSize(QUERIES + 1);
        assertInInstalments(results);
        assertThat(catalog.liveQueryCount()).isEqualTo(1);
    }

    @Test
    void soDoesOneThatEndsInAnotherStatement() {
        scene.sql(0, repeat("CREATE QUERY p%d AS SELECT id FROM s WHERE id = 1", QUERIES));

        List<StatementResult> results = scene.await(scene.node(0)
                .sql(repeat("DROP QUERY p%d", QUERIES) + "; CREATE QUERY later AS SELECT id FROM s", null));

        assertInInstalments(results);
    }

    @Test
    void namesThatAreDroppedAndCreatedAgainHaveNoGapAndTheReplyKeepsItsOrder() {
        String creates = repeat("CREATE QUERY p%d AS SELECT id FROM s WHERE id = 1", QUERIES);
        scene.sql(0, creates);
        Catalog catalog = ((Node) scene.node(0)).view().catalog();

        CompletableFuture<List<StatementResult>> reply = scene.node(0)
                .sql(
                        repeat("DROP QUERY IF EXISTS p%d", QUERIES) + "; CREATE STREAM t (id BIGINT);"
                                + creates.replace("FROM s", "FROM t") + "; CREATE QUERY top AS SELECT id FROM p7",
                        null);
        scene.world.runUntil(() -> catalog.findLives("p0").size() > 1, 5000);
        scene.machine(1).kill();
        List<StatementResult> results = scene.await(reply);

        assertThat(results).hasSize(2 * QUERIES + 2);
        assertInInstalments(results);
        for (int n = 0; n < QUERIES; n++) {
            StatementResult created = results.get(QUERIES + 1 + n);
            assertThat(List.of(results.get(n).name(), created.name())).containsOnly("p" + n);
            assertThat(created.startsAt()).isEqualTo(results.get(n).endsAt());
        }
    }

    @Test
    void aStreamGoesAfterTheListOfItsQueriesAndOthersWaitToReadIt() {
        scene.sql(0, "CREATE STREAM t (id BIGINT);" + repeat("CREATE QUERY p%d AS SELECT id FROM t", QUERIES));
        Catalog catalog = ((Node) scene.node(0)).view().catalog();

        CompletableFuture<List<StatementResult>> reply =
                scene.node(0).sql(repeat("DROP QUERY p%d", QUERIES) + "; DROP STREAM t", null);
        scene.world.runUntil(() -> catalog.liveQueryCount() <= QUERIES, 5000);
        CompletableFuture<?> late = scene.node(0).sql("CREATE QUERY late AS SELECT id FROM t", null);

        assertInInstalments(scene.await(reply));
        assertThatThrownBy(() -> scene.await(late)).hasMessageContaining("no such stream");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            CREATE QUERY q AS SELECT id FROM s WHERE id = 2 => already exists
            CREATE STREAM t (k INT); DROP QUERY absent      => no such query
            DROP STREAM s                                   => is read by
            """)
    void aMixedListThatIsRefusedAtItsEndAppliesNothing(String end, String refusal) {
        scene.sql(0, repeat("CREATE QUERY p%d AS SELECT id FROM s WHERE id = 1", QUERIES));

        assertThatThrownBy(() -> scene.sql(0, repeat("DROP QUERY p%d", QUERIES) + ";" + end))
                .hasMessageContaining(refusal);

        Catalog catalog = ((Node) scene.node(0)).view().catalog();
        assertThat(catalog.liveQueryCount()).isEqualTo(QUERIES + 1);
        assertThat(catalog.liveStreams()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPSERT INTO limits VALUES (1, 5000)", "ALTER STREAM s ADD COLUMN more INT"})
    void oneThatChangesWhatItsQueriesReadTakesOneTick(String change) {
        String creates = repeat("CREATE QUERY p%d AS SELECT least FROM s JOIN limits USING (id)", QUERIES);
        scene.sql(0, "CREATE TABLE limits (id BIGINT PRIMARY KEY, least INT);" + creates);

        List<StatementResult> results =
                scene.await(scene.node(0).sql(repeat("DROP QUERY p%d", QUERIES) + ";" + change + ";" + creates, null));

        assertThat(results.subList(0, QUERIES).stream()
                        .map(StatementResult::endsAt)
                        .distinct())
                .containsExactly(results.get(2 * QUERIES).startsAt());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPSERT INTO limits VALUES (1, 5000)",
                "CREATE QUERY top AS SELECT id FROM q",
                "CREATE OR REPLACE QUERY q AS SELECT id FROM s WHERE id > 0"
            })
    void newQueriesGoInInstalmentsWhateverComesWithThem(String other) {
        scene.sql(0, "CREATE TABLE limits (id BIGINT PRIMARY KEY, least INT)");

        List<StatementResult> results = scene.await(scene.node(0)
                .sql(
                        repeat("CREATE QUERY p%d AS SELECT least FROM s JOIN limits USING (id)", QUERIES) + ";" + other,
                        null));

        assertInInstalments(results, StatementResult::startsAt);
    }

    @Test
    void instalmentsGiveWayToRecordsAndAShortRequestWaitsThemOut() {
        String ids = IntStream.range(0, 1500).mapToObj(String::valueOf).collect(Collectors.joining(","));
        CompletableFuture<List<StatementResult>> reply =
                scene.node(0).sql(repeat("CREATE QUERY p%d AS SELECT id FROM s WHERE id IN (" + ids + ")", 400), null);
        Catalog catalog = ((Node) scene.node(0)).view().catalog();
        scene.world.runUntil(() -> catalog.liveQueryCount() > 1, 5000);
        CompletableFuture<List<StatementResult>> behind =
                scene.node(1).sql("CREATE QUERY later AS SELECT id FROM s", null);
        long beganMs = scene.world.wallMs();

        while (!reply.isDone()) {
            var unused = scene.ingest(0, 1, 1);
            scene.world.runFor(3);
        }

        assertThat(scene.await(reply)).hasSize(400);
        assertThat(scene.await(behind).get(0).startsAt()).isGreaterThan(beganMs + Ticks.SUBMIT_WITHIN_MS);
    }

    /** Nobody can subscribe before the reply. */
    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750})
    void cheapQueriesBesideRecordsAllStartBetweenTwoWholeSecondsAndSoonBeforeTheReply(int phaseMs) {
        scene.world.runFor(phaseMs);
        CompletableFuture<List<StatementResult>> reply =
                scene.node(0).sql(repeat("CREATE QUERY p%d AS SELECT id FROM s WHERE id = 0", 5000), null);

        while (!reply.isDone()) {
            var unused = scene.ingest(0, 1, 1);
            scene.world.runFor(3);
        }

        List<StatementResult> results = scene.await(reply);
        long firstStart = Objects.requireNonNull(results.get(0).startsAt());
        assertThat(scene.world.wallMs() - firstStart).isLessThan(400);
        assertThat(firstStart % 1000).isBetween(150L, 450L);
        assertThat(results.stream().map(StatementResult::startsAt).distinct()).hasSizeGreaterThan(7);
    }

    @Test
    void soDoReplacements() {
        String creates = repeat("CREATE OR REPLACE QUERY p%d AS SELECT id FROM s WHERE id = 1", QUERIES);
        scene.sql(0, creates);

        assertInInstalments(
                scene.await(scene.node(0).sql(creates.replace("= 1", "= 2"), null)), StatementResult::startsAt);
    }

    @Test
    void replacementsThatFallDueTogetherTakeOverInInstalmentsAndLoseNoWindow() {
        String creates = repeat(
                "CREATE OR REPLACE QUERY p%d AS SELECT COUNT(*) AS id FROM TUMBLE(s, accepted_at, INTERVAL '5' SECOND) GROUP BY window_end",
                QUERIES);
        scene.sql(0, creates);
        scene.subscribe(0, "p" + (QUERIES - 1));
        scene.world.runFor(5100 - scene.world.wallMs() % 5000);
        scene.sql(0, creates.replace("COUNT(*)", "10 * COUNT(*)"));
        for (int window = 0; window < 2; window++) {
            scene.await(scene.ingest(0, 1, 1));
            scene.world.runFor(5000);
        }

        Catalog catalog = ((Node) scene.node(0)).view().catalog();
        assertThat(catalog.understudies()).isEmpty();
        assertThat(IntStream.range(0, QUERIES)
                        .mapToLong(n -> catalog.findLives("p" + n).get(0).endsAt())
                        .distinct())
                .hasSize(QUERIES / 500);
        assertThat(scene.results()).containsExactly(1L, 10L);
    }

    /** The old stream must outlast its last query, and each name's next query must begin as its last one ends. */
    @KnownBug(value = "C9", shows = "but this element did not: 2500L")
    @Test
    void aListThatMakesAStreamAndItsQueriesAnewGoesInInstalments() {
        String creates = "CREATE STREAM t (id BIGINT);" + repeat("CREATE QUERY p%d AS SELECT id FROM t", QUERIES);
        scene.sql(0, creates);

        assertInInstalments(
                scene.await(scene.node(0).sql(repeat("DROP QUERY p%d", QUERIES) + "; DROP STREAM t;" + creates, null)));
    }

    @Test
    void oneWithAnUnknownNameAtItsEndDropsNothing() {
        scene.sql(0, repeat("CREATE QUERY p%d AS SELECT id FROM s WHERE id = 1", QUERIES));

        assertThatThrownBy(() -> scene.sql(0, repeat("DROP QUERY p%d", QUERIES + 1)))
                .hasMessageContaining("no such query");

        assertThat(((Node) scene.node(0)).view().catalog().liveQueryCount()).isEqualTo(QUERIES + 1);
    }

    @Test
    void norDoesOneThatEndsInAQueryWhichAnotherReads() {
        scene.sql(0, repeat("CREATE QUERY p%d AS SELECT id FROM s WHERE id = 1", QUERIES));
        scene.sql(0, "CREATE QUERY top AS SELECT id FROM q");
        String drops = repeat("DROP QUERY p%d", QUERIES) + "; DROP QUERY q";

        assertThatThrownBy(() -> scene.sql(0, drops)).hasMessageContaining("is read by");
        assertThat(((Node) scene.node(0)).view().catalog().liveQueryCount()).isEqualTo(QUERIES + 2);

        scene.sql(0, "DROP QUERY top;" + drops);
        assertThat(((Node) scene.node(0)).view().catalog().liveQueryCount()).isZero();
    }

    @Test
    void manyStreamsAreDroppedBesideManyQueries() {
        Scene alone = new Scene(new Shape(1, 0, 1, 4L << 30, NodeOptions.DEFAULT_SHARD_BUDGET), "SELECT id FROM s");
        alone.sql(0, repeat("CREATE STREAM r%d (k INT)", 9000));
        alone.sql(0, repeat("CREATE QUERY p%d AS SELECT id FROM s", 50_000));

        alone.sql(0, repeat("DROP STREAM r%d", 9000));

        assertThat(((Node) alone.node(0)).view().catalog().liveStreams()).hasSize(1);
    }

    @Test
    void theWindowsOfOneReplayAreReadWithoutGoingToTheDiskForEach() {
        int windows = 4000;
        scene.sql(
                0,
                "CREATE STREAM h (ts TIMESTAMP, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);"
                        + "CREATE QUERY w AS SELECT COUNT(*) AS n, REPEAT('x', 600) AS note FROM TUMBLE(h, ts, INTERVAL '1' SECOND) GROUP BY window_end");
        String csv = IntStream.range(0, windows + 1)
                .mapToObj(n -> 1_700_000_000_000L + n * 1000L + "\n")
                .collect(Collectors.joining("", "ts\n", ""));
        scene.await(scene.node(0).ingest("h", RecordFormat.CSV, Bytes.of(csv.getBytes(StandardCharsets.UTF_8)), null));
        scene.world.runFor(25_000);
        scene.fleet.hosts().forEach(host -> host.machine().disk().setLatencyMicros(500, 1000));

        scene.subscribe(0, "w");
        scene.world.runFor(3000);

        assertThat(scene.windows().count()).isEqualTo(windows - 1);
    }

    @Test
    void aWideSubscriptionOpensOverSeveralTurnsAndItsProgressWaitsForTheLastName() {
        int names = 12_000;
        Scene alone = new Scene(new Shape(1, 0, 1, 4L << 30, NodeOptions.DEFAULT_SHARD_BUDGET), "SELECT id FROM s");
        alone.sql(0, repeat("CREATE QUERY p%1$d AS SELECT id FROM s WHERE id = %1$d", names));
        long before = alone.world.wallMs() - 1_000;
        alone.await(alone.ingest(0, names - 1, 1));
        alone.world.runFor(1_000);
        List<Cursor> cursors = IntStream.range(0, names)
                .mapToObj(n -> new Cursor("p" + n, n < names - 1 ? alone.world.wallMs() : before))
                .toList();
        Subscription subscription = alone.await(alone.node(0).subscribe(cursors, (lines, sent) -> {
            alone.lines.addAll(lines);
            sent.run();
        }));

        subscription.start();
        subscription.askForProgress();
        alone.world.runFor(1_000);
        assertThat(((ResultLine.Progress) alone.lines.get(0)).time()).isEqualTo(before);
        assertThat(alone.results()).containsExactly(names - 1L);

        alone.await(alone.ingest(0, 0, 1));
        alone.sql(0, "DROP QUERY p" + (names - 2));
        alone.world.runFor(1_000);
        assertThat(alone.results()).containsExactly(names - 1L, 0L);
        assertThat(alone.lines).filteredOn(ResultLine.Ended.class::isInstance).hasSize(1);
    }

    private static void assertInInstalments(List<StatementResult> results) {
        assertInInstalments(results, StatementResult::endsAt);
    }

    private static void assertInInstalments(
            List<StatementResult> results, Function<StatementResult, @Nullable Long> time) {
        assertThat(results.subList(0, QUERIES).stream()
                        .collect(Collectors.groupingBy(
                                result -> Objects.requireNonNull(time.apply(result)), Collectors.counting()))
                        .values())
                .allMatch(inOneTick -> inOneTick <= 500);
    }

    private static String repeat(String statement, int count) {
        return IntStream.range(0, count).mapToObj(statement::formatted).collect(Collectors.joining(";"));
    }
}
