package dev.millrace.engine.fold;

import dev.millrace.engine.KeyRange;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.List;

/** Emptied tables, kept so that the next epoch need not grow its own. Those that have waited longest make room. */
final class SpareTables {
    /** An epoch's partial is often still open when the next one starts. */
    private static final int FOR_A_TEMPLATE = 2;

    /** With the end of the epoch that each was last used for. */
    private final Object2LongLinkedOpenHashMap<FoldTable> oldestFirst = new Object2LongLinkedOpenHashMap<>();

    private long bytes;

    long bytes() {
        return bytes;
    }

    FoldTable take(Template template, KeyRange keys) {
        List<FoldTable> spares = template.spares;
        for (int i = spares.size() - 1; i >= 0; i--) {
            if (spares.get(i).keys.equals(keys)) {
                oldestFirst.removeLong(spares.get(i));
                bytes -= spares.get(i).retainedBytes();
                return spares.remove(i);
            }
        }
        return template.newTable(keys);
    }

    void giveBack(FoldTable table, long epochEnd, long mostBytes) {
        int alike = 0;
        for (FoldTable spare : table.template.spares) {
            alike += spare.keys.equals(table.keys) ? 1 : 0;
        }
        if (alike < FOR_A_TEMPLATE) {
            table.template.spares.add(table);
            oldestFirst.put(table, epochEnd);
            bytes += table.retainedBytes();
        }
        while (bytes > mostBytes) {
            dropOldest();
        }
    }

    void dropUnusedSince(long time) {
        while (!oldestFirst.isEmpty() && oldestFirst.getLong(oldestFirst.firstKey()) < time) {
            dropOldest();
        }
    }

    private void dropOldest() {
        FoldTable oldest = oldestFirst.firstKey();
        oldestFirst.removeFirstLong();
        oldest.template.spares.remove(oldest);
        bytes -= oldest.retainedBytes();
    }
}
