package dev.millrace.engine.alarm.bounds;

import static dev.millrace.sql.plan.Literals.FALSE;
import static dev.millrace.sql.plan.Literals.TRUE;

import dev.millrace.engine.expression.Effort;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** One attempt to show that a condition is TRUE whatever values its columns take within their ranges. */
public final class Proof {
    /** A number, and its comparisons with constants that could go either way. */
    private record Subject(Range range, Set<Expr.Call> tests) {}

    /** Past this many it gives up. */
    private static final int MOST_PASSES = 64;

    private static final long STEP_WORK = 30;

    private final Function<Expr.Input, Range> columns;
    private final Calls calls;
    private final Effort effort;
    private final Map<Expr, Range> narrowed = new HashMap<>();
    private Map<Expr, Subject> subjects = new LinkedHashMap<>();
    private int passes;

    /**
     * Begins one.
     *
     * @param factor that of the columns which are {@linkplain Range#multiples multiples}
     * @param expectsFaults whether a column may take a value for which a function has none, and so gives NULL
     * @param evaluator gives the value of a call of literals, as a literal
     */
    public Proof(
            Function<Expr.Input, Range> columns,
            Interval factor,
            boolean expectsFaults,
            UnaryOperator<Expr> evaluator,
            Effort effort) {
        this.columns = columns;
        this.effort = effort;
        calls = new Calls(evaluator, factor, expectsFaults);
    }

    /** Comparisons of one number are not independent, so where they leave it open, that is tried in each stretch between their constants. */
    public boolean shows(Expr condition) {
        if (++passes > MOST_PASSES) {
            return false;
        }
        subjects = new LinkedHashMap<>();
        Range truths = rangeOf(condition);
        if (truths.isOnly(TRUE) || !truths.mayBe(TRUE)) {
            return truths.isOnly(TRUE);
        }
        for (Map.Entry<Expr, Subject> subject : subjects.entrySet()) {
            if (subject.getValue().tests.size() > 1 && !narrowed.containsKey(subject.getKey())) {
                boolean holds = stretchesOf(subject.getValue()).stream().allMatch(stretch -> {
                    narrowed.put(subject.getKey(), stretch);
                    return shows(condition);
                });
                narrowed.remove(subject.getKey());
                return holds;
            }
        }
        return false;
    }

    private static List<Range> stretchesOf(Subject subject) {
        List<Expr> cuts = subject.tests.stream()
                .map(test -> test.operands().get(1))
                .distinct()
                .sorted(Span::compare)
                .toList();
        Range values = subject.range.withoutNull();
        List<Range> stretches = new ArrayList<>();
        Range rest = values;
        for (Expr cut : cuts) {
            stretches.add(rest.within(new Span(null, beside(cut, -1))));
            stretches.add(values.within(Span.of(cut)));
            rest = values.within(new Span(beside(cut, 1), null));
        }
        stretches.add(rest);
        stretches.removeIf(stretch -> !stretch.hasValues());
        if (subject.range.mayBeNull) {
            stretches.add(Range.of(new Expr.NullLiteral(values.type)));
        }
        return stretches;
    }

    /** The next number up or down, or this one if there is none. */
    private static Expr beside(Expr number, int step) {
        if (number instanceof Expr.LongLiteral whole) {
            boolean isLast = whole.value() == (step < 0 ? Long.MIN_VALUE : Long.MAX_VALUE);
            return isLast ? number : new Expr.LongLiteral(whole.value() + step, whole.type());
        }
        return new Expr.DoubleLiteral(Math.nextAfter(Span.numberOf(number), step * Double.MAX_VALUE));
    }

    private Range rangeOf(Expr expr) {
        effort.spend(STEP_WORK);
        if (!(expr instanceof Expr.Call call)) {
            return expr instanceof Expr.Input column ? columns.apply(column) : Range.of(expr);
        }
        List<Expr> operands = call.operands();
        return switch (call.operator()) {
            case AND -> connect(operands, FALSE, TRUE);
            case OR -> connect(operands, TRUE, FALSE);
            case NOT -> not(rangeOf(operands.get(0)));
            case IS_NULL -> isNull(rangeOf(operands.get(0)));
            case IN -> isAmong(rangeOf(operands.get(0)), operands.subList(1, operands.size()));
            case CASE -> choose(call);
            case COALESCE -> coalesce(call);
            case NULLIF -> nullIf(rangeOf(operands.get(0)), rangeOf(operands.get(1)));
            default -> call.operator().isComparison() ? compare(call) : apply(call);
        };
    }

