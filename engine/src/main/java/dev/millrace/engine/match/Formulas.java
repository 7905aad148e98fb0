package dev.millrace.engine.match;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Set;

/**
 * Writes conditions over dimensions, for {@link Intervals} to judge. An expression is a header, and then its operands or its own
 * words. The header has the length in words (high half), the type, the operator and the form.
 */
final class Formulas {
    enum Form {
        /** Then a double's bits. */
        CONSTANT,
        NULL,
        /** Then its id. */
        DIMENSION,
        /** Then a {@link Box} of one constraint. */
        MEMBER,
        /** Any value or NULL. */
        UNKNOWN,
        /** The same. Then the dimensions whose faults are the only ones that it can meet. */
        OPAQUE,
        /** The same, with any faults. */
        FALLIBLE,
        /** Then the operand. It is never negative, which a product of two intervals cannot know. */
        SQUARE,
        /** Then an expression, and a constant that it is within. It meets faults in the same rows, but not as many. */
        NEAR,
        CALL,
        /** A {@link Scalar}, which is in the header too. Then its arguments. */
        FUNCTION
    }

    private static final Form[] FORMS = Form.values();
    private static final Operator[] OPERATORS = Operator.values();
    private static final Scalar[] FUNCTIONS = Scalar.values();
    private static final ColumnType[] TYPES = ColumnType.values();
    private static final long DAY_MS = 86_400_000;
    private static final Expr TWO = new Expr.DoubleLiteral(2);

    private final Dimensions dimensions;
    private final Implications implications;
    private final Budget budget;

    Formulas(Dimensions dimensions, Implications implications, Budget budget) {
        this.budget = budget;
        this.dimensions = dimensions;
        this.implications = implications;
    }

    static Form form(long header) {
        return FORMS[(int) header & 0xFF];
    }

    static Operator operator(long header) {
        return OPERATORS[(int) header >>> 8 & 0xFF];
    }

    static Scalar function(long header) {
        return FUNCTIONS[(int) header >>> 24];
    }

    static ColumnType type(long header) {
        return TYPES[(int) header >>> 16 & 0xFF];
    }

    static int next(long[] formula, int at) {
        return at + (int) (formula[at] >>> Integer.SIZE);
    }

    /** NaN if the expression is no constant. */
    static double constantAt(long[] formula, int at) {
        return form(formula[at]) == Form.CONSTANT ? Double.longBitsToDouble(formula[at + 1]) : Double.NaN;
    }

    /** Each once. */
    static int[] dimensionsOf(long[] formula) {
        IntLinkedOpenHashSet read = new IntLinkedOpenHashSet(4);
        for (int at = 0; at < formula.length; at = nextHeader(formula, at)) {
            if (dimensionAt(formula, at) >= 0) {
                read.add(dimensionAt(formula, at));
            }
        }
        return read.toIntArray();
    }

    static boolean reads(long[] formula, int dimension) {
        for (int at = 0; at < formula.length; at = nextHeader(formula, at)) {
            if (dimensionAt(formula, at) == dimension) {
                return true;
            }
        }
        return false;
    }

    /** Whether {@link Intervals} can bound it by its operands. */
    static boolean seesInto(Expr expr) {
        if (!(expr instanceof Expr.Call call)) {
            return true;
        }
        Scalar function = Scalar.calledBy(call);
        if (function != null) {
            return IntervalFunctions.bounds(function)
                    || (function.family == Scalar.Family.EXTREME && call.type() != ColumnType.VARCHAR);
        }
        boolean hasText = call.type() == ColumnType.VARCHAR;
        for (int at = 0; !hasText && at < call.operands().size(); at++) {
            hasText = call.operands().get(at).type() == ColumnType.VARCHAR;
        }
        return !hasText || call.operator() == Operator.IS_NULL;
    }

    /** Whether a small range of its operands gives a small range of values. */
    static boolean isSmooth(Expr.Call call) {
        Scalar function = Scalar.calledBy(call);
        return seesInto(call)
                && call.operator() != Operator.REMAINDER
                && function != Scalar.BIT_AND
                && function != Scalar.BIT_XOR;
    }

    /** @param hasOtherWay whether it is part of a condition that the index has {@linkplain Implications#hasWayTo a way to} */
    void write(Expr expr, boolean hasOtherWay, LongArrayList out) {
        int at = out.size();
        out.add(0);
        Form form =
                writeBody(expr, hasOtherWay || (expr.type() == ColumnType.BOOLEAN && implications.hasWayTo(expr)), out);
        Operator operator = expr instanceof Expr.Call call ? call.operator() : Operator.AND;
        long function = form == Form.FUNCTION ? code(Scalar.of((Expr.Call) expr)) << 24 : 0;
        out.set(at, header(out.size() - at, expr.type(), operator, form) | function);
    }

    /**
     * Writes a condition of whose value nothing need be known.
     *
     * @param placesFaults whether it should be known in which rows it may fault
     */
    void writeCheck(Expr check, boolean placesFaults, LongArrayList out) {
        int at = out.size();
        out.add(0);
        Form form = !Filters.mayFault(check)
                ? Form.UNKNOWN
                : placesFaults ? writeOpaque((Expr.Call) check, out) : Form.FALLIBLE;
        out.set(at, header(out.size() - at, ColumnType.BOOLEAN, Operator.AND, form));
        if (form == Form.FALLIBLE && placesFaults) {
            out.size(at);
            write(check, false, out);
        }
    }

    /** Writes a condition of which nothing is known. */
    static void writeUnknown(LongArrayList out) {
        out.add(header(1, ColumnType.BOOLEAN, Operator.OR, Form.UNKNOWN));
    }

