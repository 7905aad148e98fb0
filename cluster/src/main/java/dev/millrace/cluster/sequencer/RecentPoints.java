package dev.millrace.cluster.sequencer;

import dev.millrace.records.Condition;
import dev.millrace.records.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The fingerprints of the newest points, as a set that forgets its oldest block by block.
 *
 * <p>Points are numbered as they come. Each bucket names its newest point, and each point the one before it in its bucket.
 * A chain ends where it leaves the points that are kept, so to forget a block is only to drop it. A full block never
 * changes, and a snapshot shares it.
 *
 * <p>A bucket also has a 32-bit Bloom filter of its chain, so that most new points cost one cache miss and not three.
 */
final class RecentPoints {
    private static final int BLOCK_POINTS = 1 << 12;
    private static final int BLOCK_BYTES = BLOCK_POINTS * Condition.Points.BYTES_EACH;

    /** One more than the limit needs, since the newest may be almost empty. */
    private static final int MOST_BLOCKS = (Limits.REMEMBERED_POINTS + BLOCK_POINTS - 1) / BLOCK_POINTS + 1;

    private static final int BUCKETS = Integer.highestOneBit(Limits.REMEMBERED_POINTS) << 1;

    /** Ticks and not time, so that neither a long shutdown nor a wrong clock forgets anything. The fastest are 5 ms. */
    static final long KEPT_TICKS = Limits.REMEMBERED_POINTS_MS / 5;

    record SavedBlock(long lastTick, byte[] fingerprints) {}

    private static final class Block {
        final ByteBuffer fingerprints = ByteBuffer.allocate(BLOCK_BYTES);
        final int[] previous = new int[BLOCK_POINTS];
        long lastTick;
    }

    /** The oldest comes first. */
    private final List<Block> blocks = new ArrayList<>();

    /** Each is a filter in the high half, and its newest point's number in the low. Empty while no point is kept. */
    private long[] buckets = {};

    /** The number of the oldest point. Numbers wrap around, so only their distances from this one are compared. */
    private int first;

    private int count;

    /** Returns false, and changes nothing, if the point is known. */
    boolean add(long high, long low, long tickIndex) {
        if (count == 0) {
            buckets = new long[BUCKETS];
            first = 1;
        }
        int bucket = (int) low & (BUCKETS - 1);
        int newest = (int) buckets[bucket];
        // A chain that has been forgotten whole starts a clean filter. The mask spares a branch that cannot be
        // predicted.
        int filter = (int) (buckets[bucket] >>> Integer.SIZE) & ~((newest - first) >> 31);
        int bits = 1 << (int) (low >>> 59) | 1 << (int) (low >>> 54 & 31);
        if ((filter & bits) == bits && isInChain(newest, high, low)) {
            return false;
        }
        if (count % BLOCK_POINTS == 0) {
            if (blocks.size() == MOST_BLOCKS) {
                forgetOldestBlock();
            }
            blocks.add(new Block());
        }
        Block block = blocks.get(blocks.size() - 1);
        block.fingerprints.putLong(high).putLong(low);
        block.previous[count % BLOCK_POINTS] = newest;
        block.lastTick = tickIndex;
        buckets[bucket] = (long) (filter | bits) << Integer.SIZE | Integer.toUnsignedLong(first + count++);
        return true;
    }

    boolean has(long high, long low) {
        return count > 0 && isInChain((int) buckets[(int) low & (BUCKETS - 1)], high, low);
    }

    void forgetOld(long tickIndex) {
        while (count > 0 && tickIndex - blocks.get(0).lastTick > KEPT_TICKS) {
            forgetOldestBlock();
        }
    }

    List<SavedBlock> snapshot() {
        return blocks.stream()
                .map(block -> new SavedBlock(
                        block.lastTick,
                        block.fingerprints.hasRemaining()
                                ? Arrays.copyOf(block.fingerprints.array(), block.fingerprints.position())
                                : block.fingerprints.array()))
                .toList();
    }

    void restore(List<SavedBlock> saved) {
        while (count > 0) {
            forgetOldestBlock();
        }
        for (SavedBlock block : saved) {
            ByteBuffer fingerprints = ByteBuffer.wrap(block.fingerprints());
            while (fingerprints.hasRemaining()) {
                add(fingerprints.getLong(), fingerprints.getLong(), block.lastTick());
            }
        }
    }

    /** A number that has wrapped around may lead into another chain. That is harmless, since places must fall. */
    private boolean isInChain(int newest, long high, long low) {
        int place = newest - first;
        for (int above = count; place >= 0 && place < above; ) {
            Block block = blocks.get(place / BLOCK_POINTS);
            int at = place % BLOCK_POINTS * Condition.Points.BYTES_EACH;
            if (block.fingerprints.getLong(at) == high && block.fingerprints.getLong(at + Long.BYTES) == low) {
                return true;
            }
            above = place;
            place = block.previous[place % BLOCK_POINTS] - first;
        }
        return false;
    }

    private void forgetOldestBlock() {
        int points = Math.min(count, BLOCK_POINTS);
        blocks.remove(0);
        first += points;
        count -= points;
        if (count == 0) {
            buckets = new long[0];
        }
    }
}
