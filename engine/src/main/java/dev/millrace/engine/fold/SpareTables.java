package dev.millrace.engine.fold;

import dev.millrace.engine.KeyRange;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.List;

/** Emptied tables, kept so that the next epoch need not grow its own. Those that have waited longest make room. */
final class SpareTables {
    /** An epoch's partial is often still open when the next one starts. */
    private static final int FOR_A_TEMPLATE = 2;

    private final Object2LongLinkedOpenHashMap<FoldTable> oldestFirst = new Object2LongLinkedOpenHashMap<>();
    private long bytes;

    long bytes() {
        return bytes;
    }

    FoldTable take(Template template, KeyRange keys) {
        List<FoldTable> spares = template.spares;
        for (int i = spares.size() - 1; i >= 0; i--) {
            if (spares.get(i).keys.equals(keys)) {
                bytes -= oldestFirst.removeLong(spares.get(i));
                return spares.remove(i);
            }
        }
        return template.newTable(keys);
    }

    void giveBack(FoldTable table, long mostBytes) {
        int alike = 0;
        for (FoldTable spare : table.template.spares) {
            alike += spare.keys.equals(table.keys) ? 1 : 0;
        }
        if (alike < FOR_A_TEMPLATE) {
            table.template.spares.add(table);
            oldestFirst.put(table, table.retainedBytes());
            bytes += table.retainedBytes();
        }
        while (bytes > mostBytes) {
            FoldTable oldest = oldestFirst.firstKey();
            oldest.template.spares.remove(oldest);
            bytes -= oldestFirst.removeFirstLong();
        }
    }
}
