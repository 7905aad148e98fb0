package dev.millrace.cluster.sequencer.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgreedClockTest {
    private static final List<String> VOTERS = List.of("self", "b", "c");
    private static final long START_MS = 1_000_000;

    private long elapsedMs;
    private final AgreedClock agreed =
            new AgreedClock(new HandClock(() -> START_MS + elapsedMs, () -> elapsedMs), "self");

    @Test
    void itNeedsFreshReadingsFromAMajorityOfVoters() {
        assertThat(agreed.nowMs(List.of("self"))).hasValue(START_MS);
        agreed.observe("no voter", START_MS, 0);
        assertThat(agreed.nowMs(VOTERS)).isEmpty();
        agreed.observe("b", START_MS, 0);
        assertThat(agreed.nowMs(VOTERS)).hasValue(START_MS);
        elapsedMs = 3_000;
        assertThat(agreed.nowMs(VOTERS)).isEmpty();
    }

    @Test
    void oneWrongClockCannotMoveTheTimeEvenIfItIsTheLeaders() {
        agreed.observe("b", START_MS - 9_000, 0);
        agreed.observe("c", START_MS - 9_010, 0);
        elapsedMs = 100;
        assertThat(agreed.nowMs(VOTERS)).hasValue(START_MS - 8_900);
    }

    @Test
    void ofTwoClocksItTakesItsOwnIfThatIsTheEarlier() {
        agreed.observe("b", START_MS + 9_000, 0);
        assertThat(agreed.nowMs(List.of("self", "b"))).hasValue(START_MS);
    }

    @Test
    void ofTwoClocksItTakesTheOtherIfThatIsTheEarlier() {
        agreed.observe("c", START_MS - 9_000, 0);
        assertThat(agreed.nowMs(List.of("self", "c"))).hasValue(START_MS - 9_000);
    }

    @Test
    void aJumpOfMostClocksIsFollowedOnlyOnceItHasLasted() {
        agreed.observeTick(START_MS);
        for (; elapsedMs <= 400_000; elapsedMs += 1_000) {
            agreed.observe("b", START_MS + elapsedMs + 9_000, 0);
            agreed.observe("c", START_MS + elapsedMs + 9_000, 0);
            assertThat(agreed.nowMs(VOTERS)).hasValue(START_MS + elapsedMs + (elapsedMs < 300_000 ? 0 : 9_000));
        }
    }

    @Test
    void aLoneVotersJumpIsFollowedOnlyIfNoOtherNodeContradictsIt() {
        agreed.observeTick(START_MS - 9_000);
        agreed.observe("no voter", START_MS - 9_000, 0);
        assertThat(agreed.nowMs(List.of("self"))).hasValue(START_MS - 9_000);
        agreed.observe("no voter", START_MS, 0);
        assertThat(agreed.nowMs(List.of("self"))).hasValue(START_MS);
    }

    @ParameterizedTest
    @ValueSource(longs = {150, 500, 900})
    void aClockThatIsOnlyALittleSlowIsNotFollowedWhenAnotherVoterGoesDown(long slowMs) {
        agreed.observe("c", START_MS, 0);
        for (; elapsedMs <= 700_000; elapsedMs += 1_000) {
            agreed.observe("b", START_MS + elapsedMs - slowMs, 0);
            assertThat(agreed.nowMs(VOTERS)).hasValue(START_MS + elapsedMs);
            assertThat(agreed.shownMs(VOTERS)).hasValue(START_MS + elapsedMs);
        }
    }

    @Test
    void oneSlowClockOfThreeIsNeverFollowedWhileAnotherVoterIsDown() {
        agreed.observeTick(START_MS - 2_000);
        for (; elapsedMs <= 700_000; elapsedMs += 1_000) {
            agreed.observe("b", START_MS + elapsedMs - 600_000, 0);
            assertThat(agreed.nowMs(VOTERS)).hasValue(START_MS + elapsedMs);
            assertThat(agreed.shownMs(VOTERS)).hasValue(START_MS + elapsedMs);
        }
    }

    @Test
    void norIsANewLeadersOwnFastClockASideOfATie() {
        long rightMs = START_MS - 600_000;
        agreed.observeTick(rightMs - 200);
        for (; elapsedMs <= 10_000; elapsedMs += 1_000) {
            agreed.observe("b", rightMs + elapsedMs, 0);
            assertThat(agreed.nowMs(VOTERS)).hasValue(rightMs + elapsedMs);
            assertThat(agreed.shownMs(VOTERS)).hasValue(rightMs + elapsedMs);
        }
        assertThat(agreed.problem()).isEmpty();
    }

    @Test
    void norAreTwoFastClocksOfFiveWhileTwoVotersAreDown() {
        agreed.observeTick(START_MS - 2_000);
        for (; elapsedMs <= 700_000; elapsedMs += 1_000) {
            agreed.observe("b", START_MS + elapsedMs + 600_000, 0);
            agreed.observe("c", START_MS + elapsedMs + 600_000, 0);
            assertThat(agreed.nowMs(List.of("self", "b", "c", "d", "e"))).hasValue(START_MS + elapsedMs);
        }
    }

    @Test
    void norIsOneThatIsSlowByAboutAsLongAsAnElectionTook() {
        agreed.observeTick(START_MS - 2_000);
        agreed.observe("b", START_MS - 3_000, 0);
        agreed.observe("c", START_MS, 0);
        assertThat(agreed.nowMs(List.of("self", "b", "c", "d", "e"))).hasValue(START_MS);
    }

    @Test
    void delayedReadingsDoNotHoldTheTimeBack() {
        agreed.observe("b", START_MS - 30, 0);
        elapsedMs = 1_000;
        agreed.observe("b", START_MS + 100, 0);
        assertThat(agreed.nowMs(VOTERS)).hasValue(START_MS + 1_000);
    }
}
