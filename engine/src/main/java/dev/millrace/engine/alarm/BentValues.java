package dev.millrace.engine.alarm;

import static dev.millrace.engine.alarm.Trends.numberOf;
import static dev.millrace.sql.plan.Literals.FALSE;
import static dev.millrace.sql.plan.Literals.TRUE;

import dev.millrace.engine.expression.Effort;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values that a condition and its parts take on the way from a window's values to the furthest that a gap could have bent them. Only {@link EarlierTrials} need it.
 *
 * <p>Most expressions are <em>steady</em>: they go straight from their value at one end to that at the other. Those are never taken apart, so a
 * ratio of a sum and a count stays what it is. An expression that turns, or chooses between branches, has a set of spans, and so has all above it.
 * Values are literals, and only the evaluator works them out.
 */
final class BentValues {
    /** Either a steady expression, or else spans. */
    private record Values(@Nullable Expr steady, Collection<Span> spans) {}

    /** All numbers from one literal through another, or one value of any type. */
    private record Span(Expr low, Expr high) {
        Span(Expr value) {
            this(value, value);
        }

        boolean isPoint() {
            return low.equals(high);
        }

        boolean holdsInside(Expr value) {
            return !isPoint() && compare(low, value) < 0 && compare(value, high) < 0;
        }
    }

    /** An expression's spans, and the constants that it has been compared with, once for each comparison. */
    private record Compared(Collection<Span> spans, List<Expr> bounds) {}

    private static final Expr UNKNOWN = new Expr.NullLiteral(ColumnType.BOOLEAN);

    /** Past these the rest is not looked at, and so may hold any value. */
    private static final int MOST_PASSES = 64;

    private static final int MOST_COMBINATIONS = 64;
    private static final long STEP_WORK = 30;

    private final UnaryOperator<Expr> asItIs;
    private final UnaryOperator<Expr> whenBent;

    /** Null before the seventh edition, which takes all that it does not know to turn, or does not look at, to go one way. */
    private final @Nullable Trends trends;

    private final Effort effort;
    private final Map<Expr, Collection<Span>> ends = new HashMap<>();
    private final Map<Expr, Expr> pinned = new HashMap<>();
    private Map<Expr, Compared> compared = new LinkedHashMap<>();
    private int passes;
    private boolean leftSomeOut;

    /** The operators give an expression's value at each end. */
    BentValues(UnaryOperator<Expr> asItIs, UnaryOperator<Expr> whenBent, @Nullable Trends trends, Effort effort) {
        this.trends = trends;
        this.asItIs = asItIs;
        this.whenBent = whenBent;
        this.effort = effort;
    }

    /** For a condition that is TRUE as it is. */
    boolean staysTrue(Expr condition) {
        return whenBent.apply(condition).equals(TRUE) && isTrueBetween(condition) && (trends == null || !leftSomeOut);
    }

    /** Comparisons of one thing are not independent, so that is tried at a value in each stretch between their bounds. */
    private boolean isTrueBetween(Expr condition) {
        compared = new LinkedHashMap<>();
        leftSomeOut |= ++passes > MOST_PASSES;
        if (passes > MOST_PASSES || truthsOf(condition).equals(Set.of(TRUE))) {
            return true;
        }
        for (Map.Entry<Expr, Compared> subject : compared.entrySet()) {
            if (subject.getValue().bounds.size() > 1) {
                boolean stays = samplesOf(subject.getValue()).stream().allMatch(value -> {
                    pinned.put(subject.getKey(), value);
                    return isTrueBetween(condition);
                });
                pinned.remove(subject.getKey());
                return stays;
            }
        }
        return false;
    }

    private static List<Expr> samplesOf(Compared subject) {
        List<Expr> samples = new ArrayList<>();
        for (Span span : subject.spans) {
            samples.add(span.low);
            if (!span.isPoint()) {
                Set<Expr> cuts = new TreeSet<>(BentValues::compare);
                subject.bounds.stream().filter(span::holdsInside).forEach(cuts::add);
                cuts.add(span.high);
                for (Expr cut : cuts) {
                    double middle = numberOf(samples.get(samples.size() - 1)) / 2 + numberOf(cut) / 2;
                    samples.addAll(List.of(literalOf(middle, span.low.type()), cut));
                }
            }
        }
        return samples;
    }

