package dev.millrace.sql.plan;

/**
 * What an operator does to those of an alarm's raised keys that meet a condition.
 *
 * @param keys over the alarm's key columns
 * @param forMs how long they are shelved
 */
public record AlarmAction(Kind kind, Expr keys, long forMs) {
    /** Stored by position, so new ones go last. */
    public enum Kind {
        ACKNOWLEDGE,
        SHELVE,
        CLEAR
    }
}
