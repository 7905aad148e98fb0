package dev.millrace.cluster.runtime;

/** The units of the work that grows with the load, as a node {@linkplain Clock#count counts} it. */
public enum Work {
    /** Of a request's body, parsed or checked. */
    BODY_BYTE,
    /** What a graph counts while it folds rows. */
    FOLD_UNIT,
    /** Of a partial that has been written out. */
    FINISHED_BYTE,
    /** Of a partial that has been merged into another, or into windows. */
    MERGED_BYTE,
    /** Of a partial that has been dealt into hands. */
    DEALT_BYTE,
    /** Of a shard's state, each time that it closes windows. */
    CLOSED_BYTE,
    CHECKPOINT_BYTE,
    /** Of a query that a graph has learnt. */
    PLAN_BYTE
}
