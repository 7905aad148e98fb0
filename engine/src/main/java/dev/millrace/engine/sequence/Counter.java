package dev.millrace.engine.sequence;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.QueryPlan.Sequence.Register;
import java.util.ArrayList;
import java.util.List;

/**
 * What INCREASE knows of one key's counter, and the rule by which it takes a fall. For each reading it finds the <em>base</em>, from which
 * the reading's step is measured. Readings are held as a BIGINT, or as the bits of a DOUBLE, so that the step is exact.
 */
final class Counter {
    /** A fall by at most this share of the peak has a step of 0. In plans from before data format 7 it is a dip, and the peak stays. */
    private static final double DIP = 0.1;
    /** A fall to at most this share of the peak is a reset, whatever the steps have been. */
    private static final double NEAR_ZERO = 0.01;
    /** A step may well be so many times the largest before it. */
    private static final double USUAL_STEPS = 2;

    /** A rise by more than the whole peak is a leap, if it is also so many times the largest step. */
    private static final double LEAP_STEPS = 1000;

    private static final int MOST_FALLS = 4;

    private static final int HAS_LEAPT = 1;
    private static final int DOUBTS_A_JUMP = 2;

    /**
     * A fall that may yet prove to have been a dropout.
     *
     * @param counted the steps since then
     */
    private record Fall(long from, double to, double counted) {}

    enum Step {
        SURE,
        /** It is measured from about 0, and the counter has made no step to judge it by. So it may be the whole register. */
        UNPROVEN,
        /** The same, but so small that it is taken for use unless its window shows otherwise. */
        SMALL,
        UNKNOWN
    }

    /** What the last reading was taken for. */
    enum Move {
        /** It is at the peak, or above. */
        RISE,
        DIP,
        RESET,
        /** Any other fall. */
        FALL,
        LEAP,
        /** It has undone a fall in one jump, or has shown that such a jump was use. */
        RETURN
    }

    private final boolean isDouble;
    /** The oldest, which is the deepest, comes first. */
    private final List<Fall> falls = new ArrayList<>();

    private long peak;

    private double largestStep;
    private long base;

    /** Whether it has leapt, and has not fallen since. */
    private boolean hasLeapt;

    private Move move = Move.RISE;
    private boolean hasJumped;

    /** The jump that it last took for the end of a dropout, until it next rises or falls. Otherwise 0. */
    private double doubtedJump;

    /** The next step's base, if that jump was use after a reset. */
    private long baseAfterReset;

    /** Whether the reading that it is taking follows the ninth edition, which may take a dropout for a reset. */
    private boolean weighsResets;

    /** For the reading that it is taking. It is NaN if {@link #DIP} applies. */
    private double deepestDip = Double.NaN;

    Counter(ColumnType type) {
        isDouble = type == ColumnType.DOUBLE;
    }

    void begin(ColumnVector readings, int row) {
        peak = readingOf(readings, row);

        largestStep = 0;
        hasLeapt = false;
        doubtedJump = 0;
        falls.clear();
    }

    /** Whether it has read nothing but 0, which may have been a dropout. */
    boolean hasOnlyZeros() {
        return peak == 0 && largestStep == 0 && falls.isEmpty();
    }

    /** Takes a later reading, which is a dip if it is at most so far below the peak. */
    Step advance(ColumnVector readings, int row, double deepest, boolean weighsResets) {
        deepestDip = deepest;
        this.weighsResets = weighsResets;
        Step step = advance(readings, row, true);
        this.weighsResets = false;
        deepestDip = Double.NaN;
        return step;
    }

