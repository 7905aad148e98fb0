package dev.millrace.simulator.history;

/**
 * What makes a query an alarm. On records it raises when {@code v > 0}, clears when {@code id % 3 = 0}, and reports
 * {@code id}. On windows it raises when {@code SUM(v) > 0}, clears when {@code COUNT(*) > 1}, and reports the count.
 *
 * @param silence it raises instead when a key is silent for {@code raiseMs}
 */
public record AlarmSpec(QuerySpec.Grouping key, boolean silence, long raiseMs, long clearMs) {
    /** From the end of its source on. */
    String sql(String where, boolean windowed) {
        String per = switch (key) {
            case NONE -> "";
            case BY_K -> " PER k";
            case BY_TAG -> " PER tag";
        };
        String rule = silence
                ? "SILENT FOR %d MILLISECONDS"
                : windowed
                        ? "SUM(v) > 0 FOR %d MILLISECONDS CLEAR WHEN COUNT(*) > 1 FOR %d MILLISECONDS REPORT COUNT(*)"
                        : "v > 0 FOR %d MILLISECONDS CLEAR WHEN id %% 3 = 0 FOR %d MILLISECONDS REPORT id";
        return per + " WHERE " + where + " RAISE WHEN " + rule.formatted(raiseMs, clearMs);
    }
}
