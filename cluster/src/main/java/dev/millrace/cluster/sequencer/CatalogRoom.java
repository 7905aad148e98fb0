package dev.millrace.cluster.sequencer;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/** Judges whether a request's definitions fit. A node knows only of its own requests, so the sequencer has the last word. */
public final class CatalogRoom {
    private CatalogRoom() {}

    public static MillraceException refusal(long neededBytes, long usedBytes, long limitBytes) {
        return new MillraceException(
                ErrorCode.LIMIT_EXCEEDED,
                "these definitions need at least " + (neededBytes >> 10) + " KiB and the others have "
                        + (usedBytes >> 10) + ", past the limit of " + (limitBytes >> 10)
                        + " KiB that the heap has for them; send fewer at once, drop and purge some, or give the nodes more memory");
    }
}
