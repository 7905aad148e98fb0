package dev.millrace.cluster.sinks;

/** What this node knows of one sink from its own attempts. It outlasts them, and is lost with the node. */
final class Tenure {
    final Firing firing;

    /** No attempt begins meanwhile, even if the post's own has ended. */
    boolean isPosting;

    /** Whether some post, of this node or another, may be unanswered, and the sink's notes may not say so yet. */
    boolean hasNewDoubt;

    /** Where it last completed a refresh, or "". */
    String refreshedUrl = "";

    /** In the log's time. */
    long lastRanAt;

    long nextVigilAt;

    /** When Alertmanager says that it last started, and the last start for which the holds have been renewed. */
    long receiverStartedAt;

    long renewedForStartAt;

    /** The version of the sources' losses, and the sink's move, at which it last had no {@link LateLosses} to tell. */
    long toldLossVersion = -1;

    long toldAtMove;

    private final PostRoom memory;
    private long chargedBytes;

    Tenure(PostRoom memory, boolean hasNewDoubt, long now) {
        this.memory = memory;
        firing = new Firing(memory);
        this.hasNewDoubt = hasNewDoubt;
        lastRanAt = now;
    }

    void charge(boolean isKept) {
        long bytes = isKept ? firing.heldBytes() : 0;
        memory.takeForKeys(bytes - chargedBytes);
        chargedBytes = bytes;
    }
}
