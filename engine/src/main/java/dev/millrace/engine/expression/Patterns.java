package dev.millrace.engine.expression;

import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;

/** LIKE as a loop over rows. A pattern is read once for each run of rows that have it. */
public final class Patterns {
    private static final long READING_WORK = 3;

    public static int escapeOf(Expr.Call like) {
        return like.operands().size() > 2
                ? ((Expr.TextLiteral) like.operands().get(2)).value().codePointAt(0)
                : Like.NO_ESCAPE;
    }

    /** Narrows {@code rows} in place. */
    static int select(Expr.Call call, ColumnVector texts, ColumnVector patterns, int[] rows, int count, Effort effort) {
        int escape = escapeOf(call);
        String pattern = "";
        Like like = new Like(pattern, escape);
        int passedCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (!pattern.equals(patterns.texts[row])) {
                pattern = patterns.texts[row];
                like = new Like(pattern, escape);
                effort.add(READING_WORK * pattern.length());
            }
            effort.add(like.searchWork(texts.texts[row]));
            rows[passedCount] = row;
            passedCount += !effort.isSpentOfLate() && like.matches(texts.texts[row]) ? 1 : 0;
        }
        return passedCount;
    }

    private Patterns() {}
}
