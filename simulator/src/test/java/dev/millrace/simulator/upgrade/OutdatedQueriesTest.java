package dev.millrace.simulator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.access.Outdated;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.records.Notice;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.DiskArchive;
import dev.millrace.simulator.world.World;
import dev.millrace.testkit.KnownBug;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OutdatedQueriesTest {
    @Test
    void aLateNoticeFromBeforeLevelEightStaysAsItWasGiven() throws IOException {
        World world = new World(2);
        DiskArchive.read(Path.of("src/test/resources/kept/0.4.0/disks.zip"), world);
        Site site = new Site(world, Story.STOP_SECOND + 2);
        site.sql(
                Site.ADMIN,
                "CREATE STREAM volts (ts TIMESTAMP, v BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);"
                        + "CREATE QUERY earlier AS SELECT LAG(v) OVER (ORDER BY ts) AS v FROM volts");
        Bytes late = Bytes.of("{\"ts\":1700000000000,\"v\":1}".getBytes(StandardCharsets.UTF_8));

        for (int level = 7; level <= 8; level++) {
            site.await(site.as(Site.ADMIN).ingest("volts", RecordFormat.NDJSON, late, null));
            world.runFor(3_000);
            site.await(site.as(Site.ADMIN).finalizeUpgrade());
        }

        assertThat(site.read(List.of(new Cursor("earlier", 0L))).stream()
                        .flatMap(line -> line.noticeFor("earlier").stream()))
                .map(Notice::onward)
                .containsExactly(false, true);
    }

    @Test
    void anOlderAlarmIsReplacedUnderItsOwnRulesUntilItIsCreatedAgain() throws IOException {
        World world = new World(2);
        DiskArchive.read(Path.of("src/test/resources/kept/0.4.0/disks.zip"), world);
        Site site = new Site(world, Story.STOP_SECOND + 2);
        String alarms = """
                CREATE OR REPLACE ALARM dark ON RAISED(off) RAISE WHEN COUNT(*) >= @;
                CREATE OR REPLACE ALARM theft ON TUMBLE(volts, ts, INTERVAL '1' SECOND) PER m RAISE WHEN INCREASE(v) >= @ REPORT MAX_BY(m, v) AS worst;
                CREATE OR REPLACE ALARM fresh ON volts WHERE TO_TIMESTAMP(v / 7.0) > ts RAISE WHEN v >= @;
                CREATE OR REPLACE ALARM often ON TUMBLE(off, accepted_at, INTERVAL '1' SECOND) RAISE WHEN COUNT(*) >= @""";
        site.sql(
                Site.ADMIN,
                "CREATE STREAM volts (ts TIMESTAMP, m INT, v BIGINT, WATERMARK FOR ts AS ts);"
                        + "CREATE ALARM off ON volts PER m RAISE WHEN v < 20;" + alarms.replace("@", "2"));
        site.await(site.as(Site.ADMIN).finalizeUpgrade());
        world.runFor(1_000);

        site.sql(Site.ADMIN, alarms.replace("@", "1"));
        assertThat(site.await(site.as(Site.ADMIN).upgradeStatus()).outdated())
                .map(Outdated.Query::name)
                .contains("dark", "theft");

        site.sql(Site.ADMIN, "DROP ALARM dark; DROP ALARM theft;" + alarms.replace("@", "1"));
        assertThat(site.await(site.as(Site.ADMIN).upgradeStatus()).outdated())
                .map(Outdated.Query::name)
                .doesNotContain("dark", "theft");
    }

    @Test
    void soIsAnOlderQueryWhoseSubqueriesWouldNowDiffer() throws IOException {
        World world = new World(2);
        DiskArchive.read(Path.of("src/test/resources/kept/0.4.0/disks.zip"), world);
        Site site = new Site(world, Story.STOP_SECOND + 2);
        String queries = """
                CREATE OR REPLACE QUERY worst AS SELECT @ * INCREASE(v) AS v, MAX_BY(m, v) AS at_most FROM TUMBLE(volts, ts, INTERVAL '1' SECOND) GROUP BY window_end, m;
                CREATE OR REPLACE QUERY recent AS SELECT @ * LAG(v) OVER (ORDER BY ts) AS v FROM volts WHERE TO_TIMESTAMP(v / 7.0) > ts""";
        site.sql(
                Site.ADMIN,
                "CREATE STREAM volts (ts TIMESTAMP, m INT, v BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);"
                        + queries.replace("@", "1"));
        site.await(site.as(Site.ADMIN).finalizeUpgrade());

        for (String factor : List.of("2", "3")) {
            site.sql(Site.ADMIN, queries.replace("@", factor));
            world.runFor(10_000);
            assertThat(site.await(site.as(Site.ADMIN).upgradeStatus()).outdated())
                    .map(Outdated.Query::name)
                    .contains("worst");
        }
    }

    @Test
    void theQueriesThatUseARoundedTimeAreNamedUntilTheyAreCreatedAgain() throws IOException {
        World world = new World(2);
        DiskArchive.read(Path.of("src/test/resources/kept/0.4.0/disks.zip"), world);
        Site site = new Site(world, Story.STOP_SECOND + 2);
        String plain = "CREATE QUERY plain AS SELECT v FROM volts WHERE TO_TIMESTAMP(x) > ts;";
        site.sql(Site.ADMIN, """
                CREATE STREAM volts (ts TIMESTAMP, v BIGINT, x DOUBLE, WATERMARK FOR ts AS ts);
                CREATE QUERY moved AS SELECT EXTRACT(DAY FROM ts + x * INTERVAL '1' SECOND) AS d FROM volts;
                CREATE QUERY summed AS SELECT COUNT(*) FILTER (WHERE TO_TIMESTAMP(x) - ts > INTERVAL '1' SECOND) AS n
                    FROM TUMBLE(volts, ts, INTERVAL '1' SECOND) GROUP BY window_end;
                CREATE QUERY layered AS SELECT LAG(v) OVER (ORDER BY ts) AS v FROM volts WHERE TO_TIMESTAMP(x) > ts;
                CREATE ALARM raises ON volts RAISE WHEN TO_TIMESTAMP(x) > ts;
                CREATE QUERY given AS SELECT TO_TIMESTAMP(x) AS t FROM volts;
                CREATE QUERY whole AS SELECT v FROM volts WHERE TO_TIMESTAMP(v / 1000.0) > ts + 0.5 * INTERVAL '1' HOUR;
                CREATE QUERY no_time AS SELECT v FROM volts WHERE CAST(ROUND(x) AS BIGINT) > v;""" + plain);
        assertThat(site.await(site.as(Site.ADMIN).finalizeUpgrade()).outdated())
                .filteredOn(query -> query.reason().contains("rounds"))
                .map(Outdated.Query::name)
                .containsExactlyInAnyOrder("plain", "moved", "summed", "layered", "raises");

        world.runFor(1_000);
        site.sql(Site.ADMIN, "DROP QUERY plain;" + plain);

        assertThat(site.await(site.as(Site.ADMIN).upgradeStatus()).outdated())
                .map(Outdated.Query::name)
                .contains("moved")
                .doesNotContain("plain");
    }

    @KnownBug(value = "H78", shows = "the queries that are named")
    @Test
    void soAreThoseWithAScaledIntervalOrAConstantThatWasCut() throws IOException {
        World world = new World(2);
        DiskArchive.read(Path.of("src/test/resources/kept/0.4.0/disks.zip"), world);
        Site site = new Site(world, Story.STOP_SECOND + 2);
        site.sql(Site.ADMIN, """
                CREATE STREAM spans (ts TIMESTAMP, t2 TIMESTAMP, x DOUBLE);
                CREATE QUERY scaled AS SELECT t2 - ts <= x * INTERVAL '1' SECOND AS r FROM spans;
                CREATE QUERY cut AS SELECT ts - TIMESTAMP '2027-01-01 00:00:00.000400' >= INTERVAL '0' SECOND AS r FROM spans""");

        assertThat(site.await(site.as(Site.ADMIN).finalizeUpgrade()).outdated())
                .map(Outdated.Query::name)
                .as("the queries that are named")
                .contains("scaled", "cut");
    }

    @Test
    void theUpgradesStatusNamesTheQueriesThatKeepACorrectedRule() throws IOException {
        World world = new World(2);
        DiskArchive.read(Path.of("src/test/resources/kept/0.3.0/disks.zip"), world);
        Site site = new Site(world, Story.STOP_SECOND + 2);

        List<String> outdated = site.await(site.as(Site.ADMIN).upgradeStatus()).outdated().stream()
                .map(query -> query.name() + ": " + query.reason())
                .toList();

        assertThat(outdated).singleElement().asString().startsWith("steps: any INCREASE");
    }
}
