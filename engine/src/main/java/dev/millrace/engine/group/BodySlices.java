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
import java.util.Collections;
import java.util.List;
import java.util.function.ToIntFunction;

/** Divides the windowed bodies of partials by their keys. */
public final class BodySlices {
    private static final int NO_PART = -1;
    private static final int MANY_PARTS = -2;

    private record Part(ByteWriter keys, IntArrayList cells) {}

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
        Bytes keys = in.getBytes();
        List<Bytes> bodies = new ArrayList<>(Collections.nCopies(parts, Bytes.EMPTY));
        int sole = solePartOf(keys, partOfKey);
        if (sole != MANY_PARTS) {
            if (sole != NO_PART) {
                bodies.set(sole, body);
            }
            return bodies;
        }
        Part[] found = new Part[parts];
        CellLayout layout = CellLayout.describedBy(description);
        int count = 0;
        for (ByteReader each = new ByteReader(keys); each.remaining() > 0; count++) {
            Bytes key = each.getBytes();
            int part = partOfKey.applyAsInt(key);
            if (part != NO_PART) {
                if (found[part] == null) {
                    found[part] = new Part(new ByteWriter(), new IntArrayList());
                }
                found[part].keys().putBytes(key);
                found[part].cells().add(count * layout.wordCount());
            }
        }
        Totals all = new Totals(layout, count);
        layout.mergeWritten(in, all.cells, count, all);
        for (int part = 0; part < parts; part++) {
            if (found[part] != null) {
                IntArrayList cells = found[part].cells();
                ByteWriter out = new ByteWriter()
                        .putBytes(description)
                        .putBytes(found[part].keys().view());
                layout.write(all, cells.elements(), cells.size(), out);
                bodies.set(part, out.view());
            }
        }
        return bodies;
    }

    /** Most bodies have one group, and are passed on as they are. */
    private static int solePartOf(Bytes allKeys, ToIntFunction<Bytes> partOfKey) {
        ByteReader keys = new ByteReader(allKeys);
        int part = keys.remaining() == 0 ? NO_PART : partOfKey.applyAsInt(keys.getBytes());
        while (keys.remaining() > 0) {
            if (partOfKey.applyAsInt(keys.getBytes()) != part) {
                return MANY_PARTS;
            }
        }
        return part;
    }
}
