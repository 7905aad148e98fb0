package dev.millrace.cluster.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.Submission;
import java.util.List;
import org.junit.jupiter.api.Test;

class CadenceTest {
    private long periodMs = 10;
    private final Cadence cadence = new Cadence(() -> periodMs);

    @Test
    void aTickComesAsSoonAsItsRoundIsAllThere() {
        arrive(1010, 1, 2, 3);
        arrive(1019, 1);
        assertThat(cadence.untilNextMs(1019, 1011, true)).isEqualTo(6);
        arrive(1021, 2);
        assertThat(cadence.untilNextMs(1021, 1011, true)).isEqualTo(4);
        arrive(1022, 3);
        assertThat(cadence.untilNextMs(1022, 1011, true)).isZero();
    }

    @Test
    void aTickIsDatedAfterWhatItCarriesButNotAheadOfTheClock() {
        arrive(1019, 1);
        assertThat(cadence.timeFor(1020, 1021)).isEqualTo(1020);
        arrive(1030, 1);
        assertThat(cadence.timeFor(1030, 1030)).isEqualTo(1030);
        arrive(1047, 1);
        assertThat(cadence.timeFor(1040, 1047)).isEqualTo(1047);
    }

    @Test
    void anEarlyRoundWaitsForItsTimeSoThatTheTickClosesWindows() {
        arrive(980, 1, 2);
        arrive(989, 1, 2);
        assertThat(cadence.untilNextMs(989, 981, true)).isEqualTo(1);
    }

    @Test
    void whereEpochsEndATicksRecordsAreInTheNextOne() {
        arrive(990, 1, 2);
        arrive(999, 1, 2);
        assertThat(cadence.untilNextMs(999, 991, true)).isEqualTo(2);
        assertThat(cadence.holdMs(1000)).isEqualTo(1);
        assertThat(cadence.timeFor(1000, 1001)).isEqualTo(1001);

        cadence.onTick(1001, 991);
        assertThat(cadence.holdMs(1050)).as("with no records").isZero();
        assertThat(cadence.timeFor(1050, 1051)).isEqualTo(1050);
    }

    @Test
    void aSenderThatStopsIsWaitedForOnce() {
        arrive(1010, 1, 2);
        arrive(1020, 1);
        assertThat(cadence.holdMs(1020)).isEqualTo(5);
        assertThat(cadence.holdMs(1025)).isZero();
        arrive(1030, 1);
        assertThat(cadence.holdMs(1030)).isZero();
    }

    /** Otherwise the slowest sender would stay a tick behind for good. */
    @Test
    void aBatchThatJustMissedItsTickDoesNotStandInForItsSendersNext() {
        arrive(1000, 2);
        arrive(1010, 1);
        arrive(1012, 2);
        assertThat(cadence.untilNextMs(1012, 1011, true)).isEqualTo(8);
        arrive(1020, 1);
        assertThat(cadence.holdMs(1020)).isEqualTo(5);
    }

    @Test
    void aBatchThatMissedItsRoundGetsASecondTickAndItsSenderIsExpectedInTheNext() {
        arrive(1010, 1, 2);
        arrive(1020, 1);
        cadence.onTick(1025, 1011);
        arrive(1026, 2);
        assertThat(cadence.untilNextMs(1026, 1025, true)).isEqualTo(1);
        assertThat(cadence.isSecondTickDue(1027, 1025)).isTrue();
        cadence.onTick(1027, 1025);
        arrive(1030, 1);
        assertThat(cadence.holdMs(1030)).isEqualTo(5);
    }

    @Test
    void aPeriodHasNoThirdTick() {
        cadence.onTick(1020, 1010);
        arrive(1021, 1);
        cadence.onTick(1022, 1020);
        arrive(1024, 2);
        assertThat(cadence.isSecondTickDue(1026, 1022)).isFalse();
    }

    /** Full batches leave at any time, so a cluster at its peak would have twice the ticks. */
    @Test
    void aSenderThatMadeItsRoundGetsNoSecondTick() {
        arrive(1010, 1);
        arrive(1020, 1);
        cadence.onTick(1020, 1010);
        arrive(1023, 1);
        arrive(1026, 1);
        assertThat(cadence.isSecondTickDue(1027, 1020)).isFalse();
    }

    @Test
    void aClusterThatCannotAffordQuickTicksHasOneInAPeriod() {
        periodMs = 25;
        cadence.onTick(1000, 975);
        arrive(1006, 1);
        assertThat(cadence.isSecondTickDue(1008, 1000)).isFalse();
    }

    @Test
    void aQuietClusterTicksAtOnceForASubmissionAndOtherwiseSeldom() {
        assertThat(cadence.untilNextMs(1023, 1000, false)).isEqualTo(27);
        arrive(1023, 1);
        assertThat(cadence.untilNextMs(1023, 1000, true)).isZero();
    }

    private void arrive(long timeMs, int... senders) {
        for (int sender : senders) {
            Submission.DurableBatch batch =
                    new Submission.DurableBatch(new BatchId(sender, timeMs), 0, 0, new int[0], List.of(), 0);
            cadence.onArrival(
                    List.of(new Envelope(sender, timeMs, 0, new Submission.SyncedBatch(batch, new int[0]))), timeMs);
        }
    }
}
