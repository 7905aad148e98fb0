package dev.millrace.engine.alarm.bounds;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Gives the range of a call from those of its arguments. Single values go to the evaluator, and a call that nothing here can bound may be anything. */
final class Calls {
    private static final int MOST_COMBINATIONS = 64;

    private final UnaryOperator<Expr> evaluator;
    private final Interval factor;
    private final boolean expectsFaults;

    /** See {@link Proof}. */
    Calls(UnaryOperator<Expr> evaluator, Interval factor, boolean expectsFaults) {
        this.evaluator = evaluator;
        this.factor = factor;
        this.expectsFaults = expectsFaults;
    }

    Range either(Range one, Range other) {
        return one.or(other, factor);
    }

    Range compare(Operator comparison, Range left, Range right) {
        boolean mayHold = false;
        boolean mayFail = false;
        for (int order = -1; order <= 1; order++) {
            if (mayBeIn(order, left, right)) {
                mayHold |= comparison.holdsFor(order);
                mayFail |= !comparison.holdsFor(order);
            }
        }
        return Range.truths(mayHold, mayFail, left.mayBeNull || right.mayBeNull);
    }

    /** For a call that gives NULL if any argument is, or for GREATEST or LEAST. */
    Range apply(Expr.Call call, List<Range> arguments) {
        Scalar scalar = Scalar.calledBy(call);
        if (scalar != null && scalar.family == Scalar.Family.EXTREME) {
            return arguments.stream()
                    .reduce((one, other) -> extreme(call, one, other))
                    .orElseThrow();
        }
        List<List<Span>> combinations = combinationsOf(arguments);
        if (combinations == null) {
            return Range.anyValue(call.type()).orNull();
        }
        Range all = Range.of(call.type(), List.of(), arguments.stream().anyMatch(argument -> argument.mayBeNull));
        for (List<Span> spans : combinations) {
            all = either(all, over(call, spans));
        }
        return scaled(call, arguments, all);
    }

    private boolean mayBeIn(int order, Range left, Range right) {
        boolean may = false;
        for (Span one : left.spans) {
            for (Span other : right.spans) {
                may |= one.mayBeIn(order, other);
            }
        }
        if (!may || (left.scaled == null && right.scaled == null)) {
            return may;
        }
        double degree = Math.max(left.asScaled().degree(), right.asScaled().degree());
        return Span.of(left.asScaled().at(degree, factor), ColumnType.DOUBLE)
                .mayBeIn(order, Span.of(right.asScaled().at(degree, factor), ColumnType.DOUBLE));
    }

    /** These pass over a NULL. */
    private Range extreme(Expr.Call call, Range one, Range other) {
        List<Span> spans = new ArrayList<>();
        for (Span left : one.spans) {
            other.spans.forEach(
                    right -> spans.add(Scalar.of(call) == Scalar.GREATEST ? left.greatest(right) : left.least(right)));
        }
        Range all = scaled(call, List.of(one, other), Range.of(call.type(), spans, false));
        all = one.mayBeNull ? either(all, other) : all;
        return other.mayBeNull ? either(all, one) : all;
    }

    private Range scaled(Expr.Call call, List<Range> arguments, Range result) {
        if (!result.isOfNumbers()
                || arguments.stream().allMatch(argument -> argument.scaled == null)
                || !arguments.stream().allMatch(argument -> argument.isOfNumbers() && argument.hasValues())) {
            return result;
        }
        Scaled form = Scaled.of(call, arguments.stream().map(Range::asScaled).toList(), factor);
        return form == null ? result : result.scaledAs(form, factor);
    }

    /** One span of each argument, in every way. Null if those are too many. */
    private static @Nullable List<List<Span>> combinationsOf(List<Range> arguments) {
        List<List<Span>> all = List.of(new ArrayList<>());
        for (Range argument : arguments) {
            if (all.size() * argument.spans.size() > MOST_COMBINATIONS) {
                return null;
            }
            List<List<Span>> longer = new ArrayList<>();
            for (List<Span> begun : all) {
                for (Span span : argument.spans) {
                    List<Span> next = argument.spans.size() == 1 ? begun : new ArrayList<>(begun);
                    next.add(span);
                    longer.add(next);
                }
            }
            all = longer;
        }
        return all;
    }

    private Range over(Expr.Call call, List<Span> arguments) {
        Span first = arguments.get(0);
        List<Span> rest = arguments.subList(1, arguments.size());
        boolean restStays = rest.stream().allMatch(span -> span.onlyValue() != null);
        Expr only = first.onlyValue();
        if (only != null && restStays) {
            return Range.of(evaluate(call, only, rest));
        }
        Range anything = Range.anyValue(call.type()).orNull();
        List<Expr> written = argumentsOf(call);
        if (!anything.isOfNumbers() || written.get(0).type() == ColumnType.VARCHAR) {
            return anything;
        }
        Interval numbers = first.numbers();
        Interval last = written.get(written.size() - 1).type() == ColumnType.VARCHAR
                ? Interval.ALL
                : arguments.get(arguments.size() - 1).numbers();
        Interval values = Arithmetic.valuesOf(call, numbers, last);
        if (values != null) {
            return Range.of(
                    call.type(),
                    List.of(Span.of(values, call.type())),
                    expectsFaults && Arithmetic.mayFault(call, numbers, last));
        }
        return restStays && Arithmetic.rises(call)
                ? betweenEnds(call, first.closed(written.get(0).type()), rest)
                : anything;
    }

    /** For a call that rises. An end at which it faults gives no bound. */
    private Range betweenEnds(Expr.Call call, Span first, List<Span> rest) {
        Expr low = evaluate(call, Objects.requireNonNull(first.low()), rest);
        Expr high = evaluate(call, Objects.requireNonNull(first.high()), rest);
        Span span =
                new Span(low instanceof Expr.NullLiteral ? null : low, high instanceof Expr.NullLiteral ? null : high);
        return Range.of(call.type(), List.of(span), expectsFaults && (span.low() == null || span.high() == null));
    }

    private Expr evaluate(Expr.Call call, Expr first, List<Span> rest) {
        List<Expr> operands =
                new ArrayList<>(call.operands().subList(0, call.operands().size() - rest.size() - 1));
        operands.add(first);
        rest.forEach(span -> operands.add(Objects.requireNonNull(span.onlyValue())));
        return evaluator.apply(new Expr.Call(call.operator(), operands, call.type()));
    }

    /** Its operands, but for the name of a function. */
    static List<Expr> argumentsOf(Expr.Call call) {
        return call.operator() == Operator.FUNCTION ? Scalar.argumentsOf(call) : call.operands();
    }
}