    private Range apply(Expr.Call call) {
        List<Range> arguments = new ArrayList<>();
        for (Expr argument : Calls.argumentsOf(call)) {
            arguments.add(rangeOf(argument));
        }
        return calls.apply(call, arguments);
    }

    private Range connect(List<Expr> parts, Expr decisive, Expr neutral) {
        boolean mayDecide = false;
        boolean mayAllBeNeutral = true;
        boolean mayBeNull = false;
        for (Expr part : parts) {
            Range truths = rangeOf(part);
            if (truths.isOnly(decisive)) {
                return truths;
            }
            mayDecide |= truths.mayBe(decisive);
            mayAllBeNeutral &= truths.mayBe(neutral);
            mayBeNull |= truths.mayBeNull;
        }
        return decisive.equals(TRUE)
                ? Range.truths(mayDecide, mayAllBeNeutral, mayBeNull)
                : Range.truths(mayAllBeNeutral, mayDecide, mayBeNull);
    }

    private static Range not(Range truths) {
        return Range.truths(truths.mayBe(FALSE), truths.mayBe(TRUE), truths.mayBeNull);
    }

    private static Range isNull(Range range) {
        return Range.truths(range.mayBeNull, range.hasValues(), false);
    }

    private Range isAmong(Range range, List<Expr> literals) {
        effort.spend((long) literals.size() * range.spans.size());
        boolean mayBeOther = range.spans.stream()
                .anyMatch(span -> span.onlyValue() == null
                        || literals.stream().noneMatch(each -> span.mayBeIn(0, Span.of(each))));
        return Range.truths(literals.stream().anyMatch(range::mayBe), mayBeOther, range.mayBeNull);
    }

    private Range choose(Expr.Call call) {
        List<Expr> operands = call.operands();
        Range reached = Range.of(call.type(), List.of(), false);
        for (int next = 0; next < operands.size() - 1; next += 2) {
            Range truths = rangeOf(operands.get(next));
            if (truths.mayBe(TRUE)) {
                reached = calls.either(reached, rangeOf(operands.get(next + 1)));
            }
            if (truths.isOnly(TRUE)) {
                return reached;
            }
        }
        return calls.either(reached, rangeOf(operands.get(operands.size() - 1)));
    }

    private Range coalesce(Expr.Call call) {
        Range reached = Range.of(call.type(), List.of(), false);
        for (Expr operand : call.operands()) {
            Range own = rangeOf(operand);
            reached = calls.either(reached, own.withoutNull());
            if (!own.mayBeNull) {
                return reached;
            }
        }
        return reached.orNull();
    }

    private Range nullIf(Range value, Range other) {
        Range areEqual = calls.compare(Operator.EQUAL, value, other);
        if (areEqual.isOnly(TRUE)) {
            return Range.of(new Expr.NullLiteral(value.type));
        }
        return areEqual.mayBe(TRUE) ? value.orNull() : value;
    }

    private Range compare(Expr.Call call) {
        Expr left = call.operands().get(0);
        Expr right = call.operands().get(1);
        Range known = narrowed.isEmpty() ? null : narrowed.get(left);
        Range subject = known != null ? known : rangeOf(left);
        Range truths = calls.compare(call.operator(), subject, rangeOf(right));
        boolean isConstant =
                left.type().heldAsLong() ? right instanceof Expr.LongLiteral : right instanceof Expr.DoubleLiteral;
        if (isConstant && subject.isOfNumbers() && truths.spans.size() > 1) {
            subjects.computeIfAbsent(left, unused -> new Subject(subject, new LinkedHashSet<>()))
                    .tests
                    .add(call);
        }
        return truths;
    }
}
