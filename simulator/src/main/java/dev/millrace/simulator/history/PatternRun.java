package dev.millrace.simulator.history;

import dev.millrace.simulator.patterns.PatternSpec;

/**
 * A query with MATCH_RECOGNIZE, and what its subscriber saw.
 *
 * @param leastK it reads only the rows with this {@code k} or more
 */
public record PatternRun(
        String name, PatternSpec spec, StreamSpec stream, int leastK, JoinSpec join, long startsAt, History heard) {
    /** The greedy stream has so many keys that patterns on it are split by key. */
    private static final int GREEDY_KEYS = 211;

    public String sql() {
        return "CREATE QUERY %s AS SELECT * FROM (SELECT %s AS k, id, CASE WHEN tag IS NOT NULL THEN id * id %% 1009 %% 10 END AS x FROM %s) %s"
                .formatted(
                        name,
                        isGreedy() ? "id % " + GREEDY_KEYS : "k",
                        stream.name() + join.sql("k >= " + leastK),
                        spec.sql("accepted_at"));
    }

    public PatternRun startingAt(long time) {
        return new PatternRun(name, spec, stream, leastK, join, time, heard);
    }

    public boolean isGreedy() {
        return stream.equals(StreamSpec.GREEDY);
    }

    public PatternSpec.Event eventOf(Logged record) {
        Row row = record.row();
        return new PatternSpec.Event(
                record.acceptedAt(),
                isGreedy() ? row.id() % GREEDY_KEYS : row.k(),
                row.id(),
                row.tag() == null ? null : row.id() * row.id() % 1009 % 10);
    }
}
