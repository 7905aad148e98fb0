package dev.millrace.engine.fold;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.Overflow;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A partial that is being built: a table for each template that has had a match, in each slice of the keys. */
final class OpenFold implements MegaGraph.Fold, Destination {
    /** About what it will add. The row itself counts among the graph's bytes. */
    private static final long BYTES_OF_A_WAITING_ROW = 8;

    private final Lane lane;
    private final long epochEnd;
    private final MergedPlans graph;
    private final FoldWorkspace work;
    private final List<KeyRange> slices;

    /** Null if rows are not told apart by key. Every slice then gets them all. */
    private final @Nullable Slicer slicer;

    private final List<Map<Template, FoldTable>> tablesBySlice = new ArrayList<>();

    /** By slice, once it has a table. */
    private final @Nullable CellArena[] arenas;

    private long acceptedAt;

    /** No query starts, takes over or ends after this and by {@link #acceptedAt}. */
    private long unchangedSince;

    private long bytes;
    private long waitingRows;
    private boolean isScratch;
    private boolean hasTables;
    private boolean spent;
    private @Nullable Overflow overflow;

    OpenFold(Lane lane, long epochEnd, List<KeyRange> slices, @Nullable Slicer slicer, MergedPlans graph) {
        this.lane = lane;
        this.epochEnd = epochEnd;
        this.slices = slices;
        this.slicer = slicer;
        this.graph = graph;
        work = graph.work;
        acceptedAt = epochEnd - 1;
        for (int slice = slicer == null ? 1 : slices.size(); slice > 0; slice--) {
            tablesBySlice.add(new LinkedHashMap<>());
        }
        arenas = new CellArena[tablesBySlice.size()];
    }

    @Override
    public Lane lane() {
        return lane;
    }

    @Override
    public long bytes() {
        return overflow != null ? 0 : bytes + waitingRows * BYTES_OF_A_WAITING_ROW;
    }

    long acceptedAt() {
        return acceptedAt;
    }

    /** It will never be finished. */
    OpenFold asScratch() {
        isScratch = true;
        return this;
    }

    /** Whether a {@link Sweep} may give it rows after their block. */
    boolean letsRowsWait() {
        return slicer == null && !isScratch;
    }

    void onRowsWaiting(int change) {
        waitingRows += change;
    }

    /** For a sweep, which tells it what the table comes to {@link #hold}. */
    GroupTable groupsOf(Template template) {
        return (GroupTable) tableOf(template, 0);
    }

    void hold(long moreBytes) {
        bytes += moreBytes;
    }

    @Override
    public @Nullable Overflow overflow() {
        return overflow;
    }

    /**
     * Gets ready for rows accepted at this time. A fold that had a query start or end between the last batch's time and
     * this one goes on in a new entry.
     */
    void moveTo(long time, NavigableMap<Long, List<SharedFold>> changes) {
        Invariants.check(!spent && lane.epochEnd(time) == epochEnd, "a batch goes to an open fold of its epoch");
        if (time != acceptedAt && hasTables && !changes.isEmpty()) {
            changes.subMap(Math.min(time, acceptedAt), false, Math.max(time, acceptedAt), true)
                    .values()
                    .forEach(folds -> folds.forEach(this::closeEntry));
        }
        acceptedAt = time;
        unchangedSince = Math.max(lane.epochStart(time), Objects.requireNonNullElse(changes.floorKey(time), 0L));
    }

    @Override
    public void add(Template template, RowBlock block, int[] rows, int[] slots, int count) {
        long before = work.effort.heldBytes();
        if (slicer == null) {
            tableOf(template, 0).add(block, rows, slots, count, work);
        } else {
            slicer.deal(
                    slices,
                    template,
                    block,
                    rows,
                    slots,
                    count,
                    work,
                    (slice, ownRows, ownSlots, ownCount) ->
                            tableOf(template, slice).add(block, ownRows, ownSlots, ownCount, work));
        }
        bytes += work.effort.heldBytes() - before;
    }

    @Override
    public void flush(RowBlock block) {
        long before = work.effort.heldBytes();
        work.queueOf(lane).flush(block);
        bytes += work.effort.heldBytes() - before;
    }

    @Override
    public void addLate(Template template, RowBlock block, int[] rows, int[] slots, int count) {
        if (hasLeastKeys()) {
            tableOf(template, 0).addLate(block, rows, slots, count, unchangedSince, work);
        }
    }

