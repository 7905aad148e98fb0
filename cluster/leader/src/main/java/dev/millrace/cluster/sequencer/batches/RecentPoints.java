package dev.millrace.cluster.sequencer.batches;

import dev.millrace.records.Condition;
import dev.millrace.records.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The fingerprints of the newest points, as a set that forgets its oldest block by block. Each may have a note beside it.
 *
 * <p>Points are numbered as they come. Each bucket names its newest point, and each point the one before it in its bucket.
 * A chain ends where it leaves the points that are kept, so to forget a block is only to drop it. A full block never
 * changes, and a snapshot shares it.
 *
 * <p>A bucket also has a 32-bit Bloom filter of its chain, so that most new points cost one cache miss and not three.
 */
public final class RecentPoints {
    private static final int BLOCK_POINTS = 1 << 12;
    private static final byte[] NO_NOTE = {};
    private static final int ABSENT = -1;
    private static final int WARMED_OF_A_CHAIN = 3;

    /** Ticks and not time, so that neither a long shutdown nor a wrong clock forgets anything. The fastest are 5 ms. */
    static final long KEPT_TICKS = Limits.REMEMBERED_POINTS_MS / 5;

    /** In place of a last tick, for an entry that has the {@link FieldSets} of the block before it. There is none before level 10. */
    private static final long OF_FIELDS = -1;

    public record SavedBlock(long lastTick, byte[] fingerprints) {}

    private final class Block {
        final ByteBuffer fingerprints = ByteBuffer.allocate(BLOCK_POINTS * pointBytes);
        final int[] previous = new int[BLOCK_POINTS];
        long lastTick;

        @Nullable
        FieldSets fields;
    }

    private final int pointBytes;
    private final Consumer<ByteBuffer> onForgotten;

    /** The oldest comes first. */
    private final List<Block> blocks = new ArrayList<>();

    /** Each is a filter in the high half, and its newest point's number in the low. Empty while no point is kept. */
    private long[] buckets = {};

    /** The number of the oldest point. Numbers wrap around, so only their distances from this one are compared. */
    private int first;

    private int count;
    private int mostPoints = Limits.REMEMBERED_POINTS;

    public RecentPoints() {
        this(0, forgotten -> {});
    }

    /** @param onForgotten gets each block that is dropped: for each point its high half, its low half and its note */
    RecentPoints(int noteBytes, Consumer<ByteBuffer> onForgotten) {
        pointBytes = Condition.Points.BYTES_EACH + noteBytes;
        this.onForgotten = onForgotten;
    }

    /** Returns false, and changes nothing, if the point is known. */
    boolean add(long high, long low, long tickIndex) {
        boolean isNew = !has(high, low);
        if (isNew) {
            addNew(high, low, NO_NOTE, tickIndex);
        }
        return isNew;
    }

    void addNew(long high, long low, byte[] note, long tickIndex) {

        if (count % BLOCK_POINTS == 0) {
            // The newest block may be almost empty, so the others hold the limit.
            forgetBeyondLimit();
            if (count >= buckets.length) {
                fitBuckets();
            }
            blocks.add(new Block());
        }
        Block block = blocks.get(blocks.size() - 1);
        block.fingerprints.putLong(high).putLong(low).put(note);
        block.lastTick = tickIndex;
        link(block, count++, low);
    }

    /** For the point that was added last. */
    void noteFields(BitSet columns) {
        Block block = blocks.get(blocks.size() - 1);
        if (block.fields == null) {
            block.fields = new FieldSets(BLOCK_POINTS);
        }
        block.fields.put((count - 1) % BLOCK_POINTS, columns);
    }

    /** Null unless they were noted. Of a point that was added again, they are the later ones. */
    @Nullable
    BitSet fieldsOf(long high, long low) {
        int place = placeOf(high, low);
        FieldSets fields = place == ABSENT ? null : blocks.get(place / BLOCK_POINTS).fields;
        return fields == null ? null : fields.get(place % BLOCK_POINTS);
    }

    void limitTo(int points) {
        mostPoints = points;
        forgetBeyondLimit();
        if (buckets.length > Math.max(BLOCK_POINTS, 2 * count)) {
            fitBuckets();
        }
    }

    long bytes() {
        return (long) blocks.size() * BLOCK_POINTS * (pointBytes + Integer.BYTES)
                + (long) buckets.length * Long.BYTES
                + blocks.stream()
                        .mapToLong(block -> block.fields == null ? 0 : block.fields.bytes())
                        .sum();
    }

    /** Reads what looking up points with these low halves will need, and returns something of it. In such loops, the cache misses overlap. */
    long warm(long[] lows, int lowCount) {
        int[] places = new int[count == 0 ? 0 : lowCount];
        for (int i = 0; i < places.length; i++) {
            long bucket = buckets[(int) lows[i] & (buckets.length - 1)];
            int lacking = bitsOf(lows[i]) & ~(int) (bucket >>> Integer.SIZE);
            places[i] = ((int) bucket - first) | ((lacking | -lacking) >> 31);
        }
        long read = 0;
        for (int step = 0, left = places.length; step < WARMED_OF_A_CHAIN; step++) {
            left = keepKnown(places, left);
            for (int i = 0; i < left; i++) {
                Block block = blocks.get(places[i] / BLOCK_POINTS);
                read += block.fingerprints.getLong(places[i] % BLOCK_POINTS * pointBytes);
                places[i] = block.previous[places[i] % BLOCK_POINTS] - first;
            }
        }
        return read;
    }

