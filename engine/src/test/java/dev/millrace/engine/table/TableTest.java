package dev.millrace.engine.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableTest {
    private static final Schema SCHEMA = Schema.ofTable(
            List.of(new Column(Name.unquoted("k"), ColumnType.BIGINT), new Column(Name.unquoted("v"), ColumnType.INT)),
            false,
            List.of(0));

    @Test
    void repeatedRequestsAndRowsThatChangeNothingAreLeftOut() {
        Table table = Table.empty(SCHEMA)
                .with(new TableChange(10, rows(0, 5, 1, false), new int[] {1, 3}, new int[0]))
                .with(TableChange.of(20, rows(3, 6, 1, false)))
                .with(TableChange.of(30, rows(0, 2, 1, true)));

        List<String> changes = new ArrayList<>();
        table.forEachChange(
                0,
                30,
                (batch, since) -> IntStream.range(0, batch.rowCount())
                        .forEach(row -> changes.add(since
                                + (batch.column(2).longs[row] == 0 ? " put " : " delete ")
                                + batch.column(0).longs[row])));
        assertThat(changes).containsExactly("10 put 0", "10 put 3", "10 put 4", "20 put 5", "30 delete 0");
        assertThat(LongStream.of(9, 10, 29, 30).map(table::rowCountAt)).containsExactly(0L, 3L, 4L, 3L);
    }

    @Test
    void memoryFollowsTheRowsAndNotTheirHistory() {
        Table table = Table.empty(SCHEMA).with(TableChange.of(0, rows(0, 10_000, 0, false)));
        long fresh = table.retainedBytes();
        for (int time = 1; time <= 100; time++) {
            table = table.forgettingBefore(time - 1).with(TableChange.of(time, rows(0, 2000, time, false)));
        }
        assertThat(table.retainedBytes()).isLessThan(3 * fresh);

        Table emptied =
                table.with(TableChange.of(200, rows(0, 10_000, 0, true))).forgettingBefore(200);
        assertThat(emptied.retainedBytes()).isLessThan(1000);
        assertThatThrownBy(() -> emptied.rowCountAt(199)).isInstanceOf(IllegalStateException.class);
    }

    /** Each value is checked after all the later ones were made, since they share its pages. */
    @Test
    void everyValueOfALargeTableKeepsItsRowsThroughGrowthAndPacking() {
        int keys = 250_000;
        Random random = new Random(1);
        int[] expected = new int[2 * keys];
        Arrays.fill(expected, keys, 2 * keys, -1);
        Table table = Table.empty(SCHEMA).with(TableChange.of(0, rows(0, keys, 0, false)));
        Map<Table, int[]> values = new LinkedHashMap<>();
        for (int time = 1; time <= 30; time++) {
            int from = random.nextInt(2 * keys - 60_000);
            int to = from + random.nextInt(60_000);
            boolean deletes = random.nextInt(4) == 0;
            Arrays.fill(expected, from, to, deletes ? -1 : time);
            table = table.with(TableChange.of(time, rows(from, to, time, deletes)));
            table = random.nextInt(3) == 0 ? table.forgettingBefore(time - 1, true) : table.packedFurther();
            values.put(table, expected.clone());
        }

        assertThat(values.keySet()).anyMatch(Table::isPacked).anyMatch(value -> !value.isPacked());
        values.forEach((value, rows) ->
                assertThat(valuesByKey(value, rows.length, Long.MAX_VALUE)).isEqualTo(rows));
    }

    @Test
    void theRowsThatAReplacementDeletesTakeNoMoreRoomAlsoOnceSaved() {
        Table large = Table.empty(SCHEMA).with(TableChange.of(0, rows(0, 300_000, 0, false)));
        Table replaced = large.withRowsOf(Table.empty(SCHEMA).with(TableChange.of(0, rows(7, 8, 1, false))), 10, true);

        assertThat(replaced.retainedBytes()).isLessThan(large.retainedBytes() * 101 / 100);
        assertThat(readBack(replaced).retainedBytes())
                .isLessThan(readBack(large).retainedBytes() * 101 / 100);
        assertThat(LongStream.of(9, 10).map(replaced::rowCountAt)).containsExactly(300_000L, 1L);
        assertThat(replaced.forgettingBefore(10).retainedBytes()).isLessThan(1000);
    }

    /** The model is a map in the order of writing. Each change is compared in its order too, since an alarm's results have that. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void replacementsAmongOtherChangesGiveEveryInstantAndEveryChangeOfAModel(int seed) {
        int keys = 9000;
        Random random = new Random(seed);
        Map<Integer, Integer> model = new LinkedHashMap<>();
        Map<Integer, int[]> rowsByTime = new HashMap<>();
        Map<Integer, List<String>> changesByTime = new HashMap<>();
        Table table = Table.empty(SCHEMA);
        for (int time = 1; time <= 60; time++) {
            boolean isNearlyAll = random.nextBoolean();
            int from = random.nextInt(isNearlyAll ? 20 : keys);
            int to = isNearlyAll ? keys - random.nextInt(20) : from + random.nextInt(keys - from);
            int value = random.nextInt(2);
            int kind = random.nextInt(4);
            List<Integer> deleted = kind == 0
                    ? IntStream.range(from, to)
                            .boxed()
                            .filter(model::containsKey)
                            .toList()
                    : model.keySet().stream()
                            .filter(key -> kind > 1 && (key < from || key >= to))
                            .toList();
            List<String> changes = new ArrayList<>();
            deleted.forEach(key -> changes.add("delete " + key));
            deleted.forEach(model::remove);
            for (int key = from; kind > 0 && key < to; key++) {
                if (model.getOrDefault(key, -1) != value) {
                    model.remove(key);
                    model.put(key, value);
                    changes.add("put " + key);
                }
            }
            TableChange change = TableChange.of(time, rows(from, to, value, kind == 0));
            table = kind > 1 ? table.withRowsOf(Table.empty(SCHEMA).with(change), time, true) : table.with(change);
            table = switch (random.nextInt(4)) {
                case 0 -> table.forgettingBefore(time - random.nextInt(5), true);
                case 1 -> readBack(table);
                default -> table;
            };
            changesByTime.put(time, changes);
            rowsByTime.put(
                    time,
                    IntStream.range(0, keys)
                            .map(key -> model.getOrDefault(key, -1))
                            .toArray());
            for (int at = (int) table.horizon() + 1; at <= time; at++) {
                assertThat(valuesByKey(table, keys, at)).isEqualTo(rowsByTime.get(at));
                assertThat(changesAt(table, at)).isEqualTo(changesByTime.get(at));
                assertThat(table.rowsChanged(at - 1, at))
                        .isEqualTo(changesAt(table, at).size());
            }
            assertThat(table.rowCountAt(time)).isEqualTo(model.size());
        }
    }

    @Test
    void anEmptyTableThatHasGainedAColumnIsReadByANodeThatHasYetToHearOfIt() {
        Table wider = Table.empty(SCHEMA.plus(new Column(Name.unquoted("added"), ColumnType.INT)));

        assertThat(readBack(wider).rowCountAt(Long.MAX_VALUE)).isZero();
    }

    @Test
    void aReaderKeepsItsVersionWhileAnotherThreadWrites() {
        int keys = 2000;
        int last = 1500;
        AtomicReference<Table> newest =
                new AtomicReference<>(Table.empty(SCHEMA).with(TableChange.of(0, rows(0, keys, 0, false))));
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int time = 1; time <= last; time++) {
                newest.set(
                        newest.get().forgettingBefore(time - 1).with(TableChange.of(time, rows(0, keys, time, false))));
            }
        });
        ColumnVector key = new ColumnVector(ColumnType.BIGINT, keys);
        Arrays.setAll(key.longs, row -> row);
        ColumnVector values = new ColumnVector(ColumnType.INT, keys);
        Matches matches = new Matches();
        do {
            Table table = newest.get();
            table.find(table.horizon(), new ColumnVector[] {key}, TableCursor.EVERY_ROW, keys, matches);
            table.gather(1, matches, values);
            assertThat(matches.count).isEqualTo(keys);
            assertThat(Arrays.stream(values.longs).distinct()).containsExactly(table.horizon());
        } while (!writer.isDone());
        writer.join();
    }

    private static Table readBack(Table table) {
        return Table.decode(SCHEMA, new ByteReader(Saved.bytesOf(table)));
    }

    private static List<String> changesAt(Table table, long time) {
        List<String> changes = new ArrayList<>();
        table.forEachChange(
                time - 1,
                time,
                (batch, since) -> IntStream.range(0, batch.rowCount())
                        .forEach(row -> changes.add(
                                (batch.column(2).longs[row] == 0 ? "put " : "delete ") + batch.column(0).longs[row])));
        return changes;
    }

    /** Gives -1 for a key that has no row. */
    private static int[] valuesByKey(Table table, int keys, long time) {
        int[] values = new int[keys];
        Arrays.fill(values, -1);
        ColumnVector[] key = {new ColumnVector(ColumnType.BIGINT, 1000)};
        ColumnVector found = new ColumnVector(ColumnType.INT, 1000);
        Matches matches = new Matches();
        for (int from = 0; from < keys; from += 1000) {
            int first = from;
            Arrays.setAll(key[0].longs, row -> first + row);
            table.find(time, key, TableCursor.EVERY_ROW, 1000, matches);
            table.gather(1, matches, found);
            Arrays.stream(matches.positions, 0, matches.count)
                    .forEach(at -> values[first + at] = (int) found.longs[at]);
        }
        return values;
    }

    private static Bytes rows(int fromKey, int toKey, int value, boolean deleted) {
        RowsWriter writer = new RowsWriter(SCHEMA.types());
        for (int key = fromKey; key < toKey; key++) {
            writer.putLong(0, key);
            writer.putLong(1, value);
            if (deleted) {
                writer.putLong(2, 1);
            }
            writer.endRow();
        }
        return writer.finish().bytes();
    }
}
