package dev.millrace.cluster.consensus;

import dev.millrace.records.wire.Bytes;
import java.util.List;

/** The replicated state and the roster after the entry at {@code index}. */
record Snapshot(long index, int term, Roster roster, Bytes state) {
    static Snapshot founding(List<String> founders) {
        return new Snapshot(Roster.FOUNDING_INDEX, 0, Roster.founding(founders), Bytes.EMPTY);
    }

    Snapshot withState(Bytes newState) {
        return new Snapshot(index, term, roster, newState);
    }
}
