package dev.millrace.engine.expression;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one thread's evaluation has cost, and whether it has passed its limits. Work is counted and not timed, so that neither a pause
 * nor cold code can make a query look costly. A unit is about a nanosecond.
 */
public final class Effort {
    /** What making a text costs, beside its characters. */
    static final long TEXT_VALUE_WORK = 20;

    /** Reading the time is a call to the system. */
    private static final int POLLS_FOR_A_LOOK = 32;

    private long work;
    private long chargedWork;
    private long tracedFrom = Long.MAX_VALUE;
    private long mostWork = Long.MAX_VALUE;
    private long heldBytes;
    private long textBytes;
    private long mostBytes = Long.MAX_VALUE;
    private BooleanSupplier cancelled = () -> false;
    private boolean spent;
    private @Nullable BooleanSupplier overdue;
    private boolean abandoned;
    private int polls;

    /** Starts a piece of work that already holds some bytes. The count of work goes on. */
    public void begin(long bytes, long byteLimit, BooleanSupplier isCancelled) {
        heldBytes = bytes;
        textBytes = 0;
        mostBytes = byteLimit;
        cancelled = isCancelled;
        spent = false;
        overdue = null;
        abandoned = false;
    }

    /** Until the next {@link #begin}, it is abandoned once it has passed its work or is overdue. Its owner must then throw the results away. */
    public void abandonWhen(BooleanSupplier isOverdue) {
        overdue = isOverdue;
    }

    /** Whether to break off at once, without even estimating the rest. */
    public boolean isAbandoned() {
        abandoned = abandoned
                || (overdue != null
                        && (work > mostWork || (++polls % POLLS_FOR_A_LOOK == 0 && overdue.getAsBoolean())));
        return abandoned;
    }

    /** Both are values of {@link #work}. */
    public void limitWork(long traceFrom, long limit) {
        tracedFrom = traceFrom;
        mostWork = limit;
    }

    public long work() {
        return work;
    }

    public void add(long units) {
        work += units;
    }

    public void hold(long bytes) {
        heldBytes += bytes;
    }

    public long heldBytes() {
        return heldBytes;
    }

    /** How many more bytes may be held. */
    public long roomBytes() {
        return mostBytes - heldBytes - textBytes;
    }

    /** From then on results mean nothing, and work is only estimated, so that whoever else is costly shows too. */
    public boolean isSpent() {
        spent = spent || work > mostWork || roomBytes() < 0 || cancelled.getAsBoolean();
        return spent;
    }

    /** Whether work must be charged to the folds that cause it. That is too slow to do while all is well. */
    public boolean isTraced() {
        return spent || work > tracedFrom;
    }

    /** The work since the last call. */
    public long takeUncharged() {
        long uncharged = work - chargedWork;
        chargedWork = work;
        return uncharged;
    }

    /** Counts a pass over the characters of some values, if they are text. */
    void read(ColumnVector values, int[] rows, int count) {
        work += charsIn(values, rows, count);
    }

    /** Counts new text, which is held until {@link #releaseText}. */
    void makeText(long chars) {
        work += TEXT_VALUE_WORK + chars;
        textBytes += chars;
    }

    void releaseText() {
        textBytes = 0;
    }

    private static long charsIn(ColumnVector values, int[] rows, int count) {
        long chars = 0;
        for (int i = 0; values.type == ColumnType.VARCHAR && i < count; i++) {
            chars += values.isNull(rows[i]) ? 0 : values.texts[rows[i]].length();
        }
        return chars;
    }
}
