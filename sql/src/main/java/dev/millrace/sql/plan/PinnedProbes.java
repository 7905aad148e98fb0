package dev.millrace.sql.plan;

import static dev.millrace.sql.plan.KeyCondition.test;

import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an alarm demands of a LEFT JOIN's rows where its filter allows only a few values to look them up by, as in {@code k = 3}. Then no
 * record can pass for want of a row, unless one of those few has none.
 */
final class PinnedProbes {
    /** Each is a lookup for every key that is tested. */
    private static final int MOST_COMBINATIONS = 100;

    private PinnedProbes() {}

    /**
     * Null if there are no such values, or some of them leave nothing to demand.
     *
     * @param probed what the joins look their rows up by
     */
    static @Nullable KeyCondition conditionOf(List<Expr> probed, List<Expr> keys, List<Expr> conjuncts) {
        List<Map<Expr, Expr>> combinations = List.of(Map.of());
        for (Expr part : probed.stream()
                .flatMap(probe -> partsOf(probe, keys))
                .distinct()
                .toList()) {
            List<Expr> values = valuesOf(part, conjuncts);
            if (values != null
                    && !values.isEmpty()
                    && (long) values.size() * combinations.size() <= MOST_COMBINATIONS) {
                combinations = combinations.stream()
                        .flatMap(known -> values.stream().map(value -> with(known, part, value)))
                        .toList();
            }
        }
        if (combinations.get(0).isEmpty()) {
            return null;
        }
        List<Expr> ways = new ArrayList<>();
        for (Map<Expr, Expr> values : combinations) {
            List<Expr> demands = at(conjuncts, values);
            KeyCondition way = KeyCondition.of(at(keys, values), demands);
            if (way == null) {
                return null;
            }
            // A value may be one that another conjunct rules out.
            ways.add(KeyCondition.allOf(Stream.concat(
                            Stream.of(way.condition()),
                            demands.stream().filter(demand -> KeyCondition.overKeys(demand, List.of(), -1) != null))
                    .distinct()
                    .toList()));
        }
        return KeyCondition.over(ways.size() == 1 ? ways.get(0) : test(Operator.OR, ways.toArray(Expr[]::new)));
    }

    /** The probe and what it is computed from, but for what a key or a table gives. */
    private static Stream<Expr> partsOf(Expr probe, List<Expr> keys) {
        if (Literals.isLiteral(probe) || keys.contains(probe) || TableLookup.of(probe) != null) {
            return Stream.empty();
        }
        List<Expr> operands = probe instanceof Expr.Call call ? call.operands() : List.of();
        return Stream.concat(Stream.of(probe), operands.stream().flatMap(operand -> partsOf(operand, keys)));
    }

    /** Null if the conjuncts do not list them, or bound them closely. */
    private static @Nullable List<Expr> valuesOf(Expr part, List<Expr> conjuncts) {
        List<Expr> fewest = null;
        long least = Long.MIN_VALUE;
        long most = Long.MAX_VALUE;
        for (Expr conjunct : conjuncts) {
            List<Expr> listed = listedBy(conjunct, part);
            if (listed != null) {
                fewest = fewest == null || listed.size() < fewest.size() ? listed : fewest;
            } else if (conjunct instanceof Expr.Call call
                    && call.operator().isComparison()
                    && call.operands().get(0).equals(part)
                    && call.operands().get(1) instanceof Expr.LongLiteral bound) {
                least = call.operator().holdsFor(-1) ? least : Math.max(least, bound.value());
                most = call.operator().holdsFor(1) ? most : Math.min(most, bound.value());
            }
        }
        boolean isNarrow =
                part.type().heldAsLong() && most - least >= 0 && most - least < MOST_COMBINATIONS && least <= most;
        return fewest != null || !isNarrow
                ? fewest
                : LongStream.rangeClosed(least, most)
                        .<Expr>mapToObj(value -> new Expr.LongLiteral(value, part.type()))
                        .toList();
    }

    private static @Nullable List<Expr> listedBy(Expr condition, Expr part) {
        if (!(condition instanceof Expr.Call call)) {
            return null;
        } else if (call.operator() == Operator.OR) {
            List<Expr> all = new ArrayList<>();
            for (Expr operand : call.operands()) {
                List<Expr> some = listedBy(operand, part);
                if (some == null) {
                    return null;
                }
                all.addAll(some);
            }
            return all;
        } else if (call.operator() != Operator.EQUAL && call.operator() != Operator.IN) {
            return null;
        }
        List<Expr> values = call.operands().subList(1, call.operands().size());
        return call.operands().get(0).equals(part)
                        && values.stream()
                                .allMatch(value -> Literals.isLiteral(value) && value.type() != ColumnType.DOUBLE)
                ? values
                : null;
    }

    private static Map<Expr, Expr> with(Map<Expr, Expr> known, Expr part, Expr value) {
        Map<Expr, Expr> more = new HashMap<>(known);
        more.put(part, value);
        return more;
    }

    private static List<Expr> at(List<Expr> exprs, Map<Expr, Expr> values) {
        return exprs.stream().map(expr -> at(expr, values)).toList();
    }

    private static Expr at(Expr expr, Map<Expr, Expr> values) {
        return expr instanceof Expr.Call call && !values.containsKey(expr)
                ? Objects.requireNonNull(KeyCondition.withOperands(call, operand -> at(operand, values)))
                : values.getOrDefault(expr, expr);
    }
}
