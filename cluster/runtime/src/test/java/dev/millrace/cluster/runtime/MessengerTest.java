package dev.millrace.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class MessengerTest {
    record Note(String text) {}

    record Unhandled(int value) {}

    record Question(String text) {}

    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final List<Runnable> timers = new ArrayList<>();
    private final Map<String, BiConsumer<String, Bytes>> receivers = new HashMap<>();
    private final Random random = new Random(1);
    private final List<String> heard = new ArrayList<>();
    private final List<Consumer<Note>> replies = new ArrayList<>();
    private final Messenger a = start("a");
    private final Messenger b = start("b");

    @Test
    void aMessageArrivesOnALaterTurnEvenFromItself() {
        a.sendAll(List.of("a", "b"), new Note("hi"));
        assertThat(heard).isEmpty();

        assertThat(run()).containsExactly("a to a: hi", "a to b: hi");
        assertThat(b.silenceMs("a")).isZero();
        assertThat(a.silenceMs("b")).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void onlyTheFirstReplyCountsAndItCancelsTheTimeout() {
        ask().accept(new Note("first"));
        replies.get(0).accept(new Note("second"));

        assertThat(run()).containsExactly("first");
        assertThat(timers).isEmpty();
    }

    @Test
    void aNodeGivesNoSignOfLifeForAnotherAddressThatReachesIt() {
        receivers.put("old-b", Objects.requireNonNull(receivers.get("b")));
        for (String to : List.of("b", "old-b")) {
            a.probe(to, 100, () -> heard.add(to + " is alive"), () -> heard.add(to + " is silent"));
        }
        run();
        timers.remove(0).run();

        assertThat(run()).containsExactly("b is alive", "old-b is silent");
    }

    @Test
    void aReplyAfterTheTimeoutIsIgnored() {
        Consumer<Note> reply = ask();
        timers.remove(0).run();
        reply.accept(new Note("late"));

        assertThat(run()).containsExactly("silence");
    }

    @Test
    void aReplyToAFormerStartMatchesNoNewCall() {
        Consumer<Note> reply = ask();
        start("a").ask("b", new Question(""), Note.class, 1, note -> heard.add(note.text()), () -> {});
        reply.accept(new Note("stale"));

        assertThat(run()).isEmpty();
    }

    @Test
    void framesThatMakeNoSenseAreDropped() {
        receivers.get("b").accept("a", Bytes.of(new byte[3]));
        a.send("b", new Unhandled(1));
        a.send("b", new Note("still here"));

        assertThat(run()).containsExactly("a to b: still here");
    }

    @Test
    void onlyGreetingsPassBetweenClusters() {
        a.joinCluster(1);
        b.joinCluster(2);
        b.meetStrangers(Note.class, from -> heard.add("stranger " + from));
        a.send("b", new Question(""));
        a.send("b", new Note("hello"));

        assertThat(run()).containsExactly("stranger a", "a to b: hello");
        assertThat(replies).isEmpty();
        assertThat(b.silenceMs("a")).isEqualTo(Long.MAX_VALUE);
    }

    /** Has a ask b, and gives b's means to reply. */
    private Consumer<Note> ask() {
        a.ask("b", new Question(""), Note.class, 1, note -> heard.add(note.text()), () -> heard.add("silence"));
        run();
        return replies.get(0);
    }

    private List<String> run() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        return heard;
    }

    private Messenger start(String address) {
        Loop loop = new ManualLoop();
        Messenger messenger = new Messenger(new Environment(
                address,
                new StoppedClock(),
                loop,
                random,
                new Wire(address),
                null,
                null,
                loop,
                1,
                null,
                loop,
                loop,
                null,
                null,
                null));
        messenger.on(Note.class, (from, note) -> heard.add(from + " to " + address + ": " + note.text()));
        messenger.answer(Question.class, Note.class, (from, question, reply) -> replies.add(reply));
        return messenger;
    }

    private static final class StoppedClock implements Clock {
        @Override
        public long wallMs() {
            return 0;
        }

        @Override
        public long steadyNanos() {
            return 0;
        }
    }

    private final class ManualLoop implements Loop {
        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public Loop.Timer schedule(long delayMs, Runnable task) {
            timers.add(task);
            return () -> timers.remove(task);
        }
    }

    private final class Wire implements Network {
        private final String address;

        Wire(String address) {
            this.address = address;
        }

        @Override
        public void send(String to, Bytes frame, Traffic traffic) {
            tasks.add(() -> receivers.get(to).accept(address, frame));
        }

        @Override
        public void listen(BiConsumer<String, Bytes> receiver) {
            receivers.put(address, receiver);
        }
    }
}
