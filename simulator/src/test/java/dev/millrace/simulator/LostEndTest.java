package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Ack;
import dev.millrace.records.Name;
import dev.millrace.records.Notice;
import dev.millrace.records.ResultValues;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.FakeDisk;
import dev.millrace.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Most voters lose their disks, and the cluster goes on from the log of the last one. */
class LostEndTest {
    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void aSurvivorWhoseRaftLogWasBehindGoesOnWithOneHistory() {
        scene.sql(
                0,
                "CREATE QUERY n AS SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end");
        scene.world.runFor(11_000);
        Host survivor = voters().stream()
                .filter(host -> !host.address().equals(status().leader()))
                .findFirst()
                .orElseThrow();
        int kept = scene.fleet.hosts().indexOf(survivor);
        survivor.machine().disk().setLatencyMicros(200_000, 10);
        List<CompletableFuture<Ack>> acks = new ArrayList<>();
        // It catches up after each sync, so the others must go at a moment when it is behind.
        ClusterView entry = ((Node) scene.node((kept + 1) % 3)).view();
        ClusterView survivors = ((Node) scene.node(kept)).view();
        for (int id = 0; id < 60 || (entry.nextOffset(0) - survivors.nextOffset(0) < 5 && id < 200); id++) {
            acks.add(scene.ingest((kept + 1) % 3, id, 1));
            scene.world.runFor(10);
        }
        voters().stream().filter(host -> !host.equals(survivor)).forEach(LostEndTest::loseDisk);
        survivor.machine().disk().setLatencyMicros(1000, 10);
        acceptLossThrough(kept);

        long inLog = scene.await(scene.ingest(kept, -1, 1)).firstOffset();
        scene.world.runFor(2000);

        assertThat(inLog)
                .isLessThan(acks.stream()
                        .filter(ack -> ack.isDone() && !ack.isCompletedExceptionally())
                        .count());
        for (int node = 0; node < 3; node++) {
            scene.lines.clear();
            scene.subscribe(node);
            scene.world.runFor(500);
            assertThat(scene.windows().flatMap(LostEndTest::idsOf))
                    .allMatch(id -> id < inLog)
                    .endsWith(-1L);
            assertThat(scene.lines).anyMatch(ResultLine.Lost.class::isInstance);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 10_000})
    void aNodeThatFollowedTheLostEndStopsBeforeItMisleadsAnyone(long lostMs) {
        scene.sql(0, "CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT); INSERT INTO t VALUES (7, 1)");
        Host witness = scene.fleet.addHost();
        scene.awaitReady();
        List<Host> voters = voters();
        assertThat(voters).doesNotContain(witness);
        Host survivor = voters.get(0);
        survivor.hold();
        survivor.machine().kill();
        scene.world.runFor(1000);
        scene.sql(3, "CREATE QUERY lost AS SELECT id * 1000 AS id FROM s; UPDATE t SET v = 1000 WHERE id = 7");
        scene.await(scene.ingest(3, 5, 1));
        scene.world.runFor(lostMs);
        voters.subList(1, 3).forEach(LostEndTest::loseDisk);
        survivor.release();
        witness.hold();

        assertThatThrownBy(() -> acceptLossThrough(0))
                .hasMessageContaining(witness.address())
                .hasMessageContaining("the voters have lost its end");

        witness.machine().kill();
        witness.release();
        acceptLossThrough(0);
        scene.sql(0, "CREATE QUERY fresh AS SELECT s.id * t.v AS x FROM s JOIN t ON s.id = t.id");
        scene.await(scene.ingest(3, 7, 1));
        scene.subscribe(3, "fresh");
        scene.world.runFor(1000);
        assertThat(scene.results()).containsExactly(7L);
        // Its disk now has both logs, and must still be told apart after another start.
        witness.machine().kill();
        scene.world.runFor(1000);
        scene.awaitReady();
        StreamInfo stream = scene.await(scene.node(3).stream("s"));
        assertThat(scene.await(scene.node(3).read(stream, 0)).batches()).hasSize(1);
        assertThat(scene.rows(3, "SHOW QUERIES")).extracting(row -> row.get(0)).doesNotContain("lost");
    }

