package dev.millrace.engine;

import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One window of a result, decoded. */
record Window(long end, List<List<Object>> rows) {
    static void collect(ResultBlock block, Map<Long, List<Window>> byQuery) {
        for (int window = 0; window < block.windowCount(); window++) {
            List<Object> values = new ArrayList<>();
            for (ByteReader in = new ByteReader(block.rowsOf(window)); in.remaining() > 0; ) {
                values.add(ResultValues.read(in));
            }
            int width = values.size() / Math.max(1, block.rowCounts()[window]);
            List<List<Object>> rows = new ArrayList<>();
            for (int from = 0; from < values.size(); from += width) {
                rows.add(values.subList(from, from + width));
            }
            byQuery.computeIfAbsent(block.queryIds()[window], id -> new ArrayList<>())
                    .add(new Window(block.windowEnds()[window], rows));
        }
    }
}
