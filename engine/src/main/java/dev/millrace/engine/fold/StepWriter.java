package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.engine.fold.Steps.Op;
import dev.millrace.engine.match.Filters;
import dev.millrace.engine.sharing.Exprs;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Writes one fold's {@link Steps}, and finds its addresses. What has no step of its own stays an expression. */
final class StepWriter {
    private static final int MOST_LISTED = 32;
    private static final Set<Operator> ARITHMETIC = EnumSet.of(
            Operator.ADD,
            Operator.SUBTRACT,
            Operator.MULTIPLY,
            Operator.DIVIDE,
            Operator.REMAINDER,
            Operator.NEGATE,
            Operator.ABS,
            Operator.FLOOR,
            Operator.CEIL);

    private record Test(Band.Range range, boolean passesNull) {}

    final List<SweepPlan.Address> addresses = new ArrayList<>();
    final LongArrayList steps = new LongArrayList();
    final List<Expr> exprs = new ArrayList<>();

    private final Function<Expr, Probe> probes;
    private final UnaryOperator<Expr> share;

    /** @param share may give an equal expression that other plans have, which then stays in the cache */
    StepWriter(Function<Expr, Probe> probes, UnaryOperator<Expr> share) {
        this.probes = probes;
        this.share = share;
    }

    /** Ranges that cannot fault go first, being the cheapest. The rest keep their order, so they meet the faults that they should. */
    void addTests(List<Expr> conditions) {
        Map<Expr, Band.Range> ranges = new LinkedHashMap<>();
        List<Expr> others = new ArrayList<>();
        for (Expr condition : conditions) {
            Band.Range range = Filters.mayFault(condition) ? null : Band.rangeOf(condition);
            if (range == null) {
                others.add(condition);
            } else {
                ranges.merge(range.probe(), range, Band.Range::and);
            }
        }
        for (Band.Range range : ranges.values()) {
            int from = steps.size();
            addRange(Op.KEEP_RANGE, new Test(range, false));
            long[] ends = range.low() <= range.high() ? new long[] {range.low(), range.high()} : new long[0];
            addresses.add(new SweepPlan.Address(probes.apply(range.probe()), ends, from, steps.size()));
        }
        for (Expr condition : others) {
            int from = steps.size();
            addTest(condition);
            addAnyList(condition, from);
        }
    }

    void addKeys(List<Expr> keys) {
        for (int key = 0; key < keys.size(); key++) {
            steps.add(Steps.of(Op.KEY, operandOf(keys.get(key), key), key, 0));
        }
        steps.add(Steps.of(Op.GROUP, 0, keys.size(), 0));
    }

    void addState(FoldShape.State state, int offset) {
        Band any = Band.of(state);
        Band band = any != null && any.text() == null ? any : null;
        Expr argument = state.argument();
        if (band != null && !band.gauge().hasOutside()) {
            addRange(Op.NARROW, new Test(new Band.Range(band.gauge().probe(), band.low(), band.high()), false));
            argument = band.gauge().inside();
        }
        if (state.kind() == StateKind.COUNT
                && Literals.isLiteral(argument)
                && !(argument instanceof Expr.NullLiteral)) {
            steps.add(Steps.of(Op.COUNT_ROWS, 0, offset, state.kind()));
        } else if (Aggregate.Ordered.of(argument) != null) {
            steps.add(Steps.of(Op.ADD_ORDERED, keep(argument), offset, state.kind()));
        } else {
            // Nothing may come between a narrowing and its state.
            int operand = band != null && Literals.isLiteral(argument) ? keep(argument) : operandOf(argument, 0);
            steps.add(Steps.of(Op.ADD, operand, offset, state.kind()));
        }
    }

    private void addTest(Expr condition) {
        List<Test> alternatives = new ArrayList<>();
        for (Expr alternative : Filters.operandsOf(Operator.OR, condition)) {
            Test test = testOf(alternative);
            if (test == null) {
                addWhole(condition);
                return;
            }
            alternatives.add(test);
        }
        if (alternatives.size() == 1) {
            addRange(Op.KEEP_RANGE, alternatives.get(0));
        } else if (Filters.mayFault(condition)) {
            addWhole(condition);
        } else {
            alternatives.forEach(test -> addRange(Op.MARK_RANGE, test));
            steps.add(Steps.of(Op.KEEP_MARKED, 0));
        }
    }

