package dev.millrace.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first three nodes are in one rack. */
class RackCopiesTest {
    private static final List<String> RACKS = List.of("a", "a", "a", "b", "b", "c", "c");
    private static final int FIRST_OUTSIDE = 3;

    @Test
    void noAcknowledgementRestsOnOneRackOfThree() {
        LogCluster cluster = new LogCluster(1, RACKS);
        outside().forEach(node -> cluster.machine(node).pause());
        List<CompletableFuture<Ack>> replies = new ArrayList<>();
        for (int request = 0; request < 30; request++) {
            replies.add(cluster.send(request % FIRST_OUTSIDE, 5));
            cluster.world.runFor(20);
        }
        assertThat(replies).noneMatch(CompletableFuture::isDone);

        outside().forEach(node -> cluster.machine(node).resume());
        replies.forEach(cluster::await);
        cluster.load(30, 0, 1, 2);
        assertAllAreOutside(cluster);
    }

    @Test
    void whileTheOtherRacksStaySilentNothingIsApplied() {
        LogCluster cluster = new LogCluster(1, RACKS);
        outside().forEach(node -> cluster.machine(node).pause());
        assertThat(cluster.awaitError(cluster.send(0, 5)).code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.sequencer.batches()).isEmpty();
    }

    @Test
    void oneRackOfTwoGoesOnAloneAndTheOtherCatchesUp() {
        LogCluster cluster = new LogCluster(1, List.of("a", "a", "a", "b", "b", "b", "b"));
        outside().forEach(node -> cluster.machine(node).pause());
        cluster.load(60, 0, 1, 2);
        outside().forEach(node -> cluster.machine(node).resume());
        cluster.awaitCaughtUp();
        assertAllAreOutside(cluster);
    }

    @Test
    void oldRecordsAreCopiedToRacksThatAreAddedLater() {
        List<String> racks = new ArrayList<>(RACKS.subList(0, FIRST_OUTSIDE));
        LogCluster cluster = new LogCluster(1, racks);
        cluster.load(30, 0, 1, 2);
        racks.addAll(RACKS.subList(FIRST_OUTSIDE, RACKS.size()));
        outside().forEach(cluster::start);
        cluster.awaitCaughtUp();
        assertAllAreOutside(cluster);
    }

    @Test
    void andWhenTheirHoldersTurnOutToShareARack() {
        List<String> racks = new ArrayList<>(List.of("x", "y", "z", "b", "b", "c", "c"));
        LogCluster cluster = new LogCluster(1, racks);
        cluster.load(30, 0);
        for (int node = 0; node < FIRST_OUTSIDE; node++) {
            cluster.awaitCaughtUp();
            racks.set(node, "a");
            cluster.machine(node).kill();
            cluster.start(node);
        }
        cluster.awaitCaughtUp();
        assertAllAreOutside(cluster);
    }

    private static IntStream outside() {
        return IntStream.range(FIRST_OUTSIDE, RACKS.size());
    }

    private static void assertAllAreOutside(LogCluster cluster) {
        Set<TickBatch> found = new HashSet<>();
        outside().forEach(node -> found.addAll(cluster.batchesOnDisk(node)));
        assertThat(cluster.sequencer.batches()).isNotEmpty().allMatch(found::contains);
    }
}
