package dev.millrace.sql.plan;

import dev.millrace.records.Name;
import java.util.Optional;

/** The {@code LIKE} pattern of a sink of many alarms. It is stored where another sink has its query's name, as a name that no query can have. */
public record AlarmPattern(String text) {
    private static final String MARK = "alarms like ";

    /** Empty for a query's name. */
    public static Optional<AlarmPattern> in(Name followed) {
        return followed.isInternal() && followed.written().startsWith(MARK, 1)
                ? Optional.of(new AlarmPattern(followed.written().substring(1 + MARK.length())))
                : Optional.empty();
    }

    public Name asName() {
        return Name.internal(MARK + text);
    }

    /** As it follows {@code FROM}. */
    public String sql() {
        return "ALARMS LIKE '" + text.replace("'", "''") + "'";
    }
}
