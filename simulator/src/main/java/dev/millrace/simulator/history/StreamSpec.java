package dev.millrace.simulator.history;

public record StreamSpec(String name, long retentionMs) {
    public static final long DEFAULT_RETENTION_MS = 24 * 3_600_000;

    /** Its requests are large, and its queries keep or give something for every row. */
    public static final StreamSpec GREEDY = new StreamSpec("greedy", DEFAULT_RETENTION_MS);

    public String sql() {
        return "CREATE STREAM " + name + " " + Row.COLUMNS + optionsFor(retentionMs);
    }

    /** Whether its records can expire during a run. */
    public boolean expires() {
        return retentionMs != DEFAULT_RETENTION_MS;
    }

    static String optionsFor(long retentionMs) {
        return retentionMs == DEFAULT_RETENTION_MS ? "" : " WITH (retention = '" + retentionMs / 1000 + " seconds')";
    }
}
