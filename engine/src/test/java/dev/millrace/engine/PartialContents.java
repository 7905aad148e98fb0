package dev.millrace.engine;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.engine.sharing.LateEntry;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Aggregate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What a windowed partial means, in a form that does not depend on how its rows were split and ordered. */
final class PartialContents {
    private PartialContents() {}

    /** For each query: its faults, the rows that it left out, and the value of each state of each group. */
    static Map<String, String> of(Lane lane, Bytes partial) {
        Map<String, String> contents = new TreeMap<>();
        for (ByteReader in = new ByteReader(Engine.combine(lane, List.of(partial))); in.remaining() > 0; ) {
            PartialEntry entry = PartialEntry.read(in);
            if (Twin.isTwin(entry.queryId())) {
                LateEntry late = LateEntry.of(entry);
                contents.put(late.audience().toString(), late.rows().toString());
                continue;
            }
            if (entry.faults() > 0) {
                contents.put("faults of " + entry.queryId(), String.valueOf(entry.faults()));
            }
            if (entry.body().length() > 0) {
                addGroups(entry, contents);
            }
        }
        return contents;
    }

    private static void addGroups(PartialEntry entry, Map<String, String> contents) {
        ByteReader body = new ByteReader(entry.body());
        CellLayout layout = CellLayout.describedBy(body.getBytes());
        List<String> keys = new ArrayList<>();
        for (ByteReader in = new ByteReader(body.getBytes()); in.remaining() > 0; ) {
            // A short key that has been merged has lost any zeros at its end.
            keys.add(HexFormat.of().formatHex(in.getBytes().toArray()).replaceFirst("(00)+$", ""));
        }
        Cells cells = new Cells(keys.size() * layout.wordCount());
        int[] places = IntStream.range(0, keys.size())
                .map(group -> group * layout.wordCount())
                .toArray();
        layout.mergeWritten(body, places, places.length, cells);
        for (int group = 0; group < places.length; group++) {
            List<Object> values = new ArrayList<>();
            for (int state = 0; state < layout.description().length(); state++) {
                values.add(valueOf(layout, state, cells, places[group]));
            }
            contents.merge(entry.queryId() + " at " + keys.get(group), values.toString(), String::concat);
        }
    }

    private static Object valueOf(CellLayout layout, int state, Cells cells, int place) {
        StateKind kind = layout.kindOf(state);
        boolean isReal = kind == StateKind.DOUBLE_SUM || kind == StateKind.INTEGER_SUM || kind == StateKind.MOMENTS;
        ColumnVector value = new ColumnVector(
                kind.isText() ? ColumnType.VARCHAR : isReal ? ColumnType.DOUBLE : ColumnType.BIGINT, 1);
        Aggregate.Kind aggregate = kind == StateKind.MOMENTS ? Aggregate.Kind.VAR_POP : Aggregate.Kind.AVG;
        layout.finish(state, aggregate, cells, new int[] {place}, 1, value);
        if (value.isNull(0)) {
            return "NULL";
        }
        return kind.isText() ? value.texts[0] : isReal ? (Object) value.doubles[0] : (Object) value.longs[0];
    }
}