    /** Writes a condition that is TRUE for some keys, and of which nothing is known for others. */
    static void writeSureWithin(Dimension dimension, long[] keys, LongArrayList out) {
        int memberWords = 2 + keys.length;
        out.add(header(memberWords + 2, ColumnType.BOOLEAN, Operator.OR, Form.CALL));
        out.add(header(memberWords, ColumnType.BOOLEAN, Operator.OR, Form.MEMBER));
        Box.append(dimension.id, keys, out);
        writeUnknown(out);
    }

    private static long header(int words, ColumnType type, Operator operator, Form form) {
        return (long) words << Integer.SIZE | code(type) << 16 | code(operator) << 8 | code(form);
    }

    private Form writeBody(Expr expr, boolean hasOtherWay, LongArrayList out) {
        if (expr instanceof Expr.NullLiteral) {
            return Form.NULL;
        } else if (expr instanceof Expr.LongLiteral integer) {
            out.add(Double.doubleToRawLongBits((double) integer.value()));
            return Form.CONSTANT;
        } else if (expr instanceof Expr.DoubleLiteral real) {
            out.add(Double.doubleToRawLongBits(real.value()));
            return Form.CONSTANT;
        } else if (expr instanceof Expr.Call && !budget.tryToRead(expr)) {
            return Filters.mayFault(expr) ? Form.FALLIBLE : Form.UNKNOWN;
        }
        Membership membership = expr.type() == ColumnType.BOOLEAN ? Membership.of(expr, hasOtherWay, dimensions) : null;
        if (membership != null && membership.keys().length > 0 && !asksAboutNull(expr)) {
            Box.append(membership.dimension().id, membership.keys(), out);
            return Form.MEMBER;
        }
        Dimension dimension = dimensions.acquire(expr, Dimensions.Use.OPERAND.unless(hasOtherWay && !seesInto(expr)));
        if (dimension != null) {
            out.add(dimension.id);
            return Form.DIMENSION;
        }
        Cosines cosines = Cosines.of(expr);
        if (cosines != null) {
            write(cosines.respelt(), hasOtherWay, out);
            write(new Expr.DoubleLiteral(cosines.slack()), hasOtherWay, out);
            return Form.NEAR;
        } else if (Scalar.calledBy(expr) == Scalar.DATE_TRUNC) {
            return writeTruncation(Scalar.argumentsOf((Expr.Call) expr), hasOtherWay, out);
        } else if (!(expr instanceof Expr.Call call && seesInto(call))) {
            return Filters.mayFault(expr) ? writeOpaque((Expr.Call) expr, out) : Form.UNKNOWN;
        } else if (isSquare(call)) {
            write(call.operands().get(0), hasOtherWay, out);
            return Form.SQUARE;
        } else {
            boolean isFunction = call.operator() == Operator.FUNCTION;
            for (Expr operand : isFunction ? Scalar.argumentsOf(call) : call.operands()) {
                write(operand, hasOtherWay, out);
            }
            return isFunction ? Form.FUNCTION : Form.CALL;
        }
    }

    /** The unit is written as the longest that it can be. */
    private Form writeTruncation(List<Expr> arguments, boolean hasOtherWay, LongArrayList out) {
        write(arguments.get(0), hasOtherWay, out);
        long longestMs = switch (arguments.get(1) instanceof Expr.TextLiteral unit ? unit.value() : "") {
            case "SECOND" -> 1000;
            case "MINUTE" -> 60_000;
            case "HOUR" -> 3_600_000;
            case "DAY" -> DAY_MS;
            case "WEEK" -> 7 * DAY_MS;
            case "MONTH" -> 31 * DAY_MS;
            default -> 1000 * 366 * DAY_MS;
        };
        write(new Expr.LongLiteral(longestMs, ColumnType.BIGINT), hasOtherWay, out);
        return Form.FUNCTION;
    }

    private Form writeOpaque(Expr.Call call, LongArrayList out) {
        Set<Dimension> hazards = Hazards.of(call, dimensions, budget);
        if (hazards == null) {
            return Form.FALLIBLE;
        }
        for (Dimension hazard : hazards) {
            out.add(header(2, hazard.type, Operator.AND, Form.DIMENSION));
            out.add(hazard.id);
        }
        return Form.OPAQUE;
    }

    /** Such a condition is not NULL where its dimension is, as a member is taken to be. */
    private static boolean asksAboutNull(Expr condition) {
        return condition instanceof Expr.Call call
                && (call.operator() == Operator.IS_NULL
                        || (call.operator() == Operator.NOT
                                && asksAboutNull(call.operands().get(0))));
    }

    /** StrictMath's POWER(x, 2) is exactly x * x. */
    private static boolean isSquare(Expr.Call call) {
        List<Expr> operands = call.operands();
        return (call.operator() == Operator.MULTIPLY && operands.get(0).equals(operands.get(1)))
                || (call.operator() == Operator.POWER && operands.get(1).equals(TWO));
    }

    private static int nextHeader(long[] formula, int at) {
        return switch (form(formula[at])) {
            case CALL, FUNCTION, SQUARE, OPAQUE, NEAR -> at + 1;
            default -> next(formula, at);
        };
    }

    private static int dimensionAt(long[] formula, int at) {
        Form form = form(formula[at]);
        return form == Form.DIMENSION
                ? (int) formula[at + 1]
                : form == Form.MEMBER ? Box.dimension(formula, at + 1) : -1;
    }

    @SuppressWarnings("EnumOrdinal") // A formula never leaves this process.
    private static int code(Enum<?> constant) {
        return constant.ordinal();
    }
}
