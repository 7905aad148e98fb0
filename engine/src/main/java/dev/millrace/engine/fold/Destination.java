package dev.millrace.engine.fold;

import dev.millrace.engine.Lane;

/** Where a lane's matches go. */
interface Destination {
    Lane lane();

    /** Takes each {@code rows[i]} for the fold in {@code slots[i]}. */
    void add(Template template, RowBlock block, int[] rows, int[] slots, int count);

    /** As {@link #add}, for matches that are too late to count. */
    default void addLate(Template template, RowBlock block, int[] rows, int[] slots, int count) {}

    void addFaults(Template template, int slot, long faults);

    /** Comes after the last of a block's matches in one {@link ScopeGraph}. */
    default void flush(RowBlock block) {}
}
