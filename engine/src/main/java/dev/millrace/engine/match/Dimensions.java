package dev.millrace.engine.match;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An index's dimensions. Each can cost a pass over the rows, so an expression becomes one only if other filters are likely to have
 * it too. That choice changes what matching costs, and never what it finds.
 */
final class Dimensions {
    private static final int MOST_EXPRESSIONS = 256;

    /** Each costs next to nothing until a row is wild. */
    private static final int MOST_WILDNESSES = 4096;

    /** Of those that differ only in their literals. */
    private static final int MOST_VARIANTS = 32;

    /** The same where the filters would otherwise be tested on every row. */
    private static final int MOST_NEEDED_VARIANTS = 128;

    private static final int ASKS_OF_A_POPULAR_ONE = 8;
    private static final int ASKS_OF_A_VERY_POPULAR_ONE = 32;
    private static final int NO_TEXT = -1;

    /** How an expression with literals is used. They may be one query's own. Those without any are always shared. */
    enum Use {
        /** In a formula. */
        OPERAND,
        /** Compared with a bound. */
        BOUNDED,
        KEY,
        /** In a condition that {@linkplain Implications implies} another. */
        SPARE;

        Use unless(boolean hasOtherWay) {
            return hasOtherWay ? SPARE : this;
        }
    }

    final Demand demand = new Demand();
    private final Slots<Dimension> all = new Slots<>();
    private final Map<Dimension.Source, Dimension> bySource = new LinkedHashMap<>();
    private final Int2IntOpenHashMap variantsByFamily = new Int2IntOpenHashMap();
    private final List<Dimension> wildnesses = new ArrayList<>();
    private int expressionCount;
    private int wildnessCount;
    private int usedCount;

    /** Pairs of a dimension and a text's id, since the last {@link #takeHeld}. */
    private final IntArrayList held = new IntArrayList();

    private long heldChars;

    Dimension get(int id) {
        return all.get(id);
    }

    int limit() {
        return all.limit();
    }

    @Nullable
    Dimension acquire(Expr value, Use use) {
        return acquire(new Dimension.Source(value, Dimension.Kind.VALUE, 0), use);
    }

    /** Null if it is not worth a dimension. */
    @Nullable
    Dimension acquire(Dimension.Source source, Use use) {
        Dimension dimension = bySource.get(source);
        if (dimension == null || dimension.uses == 0) {
            if (!admits(source, use)) {
                return null;
            }
            if (dimension == null) {
                dimension = new Dimension(all.next(), source);
                all.add(dimension);
                bySource.put(source, dimension);
                if (source.kind() == Dimension.Kind.WILDNESS) {
                    wildnesses.add(dimension);
                }
            }
            count(source, 1);
        }
        hold(dimension, NO_TEXT);
        return dimension;
    }

    /** One whose key is a fault where a value meets one, or where its key or its length is out of a closed range. */
    @Nullable
    Dimension acquireFence(Expr value, long first, long last) {
        // The call is only a name, and is never evaluated.
        List<Expr> parts = List.of(
                value, new Expr.LongLiteral(first, ColumnType.BIGINT), new Expr.LongLiteral(last, ColumnType.BIGINT));
        return acquire(
                new Dimension.Source(new Expr.Call(Operator.AND, parts, ColumnType.BOOLEAN), Dimension.Kind.FENCE, 0),
                Use.KEY);
    }

    /** The caller holds those that it follows from. Null if there are too many dimensions. */
    @Nullable
    Dimension acquireWildness(int[] watched) {
        List<Expr> values = new ArrayList<>(watched.length);
        for (int id : watched) {
            values.add(get(id).source.value());
        }
        // The call is only a name, and is never evaluated.
        Expr name = new Expr.Call(Operator.OR, values, ColumnType.BOOLEAN);
        Dimension wildness = acquire(new Dimension.Source(name, Dimension.Kind.WILDNESS, 0), Use.KEY);
        if (wildness != null) {
            wildness.watched = watched;
        }
        return wildness;
    }

    /** Some may be unused. */
    List<Dimension> wildnesses() {
        return wildnesses;
    }

    int acquireText(Dimension dimension, String text) {
        int id = dimension.texts().acquire(text);
        if (dimension.texts().uses(id) == 1) {
            // A number that was let go of means nothing to any term until it is given out again, here.
            dimension.memo.onNamed(text, id);
        }
        hold(dimension, id);
        heldChars += text.length();
        return id;
    }

