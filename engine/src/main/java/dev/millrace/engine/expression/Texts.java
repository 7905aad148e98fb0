package dev.millrace.engine.expression;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.Limits;
import java.util.function.IntUnaryOperator;

/** The operators that make text. */
final class Texts {
    private final Faults faults;
    private final Effort effort;

    Texts(Faults faults, Effort effort) {
        this.effort = effort;
        this.faults = faults;
    }

    /** Maps each code point by itself, so the result depends on no locale or context. */
    void mapCodePoints(IntUnaryOperator mapping, ColumnVector source, int[] rows, int count, ColumnVector result) {
        StringBuilder mapped = new StringBuilder();
        for (int i = 0; i < count; i++) {
            String text = source.texts[rows[i]];
            mapped.setLength(0);
            for (int at = 0; at < text.length(); ) {
                int codePoint = text.codePointAt(at);
                mapped.appendCodePoint(mapping.applyAsInt(codePoint));
                at += Character.charCount(codePoint);
            }
            result.texts[rows[i]] = text.contentEquals(mapped) ? text : mapped.toString();
            effort.makeText(text.length());
        }
    }

    /** Appends to the result's text. Rows that overflow become NULL and leave {@code rows}; the others are counted. */
    int append(ColumnVector suffixes, int[] rows, int count, ColumnVector result) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            effort.makeText(suffixes.texts[row].length());
            if (effort.isSpent()) {
                result.setNull(row);
            } else if (result.texts[row].length() + suffixes.texts[row].length() > Limits.CONCATENATED_CHARS) {
                faults.raise(result, row);
            } else {
                result.texts[row] = result.texts[row].concat(suffixes.texts[row]);
                rows[kept++] = row;
            }
        }
        return kept;
    }
}
