package dev.millrace.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Partition 0 is on one broker, and partition 1 on both. */
class OutagesTest implements Outages.Questions {
    private static final Node FIRST = new Node(1, "localhost", 1);
    private static final Node SECOND = new Node(2, "localhost", 2);
    private static final List<Node> BOTH = List.of(FIRST, SECOND);

    private final Outages outages = new Outages(0);
    private final List<CompletableFuture<Long>> unanswered = new ArrayList<>();
    private boolean secondAnswers = true;
    private int leastInStep = 1;
    private long nowNanos;

    @Test
    void aFollowerThatDoesNotAnswerHoldsItsPartitionUpUntilKafkaHasGivenItUp() {
        assertThat(secondsHeldUp(10, FIRST, BOTH)).isZero();
        secondAnswers = false;
        assertThat(secondsHeldUp(9, FIRST, BOTH)).isEqualTo(8);
        assertThat(secondsHeldUp(60, FIRST, List.of(FIRST))).isEqualTo(44);
    }

    @Test
    void anAnswerThatCameLateCountsThoughNobodyWasLooking() {
        secondAnswers = false;
        assertThat(secondsHeldUp(1, FIRST, BOTH)).isZero();
        nowNanos += TimeUnit.SECONDS.toNanos(7);
        unanswered.forEach(call -> call.complete(nowNanos));
        secondAnswers = true;
        assertThat(secondsHeldUp(60, FIRST, BOTH)).isEqualTo(44);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 60", "3, 60"})
    void soDoTooFewReplicasInStep(int least, int seconds) {
        leastInStep = least;
        assertThat(secondsHeldUp(60, FIRST, List.of(FIRST))).isEqualTo(seconds);
        assertThat(secondsHeldUp(60, FIRST, BOTH)).isEqualTo(seconds == 0 ? 0 : 43);
    }

    @Test
    void andTheLackOfALeader() {
        assertThat(secondsHeldUp(60, null, List.of(SECOND))).isEqualTo(60);
        assertThat(secondsHeldUp(60, SECOND, BOTH)).isEqualTo(43);
    }

    @Override
    public CompletableFuture<Long> call(Node broker, int partition) {
        CompletableFuture<Long> call = new CompletableFuture<>();
        if (secondAnswers || broker.equals(FIRST)) {
            call.complete(nowNanos);
        } else {
            unanswered.add(call);
        }
        return call;
    }

    @Override
    public int leastInStep() {
        return leastInStep;
    }

    /** In how many of the next seconds partition 1 is held up. The other never is. */
    private int secondsHeldUp(int seconds, @Nullable Node leader, List<Node> inStep) {
        int held = 0;
        for (int second = 0; second < seconds; second++) {
            outages.watch(
                    List.of(
                            new TopicPartitionInfo(0, FIRST, List.of(FIRST), List.of(FIRST)),
                            new TopicPartitionInfo(1, leader, BOTH, inStep)),
                    this,
                    nowNanos);
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            assertThat(outages.heldUp(nowNanos)).doesNotContain(0);
            held += outages.heldUp(nowNanos).size();
        }
        return held;
    }
}
