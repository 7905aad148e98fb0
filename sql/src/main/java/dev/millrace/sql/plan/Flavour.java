package dev.millrace.sql.plan;

/** A type of PostgreSQL's that is held in one of ours, and that some operator treats otherwise. Only a {@link StoredPlan} keeps it, by position. */
public enum Flavour {
    /** The value's own type says all. A TIMESTAMP is then an instant. */
    PLAIN,
    /** A TIMESTAMP that is what some clock shows, with no zone. */
    LOCAL,
    /** A TIMESTAMP that is a day's midnight. */
    DATE,
    /** A BIGINT of milliseconds. */
    INTERVAL,
    /** An integer whose quotient has a fraction. */
    NUMERIC,
    /** An integer that was asked for in 64 bits, however small it is. */
    WIDE,
    /** A TIMESTAMP that may be any of the three, from a query that was stored without its flavours. */
    UNTOLD,
    /** An instant that PostgreSQL would take for a local time, without the offset that it was written with. */
    SHIFTED
}
