package dev.millrace.cluster.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacedAnswersTest implements Loop, Clock {
    private final Deque<Runnable> timers = new ArrayDeque<>();
    private final List<Integer> answered = new ArrayList<>();
    private final PacedAnswers answers = new PacedAnswers(this, this);
    private long nowMs;

    @Test
    void cheapAnswersAreGivenAtOnce() {
        ask(3, 0);

        assertThat(answered).containsExactly(0, 1, 2);
        assertThat(timers).isEmpty();
    }

    @Test
    void theLoopTurnsBetweenCostlyOnes() {
        ask(3, 20);
        assertThat(answered).containsExactly(0);

        timers.remove().run();
        assertThat(answered).containsExactly(0, 1);
        timers.remove().run();
        assertThat(answered).containsExactly(0, 1, 2);
    }

    private void ask(int callers, long costMs) {
        for (int each = 0; each < callers; each++) {
            int caller = each;
            answers.add(() -> {
                nowMs += costMs;
                answered.add(caller);
            });
        }
    }

    @Override
    public void execute(Runnable task) {
        timers.add(task);
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        timers.add(task);
        return () -> timers.remove(task);
    }

    @Override
    public long wallMs() {
        return nowMs;
    }

    @Override
    public long steadyNanos() {
        return nowMs * 1_000_000;
    }
}
