package dev.millrace.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.archive.Archiver;
import dev.millrace.cluster.archive.Restorer;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.Ack;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.FakeDisk;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
    private static final String DEFINITIONS = """
            CREATE STREAM s (id BIGINT);
            CREATE STREAM brief (id BIGINT) WITH (retention = '1 second');
            CREATE TABLE owners (id BIGINT PRIMARY KEY, owner VARCHAR);
            CREATE QUERY total AS SELECT COUNT(*) AS n, SUM(id) AS ids
              FROM HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '10' MINUTE) GROUP BY window_end;
            CREATE QUERY briefly AS SELECT COUNT(*) AS n
              FROM HOP(brief, accepted_at, INTERVAL '1' SECOND, INTERVAL '10' MINUTE) GROUP BY window_end;
            CREATE STREAM stamped (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND);
            CREATE QUERY measured AS SELECT COUNT(*) AS n
              FROM HOP(stamped, ts, INTERVAL '1' SECOND, INTERVAL '10' MINUTE) GROUP BY window_end;
            CREATE QUERY owned AS SELECT id, owner FROM s JOIN owners USING (id);
            CREATE ALARM negative ON s PER id RAISE WHEN id < 0""";

    private final World world = new World(1);
    private final MemoryStore store = new MemoryStore();
    private final Site source = Site.ofNewCluster(world, Shape.ofNodes(3));
    private long sequence;
    private int sites;

    @BeforeEach
    void fill() {
        source.ask(node -> node.sql(DEFINITIONS, null));
        source.ask(node -> node.sql("INSERT INTO owners VALUES (7, 'north')", null));
        world.runFor(1000);
        send(source, "s", ++sequence, LongStream.of(-5, 7));
        produce(25);
    }

    @Test
    void theStatusShowsTheLastBackupAndMissesAStandbyThatStops() {
        assertThat(source.status().backups()).isEmpty();
        long endTime = source.backUp(store).endTime();
        assertThat(source.status().backups()).map(ClusterStatus.Backup::asOf).containsExactly(endTime);

        for (int run = 0; run < 2; run++) {
            Archiver standby = source.archiverTo(new MemoryStore());
            for (int round = 0; round < 4; round++) {
                standby.backUp();
                standby.awaitNextRound();
            }
            assertThat(source.status().backups())
                    .filteredOn(ClusterStatus.Backup::standby)
                    .singleElement()
                    .matches(backup -> backup.asOf() > world.wallMs() - 3000);
            assertThat(source.status().problems()).isEmpty();

            world.runFor(20_000);
            assertThat(source.status().problems())
                    .singleElement()
                    .asString()
                    .containsPattern("standby's archive is 2. s behind");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 8})
    void everythingComesBackOnAnyNumberOfNodes(int nodes) {
        long lastSequence = ++sequence;
        Ack last = send(source, "s", lastSequence, LongStream.of(7));
        long endTime = source.backUp(store).endTime();
        assertThat(endTime).isGreaterThan(last.acceptedAt());
        assertThat(new Restorer(store).view().cut().time()).isPositive();
        world.runFor(3000);

        Site restored = emptyNodes(nodes).restore(store);

        assertAlike(restored, store);
        assertThat(restored.status().problems()).noneMatch(problem -> problem.contains("node"));
        assertThat(restored.status().nodes())
                .map(ClusterStatus.NodeStatus::address)
                .isEqualTo(restored.addresses());
        assertThat(restored.view().voters()).hasSize(nodes >= 5 ? 5 : nodes);
        assertThat(restored.read("total", endTime, endTime + 3000))
                .filteredOn(ResultLine.Window.class::isInstance)
                .isNotEmpty()
                .allMatch(line -> ((ResultLine.Window) line).gap());
        assertThat(restored.read("owned", 0, world.wallMs()))
                .anyMatch(
                        line -> line instanceof ResultLine.Lost lost && lost.from() <= endTime && lost.to() > endTime);
        List<ResultLine> raised = restored.ask(node -> node.raised(List.of("negative")));
        assertThat(raised)
                .singleElement()
                .matches(line -> ((ResultLine.Raised) line).keys().rowCount() == 1);
        Ack repeat = send(restored, "s", lastSequence, LongStream.of(7));
        assertThat(repeat).isEqualTo(new Ack(1, last.acceptedAt(), last.firstOffset(), true));
        Ack next = send(restored, "s", lastSequence + 1, LongStream.of(7));
        assertThat(next.firstOffset()).isEqualTo(last.firstOffset() + 1);
        assertThat(restored.read("owned", next.acceptedAt() - 1, world.wallMs()))
                .anyMatch(line -> line instanceof ResultLine.Window window && window.rowCount() == 1);
    }

    @Test
    void aRestoredClusterSurvivesThePowerCutAndLostDiskOfItsFounder() {
        source.backUp(store);
        Site restored = emptyNodes(3).restore(store);
        restored.machines().get(0).cutPower();
        restored.machines().get(0).disk().wipe();
        world.runFor(5000);
        restored.awaitReady();
        restored.machines().forEach(Machine::cutPower);
        restored.awaitReady();
        assertAlike(restored, store);

        MemoryStore second = new MemoryStore();
        restored.backUp(second);
        assertThat(new Likeness(restored, emptyNodes(4).restore(second), new Restorer(second).view())
                        .check(world.wallMs()))
                .isPositive();
    }

    @Test
    void aLaneThatOpensAfterTheLostEndGivesResults() {
        source.backUp(store);
        Site restored = emptyNodes(3).restore(store);
        restored.ask(node -> node.sql(
                "CREATE QUERY quick AS SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '0.25' SECOND) GROUP BY window_end",
                null));
        world.runFor(1000);
        send(restored, "s", ++sequence, LongStream.of(7));
        assertThat(restored.read("quick", 0, world.wallMs() + 1000))
                .anyMatch(line -> line instanceof ResultLine.Window window && window.rowCount() == 1);
        restored.awaitReady();
    }

    @Test
    void aRepeatCopiesOnlyWhatIsNew() {
        addBulk();
        long first = source.backUp(store).copiedBytes();
        source.machines().forEach(Machine::kill);
        source.awaitReady();
        produce(25);

        Archiver.Standing second = source.backUp(store);

        assertThat(second.copiedBytes()).isLessThan(first / 5);
        assertThat(store.bytes()).isBetween(second.archiveBytes(), second.archiveBytes() + 2000);
        assertAlike(emptyNodes(3).restore(store), store);
    }

    @Test
    void aBackupThatLosesPowerAtAnyStepLeavesTheLastWholeOne() {
        long firstEnd = source.backUp(store).endTime();
        produce(15);
        int cuts = 0;
        for (boolean finished = false; !finished; cuts++) {
            MemoryStore cut = store.copy();
            cut.cutPowerAfter(cuts, world.random());
            try {
                source.backUp(cut);
                finished = true;
            } catch (MemoryStore.PowerCut expected) {
                Restorer left = new Restorer(cut);
                left.check();
                assertThat(left.view().time()).isGreaterThanOrEqualTo(firstEnd);
                if (cuts % 40 == 20) {
                    assertThat(new Likeness(source, emptyNodes(1).restore(cut), left.view()).check(0))
                            .isPositive();
                }
                cut.beforeChange = () -> {};
                long archiveBytes = source.backUp(cut).archiveBytes();
                assertThat(cut.bytes()).as("what the last run left is swept").isLessThan(archiveBytes + 2000);
            }
        }
        assertThat(cuts).isGreaterThan(50);
    }

    @Test
    void aFirstBackupThatNeverFinishedIsRefused() {
        assertThatThrownBy(() -> new Restorer(store)).hasMessageContaining("vault has no manifest");
        store.cutPowerAfter(10, world.random());
        assertThatThrownBy(() -> source.backUp(store)).isInstanceOf(MemoryStore.PowerCut.class);
        assertThatThrownBy(() -> new Restorer(store)).hasMessageContaining("vault is half-written");
    }

    @Test
    void anyDamageToAnyObjectIsRefusedByName() {
        source.backUp(store);
        store.objects.forEach((name, sound) -> {
            byte[] flipped = sound.toArray();
            flipped[world.random().nextInt(flipped.length)] ^= 1;
            List<Consumer<Map<String, Bytes>>> damages = List.of(
                    objects -> objects.remove(name),
                    objects -> objects.put(name, sound.slice(0, sound.length() / 2)),
                    objects -> objects.put(name, Bytes.of(flipped)));
            for (Consumer<Map<String, Bytes>> damage : damages) {
                MemoryStore damaged = store.copy();
                damage.accept(damaged.objects);
                assertThatThrownBy(() -> new Restorer(damaged).check()).hasMessageContainingAll("vault", name);
            }
        });
    }

    @Test
    void nodesWithPartOfARestoreFoundNothingElseAndTakeTheRest() {
        source.backUp(store);
        Site nodes = emptyNodes(3);
        int[] calls = {0};
        assertThatThrownBy(() -> nodes.restore(store, () -> {
                    if (calls[0]++ == 100) {
                        throw new MemoryStore.PowerCut();
                    }
                }))
                .isInstanceOf(MemoryStore.PowerCut.class);
        nodes.machines().forEach(Machine::cutPower);
        world.runFor(2000);
        MemoryStore later = store.copy();
        source.backUp(later);

        assertThatThrownBy(() -> nodes.ask(NodeApi::init)).hasMessageContaining("has part of a restore");
        assertThatThrownBy(() -> nodes.restore(later)).hasMessageContaining("has part of another restore");
        assertAlike(nodes.restore(store), store);
        assertThatThrownBy(() -> nodes.restore(store)).hasMessageContaining("already belongs to a cluster");
    }

    /** Every call of the founding, and a sample of the many before it. */
    @Test
    void aRestoreOutlastsAPowerCutAtAnyStep() {
        source.backUp(store);
        int[] total = {0};
        Site.ofEmptyNodes(new World(0), "new", Shape.ofNodes(3)).restore(store, () -> total[0]++);
        ClusterView archived = new Restorer(store).view();
        for (int step = 0; step < total[0] + 12; step += step < 8 || step > total[0] - 25 ? 1 : 13) {
            Site nodes = Site.ofEmptyNodes(worldAtSameTime(step), "new", Shape.ofNodes(3));
            int[] left = {Math.min(step, total[0] - 1)};
            long delayMs = Math.max(0, step - total[0]) * 2L;
            nodes.restore(store, () -> {
                if (left[0]-- == 0) {
                    nodes.world.after(delayMs, () -> nodes.machines().forEach(Machine::cutPowerMidWrite));
                }
            });
            nodes.awaitReady();
            assertThat(new Likeness(source, nodes, archived).check(archived.time() + 2000))
                    .isPositive();
        }
    }

    @Test
    void aStandbyStaysWithinFiveSecondsWhileEachNodeDiesOrStalls() {
        boolean[] producing = {true};
        world.every(100, () -> {
            if (producing[0]) {
                source.sendToAny(node -> {
                    var unused = node.ingest("s", RecordFormat.NDJSON, rowsOf(LongStream.of(7)), null);
                });
            }
        });
        Archiver standby = source.archiverTo(store);
        standby.backUp();
        LongSummaryStatistics lagsMs = new LongSummaryStatistics();
        world.every(50, () -> lagsMs.accept(standby.lagMs().orElseThrow()));
        for (Machine machine : source.machines()) {
            machine.cutPower();
            follow(standby, 15_000);
            machine.pause();
            follow(standby, 10_000);
            machine.resume();
            follow(standby, 15_000);
        }
        producing[0] = false;

        assertThat(lagsMs.getMax()).isLessThan(5000);
        assertThat(lagsMs.getAverage()).isLessThan(1000);
        ClusterView archived = new Restorer(store).view();
        assertThat(archived.time() - archived.cut().time()).isLessThan(60_000);
        assertThat(new Likeness(source, emptyNodes(3).restore(store), archived).check(0))
                .isPositive();
    }

    @Test
    void aStalledBackupHoldsNothingForLongAndCatchesUp() {
        Archiver standby = source.archiverTo(store);
        follow(standby, 5000);
        store.beforeChange = () -> {
            store.beforeChange = () -> {};
            produce(40);
            assertThat(source.view().time() - source.view().cut().time()).isLessThan(15_000);
        };
        follow(standby, 45_000);
        assertAlike(emptyNodes(3).restore(store), store);
    }

    @Test
    void aBackupFinishesThoughCopyingTheShardsTakesLongerThanTheirCheckpointsLast() {
        store.beforeChange = () -> produce(1);
        long beganMs = world.nowMs();
        source.backUp(store);
        assertThat(world.nowMs() - beganMs).isBetween(30_000L, 200_000L);
        assertThat(new Likeness(source, emptyNodes(3).restore(store), new Restorer(store).view()).check(0))
                .isPositive();
    }

    @Test
    void recordsLeaveTheArchiveOnceTheyHaveExpired() {
        Archiver standby = source.archiverTo(store);
        follow(standby, 1000);
        long before = store.bytes();
        send(source, "brief", ++sequence, world.random().longs(100_000));
        follow(standby, 1000);
        assertThat(store.bytes()).isGreaterThan(before + 700_000);
        follow(standby, 80_000);
        assertThat(store.bytes()).isLessThan(before + 300_000);
        assertAlike(emptyNodes(3).restore(store), store);
    }

    /** The leader is asked last. */
    @ParameterizedTest
    @ValueSource(strings = {"checkpoints/", "tables/", "results/", "batches/"})
    void damageOnOtherNodesIsNotCopied(String folder) {
        addBulk();
        String leader = source.status().leader();
        source.machines().stream()
                .filter(machine -> !machine.address().equals(leader))
                .map(Machine::disk)
                .forEach(disk -> disk.corruptFile(disk.paths().stream()
                        .filter(path -> path.startsWith(folder))
                        .max(Comparator.comparingLong(disk::usedBytes))
                        .orElseThrow()));
        source.backUp(store);
        assertAlike(emptyNodes(1).restore(store), store);
    }

    @Test
    void anArchiveIsNeverWrittenOverByAnotherClusterOrASecondBackup() {
        Archiver first = source.archiverTo(store);
        first.backUp();
        long endTime = source.backUp(store).endTime();
        assertThatThrownBy(first::backUp).hasMessageContaining("taken over by another backup");

        Site restored = emptyNodes(1).restore(store);
        assertThatThrownBy(() -> restored.backUp(store)).hasMessageContaining("another cluster");
        assertThat(new Restorer(store).view().time()).isEqualTo(endTime);
        new Restorer(store).check();

        MemoryStore foreign = new MemoryStore();
        foreign.objects.put("objects/thesis", Bytes.of(new byte[1]));
        assertThatThrownBy(() -> source.backUp(foreign)).hasMessageContaining("is not empty");
        assertThat(foreign.objects).hasSize(1);
    }

    @Test
    void anArchiveWithRecordsThatTheClusterHasLostIsKept() {
        List<FakeDisk.Image> volumes =
                source.machines().stream().map(machine -> machine.disk().copy()).toList();
        produce(3);
        long endTime = source.backUp(store).endTime();
        for (int node = 0; node < volumes.size(); node++) {
            source.machines().get(node).cutPower();
            source.machines().get(node).disk().restore(volumes.get(node));
        }
        source.awaitReady();
        produce(10);

        assertThatThrownBy(() -> source.backUp(store)).hasMessageContaining("ticks that the cluster has lost");
        assertThat(new Restorer(store).view().time()).isEqualTo(endTime);
    }

    @Test
    void damagedRequestsStopNoNode() {
        Site empty = emptyNodes(1);
        source.backUp(store);
        assertThatThrownBy(() -> empty.restore(store, () -> {
                    if (empty.requests.size() > 3) {
                        throw new MemoryStore.PowerCut();
                    }
                }))
                .isInstanceOf(MemoryStore.PowerCut.class);
        assertThat(sendDamaged(source, NodeApi::backup)).isBetween(100, 1900);
        assertThat(sendDamaged(empty, NodeApi::restore)).isBetween(100, 1900);
        source.awaitReady();
    }

    /** Gives how many were refused. A node that throws would fail the run. */
    private int sendDamaged(Site site, BiFunction<NodeApi, Bytes, CompletableFuture<Bytes>> endpoint) {
        List<CompletableFuture<Bytes>> replies = new ArrayList<>();
        for (int round = 0; round < 2000; round++) {
            byte[] request = site.requests.get(round % site.requests.size()).toArray();
            // Mostly past the ids, whose damage ends a request at once.
            request[world.random().nextInt(round % 7 == 0 ? 0 : request.length * 3 / 4, request.length)] =
                    (byte) world.random().nextInt();
            site.sendToAny(node -> replies.add(endpoint.apply(node, Bytes.of(request))));
            world.runFor(20);
        }
        world.runFor(10_000);
        assertThat(replies).allMatch(CompletableFuture::isDone);
        return (int) replies.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .count();
    }

    private World worldAtSameTime(long seed) {
        World other = new World(seed);
        other.runFor(world.nowMs());
        return other;
    }

    private Site emptyNodes(int count) {
        return Site.ofEmptyNodes(world, "site" + sites++ + "-", Shape.ofNodes(count));
    }

    /** For an archive that has all of the source's records. Windows that were open at its end are compared too. */
    private void assertAlike(Site restored, MemoryStore archive) {
        assertThat(new Likeness(source, restored, new Restorer(archive).view()).check(world.wallMs() + 2000))
                .isGreaterThan(50);
    }

    private void follow(Archiver standby, long durationMs) {
        for (long endMs = world.nowMs() + durationMs; world.nowMs() < endMs; standby.awaitNextRound()) {
            standby.backUp();
        }
    }

    private void addBulk() {
        source.ask(node -> node.sql("CREATE QUERY wordy AS SELECT id FROM s", null));
        for (int request = 0; request < 20; request++) {
            send(source, "s", ++sequence, world.random().longs(2000, 0, Long.MAX_VALUE >> 20));
        }
        send(source, "owners", ++sequence, LongStream.range(100, 10_000));
        produce(25);
    }

    private void produce(int seconds) {
        for (int second = 0; second < seconds; second++) {
            send(source, "s", ++sequence, LongStream.range(0, 10));
            send(source, "brief", ++sequence, LongStream.range(0, 10));
            Bytes reading = Bytes.of(("{\"ts\": " + world.wallMs() + "}").getBytes(StandardCharsets.UTF_8));
            source.ask(node -> node.ingest("stamped", RecordFormat.NDJSON, reading, null));
            world.runFor(1000);
        }
    }

    private static Ack send(Site site, String stream, long sequence, LongStream ids) {
        Bytes rows = rowsOf(ids);
        return site.ask(node -> node.ingest(stream, RecordFormat.NDJSON, rows, new ProducerNumber("meter", sequence)));
    }

    private static Bytes rowsOf(LongStream ids) {
        return Bytes.of(ids.mapToObj(id -> "{\"id\": " + id + "}\n")
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.UTF_8));
    }
}
