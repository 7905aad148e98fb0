package dev.millrace.cluster.tables;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.fold.LoadedBatch;
import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.table.Merging;
import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableChange;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What some consecutive ticks do to one table. */
final class TableStep {
    private static final int[] NONE = {};

    /** A batch's size shows only once it has been fetched, so they are fetched a few at a time until there are so many bytes. */
    private static final long MOST_LOADED_BYTES = 8 << 20;

    private static final int CHANGES_IN_WAVE = 4;

    /** A change whose rows are in its tick, in a batch that has yet to be fetched, or in a staged table. */
    private record Entry(
            TableChange change,
            @Nullable BatchRef batch,
            @Nullable Table staged,
            Merging merging) {}

    /** Ticks that are fetched together, and where they end. */
    private record Wave(List<Entry> entries, Position through) {}

    /** The changes of its first ticks, if not of all. */
    record Loaded(List<UnaryOperator<Table>> changes, long bytes, Position through) {}

    private final int tableId;
    private final ClusterView view;
    private final List<Wave> waves = new ArrayList<>();
    private final Map<Integer, Table> stagedById = new HashMap<>();
    private List<Entry> entries = new ArrayList<>();
    private Position through = new Position(0, 0);
    private long rowCount;

    TableStep(int tableId, ClusterView view) {
        this.view = view;
        this.tableId = tableId;
    }

    /** Call it before a tick is added that is to be loaded. Gives the id of a staged table whose rows it needs and cannot have yet, or -1. */
    int findStaged(Tick tick, IntFunction<@Nullable Table> find) {
        for (Change change : tick.changes()) {
            if (change instanceof Change.RowsReplaced replaced && replaced.tableId() == tableId) {
                Table staged = find.apply(replaced.stagedId());
                if (staged == null) {
                    return replaced.stagedId();
                }
                stagedById.put(replaced.stagedId(), staged);
            }
        }
        return -1;
    }

    void add(Tick tick) {
        for (int position = 0; position < tick.batches().size(); position++) {
            TickBatch batch = tick.batches().get(position);
            if (batch.streamId() == tableId && batch.rowCount() > 0) {
                entries.add(new Entry(
                        new TableChange(tick.time(), Bytes.EMPTY, batch.skipped(), NONE),
                        new BatchRef(tick.index(), position, tick.acceptedAt(), batch),
                        null,
                        new Merging(keepsLeftOutAt(tick.time()), continuedRowsOf(batch, tick))));
                rowCount += batch.rowCount();
            }
        }
        for (Change change : tick.changes()) {
            if (change instanceof Change.RowsWritten written && written.tableId() == tableId) {
                entries.add(new Entry(
                        new TableChange(tick.time(), written.rows(), NONE, written.kept()), null, null, Merging.NONE));
                rowCount += RowsReader.countRows(written.rows());
            } else if (change instanceof Change.RowsReplaced replaced && replaced.tableId() == tableId) {
                Table staged = stagedById.get(replaced.stagedId());
                boolean keeps = staged != null
                        && keepsLeftOutAt(
                                view.catalog().stream(replaced.stagedId()).createdAt());
                entries.add(new Entry(
                        TableChange.of(tick.time(), Bytes.EMPTY),
                        null,
                        staged,
                        keeps ? Merging.LEFT_OUT : Merging.NONE));
                rowCount += staged == null ? replaced.mostRows() : staged.rowCountAt(Long.MAX_VALUE);
            }
        }
        through = new Position(tick.index(), tick.time());
        if (entries.size() >= CHANGES_IN_WAVE) {
            waves.add(new Wave(entries, through));
            entries = new ArrayList<>();
        }
    }

    private boolean keepsLeftOutAt(long time) {
        return time > view.rulesChangedAt(Level10.TABLES_KEEP_COLUMNS_THAT_ARE_LEFT_OUT);
    }

    private static int[] continuedRowsOf(TickBatch batch, Tick tick) {
        return tick.changes().stream()
                .flatMapToLong(change ->
                        change instanceof Change.PointsContinued points && points.tableId() == batch.streamId()
                                ? Arrays.stream(points.offsets())
                                : LongStream.empty())
                .map(offset -> offset - batch.firstOffset())
                .filter(row -> row >= 0 && row < batch.rowCount())
                .mapToInt(Math::toIntExact)
                .toArray();
    }

    boolean isEmpty() {
        return waves.isEmpty() && entries.isEmpty();
    }

    long rowCount() {
        return rowCount;
    }

    Position through() {
        return through;
    }

    /** Call it once, after the last {@link #add}. */
    void load(BatchSource source, Consumer<Loaded> then, Runnable otherwise) {
        waves.add(new Wave(entries, through));
        load(waves.iterator(), new Loaded(new ArrayList<>(), 0, through), source, then, otherwise);
    }

    private static void load(
            Iterator<Wave> waves, Loaded before, BatchSource source, Consumer<Loaded> then, Runnable otherwise) {
        Wave wave = waves.next();
        LoadedBatch.loadAll(
                wave.entries().stream()
                        .map(Entry::batch)
                        .filter(Objects::nonNull)
                        .toList(),
                source,
                batches -> {
                    List<TableChange> changes = changesOf(wave.entries(), batches);
                    for (int at = 0; at < changes.size(); at++) {
                        TableChange change = changes.get(at);
                        Table staged = wave.entries().get(at).staged();
                        Merging merging = wave.entries().get(at).merging();
                        before.changes()
                                .add(table -> staged == null
                                        ? table.with(change, merging)
                                        : table.withRowsOf(staged, change.since(), merging.keepsLeftOut()));
                    }
                    long bytes = changes.stream()
                            .mapToLong(change -> change.rows().length())
                            .sum();
                    Loaded loaded = new Loaded(before.changes(), before.bytes() + bytes, wave.through());
                    if (waves.hasNext() && loaded.bytes() < MOST_LOADED_BYTES) {
                        load(waves, loaded, source, then, otherwise);
                    } else {
                        then.accept(loaded);
                    }
                },
                (batch, fetched) -> otherwise.run());
    }

    private static List<TableChange> changesOf(List<Entry> entries, List<LoadedBatch> loaded) {
        Iterator<LoadedBatch> batches = loaded.iterator();
        List<TableChange> changes = new ArrayList<>();
        for (Entry entry : entries) {
            TableChange change = entry.change();
            changes.add(
                    entry.batch() == null
                            ? change
                            : new TableChange(change.since(), batches.next().rows(), change.skipped(), NONE));
        }
        return changes;
    }
}
