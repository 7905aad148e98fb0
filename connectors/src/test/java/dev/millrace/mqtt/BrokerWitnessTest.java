package dev.millrace.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerWitnessTest implements BrokerWitness.Ledger, BrokerWitness.Line {
    private static final long LEFT_AT = 1_000_000;

    private final List<Long> lostSince = new ArrayList<>();
    private Session session = Session.parse("").connectedAt(LEFT_AT);
    private final BrokerWitness witness = new BrokerWitness(this, this);
    private long time = LEFT_AT + 60_000;
    private boolean isMosquitto;
    private long startedAt;
    private int idsAskedFor;

    /** A retained uptime is up to 10 s too low, so it can rule a restart out, and cannot show one. */
    @ParameterizedTest
    @CsvSource({"true, -3600000, 0", "true, -3000, 0", "true, 500, 1", "true, 30000, 1", "false, -3600000, 1"})
    void anAbsenceIsALossUnlessMosquittoHasRunThroughIt(boolean answers, long startedAfterMs, int losses) {
        isMosquitto = answers;
        startedAt = LEFT_AT + startedAfterMs;
        doubt(LEFT_AT);
        run(2_000, true);
        if (answers) {
            answer(BrokerWitness.UPTIME, (time - startedAt) / 1000 + " seconds", false);
        }
        run(2_000, true);

        assertThat(session.doubtedSince()).isZero();
        assertThat(lostSince).hasSize(losses).allMatch(since -> since == LEFT_AT);
    }

    @ParameterizedTest
    @CsvSource({"false, HELD, 1", "false, SETTLED, 0", "true, HELD, 0"})
    void soIsAStallInWhichMessagesCame(boolean answers, String receipt, int losses) {
        isMosquitto = answers;
        run(1_000, true);
        session = session.with(Bookmark.parse("1 0000000000010001 " + receipt + " 0 true " + LEFT_AT, ""));
        time += 5_000;
        run(5_000, receipt.equals("SETTLED"));

        assertThat(lostSince).hasSize(losses).allMatch(since -> since == LEFT_AT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andABacklogThatMessagesBarelyOutlive(boolean hasNearlyExpired) {
        session = session.with(Bookmark.parse("1 0000000000010001 HELD 0 true " + LEFT_AT, ""));
        if (hasNearlyExpired) {
            witness.onNearlyExpired();
        }
        run(5_000, false);

        assertThat(lostSince).hasSize(hasNearlyExpired ? 1 : 0);
    }

    @Test
    void aBrokerThatMayNotBeAskedRulesNothingOut() {
        doubt(LEFT_AT);
        new BrokerWitness(this, null).advance(false);

        assertThat(lostSince).containsExactly(LEFT_AT);
    }

    @ParameterizedTest
    @CsvSource({"99, 0", "100, 1"})
    void anIdIsAskedForOnceARunThatCouldFillAQueueHasDrained(int messages, int asks) {
        run(1_000, true);
        session = session.with(Bookmark.parse(messages + " 0000000000010001 HELD 0 true " + LEFT_AT, ""));
        run(1_000, false);
        assertThat(idsAskedFor).isZero();
        run(5_000, true);

        assertThat(idsAskedFor).isEqualTo(asks);
    }

    @Test
    void soItIsOfMosquittoAfterEachAbsenceAndStall() {
        isMosquitto = true;
        doubt(LEFT_AT);
        run(5_000, true);
        assertThat(idsAskedFor).isEqualTo(1);
        time += 5_000;
        run(5_000, true);

        assertThat(idsAskedFor).isEqualTo(2);
        assertThat(lostSince).isEmpty();
    }

    private void run(long ms, boolean isDrained) {
        for (long end = time + ms; time < end; time += 250) {
            witness.advance(isDrained);
        }
    }

    private void answer(String topic, String text, boolean isRetained) {
        witness.onAnswer(new Message(topic, text.getBytes(StandardCharsets.UTF_8), -1, false, isRetained));
    }

    @Override
    public CompletableFuture<Integer> ask() {
        if (isMosquitto) {
            answer(BrokerWitness.VERSION, "mosquitto version 2.0.11", true);
            answer(BrokerWitness.UPTIME, (time - startedAt - 10_000) / 1000 + " seconds", true);
        }
        return CompletableFuture.completedFuture(0);
    }

    @Override
    public void askForId() {
        idsAskedFor++;
    }

    @Override
    public void stopAsking() {
        assertThat(session.doubtedSince()).isZero();
    }

    @Override
    public Session session() {
        return session;
    }

    @Override
    public long savedAt() {
        return time;
    }

    @Override
    public void doubt(long since) {
        session = session.doubtedSince(since);
    }

    @Override
    public void tellOfDoubt(String what) {
        lostSince.add(session.doubtedSince());
        doubt(0);
    }
}
