package dev.millrace.records;

import java.util.Locale;

/** Which streams' records are refused first under overload. Stored by position, lowest first. */
public enum Priority {
    LOW,
    NORMAL,
    HIGH;

    /** As it is written in SQL and JSON. */
    public String wireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
