package dev.millrace.engine.sequence;

import dev.millrace.engine.sequence.Counter.Move;
import dev.millrace.engine.sequence.Counter.Step;
import dev.millrace.records.ColumnType;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;

/**
 * Decides whether each step of one key's {@link Counter} is plainly use. The steps that pass add up to the last reading less the first,
 * but for a dip of at most a <em>usual step</em>. That is the largest that two rises in a row have reached, so no one reading can change it.
 */
final class CounterCheck {
    /** A rise of over so many times the largest before it, in as long, may be a misread digit or another meter. */
    static final double JUMP = 100;

    /** Before the eighth edition, once a counter had stood still, a jump also had to be this share of its reading. */
    private static final double JUMP_AFTER_REST = 0.1;

    /** Until a DOUBLE has a usual step, a dip of this share of the reading is taken for rounding. */
    private static final double ROUNDING = 1e-5;

    private static final int HAS_RESTED = 1;
    private static final int HAS_DOUBTED = 2;

    /** A rise, and how long it took. */
    private record Rise(double size, long ms) {
        static final Rise NONE = new Rise(0, 0);

        static Rise read(ByteReader in) {
            return new Rise(in.getDouble(), in.getUnsigned());
        }

        void write(ByteWriter out) {
            out.putDouble(size).putUnsigned(ms);
        }

        Rise orLarger(Rise other) {
            return other.size > size ? other : this;
        }

        boolean isJumpFrom(Rise known) {
            return known.size > 0 && size > JUMP * known.size * Math.max(1, (double) ms / Math.max(1, known.ms));
        }
    }

    /** Whether it is in a dip, and has risen within it once. */
    private boolean isClimbing;

    /** Whether it has not moved since a reset or a leap, so that it may be showing a fault value. */
    private boolean isStuck;

    private boolean hasRested;
    private double lastLevel;
    private double usualStep;

    /** How far it last fell, or 0 once a rise may have made that good. A wrong digit can stay until the counter has passed its old peak. */
    private double fallen;

    /** It is not yet among those of {@link #largest}, since a fall may show that it was misread. */
    private Rise latest = Rise.NONE;

    private Rise largest = Rise.NONE;
    /** The largest rise that was marked since the last fall. One such may be a misread or another meter, but two show a load that is switched on. */
    private Rise doubted = Rise.NONE;

    void begin(double level) {
        isClimbing = false;
        isStuck = false;
        hasRested = false;
        lastLevel = level;
        usualStep = 0;
        fallen = 0;
        latest = Rise.NONE;
        largest = Rise.NONE;
        doubted = Rise.NONE;
    }

    /** How far below the peak this reading may be, and be a dip. A counter that rises twice below its peak has fallen, and counts on. */
    double deepestDipTo(double level, ColumnType type) {
        if (isClimbing && level > lastLevel) {
            return 0;
        } else if (type != ColumnType.DOUBLE) {
            return Math.max(1, usualStep);
        }
        // Steps that are equal in decimal differ in their last bits.
        return usualStep > 0 ? usualStep + 4 * Math.ulp(level) : ROUNDING * Math.abs(level);
    }

    /** Follows the reading that the counter has just taken. */
    boolean passes(Counter counter, Step step, double level, long stepMs, boolean doubtsJumps) {
        Move move = counter.move();
        double change = level - lastLevel;
        lastLevel = level;
        if (move == Move.RISE && step == Step.SURE && level > counter.base()) {
            isClimbing = false;
            isStuck = false;
            Rise rise = new Rise(level - counter.base(), stepMs);
            largest = largest.orLarger(latest);
            boolean makesGood = fallen > 0 && rise.size >= fallen && rise.size > largest.size;
            boolean isExcused = !doubtsJumps && hasRested && rise.size <= JUMP_AFTER_REST * Math.abs(counter.base());
            boolean isPlain = !makesGood && (!rise.isJumpFrom(largest) || isExcused);
            fallen = makesGood ? 0 : fallen;
            learn(isPlain || !doubtsJumps ? rise : doubt(rise));
            return isPlain;
        } else if (move == Move.DIP || (move == Move.RISE && step == Step.SURE)) {
            hasRested |= stepMs > 0 && !isStuck;
            isClimbing = !isStuck && move == Move.DIP && (isClimbing || change > 0);
            return !isStuck;
        }
        isClimbing = false;
        isStuck = move == Move.RESET || move == Move.LEAP;
        // Only a fall that is no reset says that the rise before it was misread.
        largest = move == Move.FALL && largest.size > 0 ? largest : largest.orLarger(latest);
        latest = Rise.NONE;
        doubted = change < 0 ? Rise.NONE : doubted;
        fallen = Math.max(0, -change);
        return false;
    }

    void write(ByteWriter out) {
        out.putByte(isClimbing ? 1 : 0)
                .putByte(isStuck ? 1 : 0)
                .putByte((hasRested ? HAS_RESTED : 0) | (doubted.size > 0 ? HAS_DOUBTED : 0))
                .putDouble(lastLevel)
                .putDouble(usualStep)
                .putDouble(fallen);
        latest.write(out);
        largest.write(out);
        if (doubted.size > 0) {
            doubted.write(out);
        }
    }

    void read(ByteReader in) {
        isClimbing = in.getByte() != 0;
        isStuck = in.getByte() != 0;
        int flags = in.getByte();
        hasRested = (flags & HAS_RESTED) != 0;
        lastLevel = in.getDouble();
        usualStep = in.getDouble();
        fallen = in.getDouble();
        latest = Rise.read(in);
        largest = Rise.read(in);
        doubted = (flags & HAS_DOUBTED) != 0 ? Rise.read(in) : Rise.NONE;
    }

    /** Returns as much of a marked rise as an earlier one vouches for. */
    private Rise doubt(Rise rise) {
        Rise vouched = rise.size < doubted.size ? rise : doubted;
        doubted = doubted.orLarger(rise);
        return vouched;
    }

    private void learn(Rise rise) {
        usualStep = Math.max(usualStep, Math.min(latest.size, rise.size));
        latest = rise;
    }
}
