package dev.millrace.cluster.coverage;

import dev.millrace.engine.time.Gap;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One shard's account of one epoch: the batches that the ticks name, and the partials that cover them. */
public final class Epoch {
    /** Spares beyond this many for each batch add nothing but memory. */
    private static final int SPARES_PER_BATCH = 4;

    private record Piece(long[] covered, long[] lost, Bytes bytes, long newestTickIndex) {}

    private final List<BatchRef> expected = new ArrayList<>();
    private final LongSet covered = new LongOpenHashSet();
    private final LongSet writtenOff = new LongOpenHashSet(0);
    private final LongList lost = new LongArrayList();
    private final List<Piece> unmerged = new ArrayList<>();
    private final List<Piece> spares = new ArrayList<>();
    private @Nullable Gap missingLog;
    private long rows;
    private long heldBytes;
    private boolean isLeftToParts;
    private boolean hasHandedOverParts;

    /** What {@link #settle} last found, until a batch or a partial is added. A shard that is behind asks on every tick. */
    private @Nullable List<BatchRef> missing;

    public void expect(BatchRef batch) {
        expected.add(batch);
        rows += batch.batch().rowCount();
        missing = null;
    }

    /** The batches that no accepted partial covers. */
    public List<BatchRef> uncovered() {
        return expected.stream().filter(batch -> !covered.contains(batch.key())).toList();
    }

    /** Covers the batch without its records. False if they have been handed over already. */
    public boolean writeOff(BatchRef batch) {
        long key = batch.key();
        if (!writtenOff.add(key)) {
            return true;
        }
        dropPieces(piece -> Arrays.stream(piece.covered()).anyMatch(each -> each == key));
        if (covered.contains(key) || hasHandedOverParts) {
            return false;
        }
        accept(new Piece(new long[] {key}, new long[] {key}, Bytes.EMPTY, batch.tickIndex()));
        return true;
    }

    /** From now on it takes no partial, since the shard will read the batches from the log. */
    public void leaveToParts() {
        isLeftToParts = true;
    }

    public boolean isLeftToParts() {
        return isLeftToParts;
    }

    /** Gives the batches whose records have not been handed over, for the shard to read. They stay uncovered, in case one is gone. */
    public List<BatchRef> handOverParts() {
        leaveToParts();
        dropPartials();
        hasHandedOverParts = true;
        return uncovered();
    }

    /** A batch that is read in parts is joined to a table whose loss was accepted. */
    public void onLacksRows(BatchRef batch) {
        lost.add(batch.key());
    }

    /** Forgets every partial that has not been handed over. */
    public void dropPartials() {
        dropPieces(piece -> piece.covered().length != 1 || !writtenOff.contains(piece.covered()[0]));
    }

    private void dropPieces(Predicate<Piece> unwanted) {
        missing = null;
        for (Piece piece : unmerged.stream().filter(unwanted).toList()) {
            covered.removeAll(LongList.of(piece.covered()));
            lost.removeAll(LongList.of(piece.lost()));
        }
        for (List<Piece> pieces : List.of(unmerged, spares)) {
            heldBytes -= bytesIn(pieces.stream().filter(unwanted).toList());
            pieces.removeIf(unwanted);
        }
    }

    /** The log itself is missing for this span, which begins in the epoch. */
    public void expectNothingFor(Gap span) {
        missingLog = span;
    }

    public @Nullable Gap missingLog() {
        return missingLog;
    }

    /** Of the batches named so far. */
    public long rows() {
        return rows;
    }

    public List<BatchRef> expected() {
        return Collections.unmodifiableList(expected);
    }

    /** Takes the partial whole, or not at all if it overlaps what has been taken. */
    public void offer(LanePartial partial, int partition) {
        Piece piece =
                new Piece(partial.covered(), partial.lost(), partial.pieceOf(partition), partial.newestTickIndex());
        if (isLeftToParts || overlaps(piece, covered)) {
            return;
        }
        missing = null;
        if (!partial.spare()) {
            accept(piece);
        } else if (spares.stream().noneMatch(spare -> Arrays.equals(spare.covered(), piece.covered()))) {
            if (spares.size() > SPARES_PER_BATCH * Math.max(expected.size(), 16)) {
                heldBytes -= spares.remove(0).bytes().length();
            }
            spares.add(piece);
        } else {
            return;
        }
        heldBytes += piece.bytes().length();
    }

