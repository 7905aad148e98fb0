package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.ProducerNumber;
import dev.millrace.sql.syntax.RuleSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** APPLY on three nodes. */
class RulesAsCodeTest {
    private static final String SECONDS = " FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) ";
    private static final String LOAD = "CREATE QUERY load AS SELECT SUM(id) AS n" + SECONDS + "GROUP BY window_end;\n";
    private static final String READERS = """
            CREATE ALARM high ON twice RAISE WHEN n > 1000;
            CREATE QUERY twice AS WITH high AS (SELECT n FROM load) SELECT 2 * n AS n FROM high;
            """;

    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void statementsAreOrderedAndLayoutIsNoChange() {
        String rules = READERS + """
                CREATE QUERY fed AS SELECT x, f.kw FROM r JOIN f ON f.k = r.k;
                ALTER STREAM r ADD COLUMN x INT;
                CREATE TABLE f (k INT PRIMARY KEY, kw DOUBLE);
                CREATE STREAM IF NOT EXISTS r (k INT);
                """ + LOAD;
        assertThat(apply("DRY RUN", rules))
                .endsWith("6 created, 0 changed, 0 dropped, 0 the same (a dry run: nothing was applied)");
        assertThat(names()).containsExactly("q");
        assertThat(apply("", rules))
                .containsExactly(
                        "created table f",
                        "created stream r",
                        "created query load",
                        "created query twice",
                        "created alarm high",
                        "created query fed",
                        "6 created, 0 changed, 0 dropped, 0 the same");

        String reformatted = rules.toLowerCase(Locale.ROOT)
                .replace("create query", "create or replace query")
                .replace(" ", " /* ; */\r\n\t-- '\n");
        assertThat(apply("", reformatted)).containsExactly("0 created, 0 changed, 0 dropped, 6 the same");
        String exported = scene.rows(0, "SHOW CREATE ALL").stream()
                .map(row -> row.get(0) + "\n")
                .collect(Collectors.joining());
        assertThat(apply("PRUNE", exported)).containsExactly("0 created, 0 changed, 0 dropped, 8 the same");
    }

    @Test
    void theCaseOfTextOrOfAResultsColumnIsAChange() {
        apply("", "CREATE QUERY a AS SELECT v AS kw FROM s WHERE tag = 'x  y'");
        for (String edited : List.of(
                "v AS kW FROM s WHERE tag = 'x  y'",
                "v AS kW FROM s WHERE tag = 'X  y'",
                "v AS kW FROM s WHERE tag = 'X y'")) {
            assertThat(apply("", "CREATE QUERY a AS SELECT " + edited)).startsWith("changed query a");
        }
    }

    @Test
    void aBackfillIsNoChange() {
        String rule = "CREATE QUERY a %s AS SELECT DISTINCT ON (k) k, id FROM s ORDER BY k, accepted_at DESC";
        apply("", rule.formatted("WITH (backfill = '1 second')"));
        assertThat(apply("", rule.formatted(""))).hasSize(1);
        assertThat(apply("AFRESH a", rule.formatted("WITH (backfill = '1 second', retention = '1 hour')")))
                .hasSize(2);
        assertThat(apply("", rule.formatted("WITH (retention = '1 hour', BACKFILL = INTERVAL '2' SECOND)")))
                .hasSize(1);
        assertThat(apply("", rule.formatted("WITH (retention = '1 hour')"))).hasSize(1);
    }

