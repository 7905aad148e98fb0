package dev.millrace.bench.reference;

/** Takes requests in offset order, and gives the windows of one region's queries. */
public interface Reference {
    /** Every slide and size is a multiple of this. */
    int PANE_MS = 200;

    void add(AcceptedRequest accepted);

    /** Gives windows that end at or before a time. No request accepted earlier may follow. */
    void advanceTo(long time);

    /** Gives the rest of the windows that end by this time. No request follows. */
    default void finish(long time) {
        advanceTo(time);
    }
}
