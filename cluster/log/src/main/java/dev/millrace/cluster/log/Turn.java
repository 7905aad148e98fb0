package dev.millrace.cluster.log;

import dev.millrace.records.MillraceException;
import java.util.function.Consumer;

/** A request's turn to be packed. Bodies are parsed in parallel, so one may be ready before the one that it follows. */
public interface Turn {
    Turn NOW = (pack, refuse) -> pack.run();

    /** Calls exactly one of the two, on the loop. */
    void await(Runnable pack, Consumer<MillraceException> refuse);

    /** Whether the leader may have to hold it back for a request at another node. No other request must then share its batch. */
    default boolean goesAlone() {
        return false;
    }
}
