package dev.millrace.cluster.runtime;

import dev.millrace.records.Invariants;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** A node's heap, divided among its {@linkplain MemoryUse uses}. Safe from any thread. */
public final class MemoryAccount {
    /** A few tens of milliseconds' work, however large the heap. */
    private static final long LARGEST_PIECE_BYTES = 8 << 20;

    private static final int PIECES_IN_INBOXES = 8;

    /** It must fit in a frame. */
    private static final long LARGEST_INDIVISIBLE_PIECE_BYTES = 192 << 20;

    /** On its way from a batch to a subscriber it is copied up to ten times, and each copy needs a free stretch of the heap. */
    private static final int INDIVISIBLE_PIECES_IN_HEAP = 40;

    private final Map<MemoryUse, Share> shares = new EnumMap<>(MemoryUse.class);
    private final AtomicLong stateBytes = new AtomicLong();
    private final long plannedBytes;
    private final long stateLimit;
    private final long indivisiblePieceBytes;

    public MemoryAccount(long heapBytes) {
        this(heapBytes, heapBytes);
    }

    /**
     * For a node that shares its machine. Queues and caches fill whatever they are given, so they are sized by what it
     * plans on. State has no such choice, and is sized by the whole heap.
     */
    public MemoryAccount(long plannedBytes, long heapBytes) {
        this.plannedBytes = plannedBytes;
        stateLimit = heapBytes * MemoryUse.STATE_PERCENT / 100;
        indivisiblePieceBytes = Math.min(LARGEST_INDIVISIBLE_PIECE_BYTES, heapBytes / INDIVISIBLE_PIECES_IN_HEAP);
        for (MemoryUse use : MemoryUse.values()) {
            shares.put(use, new Share(use, (use.isState ? heapBytes : plannedBytes) * use.percent / 100));
        }
    }

    public long plannedBytes() {
        return plannedBytes;
    }

    /** What one shard's partial, or its results for one epoch, may take before the shard is split. */
    public long pieceBytes() {
        return Math.min(LARGEST_PIECE_BYTES, share(MemoryUse.INBOXES).limitBytes() / PIECES_IN_INBOXES);
    }

    /** What a piece that cannot be split may take. Past this, its query is stopped. */
    public long indivisiblePieceBytes() {
        return indivisiblePieceBytes;
    }

    public Share share(MemoryUse use) {
        return Objects.requireNonNull(shares.get(use));
    }

    public Collection<Share> shares() {
        return shares.values();
    }

    /** One use's part of the account. Whoever takes bytes gives the same bytes back. */
    public final class Share {
        private final MemoryUse use;
        private final long mostBytes;
        private final AtomicLong used = new AtomicLong();

        private Share(MemoryUse use, long mostBytes) {
            this.use = use;
            this.mostBytes = mostBytes;
        }

        public MemoryUse use() {
            return use;
        }

        public long usedBytes() {
            return used.get();
        }

        /** For state, it falls as the other kinds of state grow. */
        public long limitBytes() {
            long othersBytes = stateBytes.get() - used.get();
            if (use != MemoryUse.WINDOWS) {
                // Windows make way, by moving or stopping, so a greedy query cannot lock out a table or a statement.
                othersBytes -= Math.max(0, share(MemoryUse.WINDOWS).usedBytes() - stateLimit / 2);
            }
            return use.isState ? Math.max(0, Math.min(mostBytes, stateLimit - othersBytes)) : mostBytes;
        }

        public boolean isFull() {
            return usedBytes() > limitBytes();
        }

        /** For bytes that exist already. The caller starts nothing new while the share {@linkplain #isFull is full}. */
        public void take(long bytes) {
            add(bytes);
        }

        public void giveBack(long bytes) {
            Invariants.check(add(-bytes) >= 0, "no more memory is given back than was taken");
        }

        /** For a holder whose size is measured afresh, not counted piece by piece. */
        public Holding newHolding() {
            return new Holding();
        }

        private long add(long bytes) {
            if (use.isState) {
                stateBytes.addAndGet(bytes);
            }
            return used.addAndGet(bytes);
        }

        /** What one holder has of the share. One thread uses it at a time. */
        public final class Holding {
            private long bytes;

            private Holding() {}

            public long bytes() {
                return bytes;
            }

            public void resize(long newBytes) {
                add(newBytes - bytes);
                bytes = newBytes;
            }
        }
    }
}
