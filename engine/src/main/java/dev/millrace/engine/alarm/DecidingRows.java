package dev.millrace.engine.alarm;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Picks the row that decides each key of one window of results. The window raises a key if any of its rows would, and clears it if some row
 * would and none would not. So the order of the rows decides only which is reported.
 */
final class DecidingRows {
    private static final int BYTES_BESIDE_A_ROW = 120;

    /** What a row says. A later one outweighs an earlier. */
    private enum Verdict {
        NOTHING,
        CLEARS,
        DOES_NOT_CLEAR,
        RAISES
    }

    private record Row(Verdict verdict, Bytes values) {}

    private final AlarmRule.OnCondition rule;
    private final Judge judge;
    private Map<Key, Row> byKey = new LinkedHashMap<>();
    private long bytes;

    DecidingRows(AlarmRule.OnCondition rule, Judge judge) {
        this.rule = rule;
        this.judge = judge;
    }

    long retainedBytes() {
        return bytes;
    }

    void offer(Key key, Readings readings, int row, boolean raises) {
        Verdict verdict = raises ? Verdict.RAISES : verdictOnClearing(readings, row);
        Row before = byKey.get(key);
        if (before == null || verdict.compareTo(before.verdict) >= 0) {
            Bytes values = readings.copyOf(row);
            byKey.put(key, new Row(verdict, values));
            bytes += values.length() + (before == null ? BYTES_BESIDE_A_ROW : -before.values.length());
        }
    }

    /** Gives each key in the order of its first row, with its deciding row alone in the block, and forgets them all. */
    void takeEach(Readings block, long end, Consumer<Key> then) {
        if (byKey.isEmpty()) {
            return;
        }
        Map<Key, Row> all = byKey;
        byKey = new LinkedHashMap<>();
        bytes = 0;
        all.forEach((key, row) -> {
            block.begin(end);
            block.add(new ByteReader(row.values));
            then.accept(key);
        });
        block.release();
    }

    private Verdict verdictOnClearing(Readings readings, int row) {
        Expr truth = judge.valueOf(rule.clear().condition(), readings, row);
        if (truth instanceof Expr.NullLiteral) {
            return Verdict.NOTHING;
        }
        return truth.equals(Literals.TRUE) ? Verdict.CLEARS : Verdict.DOES_NOT_CLEAR;
    }
}
