package dev.millrace.sql.plan;

import dev.millrace.records.Watermark;
import dev.millrace.sql.Statement;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Advice for whoever creates a query that is valid, but is unlikely to do what was meant. */
public final class Notices {
    private static final String EMPTY_WINDOWS =
            "a window with no records gives no row, so this test for a low COUNT never"
                    + " fires for a key that has gone silent; for that, use CREATE ALARM ... RAISE WHEN SILENT FOR ...";

    private static final String UNHEARD_KEYS = "this test for a low COUNT covers a key only from its first record;"
            + " for keys that may never report, use RAISE WHEN SILENT FOR ... EXPECTING";

    static final String UNPAIRED_WINDOWS =
            "the join pairs only windows that end together, so the others of the side with the shorter slide have no partner;"
                    + " to pair them all, give both sides one slide";

    private Notices() {}

    public static @Nullable String about(Statement.CreateQuery query) {
        if (query.plan() instanceof QueryPlan.Alarm alarm) {
            AlarmFit fit = AlarmFit.of(alarm, query.traitsRead());
            String misfit = fit == null ? null : fit.notice();
            return misfit != null ? misfit : about(alarm);
        }
        RowTraits read = query.traitsRead();
        if (read != null && read.skipsWindows()) {
            return UNPAIRED_WINDOWS;
        }
        // A count of a join's pairs is a rank or a number of partners, and not of a key's records.
        return query.derived() == null || query.derived().derivation().joins().isEmpty() ? about(query.plan()) : null;
    }

    public static @Nullable String about(QueryPlan plan) {
        if (!(plan.source() instanceof QueryPlan.Windowed windows)) {
            return null;
        }
        if (plan instanceof QueryPlan.Alarm alarm && alarm.rule().plain() instanceof AlarmRule.OnCondition rule) {
            boolean low = wantsNone(
                    rule.raise().condition(),
                    true,
                    input -> isCount(windows.outputs().get(input.index()), windows));
            Watermark watermark = windows.timing().watermark();
            boolean watchesFromStart = alarm.rule() instanceof AlarmRule.OnResults results
                    ? results.watchesFromStart()
                    : rule.keyCount() == 0 && (watermark == null || !watermark.followsData());
            return low && !watchesFromStart ? UNHEARD_KEYS : null;
        }
        return wantsNone(windows.having(), true, input -> isCount(input, windows)) ? EMPTY_WINDOWS : null;
    }

    /** Whether the condition needs a comparison of a count with a constant to come out as it would for a count of 0. */
    private static boolean wantsNone(Expr condition, boolean wanted, Predicate<Expr.Input> isCount) {
        if (!(condition instanceof Expr.Call call)) {
            return false;
        }
        List<Expr> operands = call.operands();
        if (call.operator() == Operator.AND || call.operator() == Operator.OR || call.operator() == Operator.NOT) {
            boolean operandWanted = wanted != (call.operator() == Operator.NOT);
            boolean found = false;
            for (Expr operand : operands) {
                found |= wantsNone(operand, operandWanted, isCount);
            }
            // COUNT(*) BETWEEN 3 AND 9 rules out an empty window itself.
            boolean needsAll = call.operator() == (wanted ? Operator.AND : Operator.OR);
            return found && !(needsAll && operands.stream().anyMatch(operand -> isForNone(operand, !wanted, isCount)));
        }
        return isForNone(call, wanted, isCount);
    }

    private static boolean isForNone(Expr condition, boolean outcome, Predicate<Expr.Input> isCount) {
        if (!(condition instanceof Expr.Call call
                && call.operator().isComparison()
                && call.operands().get(0) instanceof Expr.Input input
                && isCount.test(input))) {
            return false;
        }
        Expr bound = call.operands().get(1);
        if (bound instanceof Expr.LongLiteral literal) {
            return call.operator().holdsFor(Long.compare(0, literal.value())) == outcome;
        }
        return bound instanceof Expr.DoubleLiteral literal
                && call.operator().holdsFor(Double.compare(0, literal.value())) == outcome;
    }

    private static boolean isCount(Expr ofGroupRow, QueryPlan.Windowed windows) {
        Aggregate aggregate = windows.aggregateIn(ofGroupRow);
        return aggregate != null && aggregate.kind().isCount();
    }
}
