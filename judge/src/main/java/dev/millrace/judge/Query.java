package dev.millrace.judge;

import java.util.stream.LongStream;

/**
 * A query or an alarm over one stream.
 *
 * @param size of a window, or the silence that raises
 * @param counts it matches every row, and gives for each window how many of each request's it has
 */
public record Query(String name, String stream, Form form, long size, long slide, boolean counts, long startsAt) {
    public enum Form {
        /** Windows on {@code accepted_at}. */
        ARRIVAL,

        /** Windows on the rows' stamps. */
        MEASURED,

        /** An alarm on each sender's silence, by {@code accepted_at}. */
        SILENCE
    }

    Span window(long end) {
        return new Span(end - size, end);
    }

    /** Those of the windows that hold an instant between these two, both included. */
    LongStream endsOver(long first, long last) {
        return LongStream.rangeClosed(Math.floorDiv(first, slide) + 1, Math.floorDiv(last + size, slide))
                .map(slides -> slides * slide);
    }
}
