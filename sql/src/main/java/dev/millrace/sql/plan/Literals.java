package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import org.jspecify.annotations.Nullable;

/** Constants, and the one meaning of text as a value: the planner and the evaluator both cast with it. */
public final class Literals {
    public static final Expr TRUE = new Expr.LongLiteral(1, ColumnType.BOOLEAN);
    public static final Expr FALSE = new Expr.LongLiteral(0, ColumnType.BOOLEAN);

    private Literals() {}

    public static boolean isLiteral(Expr expr) {
        return !(expr instanceof Expr.Input || expr instanceof Expr.Call);
    }

    /** The literal that the text spells, or null if it is no value of the type. */
    public static @Nullable Expr parse(String text, ColumnType type) {
        String bare = text.strip();
        try {
            return switch (type) {
                case BIGINT -> new Expr.LongLiteral(Long.parseLong(bare), type);
                case INT -> new Expr.LongLiteral(Integer.parseInt(bare), type);
                case DOUBLE -> finite(Double.parseDouble(bare));
                case BOOLEAN -> bare.equalsIgnoreCase("true") ? TRUE : bare.equalsIgnoreCase("false") ? FALSE : null;
                case VARCHAR -> new Expr.TextLiteral(text);
                case TIMESTAMP ->
                    new Expr.LongLiteral(java.time.Instant.parse(bare).toEpochMilli(), type);
            };
        } catch (NumberFormatException | java.time.DateTimeException | ArithmeticException notAValue) {
            return null;
        }
    }

    private static @Nullable Expr finite(double value) {
        return Double.isFinite(value) ? new Expr.DoubleLiteral(value + 0.0) : null;
    }
}
