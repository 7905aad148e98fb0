package dev.millrace.engine.match;

/** Takes what a {@link PredicateIndex} finds. A fold is known by its template and its slot in that. */
public interface MatchSink {
    int NO_SLOT = -1;

    /** All that a {@link KeyRoute} without thresholds has to tell. See {@link MatchSink#matched}. */
    interface Matches {
        void matched(int template, int[] rows, int[] slots, int count);
    }

    /**
     * Each {@code rows[i]} passes the filter of the fold in {@code slots[i]}. Rows come in any order, and may repeat.
     */
    void matched(int template, int[] rows, int[] slots, int count);

    /**
     * From now on, a row that matches this fold also matches the looser one, and the sink is not told so. Folds that
     * differ only in a threshold form such a <em>ladder</em>, on which a row costs one match however many rungs it passes.
     *
     * @param looserSlot {@link #NO_SLOT} for the loosest rung
     */
    void putOnLadder(int template, int slot, int looserSlot);

    /** The fold may never have been on one. */
    void takeOffLadder(int template, int slot);

    /** The fold's filter took this much work. It is told only while {@link dev.millrace.engine.expression.Effort#isTraced}. */
    default void charge(int template, int slot, long work) {}

    /** The fold's filter met arithmetic that gave NULL. */
    void faulted(int template, int slot, long faults);
}
