package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.AggregateState;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.sql.plan.Operator;
import java.util.Arrays;

/**
 * The form of a {@link SweepPlan}: a few words for each thing to do with a selection of rows. Following an expression's tree would miss the
 * cache at each node, which costs more than most folds' rows do.
 *
 * <pre>
 * step     its operand; a place; a detail; its operation. Some operations have more words
 * operand  a column; or the complement of a register; or past those, of one of the plan's expressions
 * </pre>
 */
@SuppressWarnings("EnumOrdinal") // A step is never stored.
final class Steps {
    enum Op {
        /** Fills the operand, a register, with the next word. */
        CONSTANT(2),
        /** Applies the operator in the detail to the operand and the next word's. The place is the register for the result. */
        COMPUTE(2),
        /** Keeps the rows in the closed range of ordered longs that follows. NULL passes if the detail is 1. */
        KEEP_RANGE(3),
        /** Marks those rows instead. */
        MARK_RANGE(3),
        KEEP_MARKED(1),
        /** Keeps those that pass a condition. */
        KEEP(1),
        /** The same for one on the text column in the place. Sets of {@link CommonTexts} follow: those that it has met, and those that passed. */
        KEEP_TEXTS(3),
        /** The operand is the next key. Each has a register of its own. */
        KEY(1),
        /** Finds the rows' cells. */
        GROUP(1),
        /** Only the rows in a range go to the next state. */
        NARROW(3),
        /** For the state of the detail's kind, at the place in each cell. */
        COUNT_ROWS(1),
        ADD(1),
        ADD_ORDERED(1);

        final int words;

        Op(int words) {
            this.words = words;
        }
    }

    /** Even ones hold doubles, and odd ones longs. */
    static final int REGISTERS = 16;

    private static final Op[] OPS = Op.values();
    private static final Operator[] OPERATORS = Operator.values();
    private static final AggregateState[] STATES =
            Arrays.stream(StateKind.values()).map(CellLayout::stateOf).toArray(AggregateState[]::new);

    private Steps() {}

    static long of(Op op, int operand) {
        return of(op, operand, 0, 0);
    }

    static long of(Op op, int operand, int place, Enum<?> detail) {
        return of(op, operand, place, detail.ordinal());
    }

    static long of(Op op, int operand, int place, int detail) {
        return (long) operand << Integer.SIZE | (long) place << Short.SIZE | (long) detail << Byte.SIZE | op.ordinal();
    }

    static Op opOf(long step) {
        return OPS[(int) step & 0xFF];
    }

    static int operandOf(long step) {
        return (int) (step >> Integer.SIZE);
    }

    static int placeOf(long step) {
        return (int) step >>> Short.SIZE;
    }

    static int detailOf(long step) {
        return (int) step >>> Byte.SIZE & 0xFF;
    }

    static Operator operatorOf(long step) {
        return OPERATORS[detailOf(step)];
    }

    static AggregateState stateOf(long step) {
        return STATES[detailOf(step)];
    }
}