    @Override
    public void addFaults(Template template, int slot, long faults) {
        if (hasLeastKeys()) {
            tableOf(template, 0).addFaults(slot, faults);
        }
    }

    @Override
    public List<Bytes> finish() {
        graph.sweep(sweep -> sweep.into.containsValue(this));
        if (overflow != null) {
            return List.of();
        }
        Invariants.check(!spent, "a fold is finished once");
        spent = true;
        work.effort.begin(bytes, 2 * work.limits.bytes(), work.limits.cancelled());
        work.effort.limitWork(Long.MAX_VALUE, Long.MAX_VALUE);
        List<Bytes> pieces = new ArrayList<>();
        tablesBySlice.forEach(tables -> pieces.addAll(drain(tables)));
        if (work.effort.isSpent()) {
            graph.giveUp(List.of(this), acceptedAt, 0, List::of);
            return List.of();
        }
        for (CellArena arena : arenas) {
            if (arena != null) {
                arena.reset();
                work.spares.giveBack(arena, work.limits.bytes());
            }
        }
        Arrays.fill(arenas, null);
        for (Map<Template, FoldTable> tables : tablesBySlice) {
            for (FoldTable table : tables.values()) {
                table.reset();
                work.spares.giveBack(table, epochEnd, work.limits.bytes());
            }
        }
        if (work.bufferBytes() > work.limits.bytes() / 4) {
            work.shrink();
        }
        tablesBySlice.clear();
        bytes = 0;
        return slicer == null && slices.size() > 1 ? Collections.nCopies(slices.size(), pieces.get(0)) : pieces;
    }

    void blameBytes(Blame blame) {
        tablesBySlice.forEach(tables -> tables.values().forEach(table -> table.blameBytes(blame, work)));
    }

    /** Its tables are half written, so they are not used again. */
    void giveUp(Overflow why) {
        overflow = why;
        spent = true;
        Arrays.fill(arenas, null);
        tablesBySlice.clear();
        bytes = 0;
    }

    /** A filter's faults and the rows that are left out have no key, and go to the slice that has the least keys. */
    private boolean hasLeastKeys() {
        return slicer == null || slices.get(0).isFirst();
    }

    private List<Bytes> drain(Map<Template, FoldTable> tables) {
        int[] lastSizes = graph.lastSizesIn(lane);
        if (tables.isEmpty()) {
            return Collections.nCopies(lastSizes.length, Bytes.EMPTY);
        }
        // Starting at about the size of the last partial saves growing this one.
        ByteWriter[] partials = new ByteWriter[lastSizes.length];
        Arrays.setAll(
                partials,
                at -> new ByteWriter(
                        (int) Math.min(bytes + work.spares.bytes() + (1 << 20), lastSizes[at] + lastSizes[at] / 8)));
        tables.values().forEach(table -> table.drainTo(partials, work));
        Arrays.setAll(lastSizes, at -> partials[at].size());
        return Arrays.stream(partials).map(OpenFold::withLittleSlack).toList();
    }

    /** Those who hold a piece count only its length. */
    private static Bytes withLittleSlack(ByteWriter partial) {
        Bytes written = partial.view();
        return written.array().length > 2L * written.length() + 1024 ? Bytes.of(written.toArray()) : written;
    }

    private FoldTable tableOf(Template template, int slice) {
        Map<Template, FoldTable> tables = tablesBySlice.get(slice);
        FoldTable table = tables.get(template);
        if (table == null) {
            table = work.spares.take(template, slicer == null ? KeyRange.ALL : slices.get(slice));
            tables.put(template, table);
            table.begin(arenaOf(slice));
            hasTables = true;
        }
        table.moveTo(acceptedAt);
        return table;
    }

    private CellArena arenaOf(int slice) {
        CellArena arena = arenas[slice];
        if (arena == null) {
            arena = work.spares.takeArena(lane);
            arena.begin(epochEnd, work.limits.bytes() / arenas.length);
            arenas[slice] = arena;
        }
        return arena;
    }

    private void closeEntry(SharedFold fold) {
        fold.forEachSlot((template, slot) -> {
            for (Map<Template, FoldTable> tables : tablesBySlice) {
                FoldTable table = tables.get(template);
                if (table != null) {
                    table.moveTo(acceptedAt);
                    table.closeEntry(slot);
                }
            }
        });
    }
}
