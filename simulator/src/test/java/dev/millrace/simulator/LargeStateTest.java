package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.Ack;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever a cluster accepts, it can hand to a node that has nothing. */
class LargeStateTest {
    private static final int PIECE_BYTES = 1_200_000;
    static final String WIDE = "CREATE TABLE t (k BIGINT PRIMARY KEY" + each(0, 250, n -> ", c" + n + " DOUBLE") + ")";

    @Test
    void aVoterGetsItsSnapshotAndAnotherNodeItsViewInPieces() {
        Scene scene = new Scene(4, "SELECT id FROM s");
        String columns = each(0, 100, n -> ", id AS c" + n + "x".repeat(200));
        for (int from = 0; from < 200; from += 10) {
            scene.sql(0, each(from, from + 10, n -> "CREATE QUERY big" + n + " AS SELECT id" + columns + " FROM s;"));
        }
        // So many ticks that the voters take snapshots, and trim their logs.
        scene.world.runFor(330_000);

        for (int node = 0; node < 4; node++) {
            replaceDisk(scene, node);
        }

        assertThat(scene.rows(3, "SHOW CREATE QUERY big199").get(0).toString()).contains(columns);
        assertThat(scene.world.network().largestFrameBytes()).isLessThan(2 * PIECE_BYTES);
    }

    @Test
    void aTableIsHandedOnInPiecesThoughOneCopyHasRotted() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        scene.sql(0, "CREATE TABLE t (k BIGINT PRIMARY KEY, note VARCHAR) WITH (retention = '1 second')");
        for (int from = 0; from < 600; from += 20) {
            scene.await(load(
                    scene, 0, "k,note\n" + each(from, from + 20, k -> k + "," + k + "\u7535".repeat(4000) + "\n")));
            scene.world.runFor(200);
        }
        assertThat(tables(scene, 0).usedBytes()).as("two bytes a character").isGreaterThan(600 * 8000L);
        scene.world.runFor(90_000);
        scene.machine(0).disk().corruptFile("tables/1.rows");

        replaceDisk(scene, 2);

