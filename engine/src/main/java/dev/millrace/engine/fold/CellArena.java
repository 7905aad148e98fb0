package dev.millrace.engine.fold;

import dev.millrace.engine.Lane;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.match.WordList;
import dev.millrace.records.Invariants;

/** The cells of all the groups of one partial, whatever their folds. So one pass can add an aggregate's rows to any of them. */
final class CellArena extends Cells {
    final Lane lane;

    /** The end of the epoch that it was last used for. */
    long epochEnd;

    private long usedWords;

    /** What may still be set aside for groups that have had no row. */
    private long spareWords;

    CellArena(Lane lane) {
        super(0);
        this.lane = lane;
    }

    void begin(long end, long spareBytes) {
        epochEnd = end;
        spareWords = spareBytes / Long.BYTES;
    }

    /** Returns where they will start. They are not there until {@link #makeRoom}, so a fold that is given up never takes them. */
    int reserve(long count) {
        int at = (int) usedWords & Integer.MAX_VALUE;
        usedWords += count;
        return at;
    }

    /** Returns whether so many more words may be reserved for groups that are only expected. */
    boolean maySetAside(long count) {
        boolean fits = count <= spareWords;
        spareWords -= fits ? count : 0;
        return fits;
    }

    /** Returns the words. */
    long[] makeRoom() {
        if (usedWords > capacity()) {
            Invariants.check(usedWords >> WordList.DETAIL_BITS == 0, "the cells of a partial take under 4 GiB");
            resize((int) (usedWords + usedWords / 2));
        }
        return words;
    }

    void reset() {
        int used = (int) Math.min(usedWords, capacity());
        if (KeyColumn.isMostlyUnused(used, capacity())) {
            resize(capacity() / 2);
        }
        clear(0, used);
        usedWords = 0;
    }
}
