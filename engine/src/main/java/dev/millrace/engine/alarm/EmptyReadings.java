package dev.millrace.engine.alarm;

import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes the reading of a window in which a key has no rows. It is then alone in the alarm's block. */
final class EmptyReadings {
    private final Readings block;
    private final WindowReading shape;
    private final Judge judge;
    private final int keyCount;

    /** Null unless the alarm judges rows of results, and a key that has none. */
    private final AlarmRule.@Nullable EmptyRow ofResults;

    EmptyReadings(QueryPlan.Alarm plan, Readings block, WindowReading shape, Judge judge) {
        this.block = block;
        this.shape = shape;
        this.judge = judge;
        keyCount = plan.rule().keyCount();
        ofResults = AlarmRule.EmptyRow.of(plan);
    }

    /** It may leave faults with the judge. */
    void show(Key key, long start, long end) {
        ByteWriter row = new ByteWriter();
        block.keys.writeValues(key.bytes, row);
        int keyBytes = row.size();
        shape.writeEmpty(start, end, row);
        show(row, end);
        if (ofResults != null) {
            row.truncate(keyBytes);
            show(row.putRaw(judge.valuesOf(ofResults.values(), block, 0)), end);
        }
    }

    /** False only if an empty window fails a condition on aggregates that reads neither its key nor its bounds. */
    boolean mayMeet(Expr condition) {
        ByteWriter row = new ByteWriter();
        IntStream.range(0, keyCount).forEach(column -> row.putByte(ResultValues.NULL));
        shape.writeEmpty(0, 0, row);
        show(row, 0);
        return judge.mayMeet(condition, block.batch);
    }

    private void show(ByteWriter row, long end) {
        block.begin(end);
        block.add(new ByteReader(row.view()));
    }
}