    @Test
    void readersGoOnThroughAReplacementAndStartAfreshAfterOtherColumns() {
        apply("", LOAD + READERS);
        scene.subscribe(1, "twice");
        Object startsAt = scene.rows(0, "SHOW QUERIES LIKE 'twice'").get(0).get(6);
        send(1);
        assertThat(apply("", LOAD.replace("SUM(id)", "SUM(10 * id)") + READERS))
                .containsExactly("changed query load", "0 created, 1 changed, 0 dropped, 2 the same");
        send(2);
        assertThat(scene.rows(0, "SHOW QUERIES LIKE 'twice'").get(0).get(6)).isEqualTo(startsAt);

        String wider = LOAD.replace("AS n", "AS n, COUNT(*) AS c");
        assertThat(refusal("APPLY;\n" + wider)).startsWith("line 2: load must start afresh, but is read by twice;");
        assertThat(refusal(wider.replace("CREATE", "CREATE OR REPLACE")))
                .contains("is read by query twice", "cannot change its columns");
        assertThat(refusal(LOAD.replace("CREATE", "CREATE OR REPLACE").replace("'1'", "'2'")))
                .contains("cannot change its windows");
        assertThat(refusal("APPLY;" + READERS + wider))
                .contains("high would start afresh and forget its keys, since it read twice");
        assertThat(apply("AFRESH high", READERS + wider))
                .startsWith(
                        "changed query load: starts afresh, since it cannot go on from the old definition",
                        "changed query twice: starts afresh, since it read load",
                        "changed alarm high: starts afresh, since it read twice");
        send(3);
        assertThat(scene.results()).containsExactly(2L, 40L, 6L);
    }

    @Test
    void aQueryIsReplacedAndGainsAReaderAtOnce() {
        apply("", LOAD);
        assertThat(apply("", READERS + LOAD.replace("GROUP BY", "WHERE id > 1 OR k > 0 GROUP BY")))
                .startsWith("changed query load", "created query twice");
        scene.subscribe(2, "twice");
        send(1);
        send(2);
        assertThat(scene.results()).containsExactly(4L);
    }

