package dev.millrace.sql.plan;

/**
 * What a call does. Stored by position, so new ones go last.
 *
 * <p>The planner leaves few forms for each meaning. AND, OR and CONCAT are flat, BETWEEN is two comparisons, and a
 * comparison with a literal has the literal second. Signs and implicit casts of literals are folded; other constant
 * expressions are left to the evaluator.
 *
 * <p>INT and BIGINT mix without a cast. A comparison or NULLIF may also mix an integer with a DOUBLE, and then compares
 * their exact values. A literal there is held like the other side whenever that is exact: {@code kw > 5} has a
 * double literal, but {@code feeder_id > 5.5} stays mixed.
 */
public enum Operator {
    AND,
    OR,
    NOT,
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    /**
     * The value, then two or more literals that are held as it is, none NULL, distinct and in their Java natural order. Any other
     * candidate becomes an equality under an OR.
     */
    IN,
    /** The text, the pattern, and optionally a literal escape character. */
    LIKE,
    IS_NULL,
    /** Pairs of a condition and its value, then the value for none of them. */
    CASE,
    /** To the call's type, from another. */
    CAST,
    COALESCE,
    NULLIF,
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    REMAINDER,
    NEGATE,
    ABS,
    /** The value, then the number of digits. */
    ROUND,
    FLOOR,
    CEIL,
    SQRT,
    POWER,
    CONCAT,
    LOWER,
    UPPER,

    /** See {@link TableLookup}. */
    LOOKUP,

    /** These two wrap a whole filter, and are never evaluated. See {@link RowScope}. */
    AMONG_ON_TIME,
    AMONG_LATE,
    /**
     * These two wrap the whole argument of a FIRST_VALUE, and are never evaluated. The records go by the second operand, in place of their
     * time, and the value is the first.
     */
    BY_RISING,
    BY_FALLING,
    /**
     * The first operand's value in the key's previous row, or the last that was not NULL. They stand only in a plan that has yet to be made
     * into a {@link QueryPlan.Sequence} and its reader.
     */
    LAG,
    LAG_KNOWN,
    /** See {@link Scalar}. */
    FUNCTION,
    /** As {@link #LAG}, for the step of a {@link QueryPlan.Sequence.Register}. The operands are the reading and its FILTER. */
    COUNTER_STEP,
    /** The record's offset. It has no operands, and stands only as a whole key of a {@link QueryPlan.Sequence}'s source. */
    OFFSET,
    /** It wraps the whole condition of an {@link AlarmRule.Roster}, and is never evaluated. It needs level 10. */
    KEYED_BY;

    /** Whether the operator is associative, and takes any number of operands. */
    public boolean isFlat() {
        return this == AND || this == OR || this == CONCAT;
    }

    public boolean isComparison() {
        return compareTo(EQUAL) >= 0 && compareTo(GREATER_OR_EQUAL) <= 0;
    }

    /** The comparison that means the same with its operands swapped. */
    public Operator mirrored() {
        return switch (this) {
            case LESS -> GREATER;
            case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
            case GREATER -> LESS;
            case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
            default -> this;
        };
    }

    /** Whether this comparison is TRUE of operands whose order is given as by a comparator. */
    public boolean holdsFor(int order) {
        return switch (this) {
            case EQUAL -> order == 0;
            case NOT_EQUAL -> order != 0;
            case LESS -> order < 0;
            case LESS_OR_EQUAL -> order <= 0;
            case GREATER -> order > 0;
            case GREATER_OR_EQUAL -> order >= 0;
            default -> throw new IllegalStateException(this + " is not a comparison");
        };
    }
}
