package dev.millrace.simulator.history;

/**
 * What makes a query an alarm. On records it raises when {@code v > 0}, clears when {@code id % 3 = 0}, and reports
 * {@code id}. On windows it raises when {@code SUM(v) > 0}, clears when {@code COUNT(*) > 1}, and reports the count.
 *
 * @param silence it raises instead when a key is silent for {@code raiseMs}
 * @param expectsTable the keys to hear from are those of the table {@code t} that are not on feeder 1
 */
public record AlarmSpec(QuerySpec.Grouping key, boolean silence, boolean expectsTable, long raiseMs, long clearMs) {
    /** From the end of its source on. */
    String sql(String joinAndWhere, boolean windowed) {
        String per = switch (key) {
            case NONE -> "";
            case BY_K -> " PER k";
            case BY_TAG -> " PER tag";
            case BY_ID -> " PER id";
        };
        String rule = silence
                ? "SILENT FOR %d MILLISECONDS"
                : windowed
                        ? "SUM(v) > 0 FOR %d MILLISECONDS CLEAR WHEN COUNT(*) > 1 FOR %d MILLISECONDS REPORT COUNT(*)"
                        : "v > 0 FOR %d MILLISECONDS CLEAR WHEN id %% 3 = 0 FOR %d MILLISECONDS REPORT id";
        return joinAndWhere.replace(" WHERE ", per + " WHERE ") + " RAISE WHEN " + rule.formatted(raiseMs, clearMs)
                + (expectsTable ? " EXPECTING t WHERE feeder <> 1" : "");
    }
}
