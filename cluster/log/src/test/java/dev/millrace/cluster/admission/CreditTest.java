package dev.millrace.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CreditTest {
    /** What a queue may take of the promised 300 ms. */
    private static final double QUEUE_MS = 115;

    private static final double PACE_MS = 10;

    private record UnderWay(Credit.Loan loan, double startMs, double endMs) {}

    private record Steady(double shareOfCapacity, double tookMs) {}

    private final Credit credit = new Credit(1L << 30, 1);
    private final Deque<UnderWay> underWay = new ArrayDeque<>();
    private double nowMs;
    private double freeAtMs;

    @ParameterizedTest
    @CsvSource({"1000, 200000, 5", "20000, 4000, 10", "30000, 1000, 10", "1000000, 200000, 10", "20000, 50000, 100"})
    void keepsAStageBusyWithAShortQueue(long bytes, double bytesPerMs, double travelMs) {
        flood(bytes, bytesPerMs, travelMs, 3000, false);
        Steady steady = flood(bytes, bytesPerMs, travelMs, 60_000, false);

        assertThat(steady.shareOfCapacity()).isGreaterThan(0.95);
        assertThat(steady.tookMs()).isLessThan(1.5 * (travelMs + 2 * bytes / bytesPerMs) + QUEUE_MS + 30);
    }

    @Test
    void aLightLoadIsNotKeptInLineForSlowFoldsThatItDidNotCause() {
        for (int request = 0; request < 500; request++) {
            credit.lend(2000, false);
        }
        credit.setBlame(0.2, 100, 300);
        assertThat(credit.covers(2000, 0)).isFalse();
        assertThat(credit.coversAsBlameless(2000, 0)).isTrue();
        assertThat(credit.coversAsBlameless(2000, 600)).as("shards are late").isFalse();

        credit.setBlame(1, 100, 300);
        assertThat(credit.coversAsBlameless(2000, 0)).as("it fills the cores").isFalse();
        credit.setBlame(0.2, 100, 5);
        assertThat(credit.coversAsBlameless(2000, 0)).as("it fills a link").isFalse();
    }

    @Test
    void followsAStageThatTurnsAHundredTimesSlower() {
        flood(5000, 100_000, 10, 2000, false);
        flood(5000, 1000, 10, 20_000, false);

        assertThat(flood(5000, 1000, 10, 2000, false).tookMs()).isLessThan(QUEUE_MS + 50);
    }

    @Test
    void comesToAcceptALongerWayOnceTheClusterIsSlack() {
        flood(20_000, 50_000, 5, 2000, false);

        assertThat(flood(20_000, 50_000, 200, 5000, false).shareOfCapacity()).isLessThan(0.5);
        flood(20_000, 50_000, 200, 10_000, true);
        assertThat(flood(20_000, 50_000, 200, 10_000, false).shareOfCapacity()).isGreaterThan(0.95);
    }

    @Test
    void onlyAWaitThatItsOwnWorkExplainsCountsAgainstIt() {
        for (int round = 0; round < 20; round++) {
            finishRound(new Credit.Times(400, 2, 380, 0.01));
        }
        assertThat(credit.limitBytes()).isGreaterThanOrEqualTo(Credit.FIRST_BYTES);

        for (int round = 0; round < 3; round++) {
            finishRound(new Credit.Times(400, 2, 380, 10));
        }
        assertThat(credit.limitBytes()).isLessThan(Credit.FIRST_BYTES);
    }

    @Test
    void aSlowCopyExplainsASlowTickUnlessFoldsAreSlowToo() {
        finishRound(new Credit.Times(20, 2, 1, 0));
        long before = credit.limitBytes();
        finishRound(new Credit.Times(250, 60, 150, 0));
        assertThat(credit.limitBytes()).isGreaterThanOrEqualTo(before);

        finishRound(new Credit.Times(250, 60, 1, 0));
        finishRound(new Credit.Times(250, 60, 1, 0));
        assertThat(credit.limitBytes()).isLessThan(before);
    }

    @Test
    void coresThatOthersKeepBusyDoNotShrinkIt() {
        finishRound(new Credit.Times(20, 2, 1, 0));
        long before = credit.limitBytes();
        finishRound(new Credit.Times(500, 200, 180, 0));
        assertThat(credit.limitBytes()).isGreaterThanOrEqualTo(before);
    }

    @Test
    void aLargeRequestHoldsUpOnlyOtherLargeOnes() {
        assertThat(credit.covers(16 << 20, 0)).isTrue();
        credit.lend(16 << 20, false);

        assertThat(credit.covers(1 << 20, 0)).isFalse();
        assertThat(credit.covers(1000, 0)).isTrue();
    }

    @Test
    void lateShardsLeaveLessOfIt() {
        credit.lend(Credit.FIRST_BYTES / 3, false);

        assertThat(credit.covers(Credit.FIRST_BYTES, 200)).isTrue();
        assertThat(credit.covers(Credit.FIRST_BYTES, 400)).isFalse();
    }

    @Test
    void hurriedRequestsBookTheCoresSoonerWhileFoldsAreSlow() {
        flood(20_000, 200_000, 5, 1000, false);
        credit.setWorkRate(100_000, PACE_MS, 0);
        credit.lend(50_000_000, false);
        Credit.Loan hurried = credit.lend(500_000, true);
        assertThat(credit.areCoresBooked(500_000)).isFalse();

        credit.setWorkRate(100_000, PACE_MS, 4 * PACE_MS);
        assertThat(credit.areCoresBooked(500_000)).isTrue();
        assertThat(credit.areCoresBooked(5000)).isFalse();

        credit.takeBack(hurried);
        assertThat(credit.areCoresBooked(500_000)).isFalse();
    }

    @Test
    void tinyRequestsNeverFindTheCoresBooked() {
        credit.setWorkRate(1, PACE_MS, 4 * PACE_MS);
        for (int request = 0; request < 1000; request++) {
            credit.lend(700, true);
        }
        assertThat(credit.areCoresBooked(700)).isFalse();
        assertThat(credit.areCoresBooked(5000)).isTrue();
    }

    @Test
    void noMoreIsLentThanTheCoresCouldWorkOff() {
        flood(20_000, 200_000, 5, 1000, false);
        underWay.forEach(request -> credit.takeBack(request.loan()));
        credit.lend(500_000, false);
        assertThat(credit.covers(500_000, 0)).isTrue();

        credit.setWorkRate(1000, PACE_MS, 0);
        assertThat(credit.covers(500_000, 0)).isFalse();

        credit.setWorkRate(100_000, PACE_MS, 0);
        assertThat(credit.covers(500_000, 0)).isTrue();
    }

    private void finishRound(Credit.Times times) {
        Deque<Credit.Loan> loans = new ArrayDeque<>();
        while (credit.covers(4000, 0)) {
            loans.add(credit.lend(4000, false));
        }
        for (Credit.Loan loan : loans) {
            credit.learn(loan, times, PACE_MS, false);
            credit.takeBack(loan);
        }
    }

    /** Offers all that credit allows to one stage, with a fixed way to travel besides. */
    private Steady flood(long bytes, double bytesPerMs, double travelMs, double forMs, boolean slack) {
        double fromMs = nowMs;
        double tookMs = 0;
        int finished = 0;
        while (nowMs < fromMs + forMs) {
            while (credit.covers(bytes, 0)) {
                freeAtMs = Math.max(freeAtMs, nowMs) + bytes / bytesPerMs;
                underWay.add(new UnderWay(credit.lend(bytes, false), nowMs, freeAtMs + travelMs));
            }
            UnderWay first = underWay.remove();
            nowMs = first.endMs();
            double copyMs = nowMs - first.startMs();
            credit.learn(first.loan(), new Credit.Times(copyMs, copyMs, 0, 0), PACE_MS, slack);
            credit.takeBack(first.loan());
            tookMs += nowMs - first.startMs();
            finished++;
        }
        return new Steady(finished * bytes / bytesPerMs / (nowMs - fromMs), tookMs / finished);
    }
}
