package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Extent.Cut;
import dev.millrace.sql.plan.Extent.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Works out the {@link Extent} of expressions over a row, from those of its columns and the tests that it has passed. Rounding and overflow are ignored. */
final class Extents {
    static final Extents UNKNOWN = new Extents(column -> Extent.ANY);

    private static final Expr ZERO = new Expr.LongLiteral(0, ColumnType.BIGINT);
    private static final Cut AT_ZERO = new Cut(ZERO, 0);

    /** How far rounding to a whole number, or to more digits, can move a value. */
    private static final Extent ROUNDING =
            Extent.between(new Cut(new Expr.DoubleLiteral(-1), 0), new Cut(new Expr.DoubleLiteral(1), 0));

    /** Each branch of a CASE copies what is known, so past this many values no further test is heeded. */
    private static final int MOST_TESTS = 32;

    private final IntFunction<Extent> columns;
    private final Map<Expr, Extent> tested;

    Extents(IntFunction<Extent> columns) {
        this(columns, Map.of());
    }

    private Extents(IntFunction<Extent> columns, Map<Expr, Extent> tested) {
        this.columns = columns;
        this.tested = tested;
    }

    /** Of the rows that meet the condition. */
    Extents where(Expr condition) {
        if (tested.size() >= MOST_TESTS) {
            return this;
        }
        Map<Expr, Extent> all = new HashMap<>(tested);
        boundsOf(condition, true).forEach((value, extent) -> all.merge(value, extent, Extent::and));
        return new Extents(columns, all);
    }

    /** What the condition's having this truth says of the values that it tests. A joined row may change, so it says nothing of that alone. */
    private static Map<Expr, Extent> boundsOf(Expr condition, boolean truth) {
        if (!(condition instanceof Expr.Call call)) {
            return bound(condition, Extent.of(truth ? Literals.TRUE : Literals.FALSE));
        }
        List<Expr> operands = call.operands();
        Operator operator = call.operator();
        if (operator == Operator.NOT) {
            return boundsOf(operands.get(0), !truth);
        } else if (operator == Operator.AND || operator == Operator.OR) {
            return boundsOfAll(operands, truth, truth == (operator == Operator.AND));
        } else if (operator == Operator.IS_NULL) {
            return bound(operands.get(0), truth ? Extent.NULL : Extent.ANY.withNull(false));
        } else if (operator == Operator.IN) {
            Expr value = operands.get(0);
            Stream<Extent> each =
                    operands.stream().skip(1).map(one -> Extent.where(Operator.EQUAL, one, truth, value.type()));
            return bound(value, each.reduce(truth ? Extent::or : Extent::and).orElseThrow());
        } else if (!operator.isComparison() || operands.stream().anyMatch(Constants::isNull)) {
            return Map.of();
        }
        boolean isWithLiteral = Literals.isLiteral(operands.get(1));
        Expr value = isWithLiteral ? operands.get(0) : new Expr.Call(Operator.SUBTRACT, operands, ColumnType.DOUBLE);
        return bound(value, Extent.where(operator, isWithLiteral ? operands.get(1) : ZERO, truth, value.type()));
    }

    private static Map<Expr, Extent> bound(Expr value, Extent extent) {
        return ValueParts.readingsIn(value).anyMatch(Expr.Input.class::isInstance) ? Map.of(value, extent) : Map.of();
    }

    private static Map<Expr, Extent> boundsOfAll(List<Expr> operands, boolean truth, boolean eachHasIt) {
        Map<Expr, Extent> all = new HashMap<>(boundsOf(operands.get(0), truth));
        for (Expr operand : operands.subList(1, operands.size())) {
            Map<Expr, Extent> next = boundsOf(operand, truth);
            if (eachHasIt) {
                next.forEach((value, extent) -> all.merge(value, extent, Extent::and));
            } else {
                all.keySet().retainAll(next.keySet());
                all.replaceAll((value, extent) -> extent.or(next.getOrDefault(value, Extent.ANY)));
            }
        }
        return all;
    }

    Extent of(Expr value) {
        if (Literals.isLiteral(value)) {
            return Extent.of(value);
        }
        Extent own = value instanceof Expr.Call call ? ofCall(call) : columns.apply(((Expr.Input) value).index());
        Extent bounds = tested.isEmpty() ? null : tested.get(value);
        return bounds == null ? own : own.and(bounds);
    }

    /** In a window that has rows. */
    Extent of(Aggregate aggregate) {
        Aggregate.Ordered ordered = Aggregate.Ordered.of(aggregate.argument());
        Extent values = of(ordered == null ? aggregate.argument() : ordered.value());
        Stream<Span> hull = Stream.ofNullable(values.hull());
        return switch (aggregate.kind()) {
            case COUNT, COUNT_DISTINCT -> Extent.atLeast(values.mayBeNull() ? 0 : 1);
            case MIN, MAX, FIRST_VALUE, LAST_VALUE, PERCENTILE_DISC -> values.withNull(true);
            case AVG, AVG_DISTINCT, PERCENTILE_CONT -> Extent.of(hull, true);
            case SUM, SUM_DISTINCT ->
                Extent.of(
                        hull.map(span -> new Span(
                                span.low().compareTo(AT_ZERO) < 0 ? Cut.LEAST : span.low(),
                                span.high().compareTo(AT_ZERO) > 0 ? Cut.GREATEST : span.high())),
                        true);
            case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP, LATER_SUM, ROWS -> Extent.ANY;
        };
    }

