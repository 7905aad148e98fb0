package dev.millrace.engine.match;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Splits a filter into clauses, such that a row passes the filter exactly when it passes one clause, and only one. */
enum FilterSplitter {
    /** Indexes whatever it can. */
    ANY_EXPRESSION,

    /** Indexes only plain columns, for which there are few routes. */
    COLUMNS_ONLY;

    /** Each clause repeats those before it, to exclude them, so this bounds a square. */
    private static final int MOST_ALTERNATIVES = 32;

    /** Of several IN lists, later ones stay in the residual once their product would pass this. */
    private static final int MOST_COMBINATIONS = 1024;

    List<Clause> split(Expr filter) {
        List<Expr> conjuncts = operandsOf(Operator.AND, filter);
        for (int i = 0; i < conjuncts.size(); i++) {
            List<Expr> alternatives = operandsOf(Operator.OR, conjuncts.get(i));
            if (alternatives.size() > 1 && Equality.of(conjuncts.get(i)) == null && canIndexEach(alternatives)) {
                return expand(conjuncts, i, alternatives);
            }
        }
        return List.of(clause(conjuncts));
    }

    static Expr connect(Operator connective, List<Expr> operands) {
        return operands.size() == 1 ? operands.get(0) : condition(connective, operands);
    }

    private boolean canIndexEach(List<Expr> alternatives) {
        return alternatives.size() <= MOST_ALTERNATIVES
                && alternatives.stream()
                        .map(alternative -> clause(operandsOf(Operator.AND, alternative)))
                        .allMatch(clause -> clause.route().isIndexed());
    }

    private List<Clause> expand(List<Expr> conjuncts, int position, List<Expr> alternatives) {
        List<Clause> clauses = new ArrayList<>();
        for (int i = 0; i < alternatives.size(); i++) {
            List<Expr> expanded = new ArrayList<>(conjuncts);
            expanded.remove(position);
            expanded.addAll(position, operandsOf(Operator.AND, alternatives.get(i)));
            if (i > 0) {
                Expr earlier = connect(Operator.OR, alternatives.subList(0, i));
                Expr earlierHolds = condition(Operator.COALESCE, List.of(earlier, Literals.FALSE));
                expanded.add(condition(Operator.NOT, List.of(earlierHolds)));
            }
            clauses.add(clause(expanded));
        }
        return clauses;
    }

    private Clause clause(List<Expr> conjuncts) {
        List<Probe> probes = new ArrayList<>();
        List<List<Object>> constants = new ArrayList<>();
        List<Expr> residual = new ArrayList<>();
        Map<Expr, Range> ranges = new LinkedHashMap<>();
        long combinations = 1;
        for (int i = 0; i < conjuncts.size(); i++) {
            Expr conjunct = conjuncts.get(i);
            Equality equality = Equality.of(conjunct);
            long widened =
                    equality == null ? 0 : combinations * equality.constants().size();
            boolean lookedUp = equality != null
                    && mayIndex(equality.probe().value(), i)
                    && (combinations == 1 || widened <= Math.max(combinations, MOST_COMBINATIONS));
            if (equality != null && lookedUp) {
                probes.add(equality.probe());
                constants.add(equality.constants());
                combinations = widened;
            }
            if (!(equality != null && lookedUp && equality.exact()) && !conjunct.equals(Literals.TRUE)) {
                residual.add(conjunct);
            }
            Range range = rangeOf(conjunct);
            if (range != null && mayIndex(subjectOf(conjunct), i)) {
                ranges.merge(subjectOf(conjunct), range, Range::intersect);
            }
        }
        Equality rough = probes.isEmpty() ? takeRoughEquality(conjuncts, ranges) : null;
        if (rough != null) {
            probes.add(rough.probe());
            constants.add(rough.constants());
        }
        Expr ranged = narrowest(ranges);
        residual.removeIf(
                conjunct -> rangeOf(conjunct) != null && subjectOf(conjunct).equals(ranged));
        Clause clause =
                new Clause(new Route(probes, ranged), constants, ranges.getOrDefault(ranged, Range.ALL), residual);
        return clause.route().isIndexed() ? clause : asLastResort(clause);
    }

