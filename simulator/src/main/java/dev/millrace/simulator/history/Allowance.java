package dev.millrace.simulator.history;

/** What a run lets pass, or does not try, because the product is known to fail without it. */
public enum Allowance {
    /** On nodes with no memory to send them live partials, forks may always be a little late. */
    UNFED_FORKS,

    /** Folds may pass their share by their scratch space, which does not shrink with the heap. */
    UNCOUNTED_STEPS,

    /** On a heap under 2 MB no query keeps its values, since one step of it may pass the limit that stops a query. */
    NO_KEPT_VALUES
}
