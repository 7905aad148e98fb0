package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.QueryStop;
import java.util.List;

/** What a {@link Strand} brings windows to: a name's {@link Track}, or a {@link TwinTrack}. */
interface Reading {
    /** Whose windows it wants now. */
    QueryInfo life();

    /** Where a page begins for a strand that has come to this place. */
    Bookmark bookmarkAt(long place);

    /** The parts are one window's, in order of key. */
    void send(List<WindowPart> parts);

    default void onStop(QueryStop stop) {}

    /** Windows that its strand had yet to pass were deleted, through this end. A bookmark that wants them fails the read instead. */
    default void onDeleted(long throughEnd) {}
}
