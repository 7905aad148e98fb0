package dev.millrace.simulator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.definitions.Outdated;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.DiskArchive;
import dev.millrace.simulator.world.World;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The statements that made each folder of {@code older-plans} are beside it. */
final class OutdatedQueriesTest {
    private static final List<String> OF_LEVEL_EIGHT =
            List.of("anti", "on_distinct", "on_having", "on_join", "unequal");

    @Test
    void aLateNoticeFromBeforeLevelEightStaysAsItWasGiven() throws IOException {
        Site site = levelSeven();
        ingest(site, "lagged", "{\"ts\":1700000000000,\"v\":1}");

        assertThat(site.read(List.of(new Cursor("earlier", 0L))).stream()
                        .flatMap(line -> line.noticeFor("earlier").stream()))
                .map(Notice::onward)
                .containsExactly(false, true);
    }

    @Test
    void anOlderAlarmIsReplacedUnderItsOwnRulesUntilItIsCreatedAgain() throws IOException {
        Site site = levelSeven();
        String alarms = """
                CREATE OR REPLACE ALARM dark ON RAISED(off) RAISE WHEN COUNT(*) >= 1;
                CREATE OR REPLACE ALARM theft ON TUMBLE(volts, ts, INTERVAL '1' SECOND) PER m RAISE WHEN INCREASE(v) >= 1 REPORT MAX_BY(m, v) AS worst;
                CREATE OR REPLACE ALARM fresh ON volts WHERE TO_TIMESTAMP(v / 7.0) > ts RAISE WHEN v >= 1;
                CREATE OR REPLACE ALARM often ON TUMBLE(off, accepted_at, INTERVAL '1' SECOND) RAISE WHEN COUNT(*) >= 1""";
        finalizeUpgrade(site);

        site.sql(Site.ADMIN, alarms);
        assertThat(named(site)).contains("dark", "theft", "fresh").doesNotContain("off", "often");

        site.sql(Site.ADMIN, "DROP ALARM dark; DROP ALARM theft;" + alarms);
        assertThat(named(site)).contains("fresh").doesNotContain("dark", "theft");
    }

    @Test
    void soIsAnOlderQueryWhoseSubqueriesWouldNowDiffer() throws IOException {
        Site site = levelSeven();
        String queries = """
                CREATE OR REPLACE QUERY worst AS SELECT @ * INCREASE(v) AS v, MAX_BY(m, v) AS at_most FROM TUMBLE(totals, ts, INTERVAL '1' SECOND) GROUP BY window_end, m;
                CREATE OR REPLACE QUERY recent AS SELECT @ * LAG(v) OVER (ORDER BY ts) AS v FROM totals WHERE TO_TIMESTAMP(v / 7.0) > ts""";
        finalizeUpgrade(site);

        for (String factor : List.of("2", "3")) {
            site.sql(Site.ADMIN, queries.replace("@", factor));
            site.runFor(10_000);
            assertThat(named(site)).contains("worst", "recent");
        }
    }

    @Test
    void theQueriesThatUseARoundedTimeAreNamedUntilTheyAreCreatedAgain() throws IOException {
        Site site = levelSeven();
        assertThat(finalizeUpgrade(site))
                .map(Outdated.Query::name)
                .contains("plain", "moved", "summed", "layered", "raises", "scaled", "cut")
                .doesNotContain("given", "whole", "no_time", "earlier");

        site.sql(Site.ADMIN, "DROP QUERY plain; CREATE QUERY plain AS SELECT v FROM spans WHERE TO_TIMESTAMP(x) > ts");

        assertThat(named(site)).contains("moved").doesNotContain("plain");
    }

    @ParameterizedTest
    @CsvSource({"0.1.0,''", "0.2.0,spells steps", "0.3.0,steps", "0.4.0,steps", "0.5.0,''", "0.6.0,''"})
    void theUpgradesStatusNamesTheQueriesThatKeepACorrectedRule(String release, String names) throws IOException {
        assertThat(String.join(" ", named(open("kept/" + release, Story.STOP_SECOND + 2))))
                .isEqualTo(names);
    }

    @Test
    void whatWouldNowBeRefusedKeepsRunningAndStatusNamesIt() throws IOException {
        Site site = open("older-plans/level-8", 17);
        assertThat(named(site)).isEqualTo(OF_LEVEL_EIGHT);
        assertThat(finalizeUpgrade(site))
                .filteredOn(query -> query.reason().contains("would now be refused"))
                .map(Outdated.Query::name)
                .containsExactly("anti", "on_having", "unequal");
        ingest(site, "s", "{\"k\":1}");

        assertThat(site.read(List.of(new Cursor("anti", 0L)))).hasAtLeastOneElementOfType(ResultLine.Window.class);
        assertThat(namedByStatus(site)).isEqualTo(OF_LEVEL_EIGHT);
        site.sql(Site.ADMIN, "CREATE QUERY anti AS SELECT k FROM s ANTI JOIN t USING (k); DROP QUERY unequal");
        assertThat(namedByStatus(site)).containsExactly("anti", "on_distinct", "on_having", "on_join");
    }