    private void addWhole(Expr condition) {
        Set<Expr.Input> read = new HashSet<>();
        Exprs.collectInputs(condition, read);
        Expr.Input only = read.size() == 1 ? read.iterator().next() : null;
        if (only != null && only.type() == ColumnType.VARCHAR && !Filters.mayFault(condition)) {
            steps.addAll(LongArrayList.of(Steps.of(Op.KEEP_TEXTS, keep(condition), only.index(), 0), 0, 0));
        } else {
            steps.add(Steps.of(Op.KEEP, keep(condition)));
        }
    }

    private static @Nullable Test testOf(Expr condition) {
        if (condition instanceof Expr.Call call && call.operator() == Operator.IS_NULL) {
            Expr value = call.operands().get(0);
            return value.type() == ColumnType.VARCHAR ? null : new Test(new Band.Range(value, 1, 0), true);
        }
        Band.Range range = Band.rangeOf(condition);
        if (range != null
                && range.probe() instanceof Expr.Call call
                && call.operator() == Operator.COALESCE
                && call.operands().size() == 2) {
            Expr value = call.operands().get(0);
            Long otherwise = Band.orderedValueOf(call.operands().get(1), value.type());
            if (otherwise != null) {
                return new Test(
                        new Band.Range(value, range.low(), range.high()),
                        range.low() <= otherwise && otherwise <= range.high());
            }
        }
        return range == null ? null : new Test(range, false);
    }

    private void addRange(Op op, Test test) {
        steps.add(Steps.of(op, operandOf(test.range.probe(), 0), 0, test.passesNull ? 1 : 0));
        steps.add(test.range.low());
        steps.add(test.range.high());
    }

    /** Adds the address of a condition that lists values, or names a text. Its steps are the last, from this one on. */
    private void addAnyList(Expr condition, int from) {
        if (!(condition instanceof Expr.Call call)
                || (call.operator() != Operator.IN && call.operator() != Operator.EQUAL)
                || call.operands().size() > 1 + MOST_LISTED
                || Filters.mayFault(call)) {
            return;
        }
        Expr value = call.operands().get(0);
        long[] keys = new long[call.operands().size() - 1];
        for (int i = 0; i < keys.length; i++) {
            Expr listed = call.operands().get(1 + i);
            Long key = listed instanceof Expr.TextLiteral text
                    ? (Long) Probe.keyOf(text.value())
                    : Band.orderedValueOf(listed, value.type());
            if (key == null) {
                return;
            }
            keys[i] = key;
        }
        long[] distinct = Arrays.stream(keys).sorted().distinct().toArray();
        long[] ends = new long[2 * distinct.length];
        Arrays.setAll(ends, end -> distinct[end / 2]);
        Probe probe = probes.apply(value);
        addresses.add(new SweepPlan.Address(probe, ends, from, probe.isExact() ? steps.size() : from));
    }

    /** Writes any steps that work it out. They use the pairs of registers from this one on. */
    private int operandOf(Expr expr, int depth) {
        int register = 2 * depth + (expr.type() == ColumnType.DOUBLE ? 0 : 1);
        if (expr instanceof Expr.Input input) {
            return input.index();
        } else if (register >= Steps.REGISTERS || expr.type() == ColumnType.VARCHAR) {
            return keep(expr);
        } else if (expr instanceof Expr.DoubleLiteral real) {
            steps.addAll(LongArrayList.of(Steps.of(Op.CONSTANT, ~register), Double.doubleToRawLongBits(real.value())));
        } else if (expr instanceof Expr.LongLiteral integer) {
            steps.addAll(LongArrayList.of(Steps.of(Op.CONSTANT, ~register), integer.value()));
        } else if (expr instanceof Expr.Call call && ARITHMETIC.contains(call.operator())) {
            int left = operandOf(call.operands().get(0), depth + 1);
            int right = call.operands().size() == 1
                    ? left
                    : operandOf(call.operands().get(1), depth + 2);
            steps.addAll(LongArrayList.of(Steps.of(Op.COMPUTE, left, register, call.operator()), right));
        } else {
            return keep(expr);
        }
        return ~register;
    }

    private int keep(Expr expr) {
        exprs.add(share.apply(expr));
        return ~(Steps.REGISTERS + exprs.size() - 1);
    }
}
