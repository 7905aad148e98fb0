package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Merges;
import dev.millrace.engine.aggregate.Tile;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;

/** The groups of one pane of measured time, which takes rows in any order until the watermark passes it. */
public final class PaneGroups extends GroupRecords {
    /** Once it has one in so many of the groups that it expects, it makes room for them all. */
    private static final int TRUSTED_AT = 8;

    private int expectedCount;

    public PaneGroups(CellLayout layout, int expectedCount) {
        super(layout);
        this.expectedCount = expectedCount;
    }

    /** A windowed body of a partial, with its layout. */
    public void writeWholeBody(ByteWriter out) {
        writeBody(out.putBytes(layout.description()));
    }

    /** The least, in a whole body whose first key is the end of each group's pane. */
    public static long firstEndIn(Bytes wholeBody) {
        ByteReader body = new ByteReader(wholeBody);
        // Its layout.
        body.getBytes();
        long first = Long.MAX_VALUE;
        for (ByteReader keys = new ByteReader(body.getBytes()); keys.remaining() > 0; ) {
            int length = keys.getCount();
            first = Math.min(first, paneEndAt(wholeBody.array(), keys.advance(length), length));
        }
        return first;
    }

    private static long paneEndAt(byte[] key, int from, int length) {
        return GroupKeys.shortNumber(GroupKeys.prefixOf(key, from, length));
    }

    private void growIfAsExpected() {
        if (size() > SCANNED && size() >= expectedCount / TRUSTED_AT) {
            reserve(expectedCount);
            expectedCount = 0;
        }
    }

    /** Merges bodies of one layout into panes, and tells by how many bytes they grow. */
    public static final class Sorter {
        private final CellLayout layout;
        private final Totals run;
        private final Merges merges = new Merges();
        private final int[] keyStarts = new int[CellLayout.RUN];
        private final int[] keyLengths = new int[CellLayout.RUN];
        private final long[] ends = new long[CellLayout.RUN];
        private final long[] probes = new long[CellLayout.RUN];
        private final int[] found = new int[CellLayout.RUN];

        /** Only written, so that the compiler keeps the reads that warm the cache. */
        long warmed;

        public Sorter(CellLayout layout) {
            this.layout = layout;
            run = new Totals(layout, CellLayout.RUN);
        }

        public CellLayout layout() {
            return layout;
        }

        /** For a body whose first key is the end of each group's pane. Returns how many groups are new. */
        public int sort(ByteReader body, LongFunction<PaneGroups> paneEnding, LongConsumer onGrowth) {
            return merge(body, paneEnding, true, onGrowth);
        }

        /** For a body that a pane wrote. Returns how many groups are new. */
        public int restore(ByteReader body, PaneGroups into, LongConsumer onGrowth) {
            return merge(body, unused -> into, false, onGrowth);
        }

        private int merge(
                ByteReader body, LongFunction<PaneGroups> paneEnding, boolean keyedByPane, LongConsumer onGrowth) {
            int added = 0;
            Bytes allKeys = body.getBytes();
            for (ByteReader keys = new ByteReader(allKeys); keys.remaining() > 0; ) {
                int count = readKeys(keys, allKeys.array(), keyedByPane);
                run.clearFirst(count);
                layout.mergeWritten(body, run.cells, count, run);
                for (int from = 0, to = 0; from < count; from = to) {
                    while (to < count && ends[to] == ends[from]) {
                        to++;
                    }
                    PaneGroups pane = paneEnding.apply(ends[from]);
                    added -= pane.size();
                    long bytesBefore = pane.retainedBytes();
                    mergeInto(pane, allKeys.array(), from, to);
                    added += pane.size();
                    onGrowth.accept(pane.retainedBytes() - bytesBefore);
                }
                run.detachAll();
            }
            return added;
        }

        /** Reads a run of them, and returns how many. */
        private int readKeys(ByteReader keys, byte[] array, boolean keyedByPane) {
            int count = 0;
            for (; count < CellLayout.RUN && keys.remaining() > 0; count++) {
                int length = keys.getCount();
                int start = keys.advance(length);
                ends[count] = keyedByPane ? paneEndAt(array, start, length) : 0;
                // A short key may have lost the zeros at its end.
                int skipped = keyedByPane ? Math.min(GroupKeys.lengthOfNumber(ends[count]), length) : 0;
                keyStarts[count] = start + skipped;
                keyLengths[count] = length - skipped;
                probes[count] = probeOf(array, start + skipped, length - skipped);
            }
            return count;
        }

        private void mergeInto(PaneGroups pane, byte[] array, int from, int to) {
            if (pane.expectedCount > 0) {
                pane.growIfAsExpected();
            }
            if (pane.size() > Tile.SLOTS) {
                warm(pane, from, to);
            }
            for (int i = from; i < to; i++) {
                merges.add(run.cells[i], pane.cellOf(pane.find(probes[i], array, keyStarts[i], keyLengths[i])));
            }
            merges.run(layout, run, pane);
        }

        /** In loops of their own, the lookups' cache misses overlap. */
        private void warm(PaneGroups pane, int from, int to) {
            for (int i = from; i < to; i++) {
                found[i] = pane.guess(probes[i]);
            }
            long read = 0;
            for (int i = from; i < to; i++) {
                read += pane.codeOf(found[i] & ~(found[i] >> 31));
            }
            warmed = read;
        }
    }
}
