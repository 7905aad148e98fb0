package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlLexer;
import dev.millrace.sql.syntax.SqlParser;
import dev.millrace.sql.syntax.Tokens;
import java.util.Arrays;
import java.util.List;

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
            case SqlLexer.INTERVAL -> ColumnType.VARCHAR;
            default -> of(type);
        };
    }

    /** A DATE is its midnight, and a cast to VARCHAR(n) cuts the text there. */
    static Expr cast(Expr value, SqlParser.TypeContext type) {
        if (type.start.getType() == SqlLexer.DATE) {
            return Calendar.startOfDay(Types.cast(value, ColumnType.TIMESTAMP));
        } else if (type.start.getType() == SqlLexer.INTERVAL) {
            return value instanceof Expr.TextLiteral text
                    ? Span.parse(text.value(), type.start).asLength(type.start)
                    : Scalars.as(ColumnType.BIGINT, value, type.start);
        }
        Expr cast = Types.cast(value, of(type));
        return cast.type() == ColumnType.VARCHAR && type.size != null
                ? Scalar.LEFT.call(List.of(cast, Types.parse(type.size.getText(), ColumnType.BIGINT, type.size)))
                : cast;
    }

    /** Whether PostgreSQL would give the value a type that has no zone. */
    static boolean isWrittenWithoutZone(SqlParser.ValueContext value) {
        SqlParser.TypeContext type =
                value instanceof SqlParser.PostfixCastContext || value instanceof SqlParser.CastContext
                        ? value.getRuleContext(SqlParser.TypeContext.class, 0)
                        : null;
        return type != null
                ? type.start.getType() == SqlLexer.TIMESTAMP && type.WITH() == null
                : value instanceof SqlParser.TimestampLiteralContext && value.start.getType() == SqlLexer.TIMESTAMP;
    }
}
