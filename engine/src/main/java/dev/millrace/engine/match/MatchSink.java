package dev.millrace.engine.match;

/** Takes what a {@link PredicateIndex} finds. A fold is known by its template and its slot in that. */
public interface MatchSink {
    /**
     * Each {@code rows[i]} passes the filter of the fold in {@code slots[i]}. Rows never fall, and may repeat. The sink
     * may overwrite {@code slots}.
     */
    void matched(int template, int[] rows, int[] slots, int count);

    /** The fold's filter met arithmetic that gave NULL. */
    void faulted(int template, int slot, long faults);
}
