package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The newest ticks, with their encoded form, which a relay passes on without encoding again. */
final class RecentTicks {
    /** Enough to bridge the gap between two pushes to an idle child, however large the ticks are. */
    private static final int ALWAYS_KEPT = 64;

    /** Every shard is about to read them. */
    private static final int ALWAYS_DECODED = 4;

    private static final int NEVER_MORE_THAN = 4096;

    /** A decoded tick takes about this many times the room of its bytes. */
    private static final int DECODED_RATIO = 8;

    private static final int MOST_HUGE_KEPT = 4;

    /**
     * Enough for the history and the audit. A decoded tick has several objects for each batch in the whole cluster, and
     * keeping them all makes every node's collections grow with the cluster.
     */
    private static final long KEPT_DECODED_MS = 2500;

    private record Entry(@Nullable Tick tick, Bytes encoded, Head head) {}

    private final Entry[] ring = new Entry[NEVER_MORE_THAN];
    private final long budgetBytes;
    private long first = 1;
    private long next = 1;
    private long firstDecoded = 1;
    private final MemoryAccount.Share.Holding held;
    private long bytes;
    private long decodedBytes;

    RecentTicks(MemoryAccount.Share memory) {
        budgetBytes = memory.limitBytes() / DECODED_RATIO;
        held = memory.newHolding();
    }

    void add(Tick tick, Bytes encoded, long checksum) {
        while (next - first >= NEVER_MORE_THAN || (next - first >= ALWAYS_KEPT && bytes > budgetBytes)) {
            if (firstDecoded == first) {
                dropOldestDecoded();
            }
            bytes -= weightOf(ring[slot(first)].encoded());
            ring[slot(first++)] = null;
        }
        while (firstDecoded < next
                && (tick(firstDecoded).time() < tick.time() - KEPT_DECODED_MS
                        || (next - firstDecoded >= ALWAYS_DECODED && decodedBytes > budgetBytes))) {
            dropOldestDecoded();
        }
        ring[slot(next++)] = new Entry(tick, encoded, new Head(tick.index(), tick.time(), checksum));
        bytes += weightOf(encoded);
        decodedBytes += weightOf(encoded);
        held.resize(bytes + decodedBytes * (DECODED_RATIO - 1));
    }

    private void dropOldestDecoded() {
        Entry oldest = ring[slot(firstDecoded)];
        decodedBytes -= weightOf(oldest.encoded());
        ring[slot(firstDecoded++)] = new Entry(null, oldest.encoded(), oldest.head());
    }

    void restartAt(long nextIndex) {
        Arrays.fill(ring, null);
        first = nextIndex;
        next = nextIndex;
        firstDecoded = nextIndex;
        bytes = 0;
        decodedBytes = 0;
    }

    boolean has(long index) {
        return index >= first && index < next;
    }

    Tick tick(long index) {
        Entry entry = ring[slot(index)];
        return entry.tick() != null ? entry.tick() : Codec.of(Tick.class).decode(entry.encoded());
    }

    Head head(long index) {
        return ring[slot(index)].head();
    }

    List<Bytes> encodedFrom(long index) {
        List<Bytes> run = new ArrayList<>();
        for (long at = index; at < next; at++) {
            run.add(ring[slot(at)].encoded());
        }
        return run;
    }

    /**
     * One tick that registers thousands of queries must not empty the ring. A child that was slow to take it would need
     * the whole view, and then the same tick again from a voter.
     */
    private long weightOf(Bytes encoded) {
        return Math.min(encoded.length(), budgetBytes / MOST_HUGE_KEPT);
    }

    private static int slot(long index) {
        return (int) (index % NEVER_MORE_THAN);
    }
}
