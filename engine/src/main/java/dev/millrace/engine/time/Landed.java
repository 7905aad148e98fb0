package dev.millrace.engine.time;

import java.util.List;

/**
 * Some of a stream's {@link Delays} in which rows only came later, and all had come by the end. A window that holds one whole has the rows
 * that it would have had without it.
 *
 * @param at when the log said so. Windows that end by then may have closed already
 * @param since from this time to the end of the last span, the stream had no other delay
 * @param spans in order, and at least one
 */
public record Landed(long at, long since, List<Gap> spans) {
    public long through() {
        return spans.get(spans.size() - 1).to();
    }

    /** Whether each delay up to {@link #through} is either all before this time or all after it, and is then among the spans. */
    boolean isClearFrom(long start) {
        return start >= since && spans.stream().noneMatch(span -> span.from() < start && start < span.to());
    }
}
