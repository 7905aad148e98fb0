package dev.millrace.engine.expression;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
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

    private static final long WORK_BETWEEN_PAUSES = 1 << 20;
    private static final long WORK_BETWEEN_ASKS = 1 << 12;

    private long work;
    private long chargedWork;
    private long tracedFrom = Long.MAX_VALUE;
    private long mostWork = Long.MAX_VALUE;
    private long heldBytes;
    private long textBytes;
    private long mostBytes = Long.MAX_VALUE;
    private BooleanSupplier cancelled = () -> false;
    private boolean spent;
    private BooleanSupplier overgrown = () -> false;
    private @Nullable BooleanSupplier overdue;
    private boolean abandoned;
    private int polls;
    private LongConsumer pause = bytes -> {};
    private long pausesAt;
    private long asksAt;

    /** From now on, the action is run about once in a millisecond of work, with the bytes that are held. It may block. */
    public void pauseWith(LongConsumer action) {
        pause = action;
    }

    /** Starts a piece of work that already holds some bytes. The count of work goes on. */
    public void begin(long bytes, long byteLimit, BooleanSupplier isCancelled) {
        heldBytes = bytes;
        textBytes = 0;
        mostBytes = byteLimit;
        cancelled = isCancelled;
        spent = false;
        overdue = null;
        abandoned = false;
        overgrown = () -> false;
    }

    /** Starts a piece of work that holds nothing yet, and may do so much. */
    public void allow(long units, long byteLimit, BooleanSupplier isCancelled) {
        begin(0, byteLimit, isCancelled);
        allowAgain(units, byteLimit);
    }

    /** As {@link #allow}, but whatever else would break the last piece of work off breaks this one off too. */
    public void allowAgain(long units, long byteLimit) {
        heldBytes = 0;
        textBytes = 0;
        mostBytes = byteLimit;
        spent = false;
        limitWork(Long.MAX_VALUE, work + Math.min(units, Long.MAX_VALUE - work));
    }

    /** Until the next {@link #begin}, {@link #spend} also breaks off once what the work is building has grown too large. */
    public void breakOffWhen(BooleanSupplier isOvergrown) {
        overgrown = isOvergrown;
    }

    /** Counts work that is no expression's. Every loop whose length a user can choose calls it. */
    public void spend(long units) {
        work += units;
        spent = spent || overgrown.getAsBoolean();
        check();
    }

    /** Throws {@link BrokenOff} if it is spent. */
    public void check() {
        if (isSpent()) {
            throw new BrokenOff();
        }
    }

    /** As {@link #check}, as if so many more bytes were held. */
    public void checkRoomFor(long bytes) {
        spent = spent || bytes > roomBytes();
        check();
    }

    /** Whether it was the work that passed its limit. */
    public boolean isOverworked() {
        return work > mostWork;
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
        if (work >= pausesAt) {
            pausesAt = work + WORK_BETWEEN_PAUSES;
            pause.accept(heldBytes + textBytes);
        }
        spent = spent || work > mostWork || roomBytes() < 0 || cancelled.getAsBoolean();
        return spent;
    }

    /** As {@link #isSpent}, for a loop over rows. It asks whether it is cancelled only once in a few microseconds of work. */
    boolean isSpentOfLate() {
        if (spent || work > mostWork || roomBytes() < 0 || work >= asksAt) {
            asksAt = work + WORK_BETWEEN_ASKS;
            return isSpent();
        }
        return false;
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

    long textBytes() {
        return textBytes;
    }

    /** Of the text that was made since {@link #textBytes} gave this mark, only these values are still held. */
    void keepText(long mark, ColumnVector values, int[] rows, int count) {
        if (textBytes > mark) {
            textBytes = Math.min(textBytes, mark + charsIn(values, rows, count));
        }
    }

    /** Counts a comparison with other texts, which goes many characters at a time. */
    void compare(ColumnVector values, int[] rows, int count) {
        work += charsIn(values, rows, count) / Long.BYTES;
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
