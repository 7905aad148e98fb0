package dev.millrace.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DrainsTest {
    private final Drains drains = new Drains();

    @Test
    void aBacklogThatFillsTheBrokersWindowShowsNoProgressUntilItsEnd() {
        receive(20);
        for (int round = 1; round <= 5; round++) {
            exchange(round, 19, 19);
            assertThat(drains.takenThroughNanos()).isEmpty();
        }
        exchange(6, 19, 7);
        assertThat(drains.takenThroughNanos()).hasValue(6);
    }

    @Test
    void aBrokerWithAWindowOfOneHasNoRoomWhileAMessageIsHeld() {
        receive(1);
        exchange(1, 0, 0);
        exchange(2, 0, 0);
        exchange(3, 1, 1);
        assertThat(drains.takenThroughNanos()).isEmpty();
        exchange(4, 1, 0);
        assertThat(drains.takenThroughNanos()).hasValue(4);
    }

    @Test
    void aDrainCountsOnlyOnceItsMessagesAreTaken() {
        drains.onPing(1, 0, true);
        drains.onMessage(false);
        assertThat(drains.onAnswer()).isTrue();
        drains.onMessage(false);

        drains.onTaken(2);
        assertThat(drains.takenThroughNanos()).isEmpty();
        drains.onTaken(1);
        assertThat(drains.takenThroughNanos()).hasValue(1);
    }

    @Test
    void aLinkThatAnswersNothingShowsNoProgress() {
        exchange(1, 0, 0);
        drains.onPing(2, 0, true);
        drains.onTaken(0);

        assertThat(drains.takenThroughNanos()).hasValue(1);
    }

    private void exchange(long atNanos, int acknowledged, int received) {
        drains.onPing(atNanos, acknowledged, false);
        receive(received);
        assertThat(drains.onAnswer()).isFalse();
        drains.onTaken(0);
    }

    private void receive(int count) {
        for (int message = 0; message < count; message++) {
            drains.onMessage(true);
        }
    }
}
