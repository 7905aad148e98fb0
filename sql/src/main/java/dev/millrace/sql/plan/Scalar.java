package dev.millrace.sql.plan;

import static dev.millrace.records.ColumnType.BIGINT;
import static dev.millrace.records.ColumnType.BOOLEAN;
import static dev.millrace.records.ColumnType.DOUBLE;
import static dev.millrace.records.ColumnType.TIMESTAMP;
import static dev.millrace.records.ColumnType.VARCHAR;

import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The functions that are worked out one row at a time. One stands in a plan as a call of {@link Operator#FUNCTION} whose first
 * operand is its name, so a name here must never change. All but GREATEST and LEAST give NULL if an argument is NULL.
 */
@SuppressWarnings("ImmutableEnumChecker") // The list is List.of.
public enum Scalar {
    /** These two take any number of arguments, of the call's type. */
    GREATEST(Family.EXTREME, BIGINT),
    LEAST(Family.EXTREME, BIGINT),

    LENGTH(Family.TEXT, BIGINT, VARCHAR),
    OCTET_LENGTH(Family.TEXT, BIGINT, VARCHAR),
    ASCII(Family.TEXT, BIGINT, VARCHAR),
    STRPOS(Family.TEXT, BIGINT, VARCHAR, VARCHAR),
    STARTS_WITH(Family.TEXT, BOOLEAN, VARCHAR, VARCHAR),
    SUBSTR(Family.TEXT, VARCHAR, VARCHAR, BIGINT, BIGINT),
    LEFT(Family.TEXT, VARCHAR, VARCHAR, BIGINT),
    RIGHT(Family.TEXT, VARCHAR, VARCHAR, BIGINT),
    BTRIM(Family.TEXT, VARCHAR, VARCHAR, VARCHAR),
    LTRIM(Family.TEXT, VARCHAR, VARCHAR, VARCHAR),
    RTRIM(Family.TEXT, VARCHAR, VARCHAR, VARCHAR),
    LPAD(Family.TEXT, VARCHAR, VARCHAR, BIGINT, VARCHAR),
    RPAD(Family.TEXT, VARCHAR, VARCHAR, BIGINT, VARCHAR),
    REPLACE(Family.TEXT, VARCHAR, VARCHAR, VARCHAR, VARCHAR),
    TRANSLATE(Family.TEXT, VARCHAR, VARCHAR, VARCHAR, VARCHAR),
    SPLIT_PART(Family.TEXT, VARCHAR, VARCHAR, VARCHAR, BIGINT),
    REPEAT(Family.TEXT, VARCHAR, VARCHAR, BIGINT),
    REVERSE(Family.TEXT, VARCHAR, VARCHAR),
    CHR(Family.TEXT, VARCHAR, BIGINT),
    TO_HEX(Family.TEXT, VARCHAR, BIGINT),

    /** Each of these begins with the text, and the pattern and flags of a {@link Regex}, which are literals. */
    REGEXP_LIKE(Family.REGEX, BOOLEAN, VARCHAR, VARCHAR, VARCHAR),
    /** Then the position to start at. */
    REGEXP_COUNT(Family.REGEX, BIGINT, VARCHAR, VARCHAR, VARCHAR, BIGINT),
    /** Then the position to start at, which match, and which group. */
    REGEXP_SUBSTR(Family.REGEX, VARCHAR, VARCHAR, VARCHAR, VARCHAR, BIGINT, BIGINT, BIGINT),
    /** Then the replacement. */
    REGEXP_REPLACE(Family.REGEX, VARCHAR, VARCHAR, VARCHAR, VARCHAR, VARCHAR),

    LN(Family.NUMBER, DOUBLE, DOUBLE),
    LOG10(Family.NUMBER, DOUBLE, DOUBLE),
    LOG(Family.NUMBER, DOUBLE, DOUBLE, DOUBLE),
    EXP(Family.NUMBER, DOUBLE, DOUBLE),
    CBRT(Family.NUMBER, DOUBLE, DOUBLE),
    SIGN(Family.NUMBER, DOUBLE, DOUBLE),
    TRUNC(Family.NUMBER, DOUBLE, DOUBLE, BIGINT),
    SIN(Family.NUMBER, DOUBLE, DOUBLE),
    COS(Family.NUMBER, DOUBLE, DOUBLE),
    TAN(Family.NUMBER, DOUBLE, DOUBLE),
    COT(Family.NUMBER, DOUBLE, DOUBLE),
    ASIN(Family.NUMBER, DOUBLE, DOUBLE),
    ACOS(Family.NUMBER, DOUBLE, DOUBLE),
    ATAN(Family.NUMBER, DOUBLE, DOUBLE),
    ATAN2(Family.NUMBER, DOUBLE, DOUBLE, DOUBLE),
    SINH(Family.NUMBER, DOUBLE, DOUBLE),
    COSH(Family.NUMBER, DOUBLE, DOUBLE),
    TANH(Family.NUMBER, DOUBLE, DOUBLE),
    BIT_AND(Family.NUMBER, BIGINT, BIGINT, BIGINT),
    BIT_OR(Family.NUMBER, BIGINT, BIGINT, BIGINT),
    BIT_XOR(Family.NUMBER, BIGINT, BIGINT, BIGINT),
    SHIFT_LEFT(Family.NUMBER, BIGINT, BIGINT, BIGINT),
    SHIFT_RIGHT(Family.NUMBER, BIGINT, BIGINT, BIGINT),

    /** The second argument of these two is a literal that names a {@link TimeField}. */
    DATE_PART(Family.CALENDAR, DOUBLE, TIMESTAMP, VARCHAR),
    DATE_TRUNC(Family.CALENDAR, TIMESTAMP, TIMESTAMP, VARCHAR),
    /** The time, the stride, and the origin. */
    DATE_BIN(Family.CALENDAR, TIMESTAMP, TIMESTAMP, BIGINT, TIMESTAMP),
    ADD_MONTHS(Family.CALENDAR, TIMESTAMP, TIMESTAMP, BIGINT),
    TO_TIMESTAMP(Family.CALENDAR, TIMESTAMP, DOUBLE),
    /** The second argument is the literal text of a {@link TimeFormat}. */
    TO_CHAR(Family.CALENDAR, VARCHAR, TIMESTAMP, VARCHAR),
    /** From an instant to what a zone's clocks show, and back. The second argument is {@link ZoneHistory#toText}. */
    TO_LOCAL(Family.CALENDAR, TIMESTAMP, TIMESTAMP, VARCHAR),
    FROM_LOCAL(Family.CALENDAR, TIMESTAMP, TIMESTAMP, VARCHAR),
    /** The time, the field and the zone. */
    TRUNC_IN_ZONE(Family.CALENDAR, TIMESTAMP, TIMESTAMP, VARCHAR, VARCHAR);

    public enum Family {
        EXTREME,
        TEXT,
        REGEX,
        NUMBER,
        CALENDAR
    }

    public final Family family;
    public final ColumnType result;
    public final List<ColumnType> parameters;

    Scalar(Family family, ColumnType result, ColumnType... parameters) {
        this.family = family;
        this.result = result;
        this.parameters = List.of(parameters);
    }

    /** Null if the expression is no such call. */
    public static @Nullable Scalar calledBy(Expr expr) {
        return expr instanceof Expr.Call call && call.operator() == Operator.FUNCTION ? of(call) : null;
    }

    public static Scalar of(Expr.Call call) {
        return valueOf(((Expr.TextLiteral) call.operands().get(0)).value());
    }

    public static List<Expr> argumentsOf(Expr.Call call) {
        return call.operands().subList(1, call.operands().size());
    }

    public Expr call(List<Expr> arguments) {
        List<Expr> operands = new ArrayList<>(arguments);
        operands.add(0, new Expr.TextLiteral(name()));
        ColumnType type = family == Family.EXTREME ? arguments.get(0).type() : result;
        return new Expr.Call(Operator.FUNCTION, List.copyOf(operands), type);
    }

    boolean isOfOneDouble() {
        return family == Family.NUMBER && parameters.size() == 1;
    }

    /** For a function of one DOUBLE. It need not be finite. StrictMath gives the same bits on every processor and JDK. */
    public double valueAt(double x) {
        return switch (this) {
            case LN -> StrictMath.log(x);
            case LOG10 -> StrictMath.log10(x);
            case EXP -> StrictMath.exp(x);
            case CBRT -> StrictMath.cbrt(x);
            case SIGN -> Math.signum(x);
            case SIN -> StrictMath.sin(x);
            case COS -> StrictMath.cos(x);
            case TAN -> StrictMath.tan(x);
            case COT -> 1 / StrictMath.tan(x);
            case ASIN -> StrictMath.asin(x);
            case ACOS -> StrictMath.acos(x);
            case ATAN -> StrictMath.atan(x);
            case SINH -> StrictMath.sinh(x);
            case COSH -> StrictMath.cosh(x);
            case TANH -> StrictMath.tanh(x);
            default -> throw new IllegalArgumentException(this + " is no function of one double");
        };
    }

    /** Whether some arguments have no value. The index relies on a no, so a function that is not listed says yes. */
    public boolean mayFault() {
        return switch (this) {
            case GREATEST, LEAST, LENGTH, OCTET_LENGTH, ASCII, STARTS_WITH, LEFT, RIGHT, REVERSE, TO_HEX -> false;
            case CBRT, SIGN, TRUNC, SIN, COS, ATAN, ATAN2, TANH, BIT_AND, BIT_OR, BIT_XOR -> false;
            default -> true;
        };
    }
}