    /** About what has been acquired since the last {@link #takeHeld}. */
    long heldWords() {
        return held.size() / 2 + heldChars / 2;
    }

    /** All that was acquired since the last call, to {@link #release} later. */
    int[] takeHeld() {
        int[] taken = held.toIntArray();
        held.clear();
        heldChars = 0;
        return taken;
    }

    void release(int[] taken) {
        for (int at = 0; at < taken.length; at += 2) {
            Dimension dimension = get(taken[at]);
            if (taken[at + 1] != NO_TEXT) {
                dimension.texts().release(taken[at + 1]);
            }
            if (--dimension.uses == 0) {
                count(dimension.source, -1);
            }
        }
    }

    /** Only while there is no booklet. */
    void forgetPivots() {
        bySource.values().forEach(dimension -> dimension.pivot = Keys.NULL);
    }

    boolean isMostlyUnused() {
        return bySource.size() > 2 * usedCount + MOST_EXPRESSIONS;
    }

    /** Only once no node of the tree, and no term, names an unused one. */
    void forgetUnused() {
        wildnesses.removeIf(dimension -> dimension.uses == 0);
        bySource.values().removeIf(dimension -> {
            if (dimension.uses == 0) {
                all.remove(dimension.id);
            }
            return dimension.uses == 0;
        });
    }

    private void hold(Dimension dimension, int text) {
        dimension.uses++;
        held.add(dimension.id);
        held.add(text);
    }

    private boolean admits(Dimension.Source source, Use use) {
        Expr value = source.value();
        if (source.kind() == Dimension.Kind.WILDNESS) {
            return wildnessCount < MOST_WILDNESSES;
        } else if (isColumn(source)) {
            return true;
        } else if (expressionCount == MOST_EXPRESSIONS || Literals.isLiteral(value) || hidesFaults(value)) {
            return false;
        } else if (!hasLiterals(source.computed())) {
            return true;
        }
        if ((use == Use.OPERAND && Formulas.seesInto(value))
                || (use == Use.SPARE && value.type() == ColumnType.BOOLEAN)) {
            return false;
        }
        int variants = variantsByFamily.get(familyOf(source));
        boolean isBounded = Exprs.firstCall(source.computed(), call -> !Formulas.isSmooth(call)) == null;
        if (use == Use.SPARE || (isBounded && (use != Use.KEY || variants > 0))) {
            // Interval arithmetic finds the bounds that its columns must have.
            return variants < MOST_VARIANTS
                    && demand.ask(source.stableHash(), isBounded ? ASKS_OF_A_VERY_POPULAR_ONE : ASKS_OF_A_POPULAR_ONE);
        }
        int enough = variants == 0 && use != Use.OPERAND ? 1 : variants < MOST_VARIANTS ? 2 : ASKS_OF_A_POPULAR_ONE;
        return variants < MOST_NEEDED_VARIANTS && demand.ask(source.stableHash(), enough);
    }

    private void count(Dimension.Source source, int change) {
        usedCount += change;
        if (source.kind() == Dimension.Kind.WILDNESS) {
            wildnessCount += change;
        } else if (!isColumn(source)) {
            expressionCount += change;
            int family = familyOf(source);
            if (variantsByFamily.addTo(family, change) + change == 0) {
                variantsByFamily.remove(family);
            }
        }
    }

    private static int familyOf(Dimension.Source source) {
        return Exprs.familyOf(source.value()) + source.kind().name().hashCode();
    }

    /** The name of a function is none. */
    static boolean hasLiterals(Expr value) {
        return Exprs.firstCall(
                        value,
                        call -> call.operands().stream()
                                .skip(call.operator() == Operator.FUNCTION ? 1 : 0)
                                .anyMatch(Literals::isLiteral))
                != null;
    }

    private static boolean isColumn(Dimension.Source source) {
        return source.computed() instanceof Expr.Input && source.offset() == 0;
    }

    /** A key cannot say both that there was a fault and what took its place. */
    private static boolean hidesFaults(Expr value) {
        return value instanceof Expr.Call call
                && call.operator() == Operator.COALESCE
                && call.type() != ColumnType.VARCHAR
                && Filters.mayFault(call.operands().get(0));
    }
}
