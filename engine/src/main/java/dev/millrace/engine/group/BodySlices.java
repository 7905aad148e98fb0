package dev.millrace.engine.group;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.sharing.PackedRows;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/** Divides the windowed bodies of partials by their keys. */
public final class BodySlices {
    private static final int NO_PART = -1;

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
        if (PackedRows.areIn(new ByteReader(body).getBytes())) {
            return PackedRows.cut(body, range);
        }
        return divide(body, 1, key -> {
                    int skipped = GroupKeys.values(key, 0, skippedKeys).length();
                    return range.contains(key.slice(skipped, key.length() - skipped)) ? 0 : NO_PART;
                })
                .get(0);
    }

    /** A body for each hand, with the groups whose keys hash to it. The hash is the same on every node. */
    public static List<Bytes> deal(Bytes body, int hands) {
        return divide(body, hands, key -> Math.floorMod(hashOf(key), hands));
    }

    /** A key may have lost the zeros at its end, so it is read backwards, and they add nothing. */
    private static int hashOf(Bytes key) {
        int hash = 0;
        for (int at = key.offset() + key.length() - 1; at >= key.offset(); at--) {
            hash = 257 * hash + (key.array()[at] & 0xFF);
        }
        return HashCommon.murmurHash3(hash);
    }

    private static List<Bytes> divide(Bytes body, int parts, ToIntFunction<Bytes> partOfKey) {
        ByteReader in = new ByteReader(body);
        Bytes description = in.getBytes();
        ByteWriter[] keysByPart = new ByteWriter[parts];
        IntArrayList[] groupsByPart = new IntArrayList[parts];
        Arrays.setAll(keysByPart, part -> new ByteWriter());
        Arrays.setAll(groupsByPart, part -> new IntArrayList());
        int count = 0;
        for (ByteReader keys = new ByteReader(in.getBytes()); keys.remaining() > 0; count++) {
            Bytes key = keys.getBytes();
            int part = partOfKey.applyAsInt(key);
            if (part != NO_PART) {
                keysByPart[part].putBytes(key);
                groupsByPart[part].add(count);
            }
        }
        CellLayout layout = CellLayout.describedBy(description);
        Totals all = null;
        List<Bytes> bodies = new ArrayList<>(parts);
        for (int part = 0; part < parts; part++) {
            IntArrayList groups = groupsByPart[part];
            if (groups.isEmpty() || groups.size() == count) {
                bodies.add(groups.isEmpty() ? Bytes.EMPTY : body);
                continue;
            }
            if (all == null) {
                all = new Totals(layout, count);
                layout.mergeWritten(in, all.cells, count, all);
            }
            int[] cells = all.cells;
            groups.replaceAll((int group) -> cells[group]);
            ByteWriter out = new ByteWriter().putBytes(description).putBytes(keysByPart[part].view());
            layout.write(all, groups.elements(), groups.size(), out);
            bodies.add(out.view());
        }
        return bodies;
    }
}
