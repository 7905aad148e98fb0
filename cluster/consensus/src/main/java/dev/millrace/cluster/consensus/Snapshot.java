package dev.millrace.cluster.consensus;

import java.util.List;

/** What heads the replicated state as it was after the entry at {@code index}. */
record Snapshot(long index, int term, Roster roster) {
    static Snapshot founding(List<String> founders) {
        return new Snapshot(Roster.FOUNDING_INDEX, 0, Roster.founding(founders));
    }
}
