package dev.millrace.engine.group;

/** What some groups must know of the windows that read them. */
public interface Sliding {
    Grids grids();

    /** The latest instant at or before this one from which a query sees, though no window starts there. */
    long queryStartBy(long time);

    /** Any number that differs between folds and is the same in every replica. */
    long seed();
}