    /**
     * Takes a later reading, for a plan from before data format 7.
     *
     * @param isWary steps that are next to nothing beside this one are none to judge it by. Plans of data format 4 went by any
     */
    Step advance(ColumnVector readings, int row, boolean isWary) {
        long reading = readingOf(readings, row);
        double usual = largestStep;
        if (!moveTo(reading) || (isDouble ? Double.isInfinite(sizeOf(reading) - sizeOf(base)) : reading - base < 0)) {
            return Step.UNKNOWN;
        } else if (!isBelow(base, reading) || Math.abs(base()) > NEAR_ZERO * sizeOf(reading)) {
            return Step.SURE;
        } else if (sizeOf(reading) - base() < Register.SMALL_STEP) {
            return usual > 0 ? Step.SURE : Step.SMALL;
        } else if (usual > (isWary ? NEAR_ZERO * sizeOf(reading) : 0)) {
            return Step.SURE;
        }
        largestStep = 0;
        return Step.UNPROVEN;
    }

    /** Of the last step, unless that was unknown. */
    double base() {
        return sizeOf(base);
    }

    Move move() {
        return move;
    }

    /** For a plan that keeps no {@link CounterCheck}: whether the last reading neither fell nor jumped. */
    boolean roseAsUsual() {
        return move == Move.RISE && !hasJumped;
    }

    double largestStep() {
        return largestStep;
    }

    /** Writes the step to the reading that it has just taken, as a {@link Register} gives it. */
    void writeStep(Step step, ColumnVector readings, int row, ByteWriter out) {
        int sign = step == Step.SURE ? 1 : -1;
        if (isDouble) {
            out.putByte(ResultValues.DOUBLE)
                    .putDouble(
                            step == Step.UNKNOWN ? Register.UNKNOWN_DOUBLE : sign * (readings.doubles[row] - base()));
        } else {
            out.putByte(ResultValues.INTEGER)
                    .putSigned(step == Step.UNKNOWN ? Register.UNKNOWN_INTEGER : sign * (readings.longs[row] - base));
        }
    }

    /** For plans of data format 3. Writes the base of a later reading. Returns false if its step cannot be known, and the base is then above every reading. */
    boolean take(ColumnVector readings, int row, ByteWriter out) {
        boolean isKnown = moveTo(readingOf(readings, row));
        if (isDouble) {
            out.putByte(ResultValues.DOUBLE).putDouble(isKnown ? sizeOf(base) : Double.MAX_VALUE);
        } else {
            out.putByte(ResultValues.INTEGER).putSigned(isKnown ? base : Long.MAX_VALUE);
        }
        return isKnown;
    }

    void write(ByteWriter out) {
        out.putLong(peak)
                .putDouble(largestStep)
                .putByte((hasLeapt ? HAS_LEAPT : 0) | (doubtedJump > 0 ? DOUBTS_A_JUMP : 0));
        if (doubtedJump > 0) {
            out.putDouble(doubtedJump).putLong(baseAfterReset);
        }
        out.putUnsigned(falls.size());
        falls.forEach(fall -> out.putLong(fall.from).putDouble(fall.to).putDouble(fall.counted));
    }

    void read(ByteReader in) {
        peak = in.getLong();

        largestStep = in.getDouble();
        int flags = in.getByte();
        hasLeapt = (flags & HAS_LEAPT) != 0;
        doubtedJump = (flags & DOUBTS_A_JUMP) != 0 ? in.getDouble() : 0;
        baseAfterReset = doubtedJump > 0 ? in.getLong() : 0;
        falls.clear();
        for (long left = in.getUnsigned(); left > 0; left--) {
            falls.add(new Fall(in.getLong(), in.getDouble(), in.getDouble()));
        }
    }

    private boolean moveTo(long reading) {
        return isBelow(reading, peak) ? fall(reading) : rise(reading);
    }

