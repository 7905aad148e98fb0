package dev.millrace.records;

/** The SQL types. Stored by position, so new ones go last. */
public enum ColumnType {
    BIGINT,
    INT,
    DOUBLE,
    BOOLEAN,
    VARCHAR,
    TIMESTAMP;

    /** Whether values are held as longs: integers, epoch milliseconds, and booleans as 0 or 1. */
    public boolean heldAsLong() {
        return this != DOUBLE && this != VARCHAR;
    }
}