    @Test
    void aSurvivorThatHadOnlyTheTreeGoesOnAfterARestart() {
        scene.world.runFor(11_000);
        String leader = status().leader();
        int kept = scene.machine(0).address().equals(leader) ? 1 : 0;
        scene.await(scene.ingest(kept, 1, 1));
        scene.world.runFor(200);
        scene.world
                .network()
                .partition(List.of(leader), List.of(scene.machine(kept).address()));
        scene.world.runFor(2000);
        scene.await(scene.ingest(2, 2, 1));
        scene.world.runFor(2000);
        Host survivor = scene.fleet.hosts().get(kept);
        assertThat(((Node) scene.node(kept)).view().nextOffset(0)).isEqualTo(2);
        scene.fleet.hosts().stream().filter(host -> !host.equals(survivor)).forEach(LostEndTest::loseDisk);
        survivor.machine().kill();
        scene.world.network().heal();

        acceptLossThrough(kept);

        scene.sql(kept, "CREATE QUERY fresh AS SELECT id FROM s");
        assertThat(scene.await(scene.ingest(kept, 3, 1)).firstOffset()).isOne();
        scene.subscribe(kept, "fresh");
        scene.world.runFor(1000);
        assertThat(scene.results()).containsExactly(3L);
        // Its checkpoint was of the lost end, so the older query says that it has lost its windows.
        scene.lines.clear();
        scene.subscribe(kept);
        scene.world.runFor(1000);
        assertThat(scene.results()).containsExactly(1L);
        assertThat(scene.lines).anyMatch(ResultLine.Failed.class::isInstance);
    }

    @Test
    void aVoterThatMakesAnotherTickStopsBeforeItsViewHasIt() {
        Host follower = voters().stream()
                .filter(host -> !host.address().equals(status().leader()))
                .findFirst()
                .orElseThrow();
        Node node = (Node) Objects.requireNonNull(follower.node());
        // Its state slips, and it alone refuses the next statement.
        node.observeSequencer((command, tick, after) -> after.view().apply(new Change.StreamDropped(0)));
        scene.world.runFor(200);

        assertThatThrownBy(() -> {
                    scene.sql(0, "CREATE QUERY r AS SELECT id FROM s");
                    scene.world.runFor(1000);
                })
                .hasMessageContaining(follower.address())
                .hasMessageContaining("made another tick");

        Node leader = (Node) scene.node(scene.fleet.hosts().indexOf(follower) == 0 ? 1 : 0);
        long createdAt =
                leader.view().catalog().lives(Name.unquoted("r")).get(0).startsAt();
        assertThat(node.view().time() < createdAt
                        || !node.view().catalog().lives(Name.unquoted("r")).isEmpty())
                .isTrue();
    }

