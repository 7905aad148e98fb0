package dev.millrace.engine.match;

import dev.millrace.engine.expression.SafeLengths;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Scalar;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells the rows in which an expression may fault without evaluating it: they have a long text, or a time far from today. */
final class Hazards {
    private static final long FIRST_SAFE_TIME =
            Instant.parse("1971-01-01T00:00:00Z").toEpochMilli();
    private static final long LAST_SAFE_TIME =
            Instant.parse("9000-01-01T00:00:00Z").toEpochMilli();

    private final Dimensions dimensions;
    private final Budget budget;
    private final Set<Dimension> found = new LinkedHashSet<>();

    private Hazards(Dimensions dimensions, Budget budget) {
        this.budget = budget;
        this.dimensions = dimensions;
    }

    /** Dimensions such that the call cannot fault in a row where none of them does, or null if none such are found. */
    static @Nullable Set<Dimension> of(Expr.Call call, Dimensions dimensions, Budget budget) {
        Hazards hazards = new Hazards(dimensions, budget);
        return hazards.addFor(call) ? hazards.found : null;
    }

    private boolean addFor(Expr.Call call) {
        if (!budget.tryToRead(call)) {
            return false;
        }
        Scalar function = Scalar.calledBy(call);
        if (function == Scalar.DATE_PART
                || function == Scalar.DATE_TRUNC
                || function == Scalar.TO_CHAR
                || function == Scalar.TO_LOCAL) {
            return addForCalendar(call);
        }
        int safeLength = Filters.mayFaultItself(call) ? SafeLengths.of(call) : SafeLengths.ANY;
        boolean isKnown = safeLength != SafeLengths.NONE;
        for (int at = 0; isKnown && at < call.operands().size(); at++) {
            Expr operand = call.operands().get(at);
            if (safeLength != SafeLengths.ANY && SafeLengths.mayBeLong(operand)) {
                isKnown = add(dimensions.acquireFence(operand, 0, safeLength));
            } else if (Filters.mayFault(operand) && !addFor((Expr.Call) operand)) {
                isKnown = !Formulas.seesInto(operand) && add(dimensions.acquire(operand, Dimensions.Use.BOUNDED));
            }
        }
        return isKnown;
    }

    /** A local time is within a day of its instant. */
    private boolean addForCalendar(Expr.Call call) {
        Expr time = Scalar.argumentsOf(call).get(0);
        if (Scalar.calledBy(time) == Scalar.TO_LOCAL) {
            time = Scalar.argumentsOf((Expr.Call) time).get(0);
        }
        return add(dimensions.acquireFence(time, FIRST_SAFE_TIME, LAST_SAFE_TIME));
    }

    private boolean add(@Nullable Dimension hazard) {
        if (hazard != null) {
            found.add(hazard);
        }
        return hazard != null;
    }
}
