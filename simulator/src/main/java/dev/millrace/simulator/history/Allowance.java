package dev.millrace.simulator.history;

/** What a run lets pass, or does not try, because the product is known to fail without it. */
public enum Allowance {
    /** Folds may pass their share by their scratch space, which does not shrink with the heap, and windows by one shard's step. */
    UNCOUNTED_STEPS,

    /** On a heap under 2 MB no query keeps its values, since one step of it may pass the limit that stops a query. */
    NO_KEPT_VALUES,

    /** A SESSION may stop if the rows of the sessions that end together pass the limit on a window that is read. */
    LONG_SESSIONS
}
