package dev.millrace.engine.derived;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Condition.Derived.Place;
import dev.millrace.records.Name;
import dev.millrace.records.ResultValues;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each input has one column. A row is shown as its stamp, its number, and each block's start and value. */
final class DerivedRowsTest {
    private static final Derivation.Input INPUT =
            new Derivation.Input(Name.unquoted("q"), 0, 1, new Cadence(10, 10, Timing.PLAIN));
    private static final Derivation THREE_WAY = new Derivation(
            Collections.nCopies(3, INPUT),
            List.of(
                    new Derivation.Join(true, List.of(new Derivation.Key(0, 1, 1))),
                    new Derivation.Join(false, List.of())));
    private static final List<InputWindow> WINDOWS = List.of(
            window(0, 10, 1L, null, 2L),
            window(1, 10, null, 1L, 3L, 1L),
            window(2, 10, 7L),
            window(1, 20, 1L),
            window(0, 30, 4L),
            window(2, 30, 8L, 9L));

    @Test
    void aJoinPairsEqualKeysButNoNulls() {
        assertThat(write(THREE_WAY, Integer.MAX_VALUE))
                .containsExactly(
                        "9 0 0 1 0 1 0 7",
                        "9 1 0 1 0 1 0 7",
                        "9 2 0 - - - 0 7",
                        "9 3 0 2 - - 0 7",
                        "29 0 20 4 - - 20 8",
                        "29 1 20 4 - - 20 9");
    }

    @Test
    void theRowsAreTheSameWhereverPiecesAreCutAndWhoeverGoesOn() {
        for (Derivation plan : List.of(THREE_WAY, new Derivation(THREE_WAY.inputs(), List.of()))) {
            for (int pieceBytes = 1; pieceBytes < 40; pieceBytes++) {
                assertThat(write(plan, pieceBytes)).isNotEmpty().isEqualTo(write(plan, Integer.MAX_VALUE));
            }
            for (int pieceRows = 1; pieceRows < 8; pieceRows++) {
                assertThat(write(plan, Integer.MAX_VALUE, pieceRows)).isEqualTo(write(plan, Integer.MAX_VALUE));
            }
        }
    }

    /** A writer may add a last row of its own, which the next writer would not know of. */
    @Test
    void aPieceNeverEndsBetweenAWindowsLastRowAndItsEnd() {
        Derivation plan = new Derivation(List.of(INPUT), List.of());
        DerivedRows rows = new DerivedRows(plan, typesOf(plan), new Place(0, 0));

        assertThat(rows.cut(List.of(window(0, 10, 1L, 2L)), 10, Integer.MAX_VALUE, 2)
                        .to())
                .isEqualTo(new Place(10, 0));
    }

    @Test
    void aJoinThatMultipliesPastTheLimitFailsEvenIfItKeepsNothing() {
        Derivation plan =
                new Derivation(THREE_WAY.inputs(), Collections.nCopies(2, new Derivation.Join(false, List.of())));
        Long[] many = Collections.nCopies(5_000, 1L).toArray(Long[]::new);
        DerivedRows rows = new DerivedRows(plan, typesOf(plan), new Place(0, 0));
        assertThatThrownBy(() -> rows.cut(List.of(window(0, 10, many), window(1, 10, many)), 10, 1, 1))
                .hasMessageContaining("join on more columns");
    }

    private static List<String> write(Derivation plan, int pieceBytes) {
        return write(plan, pieceBytes, Integer.MAX_VALUE);
    }

    /** Each piece is cut by a new writer, as after a fault. */
    private static List<String> write(Derivation plan, int pieceBytes, int pieceRows) {
        List<ColumnType> types = typesOf(plan);
        List<String> rows = new ArrayList<>();
        for (Place place = new Place(0, 0); place.through() < 40; ) {
            long after = place.through();
            DerivedRows.Piece piece = new DerivedRows(plan, types, place)
                    .cut(WINDOWS.stream().filter(window -> window.end() > after).toList(), 40, pieceBytes, pieceRows);
            assertThat(piece.rows().rowCount()).isLessThanOrEqualTo(pieceRows);
            RowsReader reader = new RowsReader(types);
            reader.reset(piece.rows().bytes());
            boolean[] all = new boolean[types.size()];
            Arrays.fill(all, true);
            for (ColumnBatch batch = new ColumnBatch(types); reader.next(batch, all); ) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    rows.add(show(batch, row));
                }
            }
            place = piece.to();
        }
        return rows;
    }

    private static String show(ColumnBatch batch, int row) {
        return IntStream.range(0, batch.columnCount())
                .mapToObj(batch::column)
                .map(column -> column.isNull(row) ? "-" : "" + column.longs[row])
                .collect(Collectors.joining(" "));
    }

    private static List<ColumnType> typesOf(Derivation plan) {
        return Collections.nCopies(4 + 2 * plan.joins().size(), ColumnType.BIGINT);
    }

    private static InputWindow window(int input, long end, Long... values) {
        ByteWriter rows = new ByteWriter();
        for (Long value : values) {
            if (value == null) {
                rows.putByte(ResultValues.NULL);
            } else {
                rows.putByte(ResultValues.INTEGER).putSigned(value);
            }
        }
        return new InputWindow(input, end - 10, end, values.length, rows.view());
    }
}
