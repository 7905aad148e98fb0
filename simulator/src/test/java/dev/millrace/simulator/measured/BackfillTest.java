package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.fleet.TickWatcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BackfillTest {
    private static final String STREAM = "CREATE STREAM s (ts TIMESTAMP, kw BIGINT)";
    private static final String BRIEF = STREAM + " WITH (retention = '40 seconds')";
    private static final String COUNTS =
            " AS SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end";
    private static final String JOINED = " AS SELECT price FROM s JOIN t USING (kw)";
    private static final String TABLE = "; CREATE TABLE t (kw BIGINT PRIMARY KEY, price BIGINT)";

    @Test
    void anAlarmCountsTheTripsFromBeforeItWasCreated() {
        Desk desk = new Desk(STREAM);
        desk.send(1);
        desk.world.runFor(20_000);
        desk.send(2);
        desk.world.runFor(10_000);
        long startsAt = desk.sql(
                        "CREATE ALARM reclose WITH (backfill = '1 minute') ON HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '1' MINUTE) RAISE WHEN COUNT(*) >= 3")
                .get(0)
                .startsAt();
        assertThat(desk.now() - startsAt).isBetween(60_000L, 60_300L);
        desk.world.runFor(10_000);
        assertThat(desk.raised("reclose").get(0).keys().rowCount()).isZero();

        long third = desk.send(3).acceptedAt();
        desk.world.runFor(1_000);
        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("reclose", 0L))))
                .map(ResultLine.Window::end)
                .containsExactly((third / 1000 + 1) * 1000);
    }

    @Test
    void queriesOfOneRequestShareAPassAndThenRejoinTheOthers() {
        Desk desk = new Desk(STREAM);
        produce(desk, 30);
        desk.sql(IntStream.rangeClosed(1, 1200)
                .mapToObj(n -> "CREATE QUERY q" + n + " WITH (backfill = '" + n + " minutes')" + COUNTS)
                .collect(Collectors.joining(";")));
        desk.world.runFor(3_000);
        assertThat(desk.view(0).backfills().all()).hasSize(1);
        assertThat(desk.windows("q1")).hasSize(30).isEqualTo(desk.windows("q50"));

        produce(desk, 80);
        assertThat(desk.view(0).backfills().all()).isEmpty();
        assertThat(desk.view(0).shardMap().workingForks()).isEmpty();
        desk.world.runFor(1_000);
        assertThat(desk.windows("q1")).hasSize(110);
    }

    @Test
    void aRefusalSaysHowFarBackItCanGo() {
        Desk desk = new Desk(BRIEF);
        produce(desk, 60);
        assertRefused(
                desk,
                "CREATE QUERY q WITH (backfill = '1 hour')" + COUNTS,
                "at most 39 seconds, to 2027.* stream s are past its retention");

        String whole = "CREATE QUERY q WITH (backfill = '40 seconds')" + COUNTS;
        long startsAt = desk.sql(whole).get(0).startsAt();
        desk.world.runFor(3_000);
        assertThat(desk.windows("q").size()).isBetween(34, 40);
        assertThat(desk.sql(whole).get(0).startsAt()).isEqualTo(startsAt);
    }

    @Test
    void underANameThatWasInUseItGivesWholeWindowsFromTheDropOn() {
        String rules = """
                CREATE QUERY q %1$s AS SELECT COUNT(*) FROM HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '%2$d' SECOND) GROUP BY window_end;
                CREATE ALARM a %1$s ON HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '%2$d' SECOND) RAISE WHEN COUNT(*) >= 3;
                CREATE QUERY each %1$s AS SELECT kw FROM s""";
        Desk desk = new Desk(STREAM + ";" + rules.formatted("", 1));
        produce(desk, 30);
        desk.world.runFor(1_500);
        List<ResultLine> lines = desk.follow(new Cursor("q", 0L));
        List<StatementResult> results = desk.sql(
                "DROP QUERY q; DROP ALARM a; DROP QUERY each;" + rules.formatted("WITH (backfill = '1 hour')", 600));
        long next = (results.get(0).endsAt() / 1000 + 1) * 1000;
        desk.world.runFor(3_000);

        assertThat(results.subList(3, 6))
                .allMatch(result -> result.startsAt().equals(results.get(0).endsAt())
                        && result.notice().contains("use a new name"));
        assertThat(Desk.only(ResultLine.Window.class, lines).subList(29, 32))
                .noneMatch(ResultLine.Window::isPartial)
                .map(Desk::shown)
                .containsExactly("1", "30", "30");
        desk.restartFromCheckpoints();
        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("a", 0L))))
                .map(ResultLine.Window::end)
                .containsExactly(next);
        assertThat(desk.windows("each")).hasSize(30);
    }

    @Test
    void applyLengthensARetentionAndNeverShortensOne() {
        Desk desk = new Desk(BRIEF);
        desk.sql("APPLY;" + STREAM);
        desk.world.runFor(200);
        assertThat(desk.view(0).catalog().findStream("s").retentionMs()).isEqualTo(86_400_000);
        assertThatThrownBy(() -> desk.sql("APPLY;" + BRIEF)).hasMessageContaining("its retention is longer");
        String shorter = "; ALTER STREAM s SET (retention = '1 minute')";
        assertThatThrownBy(() -> desk.sql("APPLY;" + STREAM + shorter)).hasMessageContaining("its retention is longer");
        assertThatThrownBy(() -> desk.sql("APPLY;" + STREAM + shorter + "; ALTER STREAM s SET (retention = '2 days')"))
                .hasMessageContaining("a different retention");
        desk.sql("ALTER STREAM s SET (retention = '30 seconds')");
        desk.sql("APPLY;" + STREAM + shorter + "; CREATE QUERY q WITH (backfill = '9 s')" + COUNTS);
        assertThat(desk.status().problems()).isEmpty();
        assertThat(desk.view(0).catalog().findStream("s").retentionMs()).isEqualTo(60_000);
        assertThat(desk.view(0).backfills().all()).hasSize(1);
    }

    @Test
    void recordsAreJoinedToTheTableAsItWas() {
        Desk desk = new Desk(STREAM + TABLE);
        for (int price = 1; price <= 3; price++) {
            desk.sql("UPSERT INTO t VALUES (1, " + price + ")");
            desk.send(0);
            desk.world.runFor(25_000);
        }
        desk.restartFromCheckpoints();
        desk.sql("CREATE QUERY q WITH (backfill = '1 hour')" + JOINED);
        desk.world.runFor(3_000);
        assertThat(desk.windows("q")).flatMap(Desk.Seen::values).containsExactly(1L, 2L, 3L);

        desk.sql(IntStream.range(4, 400)
                .mapToObj(price -> "UPSERT INTO t VALUES (1, " + price + ")")
                .collect(Collectors.joining(";")));
        desk.world.runFor(45_000);
        assertRefused(
                desk,
                "CREATE QUERY r WITH (backfill = '1 hour')" + JOINED,
                "at most \\d+ seconds.* history of table t is gone");
        desk.sql("CREATE QUERY unjoined WITH (backfill = '1 hour')" + COUNTS);
        desk.world.runFor(3_000);
        assertThat(desk.windows("unjoined")).hasSize(3);
    }

    @Test
    void aReplacementNeedNotWaitForAWholeWindow() {
        String hourly =
                " AS SELECT COUNT(*) + %d FROM HOP(s, accepted_at, INTERVAL '10' SECOND, INTERVAL '1' HOUR) GROUP BY window_end";
        Desk desk = new Desk(STREAM + "; CREATE QUERY q" + hourly.formatted(0));
        produce(desk, 30);
        desk.sql("CREATE OR REPLACE QUERY q WITH (backfill = '1 hour')" + hourly.formatted(100));
        desk.world.runFor(50_000);

        List<Desk.Seen> windows = desk.windows("q");
        assertThat(windows.get(windows.size() - 1).values()).containsExactly(130L);
        assertThat(windows.get(windows.size() - 1).end() - windows.get(0).end())
                .isEqualTo(10_000L * (windows.size() - 1));
    }

    @Test
    void aColumnThatWasAddedLaterIsNullInOlderRecords() {
        Desk desk = new Desk(STREAM);
        desk.send(0);
        desk.sql("ALTER STREAM s ADD COLUMN volts BIGINT");
        desk.send(null, "{\"volts\":230}");
        desk.sql("CREATE QUERY q WITH (backfill = '1 minute') AS SELECT COALESCE(volts, -1) AS volts FROM s");
        desk.world.runFor(2_000);
        assertThat(desk.windows("q")).flatMap(Desk.Seen::values).containsExactly(-1L, 230L);
    }

    @Test
    void aBackfillThatIsHeldUpKeepsItsRecordsAndHidesNoOtherAlarm() {
        Desk desk = new Desk(Shape.ofNodes(7), STREAM + "; CREATE ALARM other ON s RAISE WHEN kw > 0");
        long first = desk.send(0).acceptedAt();
        List<Host> holders = holdersOf(desk, first);
        desk.world.runFor(25_000);
        for (Host holder : holders) {
            holder.hold();
            holder.machine().kill();
            desk.world.runFor(40_000);
        }
        desk.await(anyUp(desk)
                .sql(
                        "CREATE ALARM a WITH (backfill = '10 minutes') ON s RAISE WHEN kw > 0; ALTER STREAM s SET (retention = '1 second')",
                        null));
        long createdAt = desk.now();
        desk.world.runFor(30_000);

        assertThat(((Node) anyUp(desk)).view().cut().time()).isGreaterThan(createdAt);
        assertThat(desk.await(anyUp(desk).status()).backfills())
                .singleElement()
                .matches(progress ->
                        progress.query().equals("a") && progress.through() <= first && progress.percent() < 100);
        assertThat(Desk.only(ResultLine.Raised.class, desk.await(anyUp(desk).raised(List.of()))))
                .map(line -> line.keys().rowCount() + " "
                        + (line.asOf() <= first && line.keys().gap()))
                .containsExactly("1 false", "0 true");
        assertThatThrownBy(() -> desk.await(anyUp(desk).raised(List.of("a"))))
                .hasMessageContaining("a is still being backfilled");

        holders.forEach(Host::release);
        desk.world.runFor(60_000);
        assertThat(desk.raised("a").get(0).keys().rowCount()).isOne();
        assertThat(desk.status().backfills()).isEmpty();
        assertThatThrownBy(() -> readFromStart(desk)).hasMessageContaining("past retention");
    }

    @Test
    void aLongerRetentionKeepsTheRecordsThatAreThere() {
        Desk desk = new Desk(BRIEF);
        produce(desk, 20);
        desk.sql("ALTER STREAM s SET (retention = '1 hour')");
        produce(desk, 100);
        desk.restartFromCheckpoints();

        desk.sql("CREATE QUERY q WITH (backfill = '10 minutes')" + COUNTS);
        desk.world.runFor(5_000);
        assertThat(desk.windows("q")).hasSize(120);
        assertThat(desk.status().problems()).isEmpty();
        assertThat(desk.sql("SHOW CREATE STREAM s").get(0).listing().rows())
                .contains(List.of("ALTER STREAM s SET (retention = '3600000 ms');"));
    }

    @Test
    void aLongerRetentionBringsNothingBack() {
        Desk desk = new Desk(BRIEF);
        produce(desk, 80);
        desk.sql("ALTER STREAM s SET (retention = '1 hour')");
        desk.restartFromCheckpoints();

        assertThatThrownBy(() -> readFromStart(desk)).hasMessageContaining("past retention");
        assertRefused(desk, "CREATE QUERY q WITH (backfill = '10 minutes')" + COUNTS, "at most 8\\d seconds");
        assertThat(desk.status().problems()).isEmpty();
    }

    @Test
    void aShorterRetentionFreesTheDisksAndSparesOtherStreams() {
        Desk desk = new Desk(STREAM + "; CREATE STREAM kept (kw BIGINT)");
        desk.send("kept", null, "{\"kw\":1}");
        for (int request = 0; request < 20; request++) {
            desk.send(new Random(request).longs(20_000, 1L << 40, 3L << 39).toArray());
        }
        desk.world.runFor(25_000);
        long before = batchBytes(desk);
        desk.sql("ALTER STREAM s SET (retention = '1 second')");
        desk.world.runFor(10_000);

        assertThat(batchBytes(desk)).isLessThan(before / 10);
        desk.sql("CREATE QUERY q WITH (backfill = '1 hour') AS SELECT kw FROM kept");
        desk.world.runFor(2_000);
        assertThat(desk.windows("q")).hasSize(1);
    }

    private static long batchBytes(Desk desk) {
        return desk.fleet.hosts().get(0).machine().disk().usedBytes("batches");
    }

    private static List<Host> holdersOf(Desk desk, long acceptedAt) {
        List<String> addresses = new ArrayList<>();
        TickWatcher.start(
                desk.fleet,
                tick -> tick.batches().stream()
                        .filter(batch -> tick.acceptedAt() == acceptedAt)
                        .flatMapToInt(batch -> Arrays.stream(batch.holders()))
                        .forEach(id -> addresses.add(desk.view(0).member(id).address())));
        desk.world.runFor(4_000);
        return desk.fleet.hosts().stream()
                .filter(host -> addresses.contains(host.address()))
                .toList();
    }

    private static NodeApi anyUp(Desk desk) {
        return desk.fleet.hosts().stream()
                .map(Host::node)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
    }

    private static void readFromStart(Desk desk) {
        desk.await(desk.nextNode().read(desk.view(0).catalog().findStream("s"), 0));
    }

    /** One record in each second. */
    private static void produce(Desk desk, int seconds) {
        for (int second = 0; second < seconds; second++) {
            desk.world.runFor(1100 - desk.now() % 1000);
            desk.send(0);
        }
    }

    private static void assertRefused(Desk desk, String sql, String pattern) {
        assertThatThrownBy(() -> desk.sql(sql))
                .cause()
                .hasMessageFindingMatch(pattern)
                .matches(error -> ((MillraceException) error).code() == ErrorCode.PAST_RETENTION);
    }
}
