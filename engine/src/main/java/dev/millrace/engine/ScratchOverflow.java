package dev.millrace.engine;

/** A shard has passed {@link WindowShard#limitScratch}. It can still tell its costs and split keys, and is of no other use. */
public final class ScratchOverflow extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ScratchOverflow() {
        super("a step has no room for what it makes", null, false, false);
    }
}
