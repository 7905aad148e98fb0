package dev.millrace.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tests that every row of some results has passed on its way there, as far as they can be put in terms of its columns. An alarm never
 * sees a row that fails one.
 *
 * @param hidesMore a LIMIT, or a HAVING that is not among the tests, leaves rows out by their values too
 */
public record Screen(List<Test> tests, boolean hidesMore) {
    static final Screen NONE = new Screen(List.of(), false);

    /** Joins may repeat their inputs' tests at each layer. */
    private static final int MOST_TESTS = 32;

    /** The aggregates that lie between the least and the greatest of their values. */
    private static final Set<Aggregate.Kind> IN_RANGE = Set.of(
            Aggregate.Kind.AVG,
            Aggregate.Kind.MIN,
            Aggregate.Kind.MAX,
            Aggregate.Kind.FIRST_VALUE,
            Aggregate.Kind.LAST_VALUE,
            Aggregate.Kind.PERCENTILE_CONT,
            Aggregate.Kind.PERCENTILE_DISC);

    /** One that is {@code ofResults} is a HAVING or a WHERE over results, and does not pick a stream's records. */
    public record Test(Expr condition, boolean ofResults) {}

    /** @param read that of its stream, if it is derived */
    static Screen of(QueryPlan plan, @Nullable Screen read) {
        List<Test> passed = new ArrayList<>(read == null ? List.of() : read.tests);
        testsIn(RowScope.unwrap(plan.filter()), read != null).forEach(passed::add);
        boolean hidesMore = read != null && read.hidesMore;
        if (plan instanceof QueryPlan.Alert alert) {
            return new Screen(onto(alert.outputs(), 0, passed), hidesMore);
        } else if (plan instanceof QueryPlan.Sequence sequence) {
            return of(sequence.source(), read);
        }
        return plan instanceof QueryPlan.Windowed windowed ? ofGroups(windowed, passed, hidesMore) : NONE;
    }

    static Screen ofUnion(List<Screen> branches) {
        List<Test> common = new ArrayList<>(branches.get(0).tests);
        branches.forEach(branch -> common.retainAll(branch.tests));
        return new Screen(
                common,
                branches.stream()
                        .anyMatch(branch -> branch.hidesMore
                                || branch.tests.stream().anyMatch(test -> test.ofResults && !common.contains(test))));
    }

    boolean testsResults() {
        return hidesMore || tests.stream().anyMatch(Test::ofResults);
    }

    Screen and(Screen other) {
        return new Screen(
                Stream.concat(tests.stream(), other.tests.stream())
                        .limit(MOST_TESTS)
                        .toList(),
                hidesMore || other.hidesMore);
    }

    /** The same, where the columns begin at this position. */
    Screen from(int first) {
        return new Screen(
                rewritten(
                        tests,
                        part -> part instanceof Expr.Input input
                                ? new Expr.Input(first + input.index(), input.type())
                                : null),
                hidesMore);
    }

    private static Screen ofGroups(QueryPlan.Windowed plan, List<Test> ofRows, boolean hidesMore) {
        List<Test> passed = new ArrayList<>(testsIn(plan.having(), true).toList());
        boolean hidesByValue = passed.stream()
                .anyMatch(test -> onto(plan.outputs(), 0, List.of(test)).isEmpty()
                        && ValueParts.readingsIn(test.condition)
                                .map(plan::aggregateIn)
                                .anyMatch(read -> read != null && !read.kind().isCount()));
        hidesByValue |= ofRows.stream().anyMatch(test -> test.ofResults && isSummedUp(test, plan));
        passed.addAll(onto(plan.keys(), QueryPlan.Windowed.FIRST_KEY, ofRows));
        int column = QueryPlan.Windowed.FIRST_KEY + plan.keys().size();
        for (Aggregate aggregate : plan.aggregates()) {
            Expr value = new Expr.Input(column++, aggregate.type());
            if (IN_RANGE.contains(aggregate.kind())) {
                List<Test> bounds = ofRows.stream()
                        .filter(test -> isBoundOf(aggregate.argument(), test))
                        .toList();
                passed.addAll(rewritten(bounds, part -> part.equals(aggregate.argument()) ? value : null));
            }
        }
        boolean isCut = plan.ranking() != null && plan.ranking().limit() != Long.MAX_VALUE;
        return new Screen(onto(plan.outputs(), 0, passed), hidesMore || hidesByValue || isCut);
    }

    /** Whether it reads a value that goes into an aggregate which keeps no bound of it, as a sum does not. */
    private static boolean isSummedUp(Test test, QueryPlan.Windowed plan) {
        List<Expr> tested = ValueParts.readingsIn(test.condition).toList();
        return plan.aggregates().stream()
                .filter(aggregate -> !aggregate.kind().isCount())
                .filter(aggregate -> !(IN_RANGE.contains(aggregate.kind()) && isBoundOf(aggregate.argument(), test)))
                .flatMap(aggregate -> ValueParts.readingsIn(aggregate.argument()))
                .anyMatch(tested::contains);
    }

    private static boolean isBoundOf(Expr value, Test test) {
        return test.condition instanceof Expr.Call call
                && call.operator().isComparison()
                && call.operator() != Operator.NOT_EQUAL
                && call.operands().get(0).equals(value)
                && Literals.isLiteral(call.operands().get(1));
    }

    /** A test of a joined row alone is left out, since a change to its table can clear a key. */
    private static Stream<Test> testsIn(Expr filter, boolean ofResults) {
        List<Expr> conjuncts =
                filter instanceof Expr.Call call && call.operator() == Operator.AND ? call.operands() : List.of(filter);
        return conjuncts.stream()
                .filter(condition -> ValueParts.readingsIn(condition).anyMatch(Expr.Input.class::isInstance))
                .limit(MOST_TESTS)
                .map(condition -> new Test(condition, ofResults));
    }

    /** Those of the tests that read nothing but these values, which become the columns from this position on. */
    private static List<Test> onto(List<Expr> values, int first, List<Test> tests) {
        return rewritten(tests, part -> {
            int column = values.indexOf(part);
            return column < 0 ? null : new Expr.Input(first + column, part.type());
        });
    }

    private static List<Test> rewritten(List<Test> tests, Function<Expr, @Nullable Expr> replacement) {
        return tests.stream()
                .flatMap(test -> Stream.ofNullable(rewritten(test.condition, replacement))
                        .map(condition -> new Test(condition, test.ofResults)))
                .limit(MOST_TESTS)
                .toList();
    }

    /** Null if it reads a column that has no replacement. */
    static @Nullable Expr rewritten(Expr expr, Function<Expr, @Nullable Expr> replacement) {
        Expr replaced = Literals.isLiteral(expr) ? expr : replacement.apply(expr);
        if (replaced != null || !(expr instanceof Expr.Call call)) {
            return replaced;
        }
        List<Expr> operands = new ArrayList<>();
        for (Expr operand : call.operands()) {
            Expr inner = rewritten(operand, replacement);
            if (inner == null) {
                return null;
            }
            operands.add(inner);
        }
        return new Expr.Call(call.operator(), List.copyOf(operands), call.type());
    }
}
