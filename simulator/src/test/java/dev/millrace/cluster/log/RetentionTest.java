package dev.millrace.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import org.junit.jupiter.api.Test;

class RetentionTest {
    private static final long RETENTION_MS = 5_000;
    private static final long WELL_PAST_MS = 30_000;
    private static final int RECORDS = 20_000;

    private final LogCluster cluster = new LogCluster(4, 3);
    private final StreamInfo brief = cluster.createStream("brief", RETENTION_MS);

    @Test
    void recordsStayWhileAShardMayNeedThem() {
        sendBrief();
        cluster.world.runFor(WELL_PAST_MS);
        assertThat(cluster.await(cluster.read(1, brief, 0)).nextOffset()).isEqualTo(RECORDS);
    }

    @Test
    void recordsGoOnlyAfterTheirOwnStreamsRetention() {
        sendBrief();
        cluster.load(10, 0, 1, 2);
        cutEverySecond();
        cluster.world.runFor(RETENTION_MS - 1_000);
        assertThat(cluster.await(cluster.read(1, brief, 0)).nextOffset()).isEqualTo(RECORDS);

        cluster.world.runFor(WELL_PAST_MS);
        assertThat(cluster.machine(1).disk().usedBytes()).isLessThan(RECORDS * Long.BYTES / 2);
        sendBrief();
        MillraceException gone = cluster.awaitError(cluster.read(1, brief, RECORDS - 1));
        assertThat(gone.code()).isEqualTo(ErrorCode.PAST_RETENTION);
        assertThat(gone).hasMessageEndingWith("starts at offset " + RECORDS);
        assertThat(cluster.await(cluster.read(1, brief, RECORDS + 7)).nextOffset())
                .isEqualTo(2 * RECORDS);
        cluster.checkLogFrom(1);
    }

    @Test
    void aBatchThatNeverGotATickGoesTooEvenAfterARestart() {
        cluster.sequencer.setLosesSubmissions(true);
        cluster.awaitError(cluster.send(0, "brief", cluster.newValues(RECORDS), null));
        cluster.machine(0).kill();
        cluster.start(0);
        assertThat(cluster.machine(0).disk().usedBytes()).isGreaterThan(RECORDS * Long.BYTES);
        cutEverySecond();
        cluster.world.runFor(WELL_PAST_MS);
        assertThat(cluster.machine(0).disk().usedBytes()).isLessThan(RECORDS * Long.BYTES / 2);
    }

    @Test
    void anEmptyDiskNeedsNothingThatExpired() {
        sendBrief();
        cluster.world.runFor(WELL_PAST_MS);
        ClusterView view = cluster.sequencer.view();
        cluster.sequencer.change(new Change.Cut(view.time(), view.tickIndex()));
        cluster.world.runFor(90_000);
        cluster.machine(2).kill();
        cluster.machine(2).disk().wipe();
        cluster.start(2);
        cluster.awaitCaughtUp();
        assertThat(cluster.log(2).problems()).isEmpty();
        assertThat(cluster.awaitError(cluster.read(2, brief, 0)).code()).isEqualTo(ErrorCode.PAST_RETENTION);
        assertThat(cluster.await(cluster.read(2, brief, RECORDS)).batches()).isEmpty();
    }

    private void sendBrief() {
        cluster.await(cluster.send(0, "brief", cluster.newValues(RECORDS), null));
    }

    private void cutEverySecond() {
        cluster.world.every(
                1_000,
                () -> cluster.sequencer.change(
                        new Change.Cut(cluster.sequencer.view().time(), 1)));
    }
}