    boolean has(long high, long low) {
        return placeOf(high, low) != ABSENT;
    }

    /** Null if the point is not known. */
    @Nullable
    ByteBuffer noteOf(long high, long low) {
        int place = placeOf(high, low);
        if (place == ABSENT) {
            return null;
        }
        int noteAt = place % BLOCK_POINTS * pointBytes + Condition.Points.BYTES_EACH;
        return blocks.get(place / BLOCK_POINTS).fingerprints.slice(noteAt, pointBytes - Condition.Points.BYTES_EACH);
    }

    void forgetOld(long tickIndex) {
        while (count > 0 && tickIndex - blocks.get(0).lastTick > KEPT_TICKS) {
            forgetOldestBlock();
        }
    }

    public List<SavedBlock> snapshot() {
        List<SavedBlock> saved = new ArrayList<>();
        for (Block block : blocks) {
            boolean isFull = !block.fingerprints.hasRemaining();
            saved.add(new SavedBlock(
                    block.lastTick,
                    isFull
                            ? block.fingerprints.array()
                            : Arrays.copyOf(block.fingerprints.array(), block.fingerprints.position())));
            if (block.fields != null) {
                saved.add(new SavedBlock(OF_FIELDS, block.fields.encoded()));
            }
        }
        return saved;
    }

    public void restore(List<SavedBlock> saved) {
        blocks.clear();
        buckets = new long[0];
        count = 0;
        byte[] note = new byte[pointBytes - Condition.Points.BYTES_EACH];
        for (SavedBlock block : saved) {
            if (block.lastTick() == OF_FIELDS) {
                blocks.get(blocks.size() - 1).fields = FieldSets.decode(block.fingerprints(), BLOCK_POINTS);
                continue;
            }
            ByteBuffer fingerprints = ByteBuffer.wrap(block.fingerprints());
            while (fingerprints.hasRemaining()) {
                long high = fingerprints.getLong();
                long low = fingerprints.getLong();
                fingerprints.get(note);
                addNew(high, low, note, block.lastTick());
            }
        }
    }

    private void forgetBeyondLimit() {
        while (count - count % BLOCK_POINTS - BLOCK_POINTS >= mostPoints) {
            forgetOldestBlock();
        }
    }

    private void fitBuckets() {
        buckets = new long[Math.max(BLOCK_POINTS, 2 * Integer.highestOneBit(count))];
        first = 1;
        for (int place = 0; place < count; place++) {
            Block block = blocks.get(place / BLOCK_POINTS);
            link(block, place, block.fingerprints.getLong(place % BLOCK_POINTS * pointBytes + Long.BYTES));
        }
    }

    private void link(Block block, int place, long low) {
        int bucket = (int) low & (buckets.length - 1);
        int newest = (int) buckets[bucket];
        // A chain that has been forgotten whole starts a clean filter. The mask spares a branch that cannot be
        // predicted.
        int filter = (int) (buckets[bucket] >>> Integer.SIZE) & ~((newest - first) >> 31);
        block.previous[place % BLOCK_POINTS] = newest;
        buckets[bucket] = (long) (filter | bitsOf(low)) << Integer.SIZE | Integer.toUnsignedLong(first + place);
    }

    /** Returns how many of the places have a point. */
    private int keepKnown(int[] places, int placeCount) {
        int kept = 0;
        for (int i = 0; i < placeCount; i++) {
            int place = places[i];
            places[kept] = place;
            kept += (~place & (place - count)) >>> 31;
        }
        return kept;
    }

    private static int bitsOf(long low) {
        return 1 << (int) (low >>> 59) | 1 << (int) (low >>> 54 & 31);
    }

    /** A number that has wrapped around may lead into another chain. That is harmless, since places must fall. */
    private int placeOf(long high, long low) {
        long bucket = count == 0 ? 0 : buckets[(int) low & (buckets.length - 1)];
        int bits = bitsOf(low);
        if (((int) (bucket >>> Integer.SIZE) & bits) != bits) {
            return ABSENT;
        }
        int place = (int) bucket - first;
        for (int above = count; place >= 0 && place < above; ) {
            Block block = blocks.get(place / BLOCK_POINTS);
            int at = place % BLOCK_POINTS * pointBytes;
            if (block.fingerprints.getLong(at) == high && block.fingerprints.getLong(at + Long.BYTES) == low) {
                return place;
            }
            above = place;
            place = block.previous[place % BLOCK_POINTS] - first;
        }
        return ABSENT;
    }

    private void forgetOldestBlock() {
        int points = Math.min(count, BLOCK_POINTS);
        onForgotten.accept(blocks.remove(0).fingerprints.flip());
        first += points;
        count -= points;
        if (count == 0) {
            buckets = new long[0];
        }
    }
}
