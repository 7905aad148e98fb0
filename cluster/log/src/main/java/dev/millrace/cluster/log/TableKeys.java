package dev.millrace.cluster.log;

import dev.millrace.records.wire.Bytes;

/** What this node knows of its tables' keys. Called on the loop. */
public interface TableKeys {
    /** Whether these rows only replace or delete rows of the table. False if that would take long to tell. */
    boolean addsNone(int tableId, Bytes rows);
}