    private Extent ofCall(Expr.Call call) {
        List<Expr> operands = call.operands();
        return switch (call.operator()) {
            case CASE -> ofChoice(operands);
            case COALESCE ->
                operands.stream()
                        .map(this::of)
                        .reduce((one, next) ->
                                one.mayBeNull() ? one.withNull(false).or(next) : one)
                        .orElseThrow();
            case NULLIF -> unless(KeyCondition.test(Operator.EQUAL, operands.get(0), operands.get(1)), operands.get(0));
            case CAST, NEGATE, ABS, ROUND, FLOOR, CEIL, ADD, SUBTRACT, MULTIPLY, DIVIDE ->
                operands.stream().allMatch(Extents::isNumber) && isNumber(call) ? ofArithmetic(call) : Extent.ANY;
            default -> Extent.ANY;
        };
    }

    private Extent ofChoice(List<Expr> operands) {
        Expr last = operands.get(operands.size() - 1);
        Extent all = Literals.isLiteral(last) ? of(last) : unless(operands.get(0), last);
        for (int at = 0; at + 1 < operands.size(); at += 2) {
            all = all.or(where(operands.get(at)).of(operands.get(at + 1)));
        }
        return all;
    }

    /** Of a value that is taken where a test is not TRUE. That narrows it only if the test is NULL just where the value is. */
    private Extent unless(Expr test, Expr value) {
        Extent values = of(value).withNull(true);
        return test instanceof Expr.Call call
                        && call.operator().isComparison()
                        && call.operands().get(0).equals(value)
                        && Literals.isLiteral(call.operands().get(1))
                ? values.and(
                        boundsOf(test, false).getOrDefault(value, Extent.ANY).withNull(true))
                : values;
    }

    private Extent ofArithmetic(Expr.Call call) {
        List<Expr> operands = call.operands();
        Extent first = of(operands.get(0));
        Expr second = operands.get(operands.size() - 1);
        Extent other = operands.size() > 1 ? of(second) : first;
        ColumnType type = call.type();
        Extent values = switch (call.operator()) {
            case CAST -> second.type() != ColumnType.DOUBLE ? first : sum(first, ROUNDING, type);
            case NEGATE -> negated(first, type);
            case ABS -> first.or(negated(first, type)).and(Extent.atLeast(0));
            case ADD -> sum(first, other, type);
            case SUBTRACT -> sum(first, negated(other, type), type);
            case MULTIPLY, DIVIDE -> product(call, first, other);
            default ->
                operands.size() == 1 || (second instanceof Expr.LongLiteral digits && digits.value() >= 0)
                        ? sum(first, ROUNDING, type)
                        : Extent.ANY;
        };
        boolean mayFail = call.operator() == Operator.DIVIDE && other.overlaps(Extent.of(ZERO));
        return values.withNull(first.mayBeNull() || other.mayBeNull() || mayFail);
    }

    private static Extent sum(Extent one, Extent other, ColumnType type) {
        return Extent.of(
                one.spans().stream()
                        .flatMap(own -> other.spans().stream()
                                .map(theirs -> new Span(
                                        computed(Operator.ADD, own.low(), theirs.low(), type, Cut.LEAST),
                                        computed(Operator.ADD, own.high(), theirs.high(), type, Cut.GREATEST)))),
                true);
    }

    private static Extent negated(Extent values, ColumnType type) {
        return scaled(Operator.MULTIPLY, values, new Expr.LongLiteral(-1, ColumnType.BIGINT), type);
    }

    private static Extent product(Expr.Call call, Extent one, Extent other) {
        Expr first = call.operands().get(0);
        Expr second = call.operands().get(1);
        if (isFactor(second)) {
            return scaled(call.operator(), one, second, call.type());
        } else if (isFactor(first) && call.operator() == Operator.MULTIPLY) {
            return scaled(Operator.MULTIPLY, other, first, call.type());
        }
        Function<Extent, Cut> least = values ->
                values.spans().stream().map(Span::low).min(Cut::compareTo).orElse(Cut.GREATEST);
        int sign =
                Math.min(least.apply(one).compareTo(AT_ZERO), least.apply(other).compareTo(AT_ZERO));
        boolean isPositive = sign > 0 && call.type() == ColumnType.DOUBLE;
        return sign < 0 ? Extent.ANY : Extent.between(new Cut(ZERO, isPositive ? 1 : 0), Cut.GREATEST);
    }

    private static boolean isFactor(Expr value) {
        return Literals.isLiteral(value) && !Constants.isNull(value) && Constants.order(value, ZERO) != 0;
    }

    private static Extent scaled(Operator operator, Extent values, Expr factor, ColumnType type) {
        int sign = Integer.signum(Constants.order(factor, ZERO));
        Function<Cut, Cut> turned = cut -> new Cut(cut.literal(), sign * cut.side());
        Cut by = new Cut(factor, 0);
        return Extent.of(
                values.spans().stream()
                        .map(span -> new Span(
                                computed(
                                        operator,
                                        turned.apply(sign > 0 ? span.low() : span.high()),
                                        by,
                                        type,
                                        Cut.LEAST),
                                computed(
                                        operator,
                                        turned.apply(sign > 0 ? span.high() : span.low()),
                                        by,
                                        type,
                                        Cut.GREATEST))),
                true);
    }

    /** An integer's bound is cut towards zero, as its division is, so it always has its end. */
    private static Cut computed(Operator operator, Cut one, Cut other, ColumnType type, Cut unbounded) {
        Expr value = one.literal() == null || other.literal() == null
                ? null
                : Constants.folded(new Expr.Call(operator, List.of(one.literal(), other.literal()), type));
        return value == null || !Literals.isLiteral(value) || Constants.isNull(value)
                ? unbounded
                : new Cut(value, type == ColumnType.DOUBLE ? Integer.signum(one.side() + other.side()) : 0);
    }

    private static boolean isNumber(Expr value) {
        return value.type() == ColumnType.DOUBLE || value.type() == ColumnType.INT || value.type() == ColumnType.BIGINT;
    }
}
