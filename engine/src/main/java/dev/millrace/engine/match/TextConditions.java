package dev.millrace.engine.match;

import dev.millrace.engine.expression.Like;
import dev.millrace.engine.expression.Patterns;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns LIKE, and ranges of text, into constraints on a text's parts and words. */
final class TextConditions {
    /** An inner part is searched for at each place in a text, so its length bounds what a character costs. */
    private static final int LONGEST_INNER_PART = 48;

    private static final int MOST_INNER_PARTS = 3;

    private record Part(Dimension.Kind kind, String text) {}

    private final Dimensions dimensions;

    TextConditions(Dimensions dimensions) {
        this.dimensions = dimensions;
    }

    /** Adds what a LIKE or NOT LIKE implies where nothing faults, and returns whether that is all that it says. */
    boolean requireParts(Expr condition, Draft into) {
        boolean negated = condition instanceof Expr.Call not && not.operator() == Operator.NOT;
        if (!((negated ? ((Expr.Call) condition).operands().get(0) : condition) instanceof Expr.Call like
                && like.operator() == Operator.LIKE
                && like.operands().get(1) instanceof Expr.TextLiteral pattern)) {
            return false;
        }
        Expr value = like.operands().get(0);
        int[] symbols = Like.symbols(pattern.value(), Patterns.escapeOf(like));
        if (Arrays.stream(symbols).allMatch(symbol -> symbol >= 0)) {
            return requireWhole(value, new String(symbols, 0, symbols.length), negated, into);
        }
        List<Part> parts = partsOf(symbols);
        boolean exact = (parts.size() == 1 || (!negated && keepApart(parts)))
                && Arrays.stream(symbols).noneMatch(symbol -> symbol == Like.ANY_ONE);
        int innerParts = 0;
        parts.sort(Comparator.comparingInt(part -> -part.text.length()));
        for (Part part : parts) {
            String text = part.text;
            boolean inner = part.kind == Dimension.Kind.INSIDE;
            if (inner && text.length() > LONGEST_INNER_PART) {
                // Names that begin alike differ at their ends.
                text = text.substring(text.length() - LONGEST_INNER_PART);
                exact = false;
            }
            if ((exact || !negated) && (!inner || ++innerParts <= MOST_INNER_PARTS)) {
                exact &= require(value, new Part(part.kind, text), !negated, into);
            }
        }
        return exact;
    }

    /** Adds what the conditions' bounds on texts imply, and returns the conditions that say more than that. */
    List<Expr> takeRanges(List<Expr> conditions, List<Expr> checks, boolean ignoresFaults, Draft into) {
        Map<Expr, Expr.Call> lows = new LinkedHashMap<>();
        Map<Expr, Expr.Call> highs = new LinkedHashMap<>();
        for (Expr condition : conditions) {
            if (condition instanceof Expr.Call call
                    && call.operator().isComparison()
                    && call.operator().holdsFor(1) != call.operator().holdsFor(-1)
                    && call.operands().get(1) instanceof Expr.TextLiteral
                    && !checks.contains(call)
                    && (ignoresFaults || !Filters.mayFault(call))) {
                (call.operator().holdsFor(1) ? lows : highs).put(call.operands().get(0), call);
            }
        }
        if (lows.isEmpty() && highs.isEmpty()) {
            return conditions;
        }
        Set<Expr> settled = new HashSet<>();
        lows.forEach((value, low) -> {
            Expr.Call high = highs.remove(value);
            requireRange(value, high == null ? List.of(low) : List.of(low, high), into, settled);
        });
        highs.forEach((value, high) -> requireRange(value, List.of(high), into, settled));
        return conditions.stream()
                .filter(condition -> !settled.contains(condition))
                .toList();
    }

    private void requireRange(Expr value, List<Expr.Call> ends, Draft into, Set<Expr> settled) {
        String prefix = ends.size() == 1 ? "" : commonPrefix(boundOf(ends.get(0)), boundOf(ends.get(1)));
        if (!prefix.isEmpty() && !require(value, new Part(Dimension.Kind.PREFIX, prefix), true, into)) {
            return;
        }
        int offset = TextWords.offsetFor(prefix);
        Dimension words =
                dimensions.acquire(new Dimension.Source(value, Dimension.Kind.WORD, offset), Dimensions.Use.KEY);
        for (int i = 0; words != null && i < ends.size(); i++) {
            Operator comparison = ends.get(i).operator();
            if (TextWords.isWhole(boundOf(ends.get(i)), offset)) {
                settled.add(ends.get(i));
            } else {
                comparison = comparison.holdsFor(1) ? Operator.GREATER_OR_EQUAL : Operator.LESS_OR_EQUAL;
            }
            into.require(words.id, Keys.where(comparison, TextWords.of(boundOf(ends.get(i)), offset)));
        }
    }

    private boolean requireWhole(Expr value, String text, boolean negated, Draft into) {
        Dimension dimension = dimensions.acquire(value, Dimensions.Use.KEY);
        if (dimension != null) {
            Operator comparison = negated ? Operator.NOT_EQUAL : Operator.EQUAL;
            into.require(dimension.id, Keys.where(comparison, dimensions.acquireText(dimension, text)));
        }
        return dimension != null;
    }

    private boolean require(Expr value, Part part, boolean wanted, Draft into) {
        Dimension dimension = dimensions.acquire(new Dimension.Source(value, part.kind, 0), Dimensions.Use.KEY);
        if (dimension != null) {
            into.requirePart(dimension, dimensions.acquireText(dimension, part.text), wanted);
        }
        return dimension != null;
    }

    /** The stretches between the wildcards, of which there is at least one. */
    private static List<Part> partsOf(int[] symbols) {
        List<Part> parts = new ArrayList<>();
        int start = 0;
        for (int at = 0; at <= symbols.length; at++) {
            if (at == symbols.length || symbols[at] < 0) {
                Dimension.Kind kind = start == 0
                        ? Dimension.Kind.PREFIX
                        : at == symbols.length ? Dimension.Kind.SUFFIX : Dimension.Kind.INSIDE;
                if (at > start) {
                    parts.add(new Part(kind, new String(symbols, start, at - start)));
                }
                start = at + 1;
            }
        }
        return parts;
    }

    /** Whether there are two parts, which any text that has both has in order and without overlap. */
    private static boolean keepApart(List<Part> parts) {
        if (parts.size() != 2 || parts.stream().allMatch(part -> part.kind == Dimension.Kind.INSIDE)) {
            return false;
        }
        String first = parts.get(0).text;
        String second = parts.get(1).text;
        boolean apart = Math.min(first.length(), second.length()) <= LONGEST_INNER_PART
                && !first.contains(second)
                && !second.contains(first);
        for (int shared = 1; apart && shared < Math.min(first.length(), second.length()); shared++) {
            apart = !first.regionMatches(first.length() - shared, second, 0, shared);
        }
        return apart;
    }

    private static String boundOf(Expr.Call comparison) {
        return ((Expr.TextLiteral) comparison.operands().get(1)).value();
    }

    private static String commonPrefix(String one, String other) {
        int length = 0;
        while (length < Math.min(one.length(), other.length()) && one.charAt(length) == other.charAt(length)) {
            length++;
        }
        return one.substring(0, length);
    }
}