    @Test
    void aHoldOverRowsNeedsANewAlarm() throws IOException {
        Site site = open("older-plans/level-8", 17);
        String rule = " ON once PER k RAISE WHEN v > 6 FOR 3 SECONDS";
        finalizeUpgrade(site);

        assertThatThrownBy(() -> site.sql(Site.ADMIN, "CREATE OR REPLACE ALARM on_distinct" + rule))
                .hasMessageContaining("DROP and CREATE");
        site.sql(Site.ADMIN, "CREATE OR REPLACE ALARM on_high ON high PER k RAISE WHEN alarm <> 'cleared'");
        site.sql(Site.ADMIN, "DROP ALARM on_distinct; CREATE ALARM on_distinct" + rule);
        assertThat(named(site)).containsExactly("anti", "on_having", "on_join", "unequal");
    }

    @Test
    void anOlderAlarmIsNamedOnlyIfAHoldOfItsCannotFindItsLimitAgain() throws IOException {
        Site site = open("older-plans/level-8-holds", 37);
        String alarms = """
                CREATE OR REPLACE ALARM by_key ON s JOIN t USING (k) PER k RAISE WHEN v > t.hi FOR %1$d SECONDS;
                CREATE OR REPLACE ALARM at_once ON s JOIN t USING (k) RAISE WHEN v > %1$d * t.hi;
                CREATE OR REPLACE ALARM held ON s JOIN t USING (k) RAISE WHEN v > t.hi FOR %1$d SECONDS""";
        finalizeUpgrade(site);
        site.sql(Site.ADMIN, alarms.formatted(3));

        assertThat(named(site)).contains("held").doesNotContain("by_key", "at_once");
    }

    @Test
    void aReaderIsNamedOnceAReplacementUnderItKeepsItFromClearing() throws IOException {
        Site site = open("older-plans/replaced", 17);
        finalizeUpgrade(site);
        site.runFor(8_000);
        assertThat(namedByStatus(site)).containsExactly("a");

        site.sql(Site.ADMIN, peaksOf("SECOND"));
        site.runFor(8_000);
        assertThat(namedByStatus(site)).isEmpty();
    }

    @Test
    void soIsOneOfANewClusterUntilTheReplacementThatItNeedsTakesOver() {
        Site site = new Site(new World(2), 0);
        site.sql(Site.ADMIN, "CREATE STREAM s (v INT);" + peaksOf("MINUTE"));
        site.sql(Site.ADMIN, peaksOf("MINUTE") + " HAVING MAX(v) > 5");
        site.runFor(125_000);
        assertThat(namedByStatus(site)).isEmpty();

        site.sql(Site.ADMIN, peaksOf("MINUTE") + "; CREATE ALARM a ON q RAISE WHEN v > 5");
        site.runFor(8_000);
        assertThat(namedByStatus(site)).containsExactly("a");

        site.runFor(120_000);
        assertThat(namedByStatus(site)).isEmpty();
    }

    private static String peaksOf(String unit) {
        return "CREATE OR REPLACE QUERY q AS SELECT MAX(v) AS v FROM TUMBLE(s, accepted_at, INTERVAL '1' " + unit
                + ") GROUP BY window_end";
    }

    private static Site levelSeven() throws IOException {
        return open("older-plans/level-7", 17);
    }

    private static Site open(String folder, long second) throws IOException {
        World world = new World(2);
        DiskArchive.read(Path.of("src/test/resources", folder, "disks.zip"), world);
        return new Site(world, second);
    }

    private static List<Outdated.Query> finalizeUpgrade(Site site) {
        List<Outdated.Query> outdated =
                site.await(site.as(Site.ADMIN).finalizeUpgrade()).outdated();
        site.runFor(1_000);
        return outdated;
    }

    private static void ingest(Site site, String stream, String row) {
        Bytes body = Bytes.of(row.getBytes(StandardCharsets.UTF_8));
        site.await(site.as(Site.ADMIN).ingest(stream, RecordFormat.NDJSON, body, null));
        site.runFor(3_000);
    }

    private static List<String> named(Site site) {
        return site.await(site.as(Site.ADMIN).upgradeStatus()).outdated().stream()
                .map(Outdated.Query::name)
                .toList();
    }

    private static List<String> namedByStatus(Site site) {
        return site.await(site.as(Site.ADMIN).status()).problems().stream()
                .filter(problem -> problem.contains(" is outdated"))
                .map(problem -> problem.split(" ", -1)[1])
                .toList();
    }
}
