package dev.millrace.engine.expression;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.Limits;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.LetterCase;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Locale;
import java.util.function.IntUnaryOperator;

/** The operators that make text. */
final class Texts {
    private static final int ASCII = 128;

    private final Faults faults;
    private final Effort effort;

    Texts(Faults faults, Effort effort) {
        this.effort = effort;
        this.faults = faults;
    }

    /** What is inside a nest of LOWER and UPPER. */
    static Expr withoutCaseChanges(Expr expr) {
        Expr inner = expr;
        while (inner instanceof Expr.Call call && changesCase(call)) {
            inner = call.operands().get(0);
        }
        return inner;
    }

    /**
     * Applies a whole nest of LOWER and UPPER in one pass. Each code point is mapped by itself, so the result depends on no
     * locale or context.
     */
    void changeCase(Expr.Call nest, ColumnVector source, int[] rows, int count, ColumnVector result) {
        Int2IntOpenHashMap known = new Int2IntOpenHashMap(0);
        IntUnaryOperator mapping = codePoint -> mapped(nest, codePoint);
        for (int i = 0; i < count; i++) {
            String text = source.texts[rows[i]];
            effort.makeText(text.length());
            if (effort.isSpentOfLate()) {
                result.setNull(rows[i]);
            } else if (isAscii(text)) {
                boolean lower = nest.operator() == Operator.LOWER;
                result.texts[rows[i]] = lower ? text.toLowerCase(Locale.ROOT) : text.toUpperCase(Locale.ROOT);
            } else {
                StringBuilder changed = new StringBuilder(text.length());
                text.codePoints().forEach(point -> changed.appendCodePoint(known.computeIfAbsent(point, mapping)));
                result.texts[rows[i]] = changed.toString();
            }
        }
    }

    /**
     * Appends to each row's text. Rows that overflow become NULL and leave {@code rows}; the others are counted.
     *
     * @param built by row
     */
    int append(ColumnVector suffixes, int[] rows, int count, StringBuilder[] built, ColumnVector result) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            effort.makeText(suffixes.texts[row].length());
            if (effort.isSpentOfLate()) {
                result.setNull(row);
            } else if (built[row].length() + suffixes.texts[row].length() > Limits.CONCATENATED_CHARS) {
                faults.raise(result, row);
            } else {
                built[row].append(suffixes.texts[row]);
                rows[kept++] = row;
            }
        }
        return kept;
    }

    private static boolean changesCase(Expr.Call call) {
        return call.operator() == Operator.LOWER || call.operator() == Operator.UPPER;
    }

    private static int mapped(Expr expr, int codePoint) {
        if (!(expr instanceof Expr.Call call && changesCase(call))) {
            return codePoint;
        }
        int inner = mapped(call.operands().get(0), codePoint);
        return call.operator() == Operator.LOWER ? LetterCase.lower(inner) : LetterCase.upper(inner);
    }

    static boolean isAscii(String text) {
        int bits = 0;
        for (int at = 0; at < text.length(); at++) {
            bits |= text.charAt(at);
        }
        return bits < ASCII;
    }
}
