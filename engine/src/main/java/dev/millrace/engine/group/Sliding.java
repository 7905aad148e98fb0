package dev.millrace.engine.group;

/** What a fold's groups must know of the windows that read them. */
public interface Sliding {
    /** The latest start of an open window at or before this time. */
    long paneStart(long time);

    /** From 1 to about the number of slides in a window, and at most the given one. It should differ between folds and tiles. */
    int firstSegment(int tile, int most);
}
