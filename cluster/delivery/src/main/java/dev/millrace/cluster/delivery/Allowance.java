package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.StoredWindow;
import dev.millrace.cluster.runtime.MemoryAccount;
import java.util.function.IntSupplier;

/**
 * One subscription's part of the memory for subscribers. It is earned by reading, so those that never read hold almost nothing, and it is
 * more than an even part only while memory is free.
 */
final class Allowance {
    private static final int LEAST_BYTES = 4 << 10;

    private static final int MOST_BYTES = 8 << 20;

    /** It starts with this part of the share. With less, a subscriber that resumes needs many reads of each shard for a few seconds of windows. */
    private static final int FIRST_PART = 1024;

    private static final int MOST_FIRST_BYTES = 256 << 10;

    /** A socket's buffers take the first few hundred kB whether anybody reads or not. */
    private static final int SENT_PER_EARNED = 4;

    /** Shorter rows take less room than the request for them would. */
    private static final int SMALL_BYTES = 512;

    private final MemoryAccount.Share share;
    private final MemoryAccount.Share.Holding holding;
    private final IntSupplier subscriptions;
    private final Runnable onGrowth;
    private long sentBytes;

    Allowance(MemoryAccount.Share share, IntSupplier subscriptions, Runnable onGrowth) {
        this.share = share;
        this.subscriptions = subscriptions;
        this.onGrowth = onGrowth;
        holding = share.newHolding();
    }

    /** How much it may fetch ahead of its subscriber. */
    int bytes() {
        long first = Math.max(LEAST_BYTES, Math.min(MOST_FIRST_BYTES, share.limitBytes() / FIRST_PART));
        long earned = first + sentBytes / SENT_PER_EARNED;
        long spare = Math.max(evenBytes() / 2, (share.limitBytes() - share.usedBytes() + heldBytes()) / 4);
        return (int) Math.max(LEAST_BYTES, Math.min(MOST_BYTES, Math.min(earned, spare)));
    }

    long heldBytes() {
        return holding.bytes();
    }

    boolean isOverItsPart() {
        return heldBytes() > evenBytes();
    }

    boolean isShort() {
        return share.usedBytes() > share.limitBytes() / 2;
    }

    /** Live windows come unasked. While memory is short their rows stay on the replica until the subscriber is ready. */
    StoredWindow fit(StoredWindow window) {
        return window.body().length() > SMALL_BYTES && isShort() && isOverItsPart()
                ? window.within(SMALL_BYTES)
                : window;
    }

    /** Negative to give back. */
    void hold(long bytes) {
        holding.resize(holding.bytes() + bytes);
        if (bytes > 0) {
            onGrowth.run();
        }
    }

    void onSent(long bytes) {
        sentBytes += bytes;
    }

    private long evenBytes() {
        return share.limitBytes() / Math.max(1, subscriptions.getAsInt());
    }
}
