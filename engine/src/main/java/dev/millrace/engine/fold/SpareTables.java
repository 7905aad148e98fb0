package dev.millrace.engine.fold;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Emptied tables and cells, kept so that the next epoch need not grow its own. Those that have waited longest make room. */
final class SpareTables {
    /** An epoch's partial is often still open when the next one starts. */
    private static final int FOR_A_TEMPLATE = 2;

    /** With the end of the epoch that each was last used for. */
    private final Object2LongLinkedOpenHashMap<FoldTable> oldestFirst = new Object2LongLinkedOpenHashMap<>();

    private final List<CellArena> arenas = new ArrayList<>();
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

    CellArena takeArena(Lane lane) {
        for (int i = arenas.size() - 1; i >= 0; i--) {
            if (arenas.get(i).lane == lane) {
                return removeArena(i);
            }
        }
        return new CellArena(lane);
    }

    void giveBack(CellArena arena, long mostBytes) {
        arenas.add(arena);
        bytes += arena.retainedBytes();
        trimTo(mostBytes);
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
        trimTo(mostBytes);
    }

    void dropUnusedSince(long time) {
        while (!arenas.isEmpty() && arenas.get(0).epochEnd < time) {
            removeArena(0);
        }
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

    /** Cells go first, since a table has learnt where its keys lie. */
    private void trimTo(long mostBytes) {
        while (bytes > mostBytes && !arenas.isEmpty()) {
            removeArena(0);
        }
        while (bytes > mostBytes) {
            dropOldest();
        }
    }

    private CellArena removeArena(int position) {
        bytes -= arenas.get(position).retainedBytes();
        return arenas.remove(position);
    }
}
