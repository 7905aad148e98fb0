package dev.millrace.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.Member;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IngestTest {
    private final LogCluster cluster = new LogCluster(1, 3);

    @Test
    void requestsShareBatchesAndGetTheirOwnOffsets() {
        List<CompletableFuture<Ack>> replies =
                IntStream.range(0, 100).mapToObj(i -> cluster.send(0, 3)).toList();
        assertThat(replies.stream().map(reply -> cluster.await(reply).firstOffset()))
                .containsExactlyElementsOf(
                        LongStream.range(0, 100).map(i -> 3 * i).boxed().toList());
        assertThat(cluster.sequencer.batches()).hasSizeLessThan(3);
        assertThat(cluster.log(0).recordsEntered()).isEqualTo(300);
        cluster.checkLogFrom(2);
    }

    @Test
    void aHolderSyncsTheCopiesOfARoundTogether() {
        int rounds = 100;
        long before = cluster.machine(0).disk().syncCount("batches/keep-");

        for (long ms = 0; ms < rounds * cluster.sequencer.view().tickPeriodMs(); ms++) {
            List.of(0, 1, 2).forEach(node -> {
                var unused = cluster.send(node, 1);
            });
            cluster.world.runFor(1);
        }

        assertThat(cluster.sequencer.batches()).hasSizeGreaterThan(3 * rounds * 9 / 10);
        assertThat(cluster.machine(0).disk().syncCount("batches/keep-") - before)
                .isBetween(rounds * 9L / 10, rounds * 11L / 10);
    }

    @Test
    void aRepeatGetsTheFirstReplyAndTakesNoOffsets() {
        long[] values = cluster.newValues(5);
        ProducerNumber number = new ProducerNumber("meter", 0);
        Ack first = cluster.await(cluster.send(0, "readings", values, number));
        CompletableFuture<Ack> repeat = cluster.send(1, "readings", values, number);
        CompletableFuture<Ack> next = cluster.send(1, 2);
        assertThat(cluster.await(repeat)).isEqualTo(new Ack(5, first.acceptedAt(), 0, true));
        assertThat(cluster.await(next).firstOffset()).isEqualTo(5);
        cluster.checkLogFrom(2);
    }

    @Test
    void everyHolderHasTheBatchInMemoryAtItsTickAndNotLongAfter() {
        cluster.await(cluster.send(1, 5));
        BatchId id = cluster.sequencer.batches().get(0).id();
        assertThat(List.of(0, 1, 2))
                .allMatch(node -> cluster.log(node).batches().cached(id) != null);
        cluster.world.runFor(1_000);
        assertThat(List.of(0, 1, 2))
                .allMatch(node -> cluster.log(node).batches().cached(id) == null);
    }

    @Test
    void anEmptyBodyIsAcknowledged() {
        Ack ack = cluster.await(cluster.sendBody(0, "readings", RecordFormat.NDJSON, Bytes.EMPTY, null));
        assertThat(ack.accepted()).isZero();
        cluster.load(3, 0);
        cluster.checkLogFrom(1);
    }

    @Test
    void aBadBodyFailsAlone() {
        Bytes text = Bytes.of(("{\"n\": 1}\n".repeat(1_000) + "{\"n\": true}").getBytes(StandardCharsets.UTF_8));
        CompletableFuture<Ack> bad = cluster.sendBody(0, "readings", RecordFormat.NDJSON, text, null);
        CompletableFuture<Ack> good = cluster.send(0, 1);
        assertThat(cluster.awaitError(bad).code()).isEqualTo(ErrorCode.BAD_RECORD);
        assertThat(cluster.await(good).firstOffset()).isZero();
    }

    @Test
    void aStreamIsUnknownOnlyAfterAFreshTick() {
        cluster.createStream("late", LogCluster.DAY_MS);
        assertThat(cluster.await(cluster.send(0, "late", cluster.newValues(1), null))
                        .accepted())
                .isOne();
        assertThat(cluster.awaitError(cluster.send(0, "never", cluster.newValues(1), null))
                        .code())
                .isEqualTo(ErrorCode.UNKNOWN_STREAM);
    }

    @Test
    void aCopyOnASlowLinkIsSentOnce() {
        cluster.world.network().setBandwidth((from, to) -> true, 50_000);
        long[] values = cluster.newValues(8_000);
        long before = cluster.world.network().bytesSent();

        cluster.await(cluster.send(0, "readings", values, null));

        long copyBytes = cluster.log(0)
                .batches()
                .cached(cluster.sequencer.batches().get(0).id())
                .length();
        assertThat(copyBytes).isGreaterThan(50_000);
        assertThat(cluster.world.network().bytesSent() - before).isBetween(2 * copyBytes, 3 * copyBytes);
    }

    @Test
    void goesOnWithOneFullDiskAndRecoversFromTwo() {
        cluster.machine(1).disk().setCapacityBytes(1 << 20);
        cluster.world.runFor(1_500);
        cluster.load(5, 0);
        assertThat(cluster.awaitError(cluster.send(1, 1)).code()).isEqualTo(ErrorCode.DISK_FULL);
        cluster.machine(2).disk().setCapacityBytes(1 << 20);
        cluster.world.runFor(1_500);
        assertThat(cluster.awaitError(cluster.send(0, 1)).code()).isEqualTo(ErrorCode.DISK_FULL);

        cluster.world.machines().forEach(machine -> machine.disk().setCapacityBytes(1L << 40));
        cluster.world.runFor(1_500);
        cluster.load(6, 0, 1, 2);
        cluster.awaitCaughtUp();
        assertThat(cluster.batchesOnDisk(1)).isEqualTo(cluster.sequencer.batches());
    }

    @Test
    void oneSyncIsNotEnough() {
        cluster.world.network().isolate(LogCluster.address(0));
        assertThat(cluster.awaitError(cluster.send(0, 1)).code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.sequencer.batches()).isEmpty();
    }

    @Test
    void aLoneNodeNeedsOneSync() {
        LogCluster alone = new LogCluster(1, 1);
        alone.load(5, 0);
        assertThat(alone.batchesOnDisk(0)).isEqualTo(alone.sequencer.batches());
    }

    @Test
    void anUnknownOutcomeIsRetryableOnlyWithANumber() {
        cluster.sequencer.setLosesSubmissions(true);
        CompletableFuture<Ack> numbered = cluster.send(0, "readings", cluster.newValues(1), new ProducerNumber("p", 0));
        assertThat(cluster.awaitError(cluster.send(0, 1)).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(cluster.awaitError(numbered).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void aNodeWithoutTicksSaysSo() {
        cluster.sequencer.setStalled(true);
        cluster.world.runFor(2_500);
        assertThat(cluster.awaitError(cluster.send(0, 1)).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void holdersAreInDifferentRacks() {
        List<String> racks = List.of("a", "a", "a", "a", "b", "b", "c", "c");
        LogCluster racked = new LogCluster(1, racks);
        racked.load(16, 0, 1, 2, 3, 4, 5, 6, 7);
        assertThat(racked.sequencer.batches())
                .allSatisfy(batch -> assertThat(Arrays.stream(batch.holders()).mapToObj(racks::get))
                        .containsExactlyInAnyOrder("a", "b", "c"));
    }

    @Test
    void deadHoldersAreSwappedBeforeTheViewKnows() {
        LogCluster five = new LogCluster(1, 5);
        five.machine(1).kill();
        five.machine(2).kill();
        five.await(five.send(0, 1));
        five.await(five.send(0, 1));
        assertThat(five.sequencer.batches().get(1).holders()).containsExactlyInAnyOrder(0, 3, 4);
    }

    @Test
    void aDrainingNodeDoesNotCountItsOwnCopy() {
        cluster.sequencer.setStanding(LogCluster.address(0), Member.Standing.DRAINING, true);
        cluster.world.runFor(100);
        cluster.load(1, 0);
        cluster.machine(1).kill();
        assertThat(cluster.awaitError(cluster.send(0, 1)).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }
}