    private Values valuesOf(Expr expr) {
        effort.spend(STEP_WORK);
        if (!(expr instanceof Expr.Call call)) {
            return steady(expr);
        }
        List<Expr> operands = call.operands();
        Expr first = operands.get(0);
        List<Expr> rest = operands.subList(1, operands.size());
        return switch (call.operator()) {
            case AND -> join(operands, FALSE, TRUE);
            case OR -> join(operands, TRUE, FALSE);
            case IN -> join(rest.stream().map(each -> equal(first, each)).toList(), TRUE, FALSE);
            case CASE -> choose(operands);
            case COALESCE -> coalesce(operands);
            case NULLIF -> choose(List.of(equal(first, rest.get(0)), new Expr.NullLiteral(call.type()), first));
            default ->
                call.operator().isComparison() && isNumeric(first.type())
                        ? comparison(call)
                        : apply(call, operands.stream().map(this::valuesOf).toList());
        };
    }

    private Values join(List<Expr> parts, Expr decisive, Expr neutral) {
        Set<Expr> truths = new LinkedHashSet<>(List.of(neutral));
        for (int next = 0; next < parts.size() && !truths.equals(Set.of(decisive)); next++) {
            Set<Expr> before = truths;
            truths = new LinkedHashSet<>();
            for (Expr own : truthsOf(parts.get(next))) {
                for (Expr other : before) {
                    truths.add(own.equals(neutral) || other.equals(decisive) ? other : own);
                }
            }
        }
        return among(truths.stream().map(Span::new).toList());
    }

    private Values choose(List<Expr> operands) {
        List<Values> reached = new ArrayList<>();
        for (int next = 0; next < operands.size() - 1; next += 2) {
            Set<Expr> truths = truthsOf(operands.get(next));
            if (truths.contains(TRUE)) {
                reached.add(valuesOf(operands.get(next + 1)));
                if (truths.size() == 1) {
                    return anyOf(reached);
                }
            }
        }
        reached.add(valuesOf(operands.get(operands.size() - 1)));
        return anyOf(reached);
    }

    private Values coalesce(List<Expr> operands) {
        List<Values> reached = new ArrayList<>();
        for (Expr operand : operands.subList(0, operands.size() - 1)) {
            Values own = valuesOf(operand);
            List<Span> known =
                    spansOf(own).stream().filter(span -> !isNull(span.low)).toList();
            if (known.size() == spansOf(own).size()) {
                reached.add(own);
                return anyOf(reached);
            } else if (!known.isEmpty()) {
                reached.add(among(known));
            }
        }
        reached.add(valuesOf(operands.get(operands.size() - 1)));
        return anyOf(reached);
    }

    private Values comparison(Expr.Call call) {
        Expr subject = call.operands().get(0);
        Values left = valuesOf(subject);
        Values right = valuesOf(call.operands().get(1));
        Expr bound = constantOf(right);
        if (constantOf(left) == null && bound != null && !isNull(bound)) {
            if (pinned.containsKey(subject)) {
                left = steady(pinned.get(subject));
            } else {
                Collection<Span> spans = spansOf(left);
                compared.computeIfAbsent(subject, unused -> new Compared(spans, new ArrayList<>()))
                        .bounds
                        .add(bound);
            }
        }
        List<Span> truths = new ArrayList<>();
        if (bound == null
                && left.steady != null
                && right.steady != null
                && (trends == null || trends.crossAtMostOnce(left.steady, right.steady))) {
            addTruths(
                    call.operator(),
                    orderOf(left.steady, right.steady, asItIs),
                    orderOf(left.steady, right.steady, whenBent),
                    truths);
        } else {
            for (Span one : spansOf(left)) {
                for (Span other : spansOf(right)) {
                    effort.spend(STEP_WORK);
                    addTruths(call.operator(), orderOf(one.low, other.high), orderOf(one.high, other.low), truths);
                }
            }
        }
        return among(truths);
    }

