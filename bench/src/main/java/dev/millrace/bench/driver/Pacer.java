package dev.millrace.bench.driver;

import dev.millrace.bench.LoadClock;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.Schedule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Keeps all producers' beats on one thread, which wakes once for all that is due in a millisecond. */
final class Pacer {
    private record Beat(int producer, long number, long dueMs) {}

    private final Schedule schedule;
    private final PriorityQueue<Beat> beats = new PriorityQueue<>(Comparator.comparingLong(Beat::dueMs));

    /** Every beat before this time has been passed on. */
    private volatile long nextDueMs;

    Pacer(Schedule schedule, IntStream producers) {
        this.schedule = schedule;
        producers.forEach(producer -> expect(producer, 0));
        noteNext();
    }

    /**
     * Returns after the last beat, or once the thread is interrupted.
     *
     * @param admit takes one beat's requests, and gives those that may go now
     * @param send takes all that may go at one time
     */
    void run(LoadClock clock, UnaryOperator<List<Request>> admit, Consumer<List<Request>> send) {
        while (!beats.isEmpty() && !Thread.currentThread().isInterrupted()) {
            long waitNanos = clock.nanosUntil(nextDueMs);
            if (waitNanos > 0) {
                LockSupport.parkNanos(waitNanos);
            } else {
                send.accept(takeDue(clock.nowMs(), admit));
            }
        }
    }

    /** The due time of the first beat that has not been admitted, if any is left. Safe from any thread. */
    OptionalLong nextDueMs() {
        long dueMs = nextDueMs;
        return dueMs == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(dueMs);
    }

    List<Request> takeDue(long nowMs, UnaryOperator<List<Request>> admit) {
        List<Request> admitted = new ArrayList<>();
        while (!beats.isEmpty() && beats.element().dueMs() <= nowMs) {
            Beat beat = beats.remove();
            admitted.addAll(admit.apply(schedule.requests(beat.producer(), beat.number())));
            expect(beat.producer(), beat.number() + 1);
        }
        noteNext();
        return admitted;
    }

    private void expect(int producer, long number) {
        if (number < schedule.beats(producer)) {
            beats.add(new Beat(producer, number, schedule.dueMs(producer, number)));
        }
    }

    private void noteNext() {
        nextDueMs = beats.isEmpty() ? Long.MAX_VALUE : beats.element().dueMs();
    }
}
