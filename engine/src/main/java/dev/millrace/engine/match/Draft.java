package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A term while it is planned. */
final class Draft {
    /** By dimension, the sets that its key must all be in. */
    private final Int2ObjectLinkedOpenHashMap<List<long[]>> sets = new Int2ObjectLinkedOpenHashMap<>(2);

    /** As in a {@link Box}. */
    private final LongArrayList parts = new LongArrayList();

    /** Conditions one after another, as {@link Formulas} writes them. */
    final LongArrayList formula = new LongArrayList();

    /** What each of those was written from, until {@link Hulls} has had them. */
    final List<Expr> conditions = new ArrayList<>(0);

    /** Whether a row that is in its box may be in that of another that {@link Hulls} made beside it, and whether such a row may fault. */
    boolean overlaps;

    boolean sharesFaults;

    /** The conditions of its formula that {@link Hulls} has found to hold throughout its box, by identity. */
    Set<Expr> settled = Set.of();

    private int setWords;

    void require(int dimension, long[] keys) {
        sets.computeIfAbsent(dimension, absent -> new ArrayList<>(2)).add(keys);
        setWords += 1 + keys.length;
    }

    void requirePart(Dimension dimension, int part, boolean wanted) {
        Box.append(dimension.id, new long[] {part, wanted ? 1 : 0}, parts);
    }

    /** Adds all that the other asks for, after its own. */
    Draft and(Draft other) {
        for (Int2ObjectMap.Entry<List<long[]>> entry : other.sets.int2ObjectEntrySet()) {
            entry.getValue().forEach(keys -> require(entry.getIntKey(), keys));
        }
        parts.addAll(other.parts);
        formula.addAll(other.formula);
        conditions.addAll(other.conditions);
        return this;
    }

    /** Each of the first with each of the second. The first may be used up. */
    static List<Draft> times(List<Draft> firsts, List<Draft> seconds, Budget budget) {
        List<Draft> product = new ArrayList<>(firsts.size() * seconds.size());
        for (Draft first : firsts) {
            for (Draft second : seconds) {
                product.add((seconds.size() == 1 ? first : new Draft().and(first)).and(second));
            }
            if (seconds.size() == 1) {
                budget.onMade(seconds);
            }
        }
        if (seconds.size() > 1) {
            budget.onMade(product);
        }
        return product;
    }

    Draft withoutFormula() {
        Draft box = new Draft().and(this);
        box.formula.clear();
        box.conditions.clear();
        return box;
    }

    boolean hasBox() {
        return !sets.isEmpty() || !parts.isEmpty();
    }

    int words() {
        return 1 + setWords + parts.size() + formula.size();
    }

    /** The dimension, if it asks only for a set of keys on one. Otherwise -1. */
    int onlyDimension() {
        return sets.size() == 1 && parts.isEmpty() && formula.isEmpty() ? sets.firstIntKey() : -1;
    }

    boolean constrains(int dimension) {
        return sets.containsKey(dimension);
    }

    long[] keysOn(int dimension) {
        return Keys.intersection(sets.get(dimension));
    }

    /** Null if no row can be in it. */
    long @Nullable [] box() {
        LongArrayList box = new LongArrayList(setWords + parts.size());
        for (int dimension : sets.keySet().toIntArray()) {
            long[] keys = keysOn(dimension);
            if (keys.length == 0) {
                return null;
            }
            Box.append(dimension, keys, box);
        }
        box.addAll(parts);
        return box.toLongArray();
    }
}
