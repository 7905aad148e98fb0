package dev.millrace.engine.match;

/** What a term makes of every row in a cell. */
enum Verdict {
    /** None passes, and none meets a fault. */
    NEVER,
    /** Each passes, without a fault. */
    ALWAYS,
    /** Each meets exactly one fault, and fails. */
    FAULTS,
    /** Each must be tested. */
    MAYBE
}