    @Test
    void everyWindowOnMeasuredTimeThatTheLostEndCouldHaveFilledIsToldAsLostInFewLines() {
        scene.sql(0, """
                CREATE STREAM m (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND) WITH (max_ahead = '2 seconds');
                CREATE QUERY counts AS SELECT COUNT(*) AS n FROM TUMBLE(m, ts, INTERVAL '1' SECOND) GROUP BY window_end;
                CREATE QUERY reader AS SELECT n FROM counts WHERE n > 0""");
        scene.world.runFor(3000);
        Host survivor = scene.fleet.hosts().get(0);
        survivor.hold();
        survivor.machine().kill();
        long from = scene.world.wallMs();
        scene.world.runFor(40_000);
        long to = scene.world.wallMs();
        scene.fleet.hosts().subList(1, 3).forEach(LostEndTest::loseDisk);
        survivor.release();
        acceptLossThrough(0);
        scene.world.runFor(6000);

        for (String query : List.of("counts", "reader")) {
            scene.lines.clear();
            scene.subscribe(1, query);
            scene.world.runFor(500);
            List<ResultLine.Lost> told = scene.lines.stream()
                    .filter(ResultLine.Lost.class::isInstance)
                    .map(ResultLine.Lost.class::cast)
                    .toList();
            assertThat(told).hasSizeLessThan(12);
            assertThat(LongStream.range(from / 1000, to / 1000 + 2).map(second -> second * 1000 + 999))
                    .allMatch(stamp -> told.stream().anyMatch(lost -> lost.from() <= stamp && stamp < lost.to()));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoterThatHeardOfLaterCommitsBlocksAnElectionAmongOldDisks(boolean witnessRestarts) {
        Host down = scene.fleet.hosts().get(0);
        down.hold();
        down.machine().kill();
        scene.world.runFor(1500);
        FakeDisk.Image old = scene.machine(2).disk().copy();
        scene.await(scene.ingest(2, 1, 1));
        scene.world.runFor(1000);
        loseDisk(scene.fleet.hosts().get(1));
        scene.world.runFor(3000);
        scene.machine(2).kill();
        scene.machine(2).disk().restore(old);
        if (witnessRestarts) {
            scene.machine(1).kill();
        }
        down.release();
        scene.world.runFor(5000);

        assertThatThrownBy(this::status).hasMessageContaining("committed further than any voter now has it");

        acceptLossThrough(0);
        scene.subscribe(0);
        scene.world.runFor(500);
        assertThat(scene.lines).anyMatch(ResultLine.Lost.class::isInstance);
    }

    private enum Interruption {
        PAUSE,
        RESTART,
        RESTART_ALL
    }

    @ParameterizedTest
    @EnumSource(Interruption.class)
    void anAcceptedLossIsToldThoughItsLeaderGoesBeforeItsFirstTick(Interruption interruption) {
        Scene rehearsal = new Scene(3, "SELECT id FROM s");
        beginToAcceptALoss(rehearsal);
        long ledAtMs = rehearsal.world.nowMs();
        while (!rehearsal.await(((Node) rehearsal.node(0)).vitals()).isLeader() && ledAtMs < 60_000) {
            rehearsal.world.runFor(1);
            ledAtMs = rehearsal.world.nowMs();
        }
        long acceptedAt = beginToAcceptALoss(scene);
        // The others have its whole log, and their word of that is on its way.
        scene.world.runFor(ledAtMs - 10 - scene.world.nowMs());
        switch (interruption) {
            case PAUSE -> {
                scene.machine(0).pause();
                scene.world.after(2000, scene.machine(0)::resume);
            }
            case RESTART -> scene.machine(0).kill();
            case RESTART_ALL ->
                scene.fleet.hosts().forEach(host -> host.machine().kill());
        }
        scene.world.runFor(3000);
        scene.awaitReady();
        long readyAt = scene.world.wallMs();
        scene.fleet.hosts().forEach(host -> host.machine().kill());
        scene.world.runFor(3000);
        scene.awaitReady();

        scene.subscribe(1);
        scene.world.runFor(500);
        assertThat(scene.lines.stream()
                        .filter(ResultLine.Lost.class::isInstance)
                        .map(ResultLine.Lost.class::cast))
                .anyMatch(lost -> lost.from() <= acceptedAt && acceptedAt < lost.to())
                .allMatch(lost -> lost.to() < readyAt);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false"})
    void aRestoredFolderBlocksAnElectionBesideAnotherBadDisk(boolean otherIsEmpty, boolean restartsAgain) {
        Host down = scene.fleet.hosts().get(0);
        down.hold();
        down.machine().kill();
        scene.world.runFor(1500);
        FakeDisk.Image otherOld = scene.machine(1).disk().copy();
        FakeDisk.Image old = scene.machine(2).disk().copy();
        scene.await(scene.ingest(2, 1, 1));
        if (otherIsEmpty) {
            loseDisk(scene.fleet.hosts().get(1));
        } else {
            restoreFolder(1, otherOld);
        }
        restoreFolder(2, old);
        down.release();
        scene.world.runFor(5000);
        if (restartsAgain) {
            scene.fleet.hosts().forEach(host -> host.machine().kill());
            scene.world.runFor(5000);
        }

        assertThatThrownBy(this::status)
                .hasMessageContaining("[n1:7000, n2:7000] have lost their logs or been restored")
                .hasMessageContainingAll("chown", "fsGroupChangePolicy: OnRootMismatch");

        acceptLossThrough(0);
        scene.subscribe(0);
        scene.world.runFor(500);
        assertThat(scene.lines).anyMatch(ResultLine.Lost.class::isInstance);
    }

    /** A lost disk comes later, when the copies must count in full again. Only the two outages are in doubt. */
    @ParameterizedTest
    @CsvSource({"1, 0", "3, 0", "2, 1"})
    void oneRestoredFolderNeedsNoOperatorAndNorDoAllTogether(int restored, int emptied) {
        scene.await(scene.ingest(2, 1, 1));
        scene.world.runFor(1000);
        long stoppedAt = scene.world.wallMs();
        scene.fleet.hosts().forEach(host -> host.machine().kill());
        IntStream.range(0, restored)
                .forEach(node -> restoreFolder(node, scene.machine(node).disk().copy()));
        IntStream.range(3 - emptied, 3)
                .forEach(node -> scene.machine(node).disk().wipe());
        scene.world.runFor(3000);
        scene.awaitReady();
        long between = scene.await(scene.ingest(2, 2, 1)).acceptedAt();
        scene.fleet.hosts().forEach(host -> host.machine().cutPower());
        scene.machine(1).disk().wipe();
        scene.world.runFor(3000);
        scene.awaitReady();
        long after = scene.await(scene.ingest(2, 3, 1)).acceptedAt();

        scene.subscribe(0);
        scene.world.runFor(500);
        assertThat(scene.results()).containsExactly(1L, 2L, 3L);
        assertThat(status().stoppedQueries()).isEmpty();
        assertThat(losses())
                .anyMatch(lost -> lost.to() <= between)
                .anyMatch(lost -> lost.from() > between)
                .allMatch(lost -> lost.from() > stoppedAt - 200 && lost.to() <= after)
                .noneMatch(lost -> lost.from() <= between && between < lost.to());
    }

    private enum OneFault {
        EMPTY_DISK,
        RESTORED_FOLDER,
        POWER_CUT
    }

    @ParameterizedTest
    @EnumSource(OneFault.class)
    void oneFaultTellsOfNoLoss(OneFault fault) {
        for (int node = 0; node < 3; node++) {
            scene.await(scene.ingest(2, node, 1));
            switch (fault) {
                case EMPTY_DISK -> loseDisk(scene.fleet.hosts().get(node));
                case RESTORED_FOLDER ->
                    restoreFolder(node, scene.machine(node).disk().copy());
                case POWER_CUT ->
                    scene.fleet.hosts().forEach(host -> host.machine().cutPower());
            }
            scene.world.runFor(3000);
            scene.awaitReady();
        }
        scene.subscribe(0);
        scene.world.runFor(500);

        assertThat(scene.results()).containsExactly(0L, 1L, 2L);
        assertThat(losses()).isEmpty();
    }

    @Test
    @KnownBug(value = "L9", shows = "but was: [Lost[")
    void norDoesALostDiskInAPowerCut() {
        scene.await(scene.ingest(2, 1, 1));
        scene.fleet.hosts().forEach(host -> host.machine().cutPower());
        scene.machine(0).disk().wipe();
        scene.world.runFor(3000);
        scene.awaitReady();
        scene.subscribe(0);
        scene.world.runFor(500);

        assertThat(scene.results()).containsExactly(1L);
        assertThat(losses()).isEmpty();
    }

    @Test
    void aSubscriberWhoResumesAfterARestoreIsToldOfTheLoss() {
        List<FakeDisk.Image> backup = backUp(3);
        long cursor = scene.await(scene.ingest(0, 1, 1)).acceptedAt() + 1;
        scene.world.runFor(1000);
        restore(backup);

        scene.subscribe(0, "q", cursor);
        scene.world.runFor(500);

        assertThat(losses()).anyMatch(lost -> lost.from() < cursor && cursor < lost.to());
    }

    /** After the wait, the watermark of {@code m} is no longer held. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "0    | ALARM newer ON s PER id RAISE WHEN id > 0",
                "0    | QUERY newer AS SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '1 s') GROUP BY window_end",
                "0    | QUERY newer AS SELECT COUNT(*) FROM TUMBLE(q, window_end, INTERVAL '1 s') GROUP BY window_end",
                "0    | QUERY newer AS SELECT COUNT(*) FROM TUMBLE(m, ts, INTERVAL '1 s') GROUP BY window_end",
                "9000 | QUERY newer AS SELECT COUNT(*) FROM SESSION(m, ts, INTERVAL '100 ms') GROUP BY window_end",
                "9000 | QUERY newer AS SELECT COUNT(*) FROM TUMBLE(m, ts, INTERVAL '1 s') GROUP BY window_end",
                "0    | QUERY newer AS SELECT COUNT(*) FROM TUMBLE(d, ts, INTERVAL '1 s') GROUP BY window_end"
            })
    void soIsOneWhoseQueryWasNewerThanTheBackup(long waitMs, String definition) {
        scene.sql(0, """
                CREATE STREAM m (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '20' SECOND);
                CREATE STREAM d (ts TIMESTAMP, WATERMARK FOR ts AS ts - INTERVAL '2' SECOND)""");
        List<FakeDisk.Image> backup = backUp(3);
        scene.sql(0, "CREATE " + definition);
        long cursor = scene.world.wallMs() / 1000 * 1000 + 1000 - (definition.contains("(m,") ? 20_000 : 0);
        scene.world.runFor(5000);
        IntStream.range(0, 3).forEach(node -> restoreFolder(node, backup.get(node)));
        scene.awaitReady();
        scene.world.runFor(waitMs);
        scene.sql(0, "CREATE " + definition);

        Subscription fromStart = scene.subscribe(0, "newer", 0);
        scene.world.runFor(500);
        fromStart.cancel();
        scene.world.runFor(1);
        assertThat(losses()).noneMatch(lost -> lost.from() < cursor);
        scene.lines.clear();
        scene.subscribe(1, "newer", cursor);
        scene.world.runFor(500);

        assertThat(losses())
                .filteredOn(lost -> lost.from() < cursor && cursor < lost.to())
                .hasSize(1);
        assertThat(scene.lines.subList(0, scene.lines.indexOf(losses().get(0))))
                .filteredOn(line -> !(line instanceof ResultLine.StreamNotice))
                .allMatch(line -> line instanceof ResultLine.Progress progress
                        && progress.time() <= cursor
                        && progress.ahead().stream().allMatch(ahead -> Objects.equals(ahead.after(), cursor)));
    }

    @Test
    void andOnceNewDataHasPassedItsCursor() {
        String create = "CREATE ALARM newer ON TUMBLE(d, ts, INTERVAL '1 s') RAISE WHEN COUNT(*) > 1";
        scene.sql(0, "CREATE STREAM d (ts TIMESTAMP, WATERMARK FOR ts AS ts)");
        List<FakeDisk.Image> backup = backUp(3);
        scene.sql(0, create);
        long lostLife = lifeOf("newer");
        long cursor = scene.world.wallMs() / 1000 * 1000 + 1000;
        scene.world.runFor(3000);
        restore(backup);
        scene.sql(0, create);
        for (int second = 0; second < 5; second++) {
            Bytes row = Bytes.of(("ts\n" + scene.world.wallMs() + "\n").getBytes(StandardCharsets.UTF_8));
            scene.await(scene.node(0).ingest("d", RecordFormat.CSV, row, null));
            scene.world.runFor(1000);
        }

        Cursor bare = new Cursor("newer", cursor);
        for (Cursor doubted : List.of(bare, bare.withLife(lostLife))) {
            assertThat(lostNoticesFor(doubted)).singleElement().matches(notice -> notice.covers(cursor - 1));
        }
        assertThat(lostNoticesFor(bare.withLife(lifeOf("newer")))).isEmpty();
        assertThat(lostNoticesFor(new Cursor("newer", 0L))).isEmpty();
    }

    /** The cursor is a stamp from long before the lost end, and the new query begins past it. */
    @Test
    void soIsACursorOfHistoryWhoseLifeTheLogNeverHad() {
        String create = "CREATE QUERY newer AS SELECT COUNT(*) FROM TUMBLE(d, ts, INTERVAL '1 s') GROUP BY window_end";
        scene.sql(0, "CREATE STREAM d (ts TIMESTAMP, WATERMARK FOR ts AS ts)");
        List<FakeDisk.Image> backup = backUp(3);
        scene.sql(0, create);
        Cursor cursor = new Cursor("newer", 1_000_000_000_000L).withLife(lifeOf("newer"));
        restore(backup);
        Bytes row = Bytes.of("ts\n1000000060000\n".getBytes(StandardCharsets.UTF_8));
        scene.await(scene.node(0).ingest("d", RecordFormat.CSV, row, null));
        scene.sql(0, create);

        assertThat(lostNoticesFor(cursor)).singleElement().matches(notice -> notice.covers(1_000_000_030_000L));
    }

    private long lifeOf(String query) {
        return ((Node) scene.node(0)).view().catalog().findLives(query).get(0).startsAt();
    }

    private List<Notice> lostNoticesFor(Cursor cursor) {
        List<Notice> notices = new ArrayList<>();
        scene.await(scene.node(1).subscribe(List.of(cursor), (lines, sent) -> {
                    lines.forEach(line -> line.noticeFor(cursor.name()).ifPresent(notices::add));
                    sent.run();
                }))
                .start();
        scene.world.runFor(500);
        return notices.stream()
                .filter(notice -> notice.cause() == Notice.Cause.LOST)
                .toList();
    }

    /** Its own windows then lie in the lost stretch, so a cursor does not show which history it is from. One of them has a row. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "QUERY newer AS SELECT COUNT(*) FROM TUMBLE(m, ts, INTERVAL '1 s') GROUP BY window_end",
                "QUERY newer AS SELECT COUNT(*) FROM SESSION(m, ts, INTERVAL '100 ms') GROUP BY window_end",
                "QUERY newer AS SELECT COUNT(*) FROM SESSION(m, ts, INTERVAL '100 ms') WHERE ts IS NULL GROUP BY window_end",
                "QUERY newer AS SELECT COUNT(*) FROM TUMBLE(m, ts, INTERVAL '1 s') WHERE ts IS NULL GROUP BY window_end",
                "QUERY n AS SELECT COUNT(*) AS n FROM TUMBLE(m, ts, INTERVAL '1 s') GROUP BY window_end; CREATE ALARM newer ON n RAISE WHEN n > 0 CLEAR WHEN FALSE"
            })
    void aQueryThatBeginsInTheHoldAfterALossTellsEverySubscriberAlike(String definition) {
        scene.sql(0, "CREATE STREAM m (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND)");
        scene.sql(0, "CREATE QUERY keeps_m_in_use AS SELECT ts FROM m");
        List<FakeDisk.Image> backup = backUp(3);
        long cursor = scene.world.wallMs() / 1000 * 1000 + 1000;
        scene.world.runFor(8000);
        IntStream.range(0, 3).forEach(node -> restoreFolder(node, backup.get(node)));
        scene.awaitReady();
        scene.sql(0, "CREATE " + definition);
        Bytes row = Bytes.of(("ts\n" + (cursor + 2500) + "\n").getBytes(StandardCharsets.UTF_8));
        scene.await(scene.node(0).ingest("m", RecordFormat.CSV, row, null));
        scene.world.runFor(9000);

        scene.subscribe(0, "newer", 0);
        scene.world.runFor(500);
        List<ResultLine.Lost> all = losses();

        assertThat(all).anyMatch(lost -> lost.from() <= cursor && cursor < lost.to());
        assertThat(scene.windows()).hasSize(definition.contains("WHERE") ? 0 : 1);
        for (long after : LongStream.concat(
                        LongStream.of(cursor), scene.windows().mapToLong(ResultLine.Window::end))
                .toArray()) {
            scene.lines.clear();
            scene.subscribe(0, "newer", after);
            scene.world.runFor(500);
            assertThat(losses())
                    .map(ResultLine.Lost::to)
                    .isEqualTo(all.stream()
                            .map(ResultLine.Lost::to)
                            .filter(to -> to > after)
                            .toList());
        }
    }

    /** With a restart, the later queries' windows come from a checkpoint. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyIsMarkedOnlyForTheQueriesThatCouldHaveHadTheLostRecords(boolean restarts) {
        scene.sql(0, "CREATE STREAM h (ts TIMESTAMP, kw INT, WATERMARK FOR ts AS ts)");
        createOverHistory("before");
        restore(backUp(3));
        createOverHistory("later");
        if (restarts) {
            scene.world.runFor(25_000);
            scene.fleet.hosts().forEach(host -> host.machine().kill());
            scene.world.runFor(3000);
            scene.awaitReady();
            scene.world.runFor(10_000);
        }
        String csv = IntStream.rangeClosed(0, 4)
                .mapToObj(hour -> (400_000L + hour) * 3_600_000 + "," + (hour % 2 == 0 ? 1 : 9) + "\n")
                .collect(Collectors.joining("", "ts,kw\n", ""));
        scene.await(scene.node(0).ingest("h", RecordFormat.CSV, Bytes.of(csv.getBytes(StandardCharsets.UTF_8)), null));

        assertThat(windowsOf("before")).hasSize(4).allMatch(ResultLine.Window::gap);
        assertThat(windowsOf("later")).hasSize(4).noneMatch(ResultLine.Window::gap);
        assertThat(windowsOf("later_low")).hasSize(4).noneMatch(ResultLine.Window::gap);
    }

    @Test
    void noLostLineReachesBackOverAResult() {
        assertNoLostLineCoversAResultOf("TUMBLE(s, accepted_at, INTERVAL '2' SECOND)");
    }

    @Test
    void norWhereWindowsShareTheirStart() {
        assertNoLostLineCoversAResultOf("CUMULATE(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '2' SECOND)");
    }

    @Test
    void aReaderTellsOfEachWindowThatALossLeftShort() {
        scene.sql(0, """
                CREATE QUERY n AS SELECT COUNT(*) AS n FROM HOP(s, accepted_at, INTERVAL '1 s', INTERVAL '30 s') GROUP BY window_end;
                CREATE QUERY many AS SELECT n FROM n WHERE n > 1""");
        long keptAt = scene.await(scene.ingest(0, 1, 1)).acceptedAt();
        List<FakeDisk.Image> backup = backUp(3);
        scene.await(scene.ingest(0, 2, 1));
        restore(backup);
        scene.world.runFor(30_000);

        assertThat(windowsOf("many")).isEmpty();
        long lostBefore = ((Node) scene.node(0)).view().losses().latestAt();
        assertThat(lostNoticesFor(new Cursor("many", keptAt + 20_000)))
                .singleElement()
                .matches(notice -> notice.covers(keptAt + 25_000) && notice.to() <= lostBefore + 30_000);
    }

    /** The new definition is due at the next multiple of 4 s, which comes in the outage. */
    @Test
    void aReplacementThatTakesOverInALostEndLeavesNoWindowUntold() {
        String define =
                "CREATE OR REPLACE QUERY n AS SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '%d s') GROUP BY window_end";
        scene.sql(0, define.formatted(4));
        scene.world.runFor(8100 - scene.world.wallMs() % 4000);
        long from = scene.world.wallMs() / 4000 * 4000;
        scene.sql(0, define.formatted(1));
        scene.fleet.hosts().forEach(Host::hold);
        scene.fleet.hosts().forEach(host -> host.machine().cutPower());
        scene.machine(0).disk().wipe();
        scene.world.runFor(12_000);
        scene.fleet.hosts().forEach(Host::release);
        scene.awaitReady();

        assertThat(windowsOf("n")).isEmpty();
        assertThat(losses().subList(0, 2)).map(ResultLine.Lost::from).containsExactly(from, from + 4000);
        assertThat(losses().get(0).to()).isEqualTo(from + 4000);
    }

    /** The input trails the log, and has a row in each window, so it gives no {@code lost} line to pass on. */
    @Test
    void norDoesAReaderThatIsReplacedBeforeItsInputHasPassedOne() {
        scene.sql(0, """
                CREATE STREAM m (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '10' SECOND);
                CREATE QUERY n AS SELECT COUNT(*) AS n FROM HOP(m, ts, INTERVAL '1 s', INTERVAL '60 s') GROUP BY window_end;
                CREATE QUERY many AS SELECT n FROM n WHERE n > 1""");
        scene.world.runFor(150_000);
        Bytes row = Bytes.of(("ts\n" + scene.world.wallMs() + "\n").getBytes(StandardCharsets.UTF_8));
        scene.await(scene.node(0).ingest("m", RecordFormat.CSV, row, null));
        restore(backUp(3));
        scene.sql(0, "CREATE OR REPLACE QUERY many AS SELECT n FROM n WHERE n > 2");
        scene.world.runFor(40_000);

        long lastEnd = ((Node) scene.node(0)).view().losses().latestAt() / 1000 * 1000;
        assertThat(windowsOf("many")).isEmpty();
        assertThat(losses()).anyMatch(lost -> lost.from() < lastEnd && lastEnd <= lost.to());
    }

    /** Its first window in the lost stretch has a row from before it. */
    private void assertNoLostLineCoversAResultOf(String windows) {
        scene.sql(0, "CREATE QUERY n AS SELECT COUNT(*) AS n FROM " + windows + " GROUP BY window_end");
        scene.world.runFor(4100 - scene.world.wallMs() % 2000);
        scene.await(scene.ingest(0, 1, 1));
        List<FakeDisk.Image> backup = backUp(3);
        scene.world.runFor(5000);
        restore(backup);

        long lastEnd =
                windowsOf("n").stream().mapToLong(ResultLine.Window::end).max().orElseThrow();
        assertThat(losses()).isNotEmpty().allMatch(lost -> lost.from() >= lastEnd);
    }

    private void createOverHistory(String name) {
        scene.sql(0, """
                CREATE QUERY %1$s AS SELECT SUM(kw) AS kw FROM TUMBLE(h, ts, INTERVAL '1' HOUR) GROUP BY window_end;
                CREATE ALARM %1$s_low ON TUMBLE(h, ts, INTERVAL '1' HOUR) RAISE WHEN SUM(kw) < 5""".formatted(name));
    }

    private List<ResultLine.Window> windowsOf(String query) {
        scene.subscribe(0, query);
        scene.world.runFor(2000);
        return scene.windows()
                .filter(window -> window.query().name().written().equals(query))
                .toList();
    }

    /** Files from after the backup may have been left in the folders, and must not pass for new batches. */
    @Test
    void noRestoreGivesOutTheBatchIdsOfAnAbandonedHistory() {
        List<FakeDisk.Image> backup = backUp(3);
        List<Integer> incarnations = new ArrayList<>();
        for (int history = 0; history < 3; history++) {
            ((Node) scene.node(0)).view().members().forEach(member -> incarnations.add(member.incarnation()));
            restore(backup);
        }

        assertThat(incarnations).doesNotHaveDuplicates();
    }

    /** The two nodes that joined after the backup have none. They boot with the rest after a power cut. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void votersThatWereNotRestoredCannotOverruleThoseThatWere(boolean isSecondRestore) {
        scene.await(scene.ingest(0, 1, 1));
        List<FakeDisk.Image> backup = backUp(3);
        if (isSecondRestore) {
            restore(backup);
        }
        List<Host> newer = List.of(scene.fleet.addHost(), scene.fleet.addHost());
        scene.awaitReady();
        for (int change = 0; change < 4; change++) {
            String leader = status().leader();
            voters().stream()
                    .filter(host -> host.address().equals(leader))
                    .forEach(host -> host.machine().kill());
            scene.world.runFor(5000);
            scene.awaitReady();
            scene.await(scene.ingest(0, -1, 1));
        }
        assertThat(voters()).hasSize(5);
        newer.forEach(host -> {
            host.hold();
            host.machine().kill();
        });
        restore(backup);
        scene.await(scene.ingest(0, 2, 1));

        scene.fleet.hosts().subList(0, 3).forEach(host -> host.machine().cutPower());
        newer.forEach(Host::release);
        for (int second = 0; second < 10; second++) {
            runPastStopsOf(newer);
        }
        scene.awaitReady();
        scene.subscribe(3);
        scene.world.runFor(500);

        assertThat(scene.results()).containsExactly(1L, 2L);
        assertThat(voters()).hasSize(5);
    }

    /** One that has followed an abandoned end asks to be started again. */
    private void runPastStopsOf(List<Host> hosts) {
        Throwable stop = catchThrowable(() -> scene.world.runFor(1000));
        if (stop != null) {
            assertThat(stop).hasMessageContaining("Start it again");
            assertThat(hosts)
                    .filteredOn(host -> stop.toString().contains(host.address()))
                    .singleElement()
                    .satisfies(host -> host.machine().kill());
        }
    }

    /** Stops the first nodes for a moment. */
    private List<FakeDisk.Image> backUp(int nodes) {
        scene.world.runFor(1000);
        IntStream.range(0, nodes).forEach(node -> scene.machine(node).kill());
        List<FakeDisk.Image> images = IntStream.range(0, nodes)
                .mapToObj(node -> scene.machine(node).disk().copy())
                .toList();
        scene.world.runFor(3000);
        scene.awaitReady();
        return images;
    }

    private void restore(List<FakeDisk.Image> backup) {
        IntStream.range(0, backup.size()).forEach(node -> restoreFolder(node, backup.get(node)));
        scene.world.runFor(5000);
    }

    private List<ResultLine.Lost> losses() {
        return scene.lines.stream()
                .filter(ResultLine.Lost.class::isInstance)
                .map(ResultLine.Lost.class::cast)
                .toList();
    }

    /** The disk is rolled back whole, as from a snapshot of its volume. */
    @Test
    void subscribersAreToldWhenAnOldDiskBesideALostOneLeavesNoEvidence() {
        Host down = scene.fleet.hosts().get(0);
        down.hold();
        down.machine().kill();
        scene.world.runFor(1500);
        FakeDisk.Image old = scene.machine(2).disk().copy();
        scene.await(scene.ingest(2, 1, 1));
        loseDisk(scene.fleet.hosts().get(1));
        scene.machine(2).kill();
        scene.machine(2).disk().restore(old);
        down.release();
        scene.awaitReady();

        scene.subscribe(0);
        scene.world.runFor(500);

        assertThat(scene.lines).anyMatch(line -> line instanceof ResultLine.Lost || line instanceof ResultLine.Window);
    }

    /** The others have gone on without it, and it wakes before it knows. */
    @Test
    void aLeaderThatWasFrozenDoesNotHideWhatTheOthersAccepted() {
        scene.world.runFor(2000);
        String leader = status().leader();
        Host frozen = voters().stream()
                .filter(host -> host.address().equals(leader))
                .findFirst()
                .orElseThrow();
        int kept = scene.fleet.hosts().indexOf(frozen);
        scene.world.runFor(1025 - scene.world.wallMs() % 50);
        frozen.machine().pause();
        scene.world.network().isolate(leader);
        scene.world.runFor(1500);
        long acceptedAt = scene.await(scene.ingest((kept + 1) % 3, 1, 1)).acceptedAt();
        scene.world.runFor(1000);
        scene.fleet.hosts().stream().filter(host -> !host.equals(frozen)).forEach(LostEndTest::loseDisk);
        frozen.machine().resume();
        scene.world.network().heal();
        acceptLossThrough(kept);

        scene.subscribe(kept);
        scene.world.runFor(500);

        assertThat(losses()).anyMatch(lost -> lost.from() <= acceptedAt && acceptedAt < lost.to());
    }

    /** Node 0 alone has a log, and it lacks a record. Returns when that was accepted. */
    private static long beginToAcceptALoss(Scene scene) {
        Host survivor = scene.fleet.hosts().get(0);
        survivor.hold();
        survivor.machine().kill();
        scene.world.runFor(1500);
        long acceptedAt = scene.await(scene.ingest(2, 1, 1)).acceptedAt();
        scene.fleet.hosts().subList(1, 3).forEach(LostEndTest::loseDisk);
        survivor.release();
        scene.world.runFor(5000);
        scene.world.network().setSlowLinks((from, to) -> to.equals(survivor.address()), 20);
        var unused = scene.node(0).acceptLoss();
        return acceptedAt;
    }

    private static Stream<Long> idsOf(ResultLine.Window window) {
        ByteReader rows = new ByteReader(window.rows());
        List<Long> ids = new ArrayList<>();
        while (rows.remaining() > 0) {
            ids.add((Long) ResultValues.read(rows));
        }
        return ids.stream();
    }

    private void restoreFolder(int node, FakeDisk.Image backup) {
        scene.machine(node).kill();
        scene.machine(node).disk().restoreFileByFile(backup);
    }

    private static void loseDisk(Host host) {
        host.machine().kill();
        host.machine().disk().wipe();
    }

    private void acceptLossThrough(int node) {
        scene.world.runFor(5000);
        scene.await(scene.node(node).acceptLoss().exceptionally(unanswered -> null));
        scene.world.runFor(3000);
        scene.await(scene.node(node).acceptLoss());
        scene.awaitReady();
    }

    private List<Host> voters() {
        List<String> addresses = status().nodes().stream()
                .filter(node -> node.roles().contains("voter"))
                .map(ClusterStatus.NodeStatus::address)
                .toList();
        return scene.fleet.hosts().stream()
                .filter(host -> addresses.contains(host.address()))
                .toList();
    }

    private ClusterStatus status() {
        return scene.await(scene.node(0).status());
    }
}