    /** A route has only one range, and none of text. So another becomes a lookup, and is also tested afterwards. */
    private static @Nullable Equality takeRoughEquality(List<Expr> conjuncts, Map<Expr, Range> ranges) {
        if (ranges.size() > 1 && narrowest(ranges) instanceof Expr.Input column) {
            Range range = Objects.requireNonNull(ranges.get(column));
            if (range.hasBothEnds() && !range.isEmpty()) {
                ranges.remove(column);
                return Equality.ofCells(column, range);
            }
        }
        return Equality.ofTextRange(conjuncts);
    }

    /** Searching text costs more than a lookup, and a gate only spares each term the rows that fail it. */
    private Clause asLastResort(Clause unindexed) {
        Clause searched = byOneProbe(unindexed.residual(), Equality::ofSubstring);
        Clause gated = unindexed.residual().size() > 1 ? byOneProbe(unindexed.residual(), Equality::ofGate) : null;
        return searched != null ? searched : gated != null ? gated : unindexed;
    }

    private @Nullable Clause byOneProbe(List<Expr> conditions, Function<Expr, @Nullable Equality> equalityOf) {
        for (int i = 0; i < conditions.size(); i++) {
            Equality equality = equalityOf.apply(conditions.get(i));
            if (equality != null && mayIndex(equality.probe().value(), i)) {
                List<Expr> residual = new ArrayList<>(conditions);
                if (equality.exact()) {
                    residual.remove(i);
                }
                return new Clause(
                        new Route(List.of(equality.probe()), null), List.of(equality.constants()), Range.ALL, residual);
            }
        }
        return null;
    }

    /** An earlier condition may be a guard, as in {@code b <> 0 AND a / b > 1}. Going round it would count faults. */
    private boolean mayIndex(Expr value, int position) {
        return value instanceof Expr.Input || (this == ANY_EXPRESSION && (position == 0 || !mayNeedGuard(value)));
    }

    private static boolean mayNeedGuard(Expr expr) {
        if (!(expr instanceof Expr.Call call)) {
            return false;
        }
        Expr last = call.operands().get(call.operands().size() - 1);
        boolean partial = switch (call.operator()) {
            case DIVIDE, REMAINDER -> last instanceof Expr.Input || last instanceof Expr.Call;
            case CAST -> last.type() == ColumnType.VARCHAR;
            case SQRT -> true;
            default -> false;
        };
        for (Expr operand : call.operands()) {
            partial = partial || mayNeedGuard(operand);
        }
        return partial;
    }

    /** With no statistics to go by: the first range with two ends, or else the first. */
    private static @Nullable Expr narrowest(Map<Expr, Range> ranges) {
        for (Map.Entry<Expr, Range> entry : ranges.entrySet()) {
            if (entry.getValue().hasBothEnds()) {
                return entry.getKey();
            }
        }
        return ranges.isEmpty() ? null : ranges.keySet().iterator().next();
    }

    private static @Nullable Range rangeOf(Expr condition) {
        return condition instanceof Expr.Call call
                        && call.operator().isComparison()
                        && Equality.constant(subjectOf(call), call.operands().get(1)) instanceof Long bound
                ? Range.of(call.operator(), bound)
                : null;
    }

    private static Expr subjectOf(Expr comparison) {
        return ((Expr.Call) comparison).operands().get(0);
    }

    static List<Expr> operandsOf(Operator connective, Expr expr) {
        return expr instanceof Expr.Call call && call.operator() == connective ? call.operands() : List.of(expr);
    }

    private static Expr condition(Operator operator, List<Expr> operands) {
        return new Expr.Call(operator, List.copyOf(operands), ColumnType.BOOLEAN);
    }
}
