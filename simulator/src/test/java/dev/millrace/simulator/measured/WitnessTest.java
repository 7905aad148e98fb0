package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.access.Witnesses;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.simulator.fleet.Host;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** To the nodes, a rollback of all disks is a stop. Only a client that was answered meanwhile differs, so these tests play that client. */
final class WitnessTest {
    private static final long STOP_MS = 60_000;

    private final Desk desk = new Desk("""
            CREATE STREAM s (ts TIMESTAMP, kw BIGINT); CREATE STREAM other (kw BIGINT);
            CREATE ALARM low ON s PER kw RAISE WHEN kw < 5; CREATE ALARM dark ON RAISED(low) RAISE WHEN COUNT(*) > 1;
            CREATE QUERY plain AS SELECT kw FROM other""");

    @Test
    void aReaderThatHeardOfAnotherHistoryIsToldAndNobodyElse() {
        long lostAt = stopAll() + STOP_MS / 2;
        List<ResultLine> lines = desk.follow(
                new Cursor("low", lostAt).withWitness(lostAt),
                new Cursor("dark", lostAt).withWitness(lostAt),
                new Cursor("plain", lostAt));

        assertThat(lossesIn(lines, "low")).singleElement().matches(told -> told.covers(lostAt));
        assertThat(lossesIn(lines, "dark")).singleElement().matches(told -> told.covers(lostAt));
        assertThat(lossesIn(lines, "plain")).isEmpty();
        assertThat(lossesIn(desk.follow(new Cursor("low", 0L)), "low")).isEmpty();
        assertThat(lines.stream().takeWhile(line -> !hasWitness(line)))
                .as("the lines before the reader has a new witness")
                .anyMatch(ResultLine.StreamNotice.class::isInstance);
    }

    @Test
    void aWritersProofIsToldOnceToTheReadersOfEveryStream() {
        long lostAt = stopAll() + STOP_MS / 2;
        List<ResultLine> live = desk.follow(new Cursor("plain", 0L));
        for (int writer = 0; writer < 3; writer++) {
            assertThat(hear(lostAt + writer, null).lost()).isNotNull();
        }
        desk.restartFromCheckpoints();
        assertThat(hear(lostAt, null).lost()).isNotNull();

        assertThat(lossesIn(live, "plain")).singleElement().matches(told -> told.covers(lostAt));
        assertThat(desk.view(0).sourceLosses().all()).hasSize(2);
        assertThat(desk.raised("low", "dark")).allMatch(now -> now.keys().gap());
    }

    @Test
    void aWritersProofReachesReadersThatCameBackBeforeIt() {
        long lostAt = stopAll() + STOP_MS / 2;
        long resumedAt = desk.now();
        List<ResultLine> connected = desk.follow(new Cursor("plain", resumedAt), new Cursor("dark", resumedAt));
        desk.world.runFor(5000);
        long leftAt = desk.view(0).time();
        hear(lostAt, null);
        desk.world.runFor(5000);

        assertThat(lossesIn(connected, "plain")).singleElement().matches(told -> told.covers(lostAt));
        assertThat(lossesIn(connected, "dark")).singleElement().matches(told -> told.covers(lostAt));
        assertThat(lossesIn(desk.follow(new Cursor("plain", leftAt)), "plain")).hasSize(1);
        assertThat(lossesIn(desk.follow(new Cursor("plain", desk.now())), "plain"))
                .as("a reader that begins afterwards")
                .isEmpty();
    }

    @Test
    void bothProofsReachAStreamAndItsQueriesThatWereCreatedAgain() {
        long lostAt = stopAll() + STOP_MS / 2;
        desk.sql("""
                CREATE STREAM again (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts);
                CREATE ALARM sag ON again PER kw RAISE WHEN kw < 5;
                CREATE QUERY load AS SELECT SUM(kw) FROM TUMBLE(again, ts, INTERVAL '1' SECOND) GROUP BY window_end""");
        List<ResultLine> own =
                desk.follow(new Cursor("sag", lostAt).withWitness(lostAt), new Cursor("load", 0L).withWitness(lostAt));
        assertThat(lossesIn(own, "sag")).singleElement().matches(told -> told.covers(lostAt));
        assertThat(lossesIn(own, "load")).hasSize(1);
        hear(lostAt, null);

        assertThat(lossesIn(desk.follow(new Cursor("sag", 0L)), "sag")).hasSize(1);
        assertThat(lossesIn(desk.follow(new Cursor("load", 0L)), "load")).hasSize(1);
        assertThat(desk.raised("sag")).allMatch(now -> now.keys().gap());
    }