        TableVersion copy = scene.await(scene.node(2).table("t"));
        assertThat(copy.table().rowCountAt(copy.time())).isEqualTo(600);
        assertThat(scene.world.network().largestFrameBytes()).isLessThan(PIECE_BYTES);
        assertThat(scene.machine(2).disk().paths()).noneMatch(path -> path.contains("fetched"));
    }

    @Test
    void rowsThatAreSmallOnlyUntilTheyAreInTheirTableAreRefused() {
        Scene scene = new Scene(Shape.ofNodes(3).withHeap(64 << 20), "SELECT id FROM s");
        scene.sql(0, WIDE);

        assertThatThrownBy(() -> scene.await(load(scene, 0, keys(0, 10_000)))).hasMessageContaining("these rows need");
        assertThat(scene.await(load(scene, 0, keys(0, 1000))).accepted()).isEqualTo(1000);
    }

    @Test
    void loadsThatEachFitAreNotAllTakenAtOnce() {
        Scene scene = new Scene(Shape.ofNodes(5).withHeap(64 << 20), "SELECT id FROM s");
        scene.sql(0, WIDE);
        scene.world.runFor(1000);

        List<CompletableFuture<Ack>> replies = IntStream.range(0, 5)
                .mapToObj(node -> load(scene, node, keys(node * 4500, (node + 1) * 4500)))
                .toList();
        scene.world.runFor(5000);

        assertThat(replies)
                .filteredOn(reply -> !reply.isCompletedExceptionally())
                .hasSize(1);
    }

    @Test
    void aLoadThatTookTheLastRoomGetsItsFirstReplyWhenItIsSentAgain() {
        Scene scene = new Scene(Shape.ofNodes(3).withHeap(64 << 20), "SELECT id FROM s");
        scene.sql(0, WIDE);
        Bytes rows = Bytes.of(keys(0, 4500).getBytes(StandardCharsets.UTF_8));
        IntFunction<Ack> send = sequence -> scene.await(
                scene.node(sequence).ingest("t", RecordFormat.CSV, rows, new ProducerNumber("p", sequence)));
        Ack first = send.apply(1);
        scene.world.runFor(1000);

        assertThat(send.apply(1)).isEqualTo(new Ack(4500, first.acceptedAt(), first.firstOffset(), true));
        assertThatThrownBy(() -> send.apply(2)).hasMessageContaining("these rows need");
    }

    @Test
    void soDoesAnInsert() {
        Scene scene = new Scene(Shape.ofNodes(1).withHeap(64 << 20), "SELECT id FROM s");
        scene.sql(0, WIDE);
        String insert = "INSERT INTO t (k) VALUES (0)" + each(1, 4500, k -> ",(" + k + ")");
        IntFunction<List<StatementResult>> send =
                sequence -> scene.await(scene.node(0).sql(insert, new ProducerNumber("p", sequence)));
        List<StatementResult> first = send.apply(1);
        scene.world.runFor(1000);

        assertThat(send.apply(1)).isEqualTo(first);
        assertThatThrownBy(() -> send.apply(2)).hasMessageContaining("these rows need");
    }

    /** Its node pauses with the first copy, and another table takes the room for a while. */
    @Test
    void aLoadThatWasRefusedIsNotStoredByACopyThatWasHeldUp() {
        Scene scene = new Scene(Shape.ofNodes(3).withHeap(64 << 20), "SELECT id FROM s");
        scene.sql(0, WIDE);
        scene.world.runFor(1000);
        BiFunction<Integer, String, CompletableFuture<Ack>> send = (node, csv) -> scene.node(node)
                .ingest(
                        "t",
                        RecordFormat.CSV,
                        Bytes.of(csv.getBytes(StandardCharsets.UTF_8)),
                        new ProducerNumber("p", 1));
        CompletableFuture<Ack> heldUp = send.apply(2, keys(0, 4500));
        while (tables(scene, 2).usedBytes() < 1 << 20) {
            scene.world.runFor(1);
        }
        scene.machine(2).pause();
        scene.sql(
                0,
                WIDE.replace("TABLE t", "TABLE u") + "; INSERT INTO u (k) VALUES (0)"
                        + each(1, 4500, k -> ",(" + k + ")"));
        scene.world.runFor(1000);
        assertThatThrownBy(() -> scene.await(send.apply(0, keys(0, 4500)))).hasMessageContaining("these rows need");

        scene.sql(0, "DROP TABLE u");
        scene.world.runFor(4000);
        scene.machine(2).resume();
        assertThatThrownBy(() -> scene.await(heldUp)).hasMessageContaining("refused for want of room");
        scene.world.runFor(1000);
        Ack fewer = scene.await(send.apply(0, keys(0, 1)));
        assertThat(fewer).isEqualTo(new Ack(1, fewer.acceptedAt(), 0, false));
        assertThat(scene.await(send.apply(1, keys(0, 1)))).isEqualTo(new Ack(1, fewer.acceptedAt(), 0, true));
    }

    @Test
    void norAfterOtherRowsWereRefusedUnderItsNumber() {
        Scene scene = new Scene(Shape.ofNodes(1).withHeap(64 << 20), "SELECT id FROM s");
        scene.sql(0, WIDE);
        scene.sql(
                0,
                WIDE.replace("TABLE t", "TABLE u") + "; INSERT INTO u (k) VALUES (0)"
                        + each(1, 4500, k -> ",(" + k + ")"));
        scene.world.runFor(1000);
        IntFunction<Ack> send = rows -> scene.await(scene.node(0)
                .ingest(
                        "t",
                        RecordFormat.CSV,
                        Bytes.of(keys(0, rows).getBytes(StandardCharsets.UTF_8)),
                        new ProducerNumber("p", 1)));
        assertThatThrownBy(() -> send.apply(4500)).hasMessageContaining("these rows need");
        assertThatThrownBy(() -> send.apply(4400)).hasMessageContaining("these rows need");

        scene.sql(0, "DROP TABLE u");
        scene.world.runFor(4000);
        assertThatThrownBy(() -> send.apply(4500)).hasMessageContaining("refused for want of room");
    }

    @Test
    void aNodeWhoseHeapHasNoRoomForALoggedChangeStaysUpUntilTheTableIsDropped() {
        Scene scene = new Scene(1, "SELECT id FROM s");
        scene.sql(0, WIDE);
        scene.await(load(scene, 0, keys(0, 20_000)));
        scene.machine(0).kill();
        scene.machine(0).disk().deleteAll("tables/");
        scene.machine(0).setMemory(64 << 20, 64 << 20);
        scene.world.runFor(10_000);

        assertThat(scene.await(scene.node(0).status()).problems()).anyMatch(text -> text.contains("has no room"));
        assertThat(tables(scene, 0).usedBytes()).isLessThan(1 << 20);

        scene.sql(0, "DROP TABLE t");
        scene.awaitReady();
    }

    /** Snapshots then follow each other within fewer entries than Raft's library would keep. */
    @Test
    void aFollowerCatchesUpAfterManyLongRequests() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        String script = ("CREATE QUERY big AS SELECT id /* " + "x".repeat(60_000) + " */ FROM s;").repeat(200);
        String leader = scene.await(scene.node(0).status()).leader();
        int follower = scene.machine(0).address().equals(leader) ? 1 : 0;
        scene.world.network().isolate(scene.machine(follower).address());
        scene.world.runFor(1000);
        for (int run = 0; run < 9; run++) {
            scene.sql(2, script);
        }

        scene.world.network().heal();
        scene.awaitReady();

        assertThat(scene.rows(follower, "SHOW QUERIES")).hasSize(2);
    }

    @Test
    void updatesWaitForTheRowsThatTheyReplacedToBeFreed() {
        Scene scene = new Scene(Shape.ofNodes(1).withHeap(64 << 20), "SELECT id FROM s");
        scene.sql(0, WIDE);
        scene.await(load(scene, 0, keys(0, 4000)));
        String some = " WHERE k IN (0" + each(1, 500, k -> "," + k) + ")";
        int applied = 0;
        for (int value = 0; value < 200; value++) {
            CompletableFuture<?> reply = scene.node(0).sql("UPDATE t SET c1 = " + value + some, null);
            scene.world.runFor(200);
            applied += reply.isCompletedExceptionally() ? 0 : 1;
            assertThat(tables(scene, 0).usedBytes()).isLessThan(tables(scene, 0).mostBytes() * 3 / 2);
        }

        assertThat(applied).isGreaterThan(12);
        scene.world.runFor(30_000);
        scene.sql(0, "DELETE FROM t" + some);
    }

    @Test
    void insertsThatEachFitAreNotAllTakenAtOnce() {
        Scene scene = new Scene(Shape.ofNodes(1).withHeap(64 << 20), "SELECT id FROM s");
        scene.sql(0, WIDE);

        List<CompletableFuture<List<StatementResult>>> replies = IntStream.range(0, 20)
                .mapToObj(n ->
                        "INSERT INTO t (k) VALUES (-" + n + ")" + each(1, 1000, k -> ",(" + (n * 1000 + k) + ")"))
                .map(insert -> scene.node(0).sql(insert, null))
                .toList();
        scene.world.runFor(5000);

        assertThat(replies)
                .filteredOn(reply -> !reply.isCompletedExceptionally())
                .hasSizeBetween(5, 9);
    }

    @Test
    void updatesCannotLengthenTextsWithoutEnd() {
        Scene scene = new Scene(Shape.ofNodes(1).withHeap(16 << 20), "SELECT id FROM s");
        scene.sql(0, "CREATE TABLE t (k BIGINT PRIMARY KEY, note VARCHAR, n INT)");
        scene.await(load(scene, 0, keys(0, 200)));

        for (int k = 0; k < 200; k++) {
            var unused = scene.node(0).sql("UPDATE t SET note = '" + k + "x".repeat(60_000) + "' WHERE k = " + k, null);
            scene.world.runFor(1000);
        }

        assertThat(tables(scene, 0).usedBytes()).isBetween(4L << 20, 6L << 20);
    }

    private static void replaceDisk(Scene scene, int node) {
        scene.machine(node).kill();
        scene.machine(node).disk().wipe();
        scene.world.runFor(8000);
        scene.awaitReady();
    }

    private static MemoryAccount.Share tables(Scene scene, int node) {
        return scene.machine(node).memory().share(MemoryUse.TABLES);
    }

    static CompletableFuture<Ack> load(Scene scene, int node, String csv) {
        return scene.node(node).ingest("t", RecordFormat.CSV, Bytes.of(csv.getBytes(StandardCharsets.UTF_8)), null);
    }

    static String keys(int from, int to) {
        return "k\n" + each(from, to, k -> k + "\n");
    }

    static String each(int from, int to, IntFunction<String> text) {
        return IntStream.range(from, to).mapToObj(text).collect(Collectors.joining());
    }
}
