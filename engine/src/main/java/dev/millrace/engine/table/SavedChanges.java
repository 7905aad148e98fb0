package dev.millrace.engine.table;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.Invariants;
import dev.millrace.records.Schema;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Makes a table from its saved changes. A file has a row for each deletion. Those of one instant that come in the order of the rows that they
 * delete are taken together, so that a table which has been replaced takes no more room when it is read than when it was saved.
 */
final class SavedChanges {
    private final Matches found = new Matches();
    private final int[] deletedRows = new int[ColumnBatch.MAX_ROWS];

    /** The rows whose deletion {@link #table} has yet to be given. */
    private final BitSet gathered = new BitSet();

    private final BitSet given = new BitSet();

    private Table table;
    private long since = Long.MIN_VALUE;

    SavedChanges(Table empty) {
        table = empty;
        given.set(0, empty.schema().types().size());
    }

    long retainedBytes() {
        return table.retainedBytes();
    }

    void add(TableChange change) {
        Invariants.check(change.since() >= since, "a table's changes come in order");
        if (change.since() > since) {
            flush();
            since = change.since();
        }
        if (change.rows().length() == 0) {
            // A table with no rows is read with its reader's columns, which may be fewer than these.
            Arrays.stream(change.skipped()).forEach(given::clear);
            return;
        }
        ChangeReader reader = new ChangeReader(table.schema(), change, Merging.NONE);
        while (reader.next(table)) {
            if (!gather(reader)) {
                table = flush().with(since, reader.batch, reader.positions, reader.count, reader.kept);
            }
        }
    }

    Table finish() {
        return flush().withGiven(given);
    }

    private Table flush() {
        if (!gathered.isEmpty()) {
            table = table.without(gathered, since);
            gathered.clear();
        }
        return table;
    }

    private boolean gather(ChangeReader reader) {
        if (!IntStream.range(0, reader.batch.rowCount()).allMatch(row -> isBareDeletion(reader.batch, row))) {
            return false;
        }
        table.findNewest(reader.batch, reader.positions, reader.count, found);
        if (found.count != reader.batch.rowCount()) {
            return false;
        }
        IntStream.range(0, found.count).forEach(at -> deletedRows[found.positions[at]] = found.rows[at]);
        boolean areInOrder = IntStream.range(0, found.count)
                .allMatch(at -> deletedRows[at] > (at == 0 ? gathered.length() - 1 : deletedRows[at - 1]));
        if (areInOrder) {
            Arrays.stream(deletedRows, 0, found.count).forEach(gathered::set);
        }
        return areInOrder;
    }

    private boolean isBareDeletion(ColumnBatch rows, int row) {
        Schema schema = table.schema();
        return rows.column(schema.deletedPlace()).longs[row] != 0
                && schema.declaredPlaces()
                        .allMatch(place ->
                                rows.column(place).isNull(row) || schema.key().contains(place));
    }
}