    @Test
    void anAlarmKeepsItsKeysUnlessItReadsOtherRows() {
        String alarm = "CREATE ALARM a ON s RAISE WHEN id > 5";
        apply("", alarm);
        send(9);
        assertThat(apply("", alarm.replace("5", "6"))).startsWith("changed alarm a");
        send(9);
        scene.subscribe(0, "a");
        scene.world.runFor(1000);
        assertThat(scene.windows()).hasSize(1);
        assertThat(apply("AFRESH a", alarm.replace("RAISE", "PER k RAISE")).get(0))
                .startsWith("changed alarm a: starts afresh");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALARM a ON s PER k WHERE id <> %d RAISE WHEN SILENT FOR 2 SECONDS",
                "QUERY a AS SELECT DISTINCT ON (k) k, id FROM s WHERE id <> %d ORDER BY k, accepted_at DESC",
                "QUERY a AS SELECT * FROM s MATCH_RECOGNIZE (PARTITION BY k ORDER BY accepted_at MEASURES B.id AS last_id"
                        + " PATTERN (A B) WITHIN INTERVAL '1' MINUTE DEFINE A AS id = 1, B AS id = %d)"
            })
    void nothingForgetsItsKeysUnlessTheRequestNamesIt(String rule) {
        apply("", "CREATE " + rule.formatted(98));
        String edited = "CREATE " + rule.formatted(99);
        for (String options : List.of("", "PRUNE", "DRY RUN", "AFRESH b, q")) {
            assertThat(refusal("APPLY " + options + ";" + edited)).contains("a would start afresh", "--afresh");
        }
        assertThat(refusal("APPLY AFRESH a b;" + edited)).contains("write APPLY");
        assertThat(apply("DRY RUN AFRESH *", edited).get(0)).contains("a: starts afresh");
        assertThat(apply("AFRESH b, A", edited).get(0)).contains("a: starts afresh");
    }

    @Test
    void badRulesNameTheirPlaceAndChangeNothing() {
        apply("", LOAD + READERS);
        String all = "APPLY PRUNE; CREATE QUERY fresh AS SELECT id FROM s;\n" + LOAD + READERS;
        Map.ofEntries(
                        Map.entry("  CREATE QUERY b AS SELECT nope FROM s", "line 5, column 28: "),
                        Map.entry("CREATE QUERY q AS\n SELECT nope FROM s", "line 6, column 9: "),
                        Map.entry("CREATE QUERY b AS SELECT FROM load", "line 5, column 26: unexpected"),
                        Map.entry("CREATE ALARM LOAD ON s RAISE WHEN id > 1", "line 5: there is an earlier"),
                        Map.entry("DROP QUERY q", "line 5, column 1: only CREATE and ALTER"),
                        Map.entry("CREATE", "line 5, column 7: a statement starts with"),
                        Map.entry("CREATE STREAM s (id INT)", "line 5: s already exists, and its columns cannot"),
                        Map.entry("ALTER QUERY b OWNER TO ana", "line 5: no such query: b"),
                        Map.entry(
                                "ALTER TEAM north SET (max_queries = 999999999999)",
                                "line 5, column 37: over the limit"),
                        Map.entry(
                                "CREATE QUERY b AS SELECT * FROM c; CREATE QUERY c AS SELECT * FROM b",
                                "line 5: these read each other in a circle: b, c"))
                .forEach((bad, message) -> assertThat(refusal(all + bad)).startsWith(message));
        assertThat(refusal("APPLY PRUNE;\n" + READERS))
                .startsWith("line 3: twice reads load, which is not among the rules");
        assertThat(refusal("APPLY PURNE")).contains("write APPLY [PRUNE]");
        assertThat(refusal("DROP QUERY q; APPLY")).contains("must be the first");
        assertThat(names()).containsExactly("high", "load", "q", "twice");
    }

    @Test
    void sinksAndStreamsChangeInPlaceAndAreNeverPruned() {
        String sink =
                "CREATE SINK feed FROM q WITH (connector = 'http', url = 'http://receiver/a', format = 'json', authorization = 'one');";
        assertThat(apply("", "ALTER SINK feed PAUSE; CREATE STREAM r (k INT);" + sink))
                .startsWith("created stream r", "created sink feed");
        assertThat(apply("", "ALTER SINK feed PAUSE;" + sink)).hasSize(1);
        assertThat(apply("", "CREATE STREAM r (k INT, kw DOUBLE);" + sink.replace("one", "two")))
                .startsWith("changed stream r: ADD COLUMN kw DOUBLE", "changed sink feed");
        assertThat(apply("PRUNE", ""))
                .containsExactly("dropped query q", "0 created, 0 changed, 1 dropped, 0 the same");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ALTER SINK feed PAUSE"})
    void aPausedSinkStaysPausedOnAnotherQuery(String order) {
        String sink = "CREATE SINK feed FROM q WITH (connector = 'http', url = 'http://receiver/a', format = 'json');";
        apply("", sink + "ALTER SINK feed PAUSE");

        apply("", "CREATE QUERY p AS SELECT id FROM s;" + sink.replace("FROM q", "FROM p") + order);

        assertThat(apply("", "ALTER SINK feed PAUSE")).hasSize(1);
    }

    @Test
    void aSinkIsNotSaidToWaitForAQueryThatStartsAfresh() {
        String sink = "CREATE SINK feed FROM a WITH (connector = 'http', url = 'http://receiver/a', format = 'json');";
        apply("", sink + "CREATE ALARM a ON s PER id RAISE WHEN k > 0");

        assertThat(scene.await(scene.node(0)
                        .sql("APPLY AFRESH a;" + sink + "CREATE ALARM a ON s PER k RAISE WHEN k > 0", null)))
                .hasSize(1);
    }

    @Test
    void anAlarmThatWasReformattedKeepsItsKeysAtItsNextEdit() {
        String alarm = "CREATE ALARM a ON TUMBLE(s, accepted_at, INTERVAL '1' SECOND) PER id RAISE WHEN ";
        apply("", alarm + "avg(k*2) > 1");

        assertThat(apply("", alarm + "AVG(k * 2) > 1")).hasSize(1);
        assertThat(apply("", alarm + "AVG(k * 2) > 2")).startsWith("changed alarm a");
        assertThat(apply("AFRESH a", alarm + "AVG(k * 2) > 2 REPORT AVG(k * 2) AS \"AVG(k*2)\"")
                        .get(0))
                .contains("afresh");
    }

    @Test
    void soDoesOneWhoseSubqueryWas() {
        String alarm = "CREATE ALARM a ON (SELECT id, AVG(k) AS mean, count(*)" + SECONDS
                + "GROUP BY window_end, id) PER id RAISE WHEN mean > ";
        apply("", alarm + 1);

        assertThat(apply("", alarm.replace("count", "COUNT") + 2)).startsWith("changed alarm a");
    }

    @Test
    void anAlarmThatNamesAcceptedAtGetsAThresholdTogetherWithANewColumn() {
        String alarm = "CREATE ALARM a ON r RAISE WHEN accepted_at - ts > ";
        apply("", "CREATE STREAM r (ts TIMESTAMP);" + alarm + 1);

        assertThat(apply("", "CREATE STREAM r (ts TIMESTAMP, k INT);" + alarm + 2))
                .contains("changed alarm a");
    }

    /** Each changes what the other leaves alone, and is too long for one tick. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40, 90})
    void ofTwoAtOnceTheLaterHoldsWhole(int laterByMs) {
        apply("PRUNE", many("a") + "CREATE QUERY x AS SELECT 0 AS n FROM s; CREATE QUERY y AS SELECT 0 AS n FROM s");
        List<String> rules = List.of(
                many("b") + "CREATE QUERY x AS SELECT 1 AS n FROM s; CREATE QUERY y AS SELECT 0 AS n FROM s",
                many("a") + "CREATE QUERY x AS SELECT 0 AS n FROM s; CREATE QUERY y AS SELECT 2 AS n FROM s");
        CompletableFuture<?> first = scene.node(1).sql("APPLY PRUNE;" + rules.get(0), null);
        scene.world.runFor(laterByMs);
        scene.await(scene.node(2).sql("APPLY PRUNE;" + rules.get(1), null));
        scene.await(first);
        assertThat(rules)
                .filteredOn(each -> apply("PRUNE DRY RUN", each).size() == 1)
                .hasSize(1);
    }

    @Test
    void aQueryThatIsGivenAwayMeanwhileIsNotPruned() {
        int given = 0;
        for (int laterByMs = 0; laterByMs < 60; laterByMs += 2) {
            scene.sql(0, "DROP QUERY IF EXISTS x");
            scene.sql(0, "CREATE QUERY x AS SELECT id FROM s");
            CompletableFuture<?> pruning = scene.node(1).sql("APPLY PRUNE", null);
            scene.world.runFor(laterByMs);
            boolean wasGiven = scene.await(
                    scene.node(2).sql("ALTER QUERY x OWNER TO north", null).handle((done, error) -> error == null));
            scene.await(pruning);
            assertThat(names().contains("x")).isEqualTo(wasGiven);
            given += wasGiven ? 1 : 0;
        }
        assertThat(given).isBetween(1, 29);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 15, 30, 45, 60, 80, 110, 150, 200})
    void aKilledNodeLeavesAllOrNoneAndARetryGetsTheFirstReply(int killedAfterMs) {
        apply("PRUNE", many("a"));
        String request = "APPLY PRUNE;" + many("b");
        ProducerNumber number = new ProducerNumber("deploy", 0);
        var unused = scene.node(0).sql(request, number);
        scene.world.runFor(killedAfterMs);
        scene.fleet.hosts().get(0).hold();
        scene.machine(0).kill();
        scene.world.runFor(8000);
        assertThat(names())
                .hasSize(1200)
                .map(name -> name.charAt(0))
                .containsOnly(names().get(0).charAt(0));

        assertThat(scene.await(scene.node(1).sql(request, number)).get(0).notice())
                .isEqualTo("1200 created, 0 changed, 1200 dropped, 0 the same");
        assertThat(names()).hasSize(1200).allMatch(name -> name.startsWith("b"));
    }

    @Test
    void aRetryThatWouldHaveMoreToDoGetsTheFirstReply() {
        String rules =
                "CREATE QUERY a AS SELECT id FROM s WHERE k > %d; CREATE QUERY b AS SELECT id FROM s WHERE k < %d";
        apply("", rules.formatted(1, 1));
        String request = "APPLY;" + rules.formatted(2, 1);
        ProducerNumber number = new ProducerNumber("deploy", 0);
        List<StatementResult> first = scene.await(scene.node(0).sql(request, number));
        scene.world.runFor(2000);
        apply("", rules.formatted(3, 3));

        assertThat(scene.await(scene.node(2).sql(request, number))).isEqualTo(first);
    }

    @Test
    void aStarGetsTheColumnsThatTheFilesAdd() {
        String rules = "CREATE STREAM r (kw DOUBLE%s); CREATE QUERY high AS SELECT * FROM r WHERE kw > 9;"
                + "CREATE QUERY deep AS SELECT * FROM (SELECT * FROM r WHERE kw > 1) WHERE kw > 2; CREATE QUERY own AS SELECT kw FROM r;";
        apply("", rules.formatted(""));

        assertThat(apply("", rules.formatted(", phase INT"))).endsWith("0 created, 3 changed, 0 dropped, 1 the same");
        assertThat(apply("", rules.formatted(", phase INT"))).hasSize(1);
        scene.world.runFor(2000);
        assertThat(refusal("CREATE QUERY x AS SELECT phase FROM high; CREATE QUERY y AS SELECT phase FROM deep"))
                .isEqualTo("accepted");

        scene.sql(0, "DROP QUERY x; DROP QUERY y; ALTER STREAM r ADD COLUMN theirs INT");
        assertThat(apply("", rules.formatted(", phase INT"))).hasSize(1);
        assertThat(apply(
                        "",
                        scene.rows(0, "SHOW CREATE ALL").stream()
                                .map(row -> row.get(0) + "\n")
                                .collect(Collectors.joining())))
                .hasSize(1);
        assertThat(apply("", rules.formatted(", phase INT, theirs INT"))).contains("changed query high");
    }

    @Test
    void aDistinctStarInASubqueryGetsThemToo() {
        String rules = """
                CREATE STREAM r (ts TIMESTAMP, kw DOUBLE%s, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);
                CREATE QUERY once AS SELECT kw FROM (SELECT DISTINCT * FROM r);
                CREATE QUERY deep AS WITH d AS (SELECT DISTINCT * FROM r),
                  n AS (SELECT COUNT(*) AS n FROM TUMBLE(d, window_end, INTERVAL '1' SECOND) GROUP BY window_end) SELECT n FROM n;
                CREATE QUERY plain AS SELECT kw FROM (SELECT * FROM r);
                CREATE QUERY named AS SELECT * FROM (SELECT DISTINCT ts, kw FROM r);""";
        apply("", rules.replace("%s", ""));

        assertThat(apply("", rules.replace("%s", ", phase INT")))
                .endsWith("0 created, 3 changed, 0 dropped, 2 the same");
        assertThat(apply("", rules.replace("%s", ", phase INT"))).hasSize(1);
    }

    @Test
    void filesThatAddNoColumnCostNoAlarmItsKeysForAStar() {
        String queries = "CREATE QUERY valid AS SELECT * FROM r; CREATE ALARM a ON valid PER k RAISE WHEN k > 0;";
        String altered = "CREATE STREAM r (k INT);" + queries + "ALTER STREAM r ADD COLUMN note VARCHAR";
        scene.sql(0, altered);

        assertThat(refusal("APPLY; CREATE STREAM r (k INT, note VARCHAR);" + queries))
                .contains("a would start afresh", "ALTER STREAM");
        assertThat(apply("", altered)).hasSize(1);
        scene.sql(0, "DROP ALARM a");
        assertThat(apply("", "CREATE STREAM r (k INT, note VARCHAR);" + queries))
                .endsWith("1 created, 1 changed, 0 dropped, 1 the same");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TUMBLE(r, ts, INTERVAL '1' SECOND) PER k RAISE WHEN INCREASE(v)",
                "(SELECT k, v - LAG(v) OVER (PARTITION BY k ORDER BY ts) AS step FROM r) PER k RAISE WHEN step",
                "(SELECT k, MAX(v) AS v FROM TUMBLE(r, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end, k) PER k RAISE WHEN v",
                "(SELECT DISTINCT ts, k, v FROM r) PER k RAISE WHEN v",
                "r PER k WHERE ts > accepted_at - INTERVAL '1' HOUR RAISE WHEN v",
                "r PER k RAISE WHEN accepted_at - ts",
                "(SELECT DISTINCT * FROM r) PER k RAISE WHEN v"
            })
    void anAlarmOnASubqueryGetsANewThresholdUnlessANewColumnChangesItsRows(String source) {
        String rules =
                "CREATE STREAM r (ts TIMESTAMP, k INT, v DOUBLE%s, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);"
                        + "CREATE ALARM a ON " + source + " > ";
        apply("", rules.replace("%s", "") + 1);
        scene.sql(0, "ALTER STREAM r ADD COLUMN note VARCHAR");

        assertThat(apply("AFRESH a", rules.replace("%s", "") + 2).get(0).contains("afresh"))
                .isEqualTo(source.contains("*"));
        assertThat(apply("AFRESH a", rules.replace("%s", ", note VARCHAR, more INT") + 3)
                        .get(1)
                        .contains("afresh"))
                .isEqualTo(source.contains("*"));
        assertThat(refusal("CREATE OR REPLACE ALARM a ON " + source + " > 4")).isEqualTo("accepted");
    }

    @Test
    void theCaseOfAColumnThatIsNamedLikeAKeywordIsAChange() {
        apply("", "CREATE QUERY a AS SELECT k HOUR FROM s");
        assertThat(apply("", "CREATE QUERY a AS SELECT k hour FROM s")).startsWith("changed query a");

        String rule =
                "CREATE QUERY b AS SELECT COUNT(*) AS second FROM TUMBLE(s, accepted_at, INTERVAL '1' %s) GROUP BY window_end";
        apply("", rule.formatted("second"));
        assertThat(apply("", rule.formatted("SECOND"))).hasSize(1);
    }

    @Test
    void aNewColumnBeforeAnExistingOneIsRefused() {
        apply("", "CREATE STREAM r (a INT)");
        apply("", "CREATE STREAM r (a INT, b INT)");
        assertThat(refusal("APPLY; CREATE STREAM r (a INT, c INT, b INT)"))
                .contains("has the columns a, b, c in that order");
    }

    @ParameterizedTest
    @ValueSource(strings = {"s", "(SELECT id" + SECONDS + "GROUP BY window_end, id)"})
    void anAlarmDoesNotForgetItsKeysForAShorterRetention(String source) {
        String rule = "CREATE ALARM a WITH (retention = '%d days') ON " + source + " PER id RAISE WHEN id > 0";
        apply("", rule.formatted(7));
        assertThat(refusal("APPLY;" + rule.formatted(1))).contains("would forget its raised keys");
    }

    @Test
    void anEditThatKeepsAnUnchangedAlarmFromClearingIsRefused() {
        String rules = "CREATE QUERY low AS SELECT id FROM s WHERE id > %d; CREATE QUERY middle AS SELECT * FROM low;"
                + "CREATE QUERY high AS SELECT * FROM middle WHERE id > %d; CREATE ALARM a ON high RAISE WHEN id > 5";
        apply("", rules.formatted(0, 1));
        assertThat(refusal("APPLY;" + rules.formatted(0, 8))).contains("could never clear");
        apply("", rules.formatted(1, 2));
    }

    @Test
    void soIsOneOfARuleThatAsksForABackfill() {
        String rules = "CREATE STREAM fresh (id BIGINT); CREATE QUERY base WITH (backfill = '1 minute') AS SELECT id"
                + " FROM TUMBLE(fresh, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end, id HAVING id > %d;"
                + "CREATE ALARM a ON base RAISE WHEN id > 5";
        apply("", rules.formatted(0));
        assertThat(refusal("APPLY;" + rules.formatted(8))).contains("could never clear");
        apply("", rules.formatted(1));
    }

    @Test
    void andSoIsTheSameEditInAStatementOfItsOwn() {
        scene.sql(
                0,
                "CREATE QUERY low AS SELECT id FROM s; CREATE QUERY high AS SELECT id FROM low WHERE id > 0;"
                        + "CREATE ALARM a ON high RAISE WHEN id > 5");
        assertThatThrownBy(() -> scene.sql(0, "CREATE OR REPLACE QUERY high AS SELECT id FROM low WHERE id > 8"))
                .hasMessageContaining("could never clear");
    }

    @Test
    void aDryRunGivesTheNoticesOfARealOne() {
        scene.sql(0, "CREATE SINK hook FROM q WITH (connector = 'http', url = 'http://hooks/', format = 'json')");
        assertThat(scene.await(scene.node(0).sql("APPLY PRUNE DRY RUN;", null)))
                .extracting(StatementResult::notice)
                .anyMatch(notice -> notice.contains("hook"));
        assertThat(names()).containsExactly("q");
    }

    @Test
    void filesWhoseSinkFollowsAQueryThatTheyPruneAreRefused() {
        assertRefusedWithOrWithoutTheSink("", "followed");
    }

    @Test
    void soAreFilesWhoseSinkFollowsAQueryThatHasBecomeDistinctOn() {
        assertRefusedWithOrWithoutTheSink(
                "CREATE QUERY followed AS SELECT DISTINCT ON (id) id FROM s ORDER BY id, accepted_at DESC;",
                "DISTINCT ON");
    }

    private void assertRefusedWithOrWithoutTheSink(String query, String reason) {
        String sink =
                "CREATE SINK hook FROM followed WITH (connector = 'http', url = 'http://hooks/', format = 'json');";
        String request = "APPLY PRUNE;" + query + sink;
        assertThat(refusal(request)).contains(reason);
        apply("", "CREATE QUERY followed AS SELECT id FROM s;" + sink);

        assertThat(refusal(request)).as("the same files, once the sink exists").isNotEqualTo("accepted");
    }

    private static String many(String prefix) {
        return IntStream.range(0, 1200)
                .mapToObj(n -> "CREATE QUERY " + prefix + n + " AS SELECT id FROM s WHERE k = " + n + ";\n")
                .collect(Collectors.joining());
    }

    /** In a window of its own, after any replacement has taken over. */
    private void send(long id) {
        scene.world.runFor(2000);
        scene.await(scene.ingest(0, id, 1));
        scene.world.runFor(2000);
    }

    private List<String> apply(String options, String rules) {
        StatementResult report = scene.sql(1, "APPLY " + options + ";\n" + rules);
        return Stream.concat(report.listing().rows().stream().map(RuleSet::lineOf), Stream.of(report.notice()))
                .toList();
    }

    private String refusal(String request) {
        return scene.await(scene.node(2)
                .sql(request, null)
                .handle((done, error) -> error == null ? "accepted" : error.getMessage()));
    }

    private List<String> names() {
        return scene.rows(2, "SHOW QUERIES").stream()
                .map(row -> (String) row.get(0))
                .filter(name -> !name.startsWith("#"))
                .toList();
    }
}
