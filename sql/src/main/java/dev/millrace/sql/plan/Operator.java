package dev.millrace.sql.plan;

/**
 * What a call does. Stored by position, so new ones go last.
 *
 * <p>The planner leaves one form for each meaning: constants are folded, AND and OR are flat, BETWEEN is two
 * comparisons, and a comparison with a literal has the literal second.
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
    /** The value, then the candidates. */
    IN,
    /** The text, then the pattern. */
    LIKE,
    IS_NULL,
    /** Pairs of a condition and its value, then the value for none of them. */
    CASE,
    /** To the call's type. */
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
    UPPER
}
