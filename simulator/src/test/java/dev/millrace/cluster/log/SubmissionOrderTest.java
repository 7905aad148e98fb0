package dev.millrace.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubmissionOrderTest {
    private final SubmissionOrder order = new SubmissionOrder();
    private final List<String> submitted = new ArrayList<>();

    @Test
    void aBatchWithAFollowerWaitsUntilItsStreamsEarlierOnesAreSubmittedOrGivenUp() {
        SubmissionOrder.Slot slow = order.add(1, false);
        SubmissionOrder.Slot failing = order.add(1, true);
        submit(order.add(1, true), "follower");
        submit(order.add(1, false), "free");
        submit(order.add(2, true), "other stream");
        submit(slow, "slow");
        assertThat(submitted).containsExactly("free", "other stream", "slow");

        failing.giveUp();
        submit(order.add(1, true), "next");

        assertThat(submitted).containsExactly("free", "other stream", "slow", "follower", "next");
    }

    private void submit(SubmissionOrder.Slot slot, String name) {
        slot.submit(() -> submitted.add(name));
    }
}
