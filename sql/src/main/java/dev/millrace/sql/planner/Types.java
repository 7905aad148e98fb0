package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** The rules by which one type may stand for another. */
final class Types {
    /** NULL as written, which takes whatever type its place needs. */
    static final Expr BARE_NULL = new Expr.NullLiteral(ColumnType.BOOLEAN);

    private Types() {}

    static boolean isBareNull(Expr expr) {
        return expr instanceof Expr.NullLiteral && expr.type() == ColumnType.BOOLEAN;
    }

    static boolean isNumber(ColumnType type) {
        return isInteger(type) || type == ColumnType.DOUBLE;
    }

    static boolean isInteger(ColumnType type) {
        return type == ColumnType.BIGINT || type == ColumnType.INT;
    }

    /** The type of arithmetic on a number: integers are 64-bit. */
    static ColumnType widened(ColumnType number) {
        return number == ColumnType.DOUBLE ? number : ColumnType.BIGINT;
    }

    static Expr require(Expr expr, ColumnType type, String user, Token place) {
        if (expr.type() != type && !isBareNull(expr)) {
            throw SqlErrors.bad(place, user + " needs a " + type + ", not " + expr.type());
        }
        return cast(expr, type);
    }

    static Expr requireNumber(Expr expr, String user, Token place) {
        if (isBareNull(expr)) {
            return cast(expr, ColumnType.BIGINT);
        } else if (!isNumber(expr.type())) {
            throw SqlErrors.bad(place, user + " needs a number, not " + expr.type());
        }
        return expr;
    }

    static Expr parse(String text, ColumnType type, Token place) {
        return type == ColumnType.TIMESTAMP
                ? TimeLiterals.time(text, place)
                : held(Literals.parse(text, type), text, type, place);
    }

    /** @param literal what the text was read as */
    static Expr held(@Nullable Expr literal, String text, ColumnType type, Token place) {
        if (literal == null) {
            throw SqlErrors.bad(place, SqlErrors.quote(text) + " is not a value that " + type + " can hold");
        }
        return literal;
    }

    /** A DOUBLE literal that is exactly some integer becomes that. */
    static Expr asIntegerIfWhole(Expr value) {
        return value instanceof Expr.DoubleLiteral real
                        && real.value() == Math.rint(real.value())
                        && Math.abs(real.value()) < 0x1p53
                ? Scalars.integer((long) real.value())
                : value;
    }

    /** The number after LIMIT, or the largest there is. */
    static long limit(SqlParser.@Nullable LimitContext limit) {
        return limit == null
                ? Long.MAX_VALUE
                : ((Expr.LongLiteral) parse(limit.stop.getText(), ColumnType.BIGINT, limit.stop)).value();
    }

    static Expr cast(Expr expr, ColumnType type) {
        if (expr.type() == type) {
            return expr;
        } else if (expr instanceof Expr.NullLiteral) {
            return new Expr.NullLiteral(type);
        } else if (expr instanceof Expr.LongLiteral integer && type == ColumnType.DOUBLE) {
            return new Expr.DoubleLiteral((double) integer.value());
        }
        Expr parsed = expr instanceof Expr.TextLiteral text ? Literals.parse(text.value(), type) : null;
        return parsed != null ? parsed : new Expr.Call(Operator.CAST, List.of(expr), type);
    }

    /** The narrowest type that serves for both. An integer serves as a TIMESTAMP's epoch milliseconds. */
    static @Nullable ColumnType common(ColumnType left, ColumnType right) {
        if (left == right) {
            return left;
        } else if (isInteger(left) && isInteger(right)) {
            return ColumnType.BIGINT;
        }
        ColumnType other = isInteger(left) ? right : isInteger(right) ? left : null;
        return other == ColumnType.DOUBLE || other == ColumnType.TIMESTAMP ? other : null;
    }

    /** Brings the possible results of a CASE or COALESCE to one type. */
    static List<Expr> unify(List<Expr> values, String user, Token place) {
        ColumnType type = null;
        for (Expr value : values) {
            if (!isBareNull(value)) {
                ColumnType wider = type == null ? value.type() : common(type, value.type());
                if (wider == null) {
                    throw SqlErrors.bad(place, user + " cannot give both " + type + " and " + value.type());
                }
                type = wider;
            }
        }
        List<Expr> unified = new ArrayList<>();
        for (Expr value : values) {
            unified.add(type == null ? value : cast(value, type));
        }
        return unified;
    }
}