    /** For every order from one to the other. A null one is of a NULL. */
    private static void addTruths(
            Operator operator, @Nullable Integer one, @Nullable Integer other, List<Span> truths) {
        if (one == null || other == null) {
            truths.add(new Span(UNKNOWN));
        }
        for (int order = -1; order <= 1; order++) {
            boolean isPassed = (one != null && other != null)
                    ? Math.min(one, other) <= order && order <= Math.max(one, other)
                    : Integer.valueOf(order).equals(one)
                            || Integer.valueOf(order).equals(other);
            if (isPassed) {
                truths.add(new Span(operator.holdsFor(order) ? TRUE : FALSE));
            }
        }
    }

    /** Any other operator is taken to go one way while no operand passes zero, so its extremes are at the corners of their spans. */
    private Values apply(Expr.Call call, List<Values> operands) {
        if (trends != null && hasNoBounds(call, operands)) {
            return anyValueOf(call.type());
        }
        if (operands.stream().allMatch(operand -> operand.steady != null)) {
            Expr.Call whole = with(call, operands.stream().map(Values::steady).toList());
            if (!turns(whole) && (trends == null || trends.goesOneWay(whole))) {
                return steady(whole);
            }
        }
        List<Span> spans = new ArrayList<>();
        for (List<Span> parts :
                combinations(operands.stream().map(this::spansOf).toList())) {
            List<Expr> corners = combinations(
                            parts.stream().map(BentValues::cornersOf).toList())
                    .stream()
                    .map(literals -> asItIs.apply(with(call, literals)))
                    .toList();
            spans.addAll(hullOf(corners));
        }
        return among(spans);
    }

    private boolean hasNoBounds(Expr.Call call, List<Values> operands) {
        return call.operator() == Operator.DIVIDE
                ? spansOf(operands.get(1)).stream().anyMatch(BentValues::passesZero)
                : Trends.wanders(call)
                        && operands.stream()
                                .flatMap(operand -> spansOf(operand).stream())
                                .anyMatch(span -> !span.isPoint());
    }

    /** No span holds every text, so a NULL stands for them, which makes no comparison TRUE. */
    private static Values anyValueOf(ColumnType type) {
        Span unknown = new Span(new Expr.NullLiteral(type));
        return among(
                isNumeric(type)
                        ? List.of(
                                unknown,
                                new Span(literalOf(-Double.MAX_VALUE, type), literalOf(Double.MAX_VALUE, type)))
                        : List.of(unknown));
    }

    /** For a call of steady operands. */
    private boolean turns(Expr.Call call) {
        Scalar scalar = Scalar.calledBy(call);
        if (scalar != null && scalar.family == Scalar.Family.EXTREME) {
            return isNumeric(call.type()) && changesOperand(call);
        }
        boolean folds = switch (call.operator()) {
            case ABS, POWER -> true;
            case MULTIPLY -> call.operands().stream().allMatch(operand -> constantOf(steady(operand)) == null);
            default -> scalar == Scalar.COSH || scalar == Scalar.COS;
        };
        return folds
                && call.operands().stream()
                        .flatMap(operand -> spansOf(steady(operand)).stream())
                        .anyMatch(BentValues::passesZero);
    }

    /** Whether GREATEST or LEAST has an operand that rises and one that falls, and none that is its value at both ends. */
    private boolean changesOperand(Expr.Call call) {
        Set<Integer> directions = new TreeSet<>();
        for (Expr operand : Scalar.argumentsOf(call)) {
            Expr own = asItIs.apply(operand);
            Expr bent = whenBent.apply(operand);
            if (own.equals(asItIs.apply(call)) && bent.equals(whenBent.apply(call))) {
                return false;
            }
            directions.add(isNull(own) || isNull(bent) ? 0 : compare(own, bent));
        }
        return directions.contains(-1) && directions.contains(1);
    }

    private static List<Expr> cornersOf(Span span) {
        return span.isPoint()
                ? List.of(span.low)
                : passesZero(span)
                        ? List.of(span.low, literalOf(0, span.low.type()), span.high)
                        : List.of(span.low, span.high);
    }

