package dev.millrace.engine.table;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Invariants;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table at every instant from its {@link #horizon} on, as far as the changes that it was given go. It never changes, so
 * any thread may read it. Only the newest value of a table may be changed further, and by one thread at a time.
 *
 * <p>The batches that it hands out have all of its schema's columns, with {@code _deleted}, and last until the action returns.
 */
public final class Table {
    private static final int LEAST_CAPACITY = 16;
    private static final int SMALL_PER_SPARE = 2;
    private static final int LARGE_PER_SPARE = 5;

    /** Fewer replaced rows than this are not worth a rebuild. */
    private static final int LEAST_GARBAGE = 256;

    /** A larger store grows by less, since nobody has allowed for its spare room. */
    private static final long LARGE_BYTES = 16 << 20;

    private static final long PACKED_AT_ONCE_BYTES = 4 << 20;
    private static final int PACKING_STEPS = 8;

    private static final int PART_BYTES = 256 << 10;
    private static final Codec<TableChange> CHANGE = Codec.of(TableChange.class);

    private final Schema schema;
    private final RowStore store;
    private final Versions versions;
    private final long horizon;
    private final long retainedBytes;
    private final boolean isPacked;

    /** The columns that some change has not left out. It is never changed. */
    private final BitSet given;

    private Table(Schema schema, RowStore store, Versions versions, long horizon, BitSet given) {
        this.given = given;
        this.schema = schema;
        this.store = store;
        this.versions = versions;
        this.horizon = horizon;
        retainedBytes = store.retainedBytes() + versions.retainedBytes();
        isPacked = store.isPacked();
    }

    public static Table empty(Schema schema) {
        return withRoomFor(0, schema, 0);
    }

    public Schema schema() {
        return schema;
    }

    /** The earliest instant that it can answer for. */
    public long horizon() {
        return horizon;
    }

    /** An estimate of the heap that it takes. */
    public long retainedBytes() {
        return retainedBytes;
    }

    /** By column, the most that a text of any of its rows takes. */
    public List<Integer> longestTextBytes() {
        return IntStream.range(0, schema.types().size())
                .mapToObj(column -> store.column(column).longestTextBytes())
                .toList();
    }

    public int rowCountAt(long time) {
        return versions.liveRows()[versionAt(time)];
    }

    /** Shows the rows that a record accepted at this time would see, in the order in which they were last written. */
    public void forEachRowAt(long time, Consumer<ColumnBatch> action) {
        rowsAt(time).forEach(action);
    }

    /** As {@link #forEachRowAt}, for a reader that goes at its own pace. */
    public TableCursor rowsAt(long time) {
        return new TableCursor(store, liveAt(time).stream(), new ColumnBatch(schema.types()));
    }

    /** The same without {@code _deleted}. */
    public TableCursor declaredRowsAt(long time, int rowsInBlock) {
        List<ColumnType> types =
                schema.declaredColumns().stream().map(Column::type).toList();
        return new TableCursor(
                store, liveAt(time).stream(), schema.declaredPlaces(), new ColumnBatch(types, rowsInBlock));
    }

    /** With those that have been replaced or deleted, and that it still has. */
    public int storedRows() {
        return versions.ends()[versions.newest()];
    }

    /** The same rows in a later version of its schema, whose new columns are NULL at every instant so far. Readers keep the old one. */
    public Table withSchema(Schema later) {
        return new Table(
                later,
                later.types().equals(schema.types()) ? store : store.withTypes(later.types()),
                versions,
                horizon,
                given);
    }

    /** The same object for all the values of a table that share their memory. */
    public Object storage() {
        return store;
    }

    /**
     * Shows each row that was written or deleted after one instant and at or before another, in order, with the instant
     * since which it is in force. Rewriting a row as it was, or deleting one that is not there, is no change.
     */
    public void forEachChange(long after, long through, ObjLongConsumer<ColumnBatch> action) {
        int first = versionAt(after) + 1;
        int last = versionAt(through);
        if (first > last) {
            return;
        }
        ColumnBatch batch = new ColumnBatch(schema.types());
        for (int version = first; version <= last; version++) {
            long since = versions.times()[version];
            if (versions.sweeps(version)) {
                new TableCursor(store, versions.sweptBy(version).stream(), batch)
                        .forEach(block -> action.accept(asDeletions(block), since));
            } else {
                IntStream rows = IntStream.range(versions.ends()[version - 1], versions.ends()[version]);
                new TableCursor(store, rows, batch).forEach(block -> action.accept(block, since));
            }
        }
    }

    /** How many rows {@link #forEachChange} shows. */
    public long rowsChanged(long after, long through) {
        return IntStream.rangeClosed(versionAt(after) + 1, versionAt(through))
                .mapToLong(versions::rowsChangedBy)
                .sum();
    }

    /** The instant since which the first later change is in force, or Long.MAX_VALUE if it has none. */
    public long nextChangeAfter(long time) {
        int next = versionAt(time) + 1;
        return next > versions.newest() ? Long.MAX_VALUE : versions.times()[next];
    }

    /** Whether it has a row now for the key of each of these that is not a deletion. */
    public boolean hasEveryKeyOf(Bytes rows) {
        ChangeReader reader = new ChangeReader(schema, TableChange.of(0, rows), Merging.NONE);
        Matches found = new Matches();
        while (reader.next(this)) {
            findNewest(reader.batch, reader.positions, reader.count, found);
            long[] deletes = reader.batch.column(schema.deletedPlace()).longs;
            if (Arrays.stream(found.missed, 0, found.missedCount).anyMatch(row -> deletes[row] == 0)) {
                return false;
            }
        }
        return true;
    }

    /** Changes come in order of time. */
    public Table with(TableChange change) {
        return with(change, Merging.LEFT_OUT);
    }

    public Table with(TableChange change, Merging merging) {
        Invariants.check(change.since() >= versions.times()[versions.newest()], "a table's changes come in order");
        ChangeReader reader = new ChangeReader(schema, change, merging);
        Table table = this;
        while (reader.next(table)) {
            table = table.with(change.since(), reader.batch, reader.positions, reader.count, reader.kept);
        }
        reader.given.or(given);
        return reader.given.equals(given) ? table : table.withGiven(reader.given);
    }

    Table withGiven(BitSet columns) {
        return new Table(schema, store, versions, horizon, columns);
    }

    private IntStream columnsNeverGiven() {
        return schema.declaredPlaces().filter(column -> !given.get(column));
    }

    /**
     * From this instant it has the other's newest rows, and no others. That may be of an earlier version. Only what differs is a change.
     *
     * @param keepsLeftOut whether the rows that stay keep their values in the columns that all of the other's changes left out
     */
    public Table withRowsOf(Table other, long since, boolean keepsLeftOut) {
        Invariants.check(since >= versions.times()[versions.newest()], "a table's changes come in order");
        Table source = other.withSchema(schema);
        BitSet lacking = new BitSet();
        Matches found = new Matches();
        TableCursor own = rowsAt(Long.MAX_VALUE);
        for (ColumnBatch block = own.next(); block.rowCount() > 0; block = own.next()) {
            source.findNewest(block, TableCursor.EVERY_ROW, block.rowCount(), found);
            Arrays.stream(found.missed, 0, found.missedCount)
                    .map(own::storedRowAt)
                    .forEach(lacking::set);
        }
        Table table = without(lacking, since);
        KeptCells kept = new KeptCells();
        if (keepsLeftOut) {
            source.columnsNeverGiven().forEach(column -> kept.add(column, 0, ColumnBatch.MAX_ROWS));
        }
        TableCursor theirs = source.rowsAt(Long.MAX_VALUE);
        for (ColumnBatch block = theirs.next(); block.rowCount() > 0; block = theirs.next()) {
            table = table.with(since, block, TableCursor.EVERY_ROW, block.rowCount(), kept);
        }
        return table;
    }

    /**
     * Deletes these live rows, in their order. Nobody has made room for as many deletions as a table has rows, so they are swept away unless
     * rows of their own would take less.
     */
    Table without(BitSet rows, long since) {
        if (rows.cardinality() * TableSizes.rowBytes(schema) > storedRows() / Byte.SIZE) {
            return new Table(schema, store, versions.sweeping(since, rows), horizon, given);
        }
        Table table = this;
        TableCursor few = new TableCursor(store, rows.stream(), new ColumnBatch(schema.types()));
        for (ColumnBatch block = few.next(); block.rowCount() > 0; block = few.next()) {
            table = table.with(since, asDeletions(block), TableCursor.EVERY_ROW, block.rowCount(), new KeptCells());
        }
        return table;
    }

    private ColumnBatch asDeletions(ColumnBatch block) {
        schema.declaredPlaces()
                .filter(place -> !schema.key().contains(place))
                .forEach(place -> block.column(place).setNulls(TableCursor.EVERY_ROW, block.rowCount()));
        Arrays.fill(block.column(schema.deletedPlace()).longs, 0, block.rowCount(), 1);
        return block;
    }

    /** No instant before this one will be asked for again. The rows that only those need are freed once they are many. */
    public Table forgettingBefore(long time) {
        return forgettingBefore(time, wouldShrinkFrom(time));
    }

    /** As the other, for a caller that decides when they are freed. */
    public Table forgettingBefore(long time, boolean frees) {
        if (time <= horizon) {
            return this;
        }
        Table table = new Table(schema, store, versions, time, given);
        return frees ? table.rebuilt(0) : table;
    }

    /** Whether {@link #forgettingBefore} would free memory, which takes as long as copying the table. */
    public boolean wouldShrinkFrom(long time) {
        return time > horizon
                && endAt(time) - rowCountAt(time) > Math.max(LEAST_GARBAGE, versions.ends()[versions.newest()] / 3);
    }

    /** How many changes it tells apart between its horizon and this time. */
    public int changesBefore(long time) {
        return time > horizon ? versionAt(time) - versionAt(horizon) : 0;
    }

    /** Whether it holds any row that only earlier instants need. */
    public boolean couldShrinkFrom(long time) {
        return time > horizon && endAt(time) > rowCountAt(time);
    }

    /** The most that it would take besides for a moment, if it were given so many more rows. */
    public long copyBytesFor(long rows) {
        return rows <= store.room()
                ? 0
                : capacityFor((int) Math.min(Integer.MAX_VALUE / 2, store.size() + rows), schema)
                        * TableSizes.rowBytes(schema);
    }

    /** Gives everything from the horizon on, in pieces that each last only until the next. It is the same each time. If some
     * columns have never been given, a last change with no rows lists them as skipped. */
    public void encode(Consumer<Bytes> sink) {
        int rows = versions.ends()[versions.newest()] - garbage();
        // Release 0.1.0 counted the changes where this zero is.
        ByteWriter part = new ByteWriter().putUnsigned(rows).putSigned(horizon).putUnsigned(0);
        RowsWriter writer = new RowsWriter(schema.types());
        forEachBlock((batch, since) -> {
            for (int from = 0; from < batch.rowCount(); ) {
                int count = TableSizes.rowsInBlock(batch, from);
                writer.write(batch, from, count);
                CHANGE.write(TableChange.of(since, writer.finish().bytes()), part);
                if (part.size() >= PART_BYTES) {
                    sink.accept(part.view());
                    part.truncate(0);
                }
                from += count;
            }
        });
        int[] neverGiven = columnsNeverGiven().toArray();
        if (neverGiven.length > 0) {
            CHANGE.write(new TableChange(Long.MAX_VALUE, Bytes.EMPTY, neverGiven, new int[0]), part);
        }
        sink.accept(part.view());
    }

    public static Table decode(Schema schema, ByteReader in) {
        return Objects.requireNonNull(decode(schema, in, bytes -> true));
    }

    /** It has the columns that it was saved with, which may be of another version. Null as soon as what it takes, or is about to, does not fit. */
    public static @Nullable Table decode(Schema known, ByteReader in, LongPredicate fits) {
        int rows = (int) in.getUnsigned();
        long horizon = in.getSigned();
        in.getUnsigned();
        TableChange change = in.remaining() > 0 ? CHANGE.read(in) : null;
        Schema schema = change == null || change.rows().length() == 0
                ? known
                : versionWith(RowsReader.typesOf(change.rows()), known);
        if (!fits.test(capacityFor(rows, schema) * TableSizes.rowBytes(schema))) {
            return null;
        }
        SavedChanges saved = new SavedChanges(withRoomFor(rows, schema, horizon));
        for (; change != null; change = in.remaining() > 0 ? CHANGE.read(in) : null) {
            saved.add(change);
            if (!fits.test(saved.retainedBytes())) {
                return null;
            }
        }
        return saved.finish();
    }

    /** A saved table does not name its columns. */
    private static Schema versionWith(List<ColumnType> types, Schema known) {
        Schema schema = types.equals(known.types()) ? known : known.asOf(0);
        while (schema.columns().size() < types.size()) {
            int place = schema.columns().size();
            schema = schema.plus(new Column(Name.internal("column " + place), types.get(place)));
        }
        return schema;
    }

    /** Finds the selected keys as of an instant. */
    void find(long time, ColumnVector[] keys, int[] positions, int count, Matches out) {
        int version = versionAt(time);
        store.find(keys, positions, count, versions.ends()[version], versions.swept()[version], out);
    }

    /** Finds the keys of the selected rows, which have this table's columns. */
    void findNewest(ColumnBatch rows, int[] positions, int count, Matches out) {
        find(Long.MAX_VALUE, store.keyOf(rows), positions, count, out);
    }

    void gather(int column, Matches matches, ColumnVector into) {
        store.column(column).gather(matches.rows, matches.positions, matches.count, into);
    }

    private static Table withRoomFor(int rows, Schema schema, long horizon) {
        return new Table(
                schema, new RowStore(schema, capacityFor(rows, schema)), Versions.empty(), horizon, new BitSet(0));
    }

    /** The most room for later rows that tables of this size make as they grow. */
    public static long mostSpareBytes(long bytes) {
        return Math.max(Math.min(bytes, LARGE_BYTES) / SMALL_PER_SPARE, bytes / LARGE_PER_SPARE);
    }

    private static int capacityFor(int rows, Schema schema) {
        return LEAST_CAPACITY
                + rows
                + rows / (rows * TableSizes.rowBytes(schema) > LARGE_BYTES ? LARGE_PER_SPARE : SMALL_PER_SPARE);
    }

    Table with(long since, ColumnBatch batch, int[] positions, int count, KeptCells kept) {
        int before = versions.ends()[versions.newest()];
        Invariants.check(before == store.size(), "only the newest value of a table is changed");
        if (store.room() < count) {
            Table roomier = garbage() > before / 8
                    ? rebuilt(count)
                    : new Table(schema, store.grownTo(capacityFor(before + count, schema)), versions, horizon, given);
            return roomier.with(since, batch, positions, count, kept);
        }
        int live = rowCountAt(Long.MAX_VALUE)
                + store.append(batch, positions, count, kept, versions.swept()[versions.newest()]);
        return store.size() == before
                ? this
                : new Table(schema, store, versions.plus(since, store.size(), live), horizon, given);
    }

    /**
     * The same table without the rows that were replaced by the horizon. Readers keep the old one. A large table gets only a new index, and
     * gives up those rows' memory as it is {@linkplain #packedFurther packed}. It is also the way on from a change that was broken off,
     * whose rows are in the old store.
     */
    public Table rebuilt(int moreRows) {
        BitSet kept = liveAt(horizon);
        kept.set(endAt(horizon), versions.ends()[versions.newest()]);
        int[] rows = new int[kept.cardinality()];
        Arrays.setAll(rows, row -> kept.nextSetBit(row == 0 ? 0 : rows[row - 1] + 1));
        RowStore next = store.keeping(rows, capacityFor(rows.length + moreRows, schema));
        if (rows.length * TableSizes.rowBytes(schema) <= PACKED_AT_ONCE_BYTES) {
            next.pack(schema.types().size());
        }
        return new Table(
                schema, next, versions.from(versionAt(horizon), swept -> placesIn(rows, swept)), horizon, given);
    }

    private static BitSet placesIn(int[] rows, BitSet some) {
        BitSet places = new BitSet(rows.length);
        IntStream.range(0, rows.length).filter(place -> some.get(rows[place])).forEach(places::set);
        return places;
    }

    /** Whether the rows that it has forgotten take no memory any more. */
    public boolean isPacked() {
        return isPacked;
    }

    /**
     * Copies a few more columns without the forgotten rows. Their old pages are free once nothing holds a value from before the table was
     * {@linkplain #rebuilt rebuilt}.
     */
    public Table packedFurther() {
        store.pack(1 + schema.types().size() / PACKING_STEPS);
        return new Table(schema, store, versions, horizon, given);
    }

    /** All that it holds, each block with the instant since which it is in force. */
    private void forEachBlock(ObjLongConsumer<ColumnBatch> action) {
        forEachRowAt(horizon, batch -> action.accept(batch, baseTime()));
        forEachChange(horizon, Long.MAX_VALUE, action);
    }

    private long baseTime() {
        return versions.times()[versionAt(horizon)];
    }

    private int garbage() {
        return endAt(horizon) - rowCountAt(horizon);
    }

    private BitSet liveAt(long time) {
        return store.current(endAt(time), versions.swept()[versionAt(time)]);
    }

    private int endAt(long time) {
        return versions.ends()[versionAt(time)];
    }

    private int versionAt(long time) {
        Invariants.check(time >= horizon, "a table is read at an instant that it still has");
        return versions.at(time);
    }
}