    @Test
    void aProofRefusesTheReplacementsThatWereBegunBeforeTheLoss() {
        desk.sql("CREATE TABLE early (id INT PRIMARY KEY); CREATE TABLE later (id INT PRIMARY KEY)");
        String early = desk.sql("ALTER TABLE early BEGIN REPLACE").get(0).name();
        long lostAt = stopAll() + STOP_MS / 2;
        String later = desk.sql("ALTER TABLE later BEGIN REPLACE").get(0).name();
        hear(lostAt, null);

        assertThatThrownBy(() -> desk.sql("ALTER TABLE early COMMIT REPLACE '" + early + "'"))
                .hasMessageContaining("may have lost some of the new rows");
        assertThat(desk.sql("ALTER TABLE later COMMIT REPLACE '" + later + "'")).hasSize(1);
    }

    @Test
    void theWitnessesOfThisLogProveNothingAcrossAStop() {
        List<ResultLine> before = desk.follow(new Cursor("low", 0L));
        long acceptedAt = desk.send(desk.now()).acceptedAt();
        long lastTick = stopAll();
        long firstTick = desk.view(0).losses().breaks().get(0).to();
        List<Long> witnesses = Desk.only(ResultLine.Progress.class, before).stream()
                .map(ResultLine.Progress::witness)
                .filter(Objects::nonNull)
                .toList();

        for (long witness : List.of(acceptedAt, witnesses.get(witnesses.size() - 1), lastTick - 1, firstTick - 1)) {
            assertThat(hear(witness, null).lost()).isNull();
            assertThat(lossesIn(desk.follow(new Cursor("low", 0L).withWitness(witness)), "low"))
                    .isEmpty();
        }
    }

    @Test
    void anotherClustersWitnessProvesNothing() {
        String own = hear(0, null).cluster();
        long stoppedAt = stopAll() + STOP_MS / 2;

        assertThat(hear(stoppedAt, "another")).isEqualTo(new Witnesses.Verdict(null, own));
        assertThat(desk.view(0).sourceLosses().all()).isEmpty();
        assertThat(hear(stoppedAt, own).lost()).isNotNull();
    }

    /** As after a snapshot of running machines, whose clocks are put right later. */
    @Test
    void aWitnessThatIsAheadOfTheLogWaitsForIt() {
        long ahead = desk.now() + STOP_MS;
        List<ResultLine> lines = desk.follow(new Cursor("low", 0L).withWitness(ahead));
        assertThat(lines).isNotEmpty().noneMatch(WitnessTest::hasWitness);

        desk.world.runFor(STOP_MS + 1_000);
        assertThat(lines).anyMatch(WitnessTest::hasWitness);
    }

    private Witnesses.Verdict hear(long witness, @Nullable String givenBy) {
        return desk.await(desk.nextNode().hearWitness(witness, givenBy));
    }

    /** Gives the time of the last tick before the stop. */
    private long stopAll() {
        for (Host host : desk.fleet.hosts()) {
            host.hold();
            host.machine().kill();
        }
        desk.world.runFor(STOP_MS);
        desk.fleet.hosts().forEach(Host::release);
        desk.world.runFor(15_000);
        return desk.view(0).losses().breaks().get(0).from();
    }

    private static boolean hasWitness(ResultLine line) {
        return line instanceof ResultLine.Progress progress && progress.witness() != null;
    }

    private static List<Notice> lossesIn(List<ResultLine> lines, String query) {
        return Desk.noticesIn(lines, query).stream()
                .filter(told -> told.cause() == Notice.Cause.LOST)
                .toList();
    }
}
