package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Member;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.FakeDisk;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataLossTest {
    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void statusNamesResultsThatEveryReplicaHasLost() {
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(25_000);
        assertThat(scene.await(scene.node(0).status()).problems()).isEmpty();
        for (Host host : scene.fleet.hosts()) {
            host.machine().kill();
            host.machine().disk().deleteAll("results/");
        }
        scene.world.runFor(15_000);

        assertThat(scene.await(scene.node(0).status()).problems())
                .isNotEmpty()
                .allMatch(problem -> problem.contains("Every replica of shard"));
    }

    @Test
    void resultsStopAtABatchWhoseEveryCopyIsGoneUntilTheLossIsAccepted() {
        scene.await(scene.ingest(0, 1, 1));
        // Past the next checkpoint, so that only the second record has to be computed again.
        scene.world.runFor(11_000);
        Ack lost = scene.await(scene.ingest(0, 2, 1));
        scene.world.runFor(100);
        killAllAndDeleteBatches();
        scene.world.runFor(2000);

        scene.subscribe(1);
        scene.world.runFor(10_000);

        assertThat(scene.results()).containsExactly(1L);
        assertThat(scene.lines)
                .filteredOn(ResultLine.Progress.class::isInstance)
                .allMatch(line -> ((ResultLine.Progress) line).time() <= lost.acceptedAt());
        assertThat(scene.lines).last().isInstanceOfSatisfying(ResultLine.Failed.class, failed -> {
            assertThat(failed.error().code()).isEqualTo(ErrorCode.DATA_LOST);
            assertThat(failed.error()).hasMessageContaining("every copy");
        });
        assertThat(scene.await(scene.node(0).status()).problems())
                .anyMatch(problem -> problem.contains("results have stopped") && problem.contains("accept-loss"));

        scene.await(scene.node(2).acceptLoss());
        scene.world.runFor(3000);
        scene.await(scene.ingest(0, 3, 1));
        scene.lines.clear();
        scene.subscribe(1);
        scene.world.runFor(1000);

        assertThat(scene.results()).containsExactly(1L, 3L);
        assertThat(scene.await(scene.node(0).status()).ready()).isTrue();
    }

    @Test
    void aConsentDoesNotCoverALossThatComesBeforeTheNextCheckpoint() {
        scene.world.runFor(11_000);
        scene.await(scene.ingest(0, 1, 1));
        scene.await(scene.node(2).acceptLoss());
        scene.world.runFor(100);
        killAllAndDeleteBatches();
        scene.world.runFor(12_000);

        assertThat(scene.await(scene.node(0).status()).problems())
                .as("the later loss awaits consent")
                .anyMatch(problem -> problem.contains("results have stopped") && problem.contains("accept-loss"));
        scene.await(scene.node(2).acceptLoss());
        scene.awaitReady();
    }

    @Test
    void norALaterLossOfEveryCheckpoint() {
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(21_000);
        scene.await(scene.node(2).acceptLoss());
        scene.world.runFor(100);
        for (Host host : scene.fleet.hosts()) {
            host.machine().kill();
            host.machine().disk().deleteAll("checkpoints/");
        }
        scene.world.runFor(12_000);

        assertThat(scene.await(scene.node(0).status()).problems())
                .anyMatch(problem -> problem.contains("every copy of the windows") && problem.contains("accept-loss"));
        scene.await(scene.node(2).acceptLoss());
        scene.awaitReady();
    }

    /** The nodes may not all have been admitted when it is given. */
    @Test
    void butItCoversALossJustBeforeIt() {
        for (int waitMs = 0; waitMs <= 400; waitMs += 50) {
            Scene early = new Scene(3, "SELECT id FROM s");
            early.world.runFor(11_000);
            early.await(early.ingest(0, 1, 1));
            for (Host host : early.fleet.hosts()) {
                host.machine().kill();
                host.machine().disk().deleteAll("batches/");
            }
            Host last = early.fleet.hosts().get(0);
            last.hold();
            early.world.runFor(5000);
            early.world.network().setSlowLinks((from, to) -> from.equals(last.address()), 300);
            last.release();
            assertThat(early.world.runUntil(() -> last.node() != null, 5000)).isTrue();
            early.world.runFor(waitMs);

            early.await(early.node(2).acceptLoss());

            early.world.network().setSlowLinks((from, to) -> false, 0);
            early.awaitReady();
        }
    }

    @Test
    void theWindowsThatAnAcceptedLossMayHaveTouchedAreMarked() {
        // On measured time, the outage itself marks nothing.
        scene.sql(0, """
                CREATE STREAM m (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '40' SECOND) WITH (max_ahead = '2 seconds');
                CREATE QUERY counts AS SELECT COUNT(*) AS n FROM TUMBLE(m, ts, INTERVAL '1' SECOND) GROUP BY window_end""");
        scene.world.runFor(11_000);
        long lostAt = scene.await(scene.ingest(0, 1, 1)).acceptedAt();
        sendStamp(lostAt);
        loseAllBatchesAndGoOn();
        sendStamp(lostAt);
        sendStamp(lostAt + 5000);
        // The mark must outlast a checkpoint and a restart.
        scene.world.runFor(11_000);
        scene.fleet.hosts().forEach(host -> host.machine().kill());
        scene.world.runFor(25_000);
        scene.subscribe(1, "counts");
        scene.world.runFor(1000);

        assertThat(scene.results()).containsExactly(1L, 1L);
        assertThat(scene.lines)
                .filteredOn(ResultLine.Window.class::isInstance)
                .extracting(line -> ((ResultLine.Window) line).gap())
                .containsExactly(true, false);
    }

    @Test
    void whatGaveNothingForLackOfLostRecordsSaysSoOnEveryReplica() {
        scene.sql(0, """
        CREATE STREAM other (id INT);
        CREATE QUERY bystander AS SELECT id FROM other;
        CREATE ALARM high ON s PER id RAISE WHEN id > 0;
        CREATE QUERY counts AS SELECT COUNT(*) AS n
        FROM HOP(s, accepted_at, INTERVAL '10' SECOND, INTERVAL '40' SECOND) GROUP BY window_end""");
        scene.world.runFor(11_000);
        long lostAt = scene.await(scene.ingest(0, 1, 1)).acceptedAt();
        loseAllBatchesAndGoOn();
        scene.sql(
                0,
                "CREATE QUERY later AS SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '20' SECOND) GROUP BY window_end");
        // The last windows close after a checkpoint and a restart.
        scene.world.runFor(11_000);
        scene.fleet.hosts().forEach(host -> host.machine().kill());
        scene.world.runFor(20_000);

        long firstEnd = lostAt - lostAt % 10_000 + 10_000;
        for (int node = 0; node < 3; node++) {
            assertThat(linesOf("q", node)).containsExactly(lost(lostAt, lostAt + 1));
            assertThat(linesOf("high", node)).containsExactly(lost(lostAt, lostAt + 1));
            assertThat(linesOf("counts", node))
                    .isEqualTo(IntStream.range(0, 4)
                            .mapToObj(slide -> firstEnd + slide * 10_000L)
                            .map(end -> lost(end - 40_000, end))
                            .toList());
            assertThat(linesOf("bystander", node)).isEmpty();
            assertThat(linesOf("later", node)).isEmpty();
        }
    }

    @Test
    void aLossIsToldThroughEveryLayerOfQueries() {
        scene.sql(0, """
                CREATE QUERY counts AS SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '10' SECOND) GROUP BY window_end;
                CREATE QUERY totals AS SELECT SUM(n) AS n FROM TUMBLE((SELECT n FROM counts), window_end, INTERVAL '20' SECOND) GROUP BY window_end""");
        scene.world.runFor(11_000);
        long lostAt = scene.await(scene.ingest(0, 1, 1)).acceptedAt();
        loseAllBatchesAndGoOn();
        scene.world.runFor(17_000);
        scene.await(scene.ingest(0, 2, 1));
        scene.world.runFor(20_000);

        long start = lostAt - lostAt % 20_000;
        assertThat(linesOf("totals", 1))
                .containsExactly(lost(start, start + 20_000), "whole until " + (start + 60_000));
    }

    @Test
    void aWatermarkThatJumpsTellsOfEachRunOfEmptyWindowsOnce() {
        scene.sql(0, """
        CREATE STREAM m (ts TIMESTAMP, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);
        CREATE QUERY counts AS SELECT COUNT(*) AS n FROM TUMBLE(m, ts, INTERVAL '1' SECOND) GROUP BY window_end""");
        long start = 1_600_000_000_000L;
        sendStamp(start);
        scene.world.runFor(11_000);
        sendStamp(start + 500);
        loseAllBatchesAndGoOn();
        sendStamp(start + 30_000);
        scene.world.runFor(1000);

        assertThat(linesOf("counts", 1))
                .containsSubsequence("gap until " + (start + 1000), lost(start + 1000, start + 29_000))
                .hasSizeLessThan(5);
    }

    private static String lost(long from, long to) {
        return "lost from " + from + " to " + to;
    }

    private List<String> linesOf(String query, int node) {
        scene.lines.clear();
        scene.subscribe(node, query);
        scene.world.runFor(500);
        List<String> told = new ArrayList<>();
        for (ResultLine line : scene.lines) {
            if (line instanceof ResultLine.Lost lost) {
                told.add(lost(lost.from(), lost.to()));
            } else if (line instanceof ResultLine.Window window) {
                told.add((window.gap() ? "gap" : "whole") + " until " + window.end());
            }
        }
        return told;
    }

    private void loseAllBatchesAndGoOn() {
        scene.world.runFor(100);
        killAllAndDeleteBatches();
        scene.world.runFor(10_000);
        scene.await(scene.node(2).acceptLoss());
        scene.world.runFor(3000);
    }

    private void sendStamp(long stamp) {
        Bytes body = Bytes.of(("ts\n" + stamp).getBytes(StandardCharsets.UTF_8));
        scene.await(scene.node(0).ingest("m", RecordFormat.CSV, body, null));
    }

    private void killAllAndDeleteBatches() {
        for (Host host : scene.fleet.hosts()) {
            host.machine().kill();
            host.machine().disk().deleteAll("batches/");
        }
    }

    @Test
    void oneFolderOfThreeRestoresAClusterOnceTheLossIsAccepted() {
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(1000);
        scene.fleet.hosts().forEach(host -> host.machine().kill());
        scene.machine(0).disk().wipe();
        scene.machine(1).disk().wipe();
        scene.world.runFor(5000);

        assertThatThrownBy(() -> scene.await(scene.node(0).status()))
                .hasMessageContaining("[n0:7000, n1:7000] have lost their logs");
        assertThatThrownBy(() -> scene.await(scene.ingest(2, 2, 1))).hasCauseInstanceOf(MillraceException.class);

        scene.await(scene.node(0).acceptLoss());
        scene.world.runFor(5000);
        assertThat(scene.await(scene.ingest(0, 3, 1)).firstOffset()).isEqualTo(1);
        scene.subscribe(1);
        scene.world.runFor(1000);
        assertThat(scene.results()).containsExactly(1L, 3L);
    }

    @Test
    void whatTheVotersMayHaveForgottenIsToldOnceToEveryQuery() {
        scene.sql(
                0,
                "CREATE QUERY counts AS SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end");
        scene.world.runFor(2000);
        scene.machine(0).kill();
        scene.fleet.hosts().get(0).hold();
        scene.world.runFor(1500);
        long forgottenAt = scene.await(scene.ingest(1, 1, 1)).acceptedAt();
        for (int node = 1; node < 3; node++) {
            scene.machine(node).kill();
            scene.machine(node).disk().wipe();
        }
        scene.fleet.hosts().get(0).release();
        scene.world.runFor(8000);
        scene.await(scene.node(0).acceptLoss());
        scene.world.runFor(12_000);

        for (int node = 0; node < 3; node++) {
            assertThat(linesOf("counts", node)).hasSizeBetween(1, 2);
            assertThatFirstLineIsALossAround(forgottenAt);
            assertThat(linesOf("q", node)).hasSizeBetween(1, 2);
            assertThatFirstLineIsALossAround(forgottenAt);
        }
    }

    private void assertThatFirstLineIsALossAround(long time) {
        assertThat(scene.lines)
                .filteredOn(line -> !(line instanceof ResultLine.Progress || line instanceof ResultLine.StreamNotice))
                .first()
                .isInstanceOfSatisfying(
                        ResultLine.Lost.class, lost -> assertThat(time).isBetween(lost.from(), lost.to() - 1));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 20_000})
    void aNodeThatHasTicksWhichOldDisksMadeTheVotersForgetStops(long awayMs) {
        Scene six = new Scene(6, "SELECT id FROM s");
        List<Host> voters = six.fleet.hosts().subList(0, 5);
        Host witness = six.fleet.hosts().get(5);
        List<FakeDisk.Image> old =
                voters.stream().map(host -> host.machine().disk().copy()).toList();
        six.await(six.ingest(0, 1, 1));
        six.world.runFor(3000);

        witness.hold();
        six.fleet.hosts().forEach(host -> host.machine().kill());
        IntStream.range(0, 5).forEach(voter -> six.machine(voter).disk().restore(old.get(voter)));
        six.world.runFor(awayMs);
        witness.release();

        assertThatThrownBy(() -> six.world.runFor(5000))
                .hasMessageContaining("n5:7000")
                .hasMessageContaining("the voters have lost its end");
    }

    @Test
    void resultsThatRotUnreadAreMendedBeforeTheOtherCopiesAreLost() {
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(11_000);
        FakeDisk disk = scene.machine(0).disk();
        disk.paths().stream().filter(path -> path.endsWith(".segment")).forEach(disk::corruptFile);
        scene.world.runFor(25_000);

        for (int node = 1; node < 3; node++) {
            scene.machine(node).kill();
            scene.machine(node).disk().deleteAll("results/");
        }
        scene.world.runFor(5_000);
        scene.subscribe(0);
        scene.world.runFor(1_000);

        assertThat(scene.results()).containsExactly(1L);
    }

    @Test
    void aRunningNodeCannotBeDeclaredLost() {
        for (String address : List.of("n0:7000", "n1:7000")) {
            assertThatThrownBy(() -> scene.await(scene.node(0).setStanding(address, Member.Standing.LOST)))
                    .hasMessageContaining(address + " is running");
        }
        assertThat(scene.await(scene.node(0).status()).ready()).isTrue();
    }
}
