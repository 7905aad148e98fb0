package dev.millrace.engine.match;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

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
        /** The same, with any faults. */
        FALLIBLE,
        /** Then the operand. It is never negative, which a product of two intervals cannot know. */
        SQUARE,
        CALL
    }

    private static final Form[] FORMS = Form.values();
    private static final Operator[] OPERATORS = Operator.values();
    private static final ColumnType[] TYPES = ColumnType.values();
    private static final Expr TWO = new Expr.DoubleLiteral(2);

    private final Dimensions dimensions;

    Formulas(Dimensions dimensions) {
        this.dimensions = dimensions;
    }

    static Form form(long header) {
        return FORMS[(int) header & 0xFF];
    }

    static Operator operator(long header) {
        return OPERATORS[(int) header >>> 8 & 0xFF];
    }

    static ColumnType type(long header) {
        return TYPES[(int) header >>> 16];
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

    void write(Expr expr, LongArrayList out) {
        int at = out.size();
        out.add(0);
        Form form = writeBody(expr, out);
        Operator operator = expr instanceof Expr.Call call ? call.operator() : Operator.AND;
        out.set(at, header(out.size() - at, expr.type(), operator, form));
    }

    /** Writes a condition that is TRUE for some keys, and of which nothing is known for others. */
    static void writeSureWithin(Dimension dimension, long[] keys, LongArrayList out) {
        int memberWords = 2 + keys.length;
        out.add(header(memberWords + 2, ColumnType.BOOLEAN, Operator.OR, Form.CALL));
        out.add(header(memberWords, ColumnType.BOOLEAN, Operator.OR, Form.MEMBER));
        Box.append(dimension.id, keys, out);
        out.add(header(1, ColumnType.BOOLEAN, Operator.OR, Form.UNKNOWN));
    }

    private static long header(int words, ColumnType type, Operator operator, Form form) {
        return (long) words << Integer.SIZE | code(type) << 16 | code(operator) << 8 | code(form);
    }

    private Form writeBody(Expr expr, LongArrayList out) {
        if (expr instanceof Expr.NullLiteral) {
            return Form.NULL;
        } else if (expr instanceof Expr.LongLiteral integer) {
            out.add(Double.doubleToRawLongBits((double) integer.value()));
            return Form.CONSTANT;
        } else if (expr instanceof Expr.DoubleLiteral real) {
            out.add(Double.doubleToRawLongBits(real.value()));
            return Form.CONSTANT;
        }
        Membership membership = expr.type() == ColumnType.BOOLEAN ? Membership.of(expr, dimensions) : null;
        if (membership != null && membership.keys().length > 0 && !asksAboutNull(expr)) {
            Box.append(membership.dimension().id, membership.keys(), out);
            return Form.MEMBER;
        }
        Dimension dimension = dimensions.acquire(expr, Dimensions.Use.OPERAND);
        if (dimension != null) {
            out.add(dimension.id);
            return Form.DIMENSION;
        } else if (!(expr instanceof Expr.Call call && isNumeric(call))) {
            return Filters.mayFault(expr) ? Form.FALLIBLE : Form.UNKNOWN;
        } else if (isSquare(call)) {
            write(call.operands().get(0), out);
            return Form.SQUARE;
        } else {
            for (Expr operand : call.operands()) {
                write(operand, out);
            }
            return Form.CALL;
        }
    }

    /** Such a condition is not NULL where its dimension is, as a member is taken to be. */
    private static boolean asksAboutNull(Expr condition) {
        return condition instanceof Expr.Call call
                && (call.operator() == Operator.IS_NULL
                        || (call.operator() == Operator.NOT
                                && asksAboutNull(call.operands().get(0))));
    }

    private static boolean isNumeric(Expr.Call call) {
        return call.operator() == Operator.IS_NULL
                || (call.type() != ColumnType.VARCHAR
                        && call.operands().stream().noneMatch(operand -> operand.type() == ColumnType.VARCHAR));
    }

    /** StrictMath's POWER(x, 2) is exactly x * x. */
    private static boolean isSquare(Expr.Call call) {
        List<Expr> operands = call.operands();
        return (call.operator() == Operator.MULTIPLY && operands.get(0).equals(operands.get(1)))
                || (call.operator() == Operator.POWER && operands.get(1).equals(TWO));
    }

    private static int nextHeader(long[] formula, int at) {
        Form form = form(formula[at]);
        return form == Form.CALL || form == Form.SQUARE ? at + 1 : next(formula, at);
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
