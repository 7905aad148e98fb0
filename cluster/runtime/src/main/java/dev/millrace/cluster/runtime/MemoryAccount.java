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

    /** Finishing one may take twice this, which must still fit in a frame. */
    public static final long LARGEST_PARTIAL_BYTES = 120 << 20;

    private static final int PIECES_IN_INBOXES = 8;

    /** It must fit in a frame. */
    private static final long LARGEST_INDIVISIBLE_PIECE_BYTES = 192 << 20;

    /** On its way from a batch to a subscriber it is copied up to ten times, and each copy needs a free stretch of the heap. */
    private static final int INDIVISIBLE_PIECES_IN_HEAP = 40;

    /** A window of a million rows must fit on a heap of 2 GiB. Its copies take memory that is kept for state, and that state has left free. */
    private static final int OVERSIZED_PIECES_IN_STATE = 5;

    private static final int COPIES_OF_AN_OVERSIZED_PIECE = 4;

    /** The rest of the heap must have room for the copies that a checkpoint takes. */
    private static final long LARGEST_INDIVISIBLE_STATE_BYTES = 768 << 20;

    /** A larger state's checkpoint needs arrays that free memory alone does not make room for. */
    private static final long LARGEST_SMALL_STATE_BYTES = 16 << 20;

    private static final int INDIVISIBLE_STATES_IN_LIMIT = 8;
    private static final long UNSHARED_BYTES = 40 << 20;

    private final Map<MemoryUse, Share> shares = new EnumMap<>(MemoryUse.class);
    private final AtomicLong stateBytes = new AtomicLong();
    private final FreeHeap freeHeap;
    private final long heapBytes;
    private final long plannedBytes;
    private final long stateLimit;
    private final long windowsFloor;
    private final long indivisiblePieceBytes;

    public MemoryAccount(long heapBytes) {
        this(heapBytes, heapBytes);
    }

    /**
     * For a node that shares its machine. Queues and caches fill whatever they are given, so they are sized by what it
     * plans on. State has no such choice, and is sized by the whole heap.
     */
    public MemoryAccount(long plannedBytes, long heapBytes) {
        this(plannedBytes, heapBytes, FreeHeap.UNMEASURED);
    }

    public MemoryAccount(long plannedBytes, long heapBytes, FreeHeap freeHeap) {
        this.plannedBytes = plannedBytes;
        this.heapBytes = heapBytes;
        this.freeHeap = freeHeap;
        stateLimit = heapBytes * MemoryUse.STATE_PERCENT / 100;
        windowsFloor = heapBytes * MemoryUse.WINDOWS_FLOOR_PERCENT / 100;
        indivisiblePieceBytes = Math.min(LARGEST_INDIVISIBLE_PIECE_BYTES, heapBytes / INDIVISIBLE_PIECES_IN_HEAP);
        for (MemoryUse use : MemoryUse.values()) {
            shares.put(use, new Share(use, (use.isState ? heapBytes : plannedBytes) * use.percent / 100));
        }
    }

    /** The shares leave a sixth of what they are sized by. Where that is less than an idle node and its collector need, queues and caches make way. */
    public static long mostToPlanOn(long heapBytes) {
        return Math.max(heapBytes / 4, Math.min(heapBytes, (heapBytes - UNSHARED_BYTES) / 5 * 6));
    }

    public FreeHeap freeHeap() {
        return freeHeap;
    }

    public long heapBytes() {
        return heapBytes;
    }

    public long plannedBytes() {
        return plannedBytes;
    }

    /** What one shard's partial, or its results for one epoch, may take before the shard is split. */
    public long pieceBytes() {
        return Math.min(LARGEST_PIECE_BYTES, share(MemoryUse.INBOXES).limitBytes() / PIECES_IN_INBOXES);
    }

    /** The same for the results of a step that catches up on several seconds. Every shard may have one at once. */
    public long surgePieceBytes() {
        long mostBytes = 2 * share(MemoryUse.INBOXES).limitBytes() / PIECES_IN_INBOXES;
        return Math.max(pieceBytes(), Math.min(indivisiblePieceBytes, mostBytes));
    }

    /** What a piece that cannot be split may take. Past this, it is tried again by itself. */
    public long indivisiblePieceBytes() {
        return indivisiblePieceBytes;
    }

    /** What one such piece may take while no other does. Past this, its query is stopped. */
    public long oversizedPieceBytes() {
        long spareBytes = (stateLimit - stateBytes.get()) / COPIES_OF_AN_OVERSIZED_PIECE;
        long mostBytes = Math.min(LARGEST_INDIVISIBLE_PIECE_BYTES, stateLimit / OVERSIZED_PIECES_IN_STATE);
        return Math.max(indivisiblePieceBytes, Math.min(mostBytes, spareBytes));
    }

    /** The same for a partial that is being folded. */
    public long oversizedPartialBytes() {
        return Math.min(LARGEST_PARTIAL_BYTES, oversizedPieceBytes());
    }

    /** What a fork may always hold once it cannot be split. */
    public long oversizedStateBytes() {
        return oversizedStateBytes(stateLimit);
    }

    /** As the other, on a node that has so much for all its state. */
    public static long oversizedStateBytes(long stateLimit) {
        return Math.min(LARGEST_INDIVISIBLE_STATE_BYTES, 2 * (stateLimit / INDIVISIBLE_STATES_IN_LIMIT));
    }

    /**
     * What such a fork may hold now, if it has so much. Past this, its query is stopped. A small one may have half of what other state
     * leaves, since the copies that a checkpoint takes then fit in the other half. So may one whose size will soon pass, as in a hold.
     */
    public long mostStateBytes(long heldBytes, boolean isPassing) {
        return mostStateBytes(stateLimit, stateLimit - stateBytes.get() + heldBytes, isPassing);
    }

    /** As the other, on a node that has so much for all its state, of which other state leaves so much. */
    public static long mostStateBytes(long stateLimit, long leftBytes, boolean isPassing) {
        long largestBytes = isPassing ? LARGEST_INDIVISIBLE_STATE_BYTES : LARGEST_SMALL_STATE_BYTES;
        return Math.max(oversizedStateBytes(stateLimit), Math.min(largestBytes, leftBytes / 2));
    }

    /** What any other shard may hold, and what one step may add. It goes by the heap, so that no table or statement can lower it. */
    public long indivisibleStateBytes() {
        return Math.min(LARGEST_INDIVISIBLE_STATE_BYTES, stateLimit / INDIVISIBLE_STATES_IN_LIMIT);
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

        /** What it may take while no other kind of state takes anything. */
        public long mostBytes() {
            return mostBytes;
        }

        /** For state, it falls as the other kinds of state grow, but for windows never below their floor. */
        public long limitBytes() {
            if (!use.isState) {
                return mostBytes;
            }
            long othersBytes = stateBytes.get() - used.get();
            if (use == MemoryUse.WINDOWS) {
                return Math.max(windowsFloor, stateLimit - othersBytes);
            }
            // It may not grow so far as to crowd the windows, but what it has is too much only once they need it.
            long windowsBytes = share(MemoryUse.WINDOWS).usedBytes();
            long leftBytes = stateLimit - (othersBytes - windowsBytes);
            long growsTo = leftBytes - claimOfWindows(windowsBytes + windowsBytes / 2);
            long keeps = Math.min(used.get(), leftBytes - claimOfWindows(windowsBytes));
            return Math.max(0, Math.min(mostBytes, Math.max(growsTo, keeps)));
        }

        /** Past half of the state they make way, by moving or stopping, so a greedy query locks nothing out. */
        private long claimOfWindows(long wantedBytes) {
            return Math.max(windowsFloor, Math.min(stateLimit / 2, wantedBytes));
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
