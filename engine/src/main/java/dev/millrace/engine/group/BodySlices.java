package dev.millrace.engine.group;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Cuts the windowed bodies of partials down to a range of keys. */
public final class BodySlices {
    private BodySlices() {}

    /**
     * The body itself if all its groups are in the range, and no bytes if none is.
     *
     * @param skippedKeys how many values come before the query's own keys
     */
    public static Bytes cut(Bytes body, KeyRange range, int skippedKeys) {
        if (range.isAll() || body.length() == 0) {
            return body;
        }
        ByteReader in = new ByteReader(body);
        Bytes description = in.getBytes();
        ByteWriter keptKeys = new ByteWriter();
        IntArrayList kept = new IntArrayList();
        int count = 0;
        for (ByteReader keys = new ByteReader(in.getBytes()); keys.remaining() > 0; count++) {
            Bytes key = keys.getBytes();
            int skipped = GroupKeys.values(key, 0, skippedKeys).length();
            if (range.contains(key.slice(skipped, key.length() - skipped))) {
                keptKeys.putBytes(key);
                kept.add(count);
            }
        }
        if (kept.isEmpty() || kept.size() == count) {
            return kept.isEmpty() ? Bytes.EMPTY : body;
        }
        CellLayout layout = CellLayout.describedBy(description);
        Totals all = new Totals(layout, count);
        layout.mergeWritten(in, all.cells, count, all);
        kept.replaceAll((int group) -> all.cells[group]);
        ByteWriter out = new ByteWriter().putBytes(description).putBytes(keptKeys.view());
        layout.write(all, kept.elements(), kept.size(), out);
        return out.view();
    }
}
