package dev.millrace.engine.alarm;

import dev.millrace.engine.table.Tables;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.JoinedValues;
import dev.millrace.sql.plan.Literals;
import java.util.ArrayList;
import java.util.List;

/** Follows the tables from which an alarm takes values such as limits, to bring the readings of its holds up to date. */
public final class JoinedLimits extends FollowedTables {
    /** For the alarm to judge a reading in. */
    final Readings block;

    private final JoinedValues values;
    private final Judge judge;
    private final RuleChange rules;

    public JoinedLimits(JoinedValues values, Readings block, Judge judge, RuleChange rules) {
        super(values.tables());
        this.values = values;
        this.block = block;
        this.judge = judge;
        this.rules = rules;
    }

    /** The first result after this one in which a table has changed. Before the ninth edition, holds ignored that. */
    long nextEndAfter(long end) {
        long from = rules.time(Level9.COUNTDOWNS_FOLLOW_TABLE_CHANGES);
        return from == RuleChange.NOT_YET || !hasAllTables() ? Alarm.NEVER : nextChangeAfter(Math.max(from, end));
    }

    /** The same readings, with what the tables hold at this time. */
    List<Bytes> joinAgain(List<Bytes> readings, long time) {
        List<Bytes> joined = new ArrayList<>();
        for (int from = 0; from < readings.size(); from += Readings.CAPACITY) {
            ColumnBatch rows = decode(readings.subList(from, Math.min(readings.size(), from + Readings.CAPACITY)));
            judge.forEachJoined(Literals.TRUE, values.columns(), rows, new Tables(tables), time, (columns, row) -> {
                ByteWriter out = new ByteWriter();
                for (ColumnVector column : columns) {
                    ResultValues.write(column, row, out);
                }
                judge.effort.spend(out.size());
                joined.add(Bytes.of(out.toArray()));
            });
        }
        return joined;
    }

    private ColumnBatch decode(List<Bytes> readings) {
        ColumnBatch rows = new ColumnBatch(block.types(), readings.size());
        for (int row = 0; row < readings.size(); row++) {
            ByteReader in = new ByteReader(readings.get(row));
            for (int column = 0; column < block.types().size(); column++) {
                ResultValues.read(in, rows.column(column), row);
            }
        }
        rows.setRowCount(readings.size());
        return rows;
    }
}
