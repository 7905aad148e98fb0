package dev.millrace.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** What went right and wrong, in counts, with the first few faults in words. Safe for any number of threads. */
public final class Findings {
    private static final int EXAMPLES = 10;

    private final LongAdder checked = new LongAdder();
    private final LongAdder wrong = new LongAdder();
    private final LongAdder missing = new LongAdder();
    private final LongAdder lateRecords = new LongAdder();
    private final LongAdder lateThoughSentOnTime = new LongAdder();
    private final LongAdder stoppedQueries = new LongAdder();
    private final List<String> examples = new ArrayList<>();

    void countChecked() {
        checked.increment();
    }

    void countLate(int records, boolean sentOnTime) {
        lateRecords.add(records);
        lateThoughSentOnTime.add(sentOnTime ? records : 0);
    }

    void countStopped() {
        stoppedQueries.increment();
    }

    /** What fails a run without being a wrong answer. */
    public List<String> shortfalls() {
        List<String> shortfalls = new ArrayList<>();
        if (lateRecords.sum() > 0) {
            shortfalls.add("%d records were accepted too late for the watermark, of which %d were sent on time"
                    .formatted(lateRecords.sum(), lateThoughSentOnTime.sum()));
        }
        if (stoppedQueries.sum() > 0) {
            shortfalls.add(stoppedQueries.sum() + " queries ended in an error");
        }
        return shortfalls;
    }

    /** A result that differs from the reference, or any other broken promise. */
    public void addWrong(String what) {
        wrong.increment();
        keep(() -> what);
    }

    /** Takes its words lazily, since a broken run misses millions. */
    void addMissing(Supplier<String> what) {
        missing.increment();
        keep(what);
    }

    /** Windows that arrived and were compared with the reference. */
    public long checked() {
        return checked.sum();
    }

    public long wrong() {
        return wrong.sum();
    }

    public long missing() {
        return missing.sum();
    }

    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }

    private synchronized void keep(Supplier<String> what) {
        if (examples.size() < EXAMPLES) {
            examples.add(what.get());
        }
    }
}