    private boolean rise(long reading) {
        double level = sizeOf(reading);
        double step = level - sizeOf(peak);
        boolean provesReset = doubtedJump > 0 && doubtedJump <= USUAL_STEPS * step;
        doubtedJump = step > 0 ? 0 : doubtedJump;
        for (int index = 0; index < falls.size(); index++) {
            Fall fall = falls.get(index);
            if (step > (sizeOf(fall.from) - fall.to) / 2 && isNear(level, fall.from)) {
                falls.subList(index, falls.size()).clear();
                move = Move.RETURN;
                return comeBack(fall, reading, step);
            }
        }
        double usual = largestStep > 0 ? largestStep : Math.abs(sizeOf(peak));
        if (usual > 0 && step > Math.abs(sizeOf(peak)) && step > LEAP_STEPS * usual) {
            peak = reading;
            hasLeapt = true;
            move = Move.LEAP;
            return false;
        }
        move = provesReset ? Move.RETURN : Move.RISE;
        hasJumped = largestStep > 0 && step > CounterCheck.JUMP * largestStep;
        base = provesReset ? baseAfterReset : peak;
        peak = reading;

        largestStep = Math.max(largestStep, step);
        count(level - sizeOf(base));
        falls.removeIf(fall -> level >= sizeOf(fall.from) / 2 + fall.to / 2);
        return true;
    }

    /** The reading has undone the fall in one jump. */
    private boolean comeBack(Fall fall, long reading, double jump) {
        boolean mayBeReset = fall.to < sizeOf(fall.from) / 2;
        long before = peak;
        if (mayBeReset && jump <= USUAL_STEPS * largestStep) {
            // A counter that was truly reset could have risen as far. Before the ninth edition, that left the step
            // unknown.
            base = before;
            peak = reading;
            count(weighsResets ? jump : 0);
            return weighsResets;
        }
        long reached = isDouble
                ? Double.doubleToRawLongBits(sizeOf(fall.from) + fall.counted)
                : fall.from + (long) fall.counted;
        peak = isBelow(reading, fall.from) ? fall.from : reading;
        base = isBelow(reading, reached) ? reading : reached;
        count(sizeOf(reading) - sizeOf(base));
        boolean isKnown = fall.counted == 0 || !isBelow(reading, reached);
        if (weighsResets && mayBeReset && isKnown) {
            doubtedJump = jump;
            baseAfterReset = isDouble
                    ? Double.doubleToRawLongBits(sizeOf(before) + (sizeOf(reading) - sizeOf(base)))
                    : before + (reading - base);
        }
        return isKnown;
    }

    private boolean fall(long reading) {
        double level = sizeOf(reading);
        boolean mayBeReset = weighsResets && level >= 0 && level < sizeOf(peak) / 2;
        if (isNear(level, peak) && !mayBeReset) {
            move = Move.DIP;
            base = reading;
            return true;
        }
        move = Move.FALL;
        doubtedJump = 0;
        if (hasLeapt) {
            // It may be back from a wrong reading, and not reset.
            peak = reading;
            hasLeapt = false;
            return false;
        }
        double before = sizeOf(peak);
        if (falls.size() == MOST_FALLS) {
            falls.remove(1);
        }
        falls.replaceAll(fall -> new Fall(fall.from, Math.min(fall.to, level), fall.counted));
        falls.add(new Fall(peak, level, 0));
        boolean isShallow = isShallow(level, peak);
        peak = reading;
        base = isShallow ? reading : 0;
        boolean isReset =
                level >= 0 && level < before / 2 && level <= Math.max(NEAR_ZERO * before, USUAL_STEPS * largestStep);
        move = isReset ? Move.RESET : Move.FALL;
        count(isReset ? level : 0);
        return isReset || isShallow;
    }

    private void count(double step) {
        falls.replaceAll(fall -> new Fall(fall.from, fall.to, fall.counted + step));
    }

    /** Whether the level is at most a dip below the other. */
    private boolean isNear(double level, long other) {
        return Double.isNaN(deepestDip) ? isShallow(level, other) : sizeOf(other) - level <= deepestDip;
    }

    private boolean isShallow(double level, long other) {
        return sizeOf(other) - level <= DIP * Math.abs(sizeOf(other));
    }

    private boolean isBelow(long one, long other) {
        return isDouble ? sizeOf(one) < sizeOf(other) : one < other;
    }

    private double sizeOf(long reading) {
        return isDouble ? Double.longBitsToDouble(reading) : (double) reading;
    }

    private long readingOf(ColumnVector readings, int row) {
        return isDouble ? Double.doubleToRawLongBits(readings.doubles[row]) : readings.longs[row];
    }
}
