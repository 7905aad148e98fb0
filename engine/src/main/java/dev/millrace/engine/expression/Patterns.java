package dev.millrace.engine.expression;

import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import org.jspecify.annotations.Nullable;

/** LIKE as a loop over rows. The rows of many queries come mixed, so the patterns that it has lately read are kept. */
public final class Patterns {
    private static final long READING_WORK = 3;

    private static final int KEPT = 64;
    private static final int LONGEST_KEPT = 128;

    private record Read(String pattern, int escape, Like like) {}

    /** By hash. Work is counted as if none were kept. */
    private final @Nullable Read[] recent = new Read[KEPT];

    public static int escapeOf(Expr.Call like) {
        return like.operands().size() > 2
                ? ((Expr.TextLiteral) like.operands().get(2)).value().codePointAt(0)
                : Like.NO_ESCAPE;
    }

    /** Narrows {@code rows} in place. */
    int select(Expr.Call call, ColumnVector texts, ColumnVector patterns, int[] rows, int count, Effort effort) {
        int escape = escapeOf(call);
        String pattern = "";
        Like like = read(pattern, escape);
        int passedCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (!pattern.equals(patterns.texts[row])) {
                pattern = patterns.texts[row];
                like = read(pattern, escape);
                effort.add(READING_WORK * pattern.length());
            }
            effort.add(like.searchWork(texts.texts[row]));
            rows[passedCount] = row;
            passedCount += !effort.isSpentOfLate() && like.matches(texts.texts[row]) ? 1 : 0;
        }
        return passedCount;
    }

    private Like read(String pattern, int escape) {
        if (pattern.length() > LONGEST_KEPT) {
            return new Like(pattern, escape);
        }
        int place = pattern.hashCode() & (KEPT - 1);
        Read read = recent[place];
        if (read == null || read.escape != escape || !read.pattern.equals(pattern)) {
            read = new Read(pattern, escape, new Like(pattern, escape));
            recent[place] = read;
        }
        return read.like;
    }

    Patterns() {}
}
