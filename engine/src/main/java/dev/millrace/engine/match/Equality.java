package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A condition that a lookup can answer.
 *
 * @param constants distinct ordered longs or strings
 * @param exact false if a row that is found must still be tested
 */
record Equality(Probe probe, List<Object> constants, boolean exact) {
    /** Longer ends of a pattern are cut, since each length costs a pass over the rows. */
    private static final int LONGEST_PART = 24;

    private static final Pattern WILDCARD = Pattern.compile("[%_]");

    /** Null unless it is {@code =}, IN, an OR of those on one expression, or LIKE with a fixed end. */
    static @Nullable Equality of(Expr condition) {
        if (!(condition instanceof Expr.Call call)) {
            return null;
        }
        List<Expr> operands = call.operands();
        return switch (call.operator()) {
            case EQUAL, IN -> listed(operands.get(0), operands.subList(1, operands.size()));
            case OR -> anyOf(operands);
            case LIKE -> like(operands.get(0), patternOf(call));
            default -> null;
        };
    }

    /** Null unless it is LIKE with some fixed text. The longest such stretch is what is looked for. */
    static @Nullable Equality ofSubstring(Expr condition) {
        String pattern = patternOf(condition);
        String fixed = pattern == null
                ? ""
                : WILDCARD.splitAsStream(pattern)
                        .max(Comparator.comparingInt(String::length))
                        .orElse("");
        if (fixed.isEmpty()) {
            return null;
        }
        int length = Math.min(fixed.length(), LONGEST_PART);
        Probe probe = new Probe(((Expr.Call) condition).operands().get(0), Probe.Part.INSIDE, length);
        return new Equality(probe, List.of(Substrings.hashOf(fixed.substring(0, length))), false);
    }

    /** The few cells of a grid that cover a range. There is a grid for each power of four, so ranges of any width fit one. */
    static Equality ofCells(Expr value, Range range) {
        int shift = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(range.high() - range.low())) & ~1;
        List<Object> cells = LongStream.rangeClosed(range.low() >> shift, range.high() >> shift)
                .<Object>mapToObj(Long::valueOf)
                .toList();
        return new Equality(new Probe(value, Probe.Part.CELL, shift), cells, false);
    }

    /** Null unless the conditions keep a column between two texts that begin alike, as it then must too. */
    static @Nullable Equality ofTextRange(List<Expr> conjuncts) {
        Map<Expr, String> lows = new HashMap<>();
        Map<Expr, String> highs = new HashMap<>();
        for (Expr conjunct : conjuncts) {
            if (conjunct instanceof Expr.Call call
                    && call.operator().isComparison()
                    && call.operator().holdsFor(1) != call.operator().holdsFor(-1)
                    && call.operands().get(0) instanceof Expr.Input column
                    && call.operands().get(1) instanceof Expr.TextLiteral bound) {
                (call.operator().holdsFor(1) ? lows : highs).put(column, bound.value());
                String prefix = commonPrefix(lows.getOrDefault(column, ""), highs.getOrDefault(column, ""));
                if (!prefix.isEmpty()) {
                    return new Equality(new Probe(column, Probe.Part.PREFIX, prefix.length()), List.of(prefix), false);
                }
            }
        }
        return null;
    }

    /** Null unless the condition has no literal, which makes it likely that other queries have it too. */
    static @Nullable Equality ofGate(Expr condition) {
        return Exprs.hasLeaf(condition, Literals::isLiteral)
                ? null
                : new Equality(new Probe(condition, Probe.Part.GATE, 0), List.of(1L), true);
    }

    /** The literal as an ordered long or a string, or null if it is no literal that is held as the value is. */
    static @Nullable Object constant(Expr value, Expr literal) {
        if (literal instanceof Expr.LongLiteral number && value.type().heldAsLong()) {
            return number.value();
        } else if (literal instanceof Expr.DoubleLiteral number && value.type() == ColumnType.DOUBLE) {
            return OrderedLongs.of(number.value() + 0.0);
        }
        return literal instanceof Expr.TextLiteral text ? text.value() : null;
    }

    private static String commonPrefix(String one, String other) {
        int most = Math.min(LONGEST_PART, Math.min(one.length(), other.length()));
        int length = 0;
        while (length < most && one.charAt(length) == other.charAt(length)) {
            length++;
        }
        return one.substring(0, length);
    }

    /** Null unless it is LIKE with a literal pattern and no escape. */
    private static @Nullable String patternOf(Expr condition) {
        return condition instanceof Expr.Call call
                        && call.operator() == Operator.LIKE
                        && call.operands().size() == 2
                        && call.operands().get(1) instanceof Expr.TextLiteral pattern
                ? pattern.value()
                : null;
    }

    private static @Nullable Equality listed(Expr value, List<Expr> literals) {
        List<Object> constants = new ArrayList<>(literals.size());
        for (Expr literal : literals) {
            Object constant = constant(value, literal);
            if (constant == null) {
                return null;
            }
            constants.add(constant);
        }
        return new Equality(Probe.whole(value), constants, true);
    }

    private static @Nullable Equality anyOf(List<Expr> choices) {
        Set<Object> constants = new LinkedHashSet<>();
        Probe probe = null;
        for (Expr choice : choices) {
            Equality equality = of(choice);
            if (equality == null || !equality.exact || (probe != null && !probe.equals(equality.probe))) {
                return null;
            }
            probe = equality.probe;
            constants.addAll(equality.constants);
        }
        return probe == null ? null : new Equality(probe, List.copyOf(constants), true);
    }

    private static @Nullable Equality like(Expr value, @Nullable String pattern) {
        if (pattern == null) {
            return null;
        }
        int lastWildcard = Math.max(pattern.lastIndexOf('%'), pattern.lastIndexOf('_'));
        if (lastWildcard < 0) {
            return new Equality(Probe.whole(value), List.of(pattern), true);
        }
        int prefixLength = 0;
        while (pattern.charAt(prefixLength) != '%' && pattern.charAt(prefixLength) != '_') {
            prefixLength++;
        }
        int suffixLength = pattern.length() - lastWildcard - 1;
        int length = Math.min(Math.max(prefixLength, suffixLength), LONGEST_PART);
        Probe probe = new Probe(value, prefixLength >= suffixLength ? Probe.Part.PREFIX : Probe.Part.SUFFIX, length);
        boolean exact = pattern.length() == length + 1 && pattern.charAt(lastWildcard) == '%';
        return length == 0 ? null : new Equality(probe, List.of(probe.partOf(pattern)), exact);
    }
}
