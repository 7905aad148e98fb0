package dev.millrace.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerHealthTest {
    private final List<String> probed = new ArrayList<>();
    private long nowMs;
    private long calls;
    private final PeerHealth health = new PeerHealth(
            new Clock() {
                @Override
                public long wallMs() {
                    return nowMs;
                }

                @Override
                public long steadyNanos() {
                    return nowMs * 1_000_000;
                }
            },
            probed::add);

    @Test
    void aPeerIsSlowWhileItOwesAnAnswerAndOnePauseIsForgiven() {
        health.onAsked("a", 1);
        nowMs += 60;
        assertThat(health.isPrompt("a")).isFalse();
        assertThat(health.isPrompt("never asked")).isTrue();

        health.onReply("a", 1);
        assertThat(health.isPrompt("a")).isTrue();
    }

    @Test
    void aPeerThatAnswersSlowlyIsPassedOverAndLaterTriedAgain() {
        for (int round = 0; round < 50; round++) {
            answer("quick", 2);
            answer("slow", 150);
        }
        assertThat(health.isPrompt("quick")).isTrue();
        assertThat(health.isPrompt("slow")).isFalse();

        nowMs += 5000;
        assertThat(health.isPrompt("slow")).isTrue();
    }

    @Test
    void whereEveryPeerIsFarAwayNoneIsSlow() {
        for (int round = 0; round < 300; round++) {
            answer("a", 80);
        }
        assertThat(health.isPrompt("a")).isTrue();
    }

    @Test
    void aSilentPeerIsProbedNowAndThenUntilItAnswers() {
        health.onAsked("a", 1);
        nowMs += 100;
        health.onNoReply("a", 1);
        nowMs += 60_000;
        assertThat(health.isPrompt("a")).isFalse();
        assertThat(health.isPrompt("a")).isFalse();
        assertThat(probed).containsExactly("a");

        health.onProbeAnswered("a", 2);
        assertThat(health.isPrompt("a")).isTrue();
    }

    @Test
    void aSuspectStaysSlowIfItsProbeWas() {
        health.suspect("a");
        assertThat(health.isPrompt("a")).isFalse();

        health.onProbeAnswered("a", 150);
        assertThat(health.expectedDelayMs("a")).isEqualTo(150);
    }

    @Test
    void aPeerThatKeepsStallingIsSlowThoughItIsQuickBetweenItsStalls() {
        for (int stall = 0; stall < 2; stall++) {
            assertThat(health.isPrompt("robbed")).isTrue();
            askBoth(2, 60);
            for (int round = 0; round < 10; round++) {
                askBoth(2, 2);
            }
        }
        assertThat(health.isPrompt("robbed")).isFalse();
        assertThat(health.isPrompt("steady")).isTrue();

        nowMs += 2000;
        assertThat(health.isPrompt("robbed")).isTrue();
    }

    @Test
    void thisNodesOwnStallsAreNotHeldAgainstItsPeers() {
        for (int stall = 0; stall < 5; stall++) {
            askBoth(60, 60);
            for (int round = 0; round < 10; round++) {
                askBoth(2, 2);
            }
        }
        assertThat(health.isPrompt("robbed")).isTrue();
    }

    @Test
    void aBacklogThatAPeerToldOfFadesButNotWhileItHasWorkFromHere() {
        health.onWorkSent("a").settle(true, 100);
        nowMs += 40;
        assertThat(health.expectedDelayMs("a")).isEqualTo(60);
        assertThat(health.workDelayMs("a", 0)).isEqualTo(60);

        health.onWorkSent("a");
        assertThat(health.workDelayMs("a", 0)).isGreaterThan(100);
    }

    @Test
    void workThatIsSentCountsAtOnceSoAnOldWordDrawsNoCrowd() {
        health.onWorkSent("a").settle(true, 0);
        nowMs += 1000;
        for (int piece = 0; piece < 10; piece++) {
            health.onWorkSent("a");
        }
        assertThat(health.workDelayMs("a", 0)).isGreaterThan(PeerHealth.SLACK_MS);
    }

    private void askBoth(long steadyMs, long robbedMs) {
        health.onAsked("steady", ++calls);
        health.onAsked("robbed", ++calls);
        nowMs += steadyMs;
        health.onReply("steady", calls - 1);
        nowMs += robbedMs - steadyMs;
        health.onReply("robbed", calls);
        nowMs += 20;
    }

    private void answer(String peer, long tookMs) {
        health.onAsked(peer, ++calls);
        nowMs += tookMs;
        health.onReply(peer, calls);
    }
}
