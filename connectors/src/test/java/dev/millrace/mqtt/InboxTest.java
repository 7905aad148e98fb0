package dev.millrace.mqtt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.connector.Outage;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InboxTest {
    private static final byte[] MEBIBYTE = new byte[1 << 20];

    private boolean hasRoom = true;
    private final Inbox inbox = new Inbox(room -> hasRoom = room);

    @Test
    void aFullInboxStopsTheReadingAndKeepsWhatStillComes() {
        IntStream.range(0, 40).forEach(n -> add("zero", false));
        assertThat(inbox.take(0).messages()).hasSize(4);
        assertThat(hasRoom).isFalse();
        assertThat(Stream.generate(() -> inbox.take(0).messages())
                        .takeWhile(batch -> !batch.isEmpty())
                        .mapToInt(List::size)
                        .sum())
                .isEqualTo(36);
        assertThat(hasRoom).isTrue();
    }

    @Test
    void afterTheConnectionEndsOnlyWhatTheBrokerWillNotSendAgainIsTaken() {
        IntStream.range(0, 10).forEach(n -> add("one", true));
        add("zero", false);
        inbox.end(new Outage("gone"));
        assertThat(inbox.take(0).messages()).map(Message::topic).containsExactly("zero");
        assertThatThrownBy(() -> inbox.take(0).messages()).hasMessage("gone");
    }

    @Test
    void messagesThatTheBrokerDoesNotKeepHideNoPauseInTheOthers() {
        add("one", true);
        assertThat(inbox.take(0).isQuiet()).isFalse();
        add("zero", false);
        assertThat(inbox.take(3_600_000).isQuiet()).isFalse();
        add("zero", false);

        assertThat(inbox.take(0))
                .matches(taken -> taken.isQuiet() && taken.messages().size() == 1);
    }

    private void add(String topic, boolean isKeptByBroker) {
        inbox.add(new Message(topic, MEBIBYTE, isKeptByBroker ? 1 : -1, false, false));
    }
}
