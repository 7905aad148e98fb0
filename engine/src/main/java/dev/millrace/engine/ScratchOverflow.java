package dev.millrace.engine;

/** A shard has passed {@link WindowShard#limitScratch}. It can still tell its costs and split keys, and is of no other use. */
public final class ScratchOverflow extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ScratchOverflow() {
        super("a fold's panes would take more than its shard may hold", null, false, false);
    }
}
