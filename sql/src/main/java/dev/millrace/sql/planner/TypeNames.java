package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlLexer;
import dev.millrace.sql.syntax.SqlParser;
import dev.millrace.sql.syntax.Tokens;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The names of types, with PostgreSQL's spellings. */
final class TypeNames {
    private TypeNames() {}

    static ColumnType of(SqlParser.TypeContext type) {
        String name = Tokens.keyword(type.start);
        return switch (name) {
            case "BIGINT", "INT8" -> ColumnType.BIGINT;
            case "INT", "INTEGER", "INT4", "SMALLINT", "INT2" -> ColumnType.INT;
            case "DOUBLE", "FLOAT", "FLOAT8", "REAL", "FLOAT4" -> ColumnType.DOUBLE;
            case "BOOLEAN", "BOOL" -> ColumnType.BOOLEAN;
            case "TIMESTAMP", "TIMESTAMPTZ" -> ColumnType.TIMESTAMP;
            case "NUMERIC", "DECIMAL" ->
                throw SqlErrors.bad(
                        type.start, name + " is not supported; use DOUBLE, which ROUND takes too, or BIGINT");
            default -> {
                if (name.equals("VARCHAR") || name.equals("TEXT") || type.VARYING() != null) {
                    yield ColumnType.VARCHAR;
                }
                throw SqlErrors.bad(
                        type.start,
                        "unknown type " + SqlErrors.quote(type.start.getText()) + "; the types are "
                                + Arrays.toString(ColumnType.values()));
            }
        };
    }

    /** What a parameter that is cast to the type is sent as. */
    static ColumnType ofParameter(SqlParser.TypeContext type) {
        return switch (type.start.getType()) {
            case SqlLexer.DATE -> ColumnType.TIMESTAMP;
            case SqlLexer.INTERVAL -> ColumnType.BIGINT;
            default -> of(type);
        };
    }

    /** A DATE is its midnight, and a cast to VARCHAR(n) cuts the text there. */
    static Expr cast(Expr value, SqlParser.TypeContext type) {
        if (type.start.getType() == SqlLexer.DATE) {
            return value instanceof Expr.TextLiteral text
                    ? TimeLiterals.date(text.value(), type.start)
                    : Calendar.startOfDay(Types.cast(value, ColumnType.TIMESTAMP));
        } else if (cutsMilliseconds(type)) {
            throw SqlErrors.bad(
                    type.size, "a precision below 3 is not supported in a cast; use DATE_TRUNC or DATE_BIN");
        } else if (type.start.getType() == SqlLexer.INTERVAL) {
            return value instanceof Expr.TextLiteral text
                    ? Span.parse(text.value(), type.start).asLength(type.start)
                    : Scalars.as(ColumnType.BIGINT, value, type.start);
        }
        Expr cast = value instanceof Expr.TextLiteral text && of(type) == ColumnType.TIMESTAMP
                ? TimeLiterals.time(text.value(), type.start)
                : Types.cast(value, of(type));
        return cast.type() == ColumnType.VARCHAR && type.size != null
                ? Scalar.LEFT.call(List.of(cast, Types.parse(type.size.getText(), ColumnType.BIGINT, type.size)))
                : cast;
    }

    static Flavour flavourOf(SqlParser.TypeContext type) {
        return switch (Tokens.keyword(type.start)) {
            case "DATE" -> Flavour.DATE;
            case "INTERVAL" -> Flavour.INTERVAL;
            case "TIMESTAMP" -> type.WITH() == null ? Flavour.LOCAL : Flavour.PLAIN;
            case "BIGINT", "INT8" -> Flavour.WIDE;
            default -> Flavour.PLAIN;
        };
    }

    private static boolean cutsMilliseconds(SqlParser.TypeContext type) {
        return type.size != null
                && type.size.getText().matches("0*[012]")
                && Set.of("TIMESTAMP", "TIMESTAMPTZ", "INTERVAL").contains(Tokens.keyword(type.start));
    }
}
