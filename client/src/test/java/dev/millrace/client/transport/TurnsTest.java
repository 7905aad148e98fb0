package dev.millrace.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnsTest {
    private final Turns turns = new Turns();
    private int sent;

    @Test
    void refusalsLeaveOneRequestTryingAndSuccessesDoubleThem() {
        for (int request = 0; request < 64; request++) {
            turns.await(() -> sent++);
        }
        assertThat(sent).isEqualTo(64);

        int heldBack = 0;
        while (turns.onRefused()) {
            turns.giveBack();
            turns.await(() -> sent++);
            heldBack++;
        }
        assertThat(heldBack).isEqualTo(63);
        assertThat(sent).isEqualTo(64);

        turns.onServed();
        turns.giveBack();
        assertThat(sent).isEqualTo(66);
    }
}
