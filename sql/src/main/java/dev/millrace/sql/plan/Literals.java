package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.TextValues;
import dev.millrace.records.text.Timestamps;
import org.jspecify.annotations.Nullable;

/** Constants, and the one meaning of text as a value: the planner and the evaluator both cast with it. */
public final class Literals {
    public static final Expr TRUE = new Expr.LongLiteral(1, ColumnType.BOOLEAN);
    public static final Expr FALSE = new Expr.LongLiteral(0, ColumnType.BOOLEAN);

    private Literals() {}

    public static boolean isLiteral(Expr expr) {
        return !(expr instanceof Expr.Input || expr instanceof Expr.Call);
    }

    /** The literal that the text spells, read as ingest reads it, or null if it is no value of the type. */
    public static @Nullable Expr parse(String text, ColumnType type) {
        char[] bare = text.strip().toCharArray();
        try {
            return switch (type) {
                case BIGINT, INT -> integer(TextValues.parseLong(bare, 0, bare.length), type);
                case DOUBLE -> new Expr.DoubleLiteral(TextValues.parseDouble(bare, 0, bare.length) + 0.0);
                case BOOLEAN -> TextValues.parseBoolean(text.strip()) ? TRUE : FALSE;
                case VARCHAR -> new Expr.TextLiteral(text);
                case TIMESTAMP -> new Expr.LongLiteral(Timestamps.parse(bare, 0, bare.length), type);
            };
        } catch (MillraceException notAValue) {
            return null;
        }
    }

    private static @Nullable Expr integer(long value, ColumnType type) {
        return type == ColumnType.INT && value != (int) value ? null : new Expr.LongLiteral(value, type);
    }
}
