package dev.millrace.engine.match;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Release 0.1.0 lost the later bounds of a filter that began with a bound on a quotient, remainder, root or number read from text, as
 * in {@code a / b BETWEEN 1 AND 2}. What it delivered must come out the same when its log is replayed.
 */
public final class LostBounds {
    /** TRUE for the rows that were accepted under that release's rules. It is past every column that a record row can have. */
    public static final Expr.Input IS_OLD = new Expr.Input(Limits.COLUMNS + 1, ColumnType.BOOLEAN);

    private LostBounds() {}

    /** The filter, with each bound that was lost passing every old row. */
    public static Expr asInOldRows(Expr filter) {
        List<Expr> conditions = new ArrayList<>(Filters.operandsOf(Operator.AND, filter));
        Expr subject = subjectOf(conditions.get(0));
        if (conditions.size() == 1 || subject == null || !mayNeedGuard(subject) || hadBetterRange(conditions)) {
            return filter;
        }
        for (int i = 1; i < conditions.size(); i++) {
            if (subject.equals(subjectOf(conditions.get(i)))) {
                conditions.set(i, Filters.connect(Operator.OR, List.of(IS_OLD, conditions.get(i))));
            }
        }
        return Filters.connect(Operator.AND, conditions);
    }

    /** It preferred a range with two ends, but without an equality it looked the first of those up if that was on a column. */
    private static boolean hadBetterRange(List<Expr> conditions) {
        Map<Expr, Set<Boolean>> ends = new LinkedHashMap<>();
        boolean hasEquality = false;
        for (Expr condition : conditions) {
            Expr subject = subjectOf(condition);
            if (subject != null && !mayNeedGuard(subject)) {
                ends.computeIfAbsent(subject, absent -> new HashSet<>())
                        .add(((Expr.Call) condition).operator().holdsFor(1));
            }
            hasEquality |= condition instanceof Expr.Call call
                    && (call.operator() == Operator.EQUAL
                            || call.operator() == Operator.IN
                            || call.operator() == Operator.LIKE)
                    && Literals.isLiteral(call.operands().get(1));
        }
        ends.values().removeIf(sides -> sides.size() < 2);
        return ends.size() > (hasEquality ? 0 : 1) || ends.keySet().stream().anyMatch(Expr.Call.class::isInstance);
    }

    /** Null unless the condition bounds a number by a constant that is held as the number is. */
    private static @Nullable Expr subjectOf(Expr condition) {
        if (!(condition instanceof Expr.Call call && call.operator().isComparison())
                || call.operator().holdsFor(1) == call.operator().holdsFor(-1)) {
            return null;
        }
        Expr subject = call.operands().get(0);
        Expr bound = call.operands().get(1);
        boolean fits = subject.type() == ColumnType.DOUBLE
                || (subject.type().heldAsLong() && bound.type().heldAsLong());
        return fits && !Exprs.hasLeaf(bound, Expr.Input.class::isInstance) ? subject : null;
    }

    private static boolean mayNeedGuard(Expr expr) {
        if (!(expr instanceof Expr.Call call)) {
            return false;
        }
        Expr last = call.operands().get(call.operands().size() - 1);
        boolean partial = switch (call.operator()) {
            case DIVIDE, REMAINDER -> !Literals.isLiteral(last);
            case CAST -> last.type() == ColumnType.VARCHAR;
            case SQRT -> true;
            default -> false;
        };
        for (Expr operand : call.operands()) {
            partial = partial || mayNeedGuard(operand);
        }
        return partial;
    }
}
