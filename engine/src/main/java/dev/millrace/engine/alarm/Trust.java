package dev.millrace.engine.alarm;

/** How far a verdict on a window can be trusted. */
enum Trust {
    /** No missing row could undo it. */
    CERTAIN,
    /** It stands if the missing rows are like the others, so a change that rests on it is marked. */
    PRESUMED,
    /** The key stays as it is. */
    NONE
}
