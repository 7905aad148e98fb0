package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.LastEnds;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/** The refusal of a cursor that is before a window which a replica has deleted. */
final class ResultsDeleted extends MillraceException {
    private static final long serialVersionUID = 1L;

    private final long throughEnd;

    ResultsDeleted(String message, long throughEnd) {
        super(ErrorCode.PAST_RETENTION, message);
        this.throughEnd = throughEnd;
    }

    /** Where the last deleted window that the reader knows of ended, or {@link LastEnds#UNKNOWN}. */
    long throughEnd() {
        return throughEnd;
    }
}
