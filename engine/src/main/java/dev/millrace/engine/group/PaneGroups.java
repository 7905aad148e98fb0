package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Merges;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;

/** The groups of one pane of measured time, which takes rows in any order until the watermark passes it. */
public final class PaneGroups extends GroupRecords {

    public PaneGroups(CellLayout layout) {
        super(layout);
    }

    /** A windowed body of a partial, with its layout. */
    public void writeWholeBody(ByteWriter out) {
        writeBody(out.putBytes(layout.description()));
    }

    /** Merges bodies of one layout into panes, and tells by how many bytes they grow. */
    public static final class Sorter {
        private final CellLayout layout;
        private final Totals run;
        private final Merges merges = new Merges();
        private final Bytes[] keys = new Bytes[CellLayout.RUN];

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
            for (ByteReader allKeys = new ByteReader(body.getBytes()); allKeys.remaining() > 0; ) {
                int count = 0;
                while (count < keys.length && allKeys.remaining() > 0) {
                    keys[count++] = allKeys.getBytes();
                }
                run.clearFirst(count);
                layout.mergeWritten(body, run.cells, count, run);
                for (int next = 0; next < count; ) {
                    long end = keyedByPane ? paneEndIn(keys[next]) : 0;
                    int skip = keyedByPane ? GroupKeys.lengthOfNumber(end) : 0;
                    PaneGroups pane = paneEnding.apply(end);
                    added -= pane.size();
                    long bytesBefore = pane.retainedBytes();
                    for (; next < count && (!keyedByPane || paneEndIn(keys[next]) == end); next++) {
                        // A short key may have lost the zeros at its end.
                        int from = Math.min(skip, keys[next].length());
                        merges.add(
                                run.cells[next],
                                pane.cellOf(pane.find(keys[next].slice(from, keys[next].length() - from))));
                    }
                    merges.run(layout, run, pane);
                    added += pane.size();
                    onGrowth.accept(pane.retainedBytes() - bytesBefore);
                }
                Arrays.fill(keys, 0, count, Bytes.EMPTY);
                run.detachAll();
            }
            return added;
        }

        private static long paneEndIn(Bytes key) {
            return GroupKeys.shortNumber(GroupKeys.prefixOf(key));
        }
    }
}