    /**
     * The batches that neither the accepted partials nor the spares cover. Call it only once the ticks have named every
     * batch of the epoch. If there are none, the spares that were needed have now been accepted.
     */
    public List<BatchRef> settle() {
        if (missing == null) {
            missing = Collections.unmodifiableList(findMissing());
        }
        return missing;
    }

    /** Those that go with the accepted partials and with each other, the widest first. Their batches are added to the keys. */
    private List<Piece> usableSpares(LongSet keys) {
        List<Piece> usable = new ArrayList<>();
        spares.sort(Comparator.comparingInt(spare -> -spare.covered().length));
        for (Piece spare : spares) {
            if (!overlaps(spare, covered) && !overlaps(spare, keys)) {
                Arrays.stream(spare.covered()).forEach(keys::add);
                usable.add(spare);
            }
        }
        return usable;
    }

    private List<BatchRef> findMissing() {
        LongSet spared = new LongOpenHashSet(0);
        List<Piece> needed = usableSpares(spared);
        List<BatchRef> uncovered = new ArrayList<>();
        for (BatchRef batch : expected) {
            if (!covered.contains(batch.key()) && !spared.contains(batch.key())) {
                uncovered.add(batch);
            }
        }
        if (uncovered.isEmpty()) {
            needed.forEach(this::accept);
            heldBytes -= bytesIn(spares) - bytesIn(needed);
            spares.clear();
            Invariants.check(covered.size() == expected.size(), "partials cover only their own epoch's batches");
        }
        return uncovered;
    }

    /** The chosen batches, of those named so far, that neither the accepted partials nor the spares that go with them cover. It settles nothing. */
    public List<BatchRef> lacking(Predicate<BatchRef> chosen) {
        return batchesAt(lackingPositions(chosen));
    }

    /** The same, as positions among the epoch's batches. Those are alike in every account of a lane's founding shards. */
    public BitSet lackingPositions(Predicate<BatchRef> chosen) {
        LongSet spared = new LongOpenHashSet(0);
        usableSpares(spared);
        BitSet lacking = new BitSet();
        for (int position = 0; position < expected.size(); position++) {
            BatchRef batch = expected.get(position);
            if (chosen.test(batch) && !covered.contains(batch.key()) && !spared.contains(batch.key())) {
                lacking.set(position);
            }
        }
        return lacking;
    }

    /** Of those named so far. */
    public List<BatchRef> batchesAt(BitSet positions) {
        return positions.get(0, expected.size()).stream()
                .mapToObj(expected::get)
                .toList();
    }

    /** Whether it has had no partial, and has written nothing off. */
    public boolean isUntouched() {
        return covered.isEmpty() && spares.isEmpty();
    }

    /** Hands over, once each, the accepted partials whose ticks the shard has read. */
    public void drainAccepted(long nextTickIndex, Consumer<Bytes> merge) {
        unmerged.removeIf(piece -> {
            boolean ready = piece.newestTickIndex() < nextTickIndex;
            if (ready && piece.bytes().length() > 0) {
                heldBytes -= piece.bytes().length();
                merge.accept(piece.bytes());
            }
            return ready;
        });
    }

    /** The batches that the accepted partials cover without their records. */
    public List<BatchRef> lost() {
        return lost.isEmpty()
                ? List.of()
                : expected.stream().filter(batch -> lost.contains(batch.key())).toList();
    }

    /** A new account with only the partials that have not been handed over. */
    public Epoch reopened() {
        Epoch reopened = new Epoch();
        unmerged.forEach(reopened::accept);
        reopened.spares.addAll(spares);
        reopened.heldBytes = heldBytes;
        reopened.isLeftToParts = isLeftToParts;
        return reopened;
    }

    public long heldBytes() {
        return heldBytes;
    }

    private void accept(Piece piece) {
        for (long key : piece.covered()) {
            covered.add(key);
        }
        lost.addElements(lost.size(), piece.lost());
        unmerged.add(piece);
    }

    private static long bytesIn(List<Piece> pieces) {
        return pieces.stream().mapToLong(piece -> piece.bytes().length()).sum();
    }

    private static boolean overlaps(Piece piece, LongSet keys) {
        for (long key : piece.covered()) {
            if (keys.contains(key)) {
                return true;
            }
        }
        return false;
    }
}