    private <T> List<List<T>> combinations(List<? extends Collection<T>> choices) {
        List<List<T>> all = List.of(List.of());
        for (Collection<T> choice : choices) {
            effort.spend(STEP_WORK);
            leftSomeOut |= all.size() * choice.size() > MOST_COMBINATIONS;
            all = all.stream()
                    .flatMap(begun -> choice.stream()
                            .map(each -> Stream.concat(begun.stream(), Stream.of(each))
                                    .toList()))
                    .limit(MOST_COMBINATIONS)
                    .toList();
        }
        return all;
    }

    private Set<Expr> truthsOf(Expr condition) {
        Set<Expr> truths = new LinkedHashSet<>();
        spansOf(valuesOf(condition)).forEach(span -> truths.add(isNull(span.low) ? UNKNOWN : span.low));
        return truths;
    }

    private Collection<Span> spansOf(Values values) {
        Expr steady = values.steady;
        if (steady == null) {
            return values.spans;
        }
        return steady instanceof Expr.Call || steady instanceof Expr.Input
                ? ends.computeIfAbsent(steady, unused -> hullOf(List.of(asItIs.apply(steady), whenBent.apply(steady))))
                : List.of(new Span(steady));
    }

    private @Nullable Expr constantOf(Values values) {
        Collection<Span> spans = spansOf(values);
        Span first = spans.iterator().next();
        return spans.size() == 1 && first.isPoint() ? first.low : null;
    }

    private Values anyOf(List<Values> branches) {
        return branches.size() == 1
                ? branches.get(0)
                : among(branches.stream()
                        .flatMap(branch -> spansOf(branch).stream())
                        .toList());
    }

    private static Values among(List<Span> spans) {
        Set<Span> distinct = new LinkedHashSet<>(spans);
        return distinct.size() == 1 && spans.get(0).isPoint() ? steady(spans.get(0).low) : new Values(null, distinct);
    }

    private static Values steady(Expr expr) {
        return new Values(expr, List.of());
    }

    /** One span for all the numbers, and one for each other value. */
    private static List<Span> hullOf(List<Expr> values) {
        TreeSet<Expr> numbers = new TreeSet<>(BentValues::compare);
        List<Span> spans = new ArrayList<>();
        for (Expr value : new LinkedHashSet<>(values)) {
            if (isNumeric(value.type()) && !isNull(value)) {
                numbers.add(value);
            } else {
                spans.add(new Span(value));
            }
        }
        if (!numbers.isEmpty()) {
            spans.add(new Span(numbers.first(), numbers.last()));
        }
        return spans;
    }

    private static boolean passesZero(Span span) {
        return span.holdsInside(new Expr.DoubleLiteral(0));
    }

    private static @Nullable Integer orderOf(Expr one, Expr other, UnaryOperator<Expr> end) {
        return orderOf(end.apply(one), end.apply(other));
    }

    private static @Nullable Integer orderOf(Expr one, Expr other) {
        return isNull(one) || isNull(other) ? null : Integer.valueOf(compare(one, other));
    }

    private static int compare(Expr one, Expr other) {
        if (one instanceof Expr.LongLiteral left && other instanceof Expr.LongLiteral right) {
            return Integer.signum(Long.compare(left.value(), right.value()));
        }
        return numberOf(one) < numberOf(other) ? -1 : numberOf(one) > numberOf(other) ? 1 : 0;
    }

    private static Expr literalOf(double value, ColumnType type) {
        return type == ColumnType.DOUBLE ? new Expr.DoubleLiteral(value) : new Expr.LongLiteral((long) value, type);
    }

    private static boolean isNumeric(ColumnType type) {
        return type != ColumnType.VARCHAR && type != ColumnType.BOOLEAN;
    }

    private static boolean isNull(Expr literal) {
        return literal instanceof Expr.NullLiteral;
    }

    private static Expr equal(Expr one, Expr other) {
        return new Expr.Call(Operator.EQUAL, List.of(one, other), ColumnType.BOOLEAN);
    }

    private static Expr.Call with(Expr.Call call, List<Expr> operands) {
        return new Expr.Call(call.operator(), operands, call.type());
    }
}
