package dev.millrace.simulator.history;

/** What a run lets pass, or does not try, because the product is known to fail without it. */
public enum Allowance {
    /** Folds may pass their share by their scratch space, which does not shrink with the heap, and windows by one shard's step. */
    UNCOUNTED_STEPS,

    /** On a heap under 2 MB no query keeps its values, since one step of it may pass the limit that stops a query. */
    NO_KEPT_VALUES,

    /** On a small heap a SESSION may stop, since its rows are read as one window when it ends, and may pass the limit on those. */
    LONG_SESSIONS
}
