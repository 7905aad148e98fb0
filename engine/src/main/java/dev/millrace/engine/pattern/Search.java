package dev.millrace.engine.pattern;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.pattern.PatternWorkspace.RowShape;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Takes each step's rows to those of its patterns that they concern. The patterns all see the same lags. */
final class Search {
    private static final long SCREENING_WORK = 12;
    private static final long SORTING_WORK = 100;

    /** A block is so short that it makes at most about so many pairs of a row and a pattern, or new cells of the history. */
    private static final int MOST_PAIRS = 1 << 18;

    final Tracks tracks = new Tracks();
    final RowShape shape;
    final KeyRange keys;
    final PatternWorkspace work;

    /** Null unless its patterns have PREV. */
    final @Nullable History history;

    private final Openings openings;
    private final long acceptedFrom;
    private final Runnable onEmpty;

    /** @param acceptedFrom no earlier row goes into the history */
    Search(
            QueryPlan.Matches example,
            long acceptedFrom,
            @Nullable History history,
            KeyRange keys,
            PatternWorkspace work,
            Runnable onEmpty) {
        this.acceptedFrom = acceptedFrom;
        this.keys = keys;
        this.work = work;
        this.onEmpty = onEmpty;
        List<ColumnType> types = new ArrayList<>(example.recordTypes());
        int width = types.size();
        example.pattern().lags().forEach(lag -> types.add(types.get(lag.column())));
        shape = new RowShape(List.copyOf(types), example.keyCount(), width);
        this.history = history;
        openings = new Openings(types.size(), work);
    }

    Iterable<Matcher> matchers() {
        return openings.matchers();
    }

    void add(Matcher matcher) {
        openings.add(matcher);
    }

    void remove(Matcher matcher) {
        openings.remove(matcher);
        if (openings.matchers().isEmpty()) {
            onEmpty.run();
        }
    }

    StepRows rows() {
        return work.rowsOf(shape);
    }

    /** As {@link PatternSet#take}. The patterns share the cost of what is done for them all. */
    void take(Bytes packed, long end, LongPredicate hasRoomFor) {
        if (openings.matchers().stream().noneMatch(matcher -> matcher.gives(end))) {
            return;
        }
        StepRows rows = rows();
        long began = work.shared.effort.work();
        BitSet inPlay = history == null ? rowsInPlay(rows, packed) : null;
        int count = inPlay == null ? RowsReader.countRows(packed) : inPlay.cardinality();
        long unpackedBytes = rows.bytesOfSelected(count);
        if (count > 0 && hasRoomFor.test(unpackedBytes)) {
            rows.select(packed, acceptedFrom, number -> inPlay == null || inPlay.get(number));
            work.shared.effort.add(SORTING_WORK * count);
            int most = Math.min(
                    ColumnBatch.MAX_ROWS,
                    1 + MOST_PAIRS / Math.max(openings.matchers().size(), history == null ? 0 : history.cellsOfAKey));
            while (rows.next(most) && hasRoomFor.test(unpackedBytes)) {
                handOut(rows, end);
            }
        }
        rows.release();
        long share = (work.shared.effort.work() - began) / openings.matchers().size();
        openings.matchers().forEach(matcher -> matcher.charge(share));
    }

    /** Those of the keys that have a track, or a row that may begin one. Other keys with the same hashes do no harm. */
    private BitSet rowsInPlay(StepRows rows, Bytes packed) {
        IntSet beginning = new IntOpenHashSet(0, Hash.VERY_FAST_LOAD_FACTOR);
        IntList hashes = rows.scan(
                packed, openings.uses, block -> openings.find(block, (row, slot) -> beginning.add(rows.hashes[row])));
        work.shared.effort.add(SCREENING_WORK * hashes.size());
        BitSet inPlay = new BitSet(0);
        for (int number = beginning.isEmpty() && tracks.isEmpty() ? -1 : hashes.size() - 1; number >= 0; number--) {
            if (beginning.contains(hashes.getInt(number)) || tracks.has(hashes.getInt(number))) {
                inPlay.set(number);
            }
        }
        return inPlay;
    }

    /** Gives each pattern those of the rows in hand that it has a track for, or that may begin one. */
    private void handOut(StepRows rows, long end) {
        if (history != null) {
            work.shared.effort.add(history.fill(rows));
        }
        LongArrayList begins = new LongArrayList();
        openings.find(rows.batch, (row, slot) -> begins.add(Openings.pair(row, slot)));
        Arrays.sort(begins.elements(), 0, begins.size());
        List<Matcher> concerned = new ArrayList<>();
        for (int row = 0, next = 0; row < rows.batch.rowCount(); row++) {
            for (Track track : tracks.withHash(rows.hashes[row])) {
                if (track.key.equals(rows.key(row)) && enlist(track.matcher, rows.acceptedAt[row], end, concerned)) {
                    track.matcher.offer(track, row);
                }
            }
            for (; next < begins.size() && Openings.rowOf(begins.getLong(next)) == row; next++) {
                Matcher matcher = openings.inSlot((int) begins.getLong(next));
                if (enlist(matcher, rows.acceptedAt[row], end, concerned)) {
                    matcher.offerToBegin(rows, row);
                }
            }
        }
        concerned.forEach(matcher -> matcher.takeOffers(rows));
    }

    /** Returns whether it sees the row. */
    private static boolean enlist(Matcher matcher, long acceptedAt, long end, List<Matcher> concerned) {
        boolean sees = matcher.sees(acceptedAt, end);
        if (sees && !matcher.hasOffers()) {
            concerned.add(matcher);
        }
        return sees;
    }
}
