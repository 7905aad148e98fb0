package dev.millrace.sql.planner;

import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.TableLookup;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;

/** Sorts the conditions of a query that has INCREASE by what it means for a meter to fail one for a while. */
final class Picks {
    /** Each set of them is followed by itself. */
    private static final int MOST_KEYS = 4;

    enum Kind {
        /** It is about the reading's value, or the meter as a whole. A step spans the readings that it leaves out. */
        READINGS,
        /** It is about the time, or the meter's row in a table. What the meter uses meanwhile is left out. */
        STEPS,
        /** It reads another of the record's columns. That may be the reading's quality, its register, or its tariff. */
        EITHER
    }

    private final StreamColumns columns;
    private final Expr stamp;
    private final List<Expr> meter;
    private final Expr where;
    private final Token place;

    /** The columns that counters are computed from. */
    private final Set<Expr> counted = new HashSet<>();

    /** What the WHERE gives one value. */
    private final Set<Expr> pinned = new HashSet<>();

    Picks(StreamColumns columns, Expr stamp, List<Expr> meter, List<Expr> counters, Expr where, Token place) {
        this.columns = columns;
        this.stamp = stamp;
        this.meter = meter;
        this.where = where;
        this.place = place;
        counters.forEach(this::noteCounted);
        for (Expr conjunct : Join.conjunctsOf(where)) {
            if (conjunct instanceof Expr.Call call
                    && call.operator() == Operator.EQUAL
                    && call.operands().stream().anyMatch(Literals::isLiteral)) {
                call.operands().stream().filter(Expr.Input.class::isInstance).forEach(pinned::add);
            }
        }
    }

    /** The part of the WHERE that may be applied before steps are taken. With no key, one of its conditions must name the meter. */
    Expr beforeSteps() {
        List<Expr> conjuncts = new ArrayList<>(partsOf(where, Kind.READINGS));
        List<Expr> naming = meter.isEmpty() ? partsOf(where, Kind.EITHER) : List.of();
        if (!naming.isEmpty()) {
            conjuncts.add(Calls.connect(Operator.OR, naming, place));
        }
        return all(conjuncts);
    }

    /** The part of the WHERE of this kind, less what {@link #beforeSteps} has settled. */
    Expr ofWhere(Kind kind) {
        List<Expr> parts = partsOf(where, kind);
        return kind == Kind.EITHER && meter.isEmpty() && parts.size() == 1 ? Literals.TRUE : all(parts);
    }

    Expr of(Expr filter, Kind kind) {
        return all(partsOf(filter, kind));
    }

    /** The sets of keys, short of all, that may name a meter while the others change. A column that the WHERE pins may do so alone. */
    List<List<Integer>> possibleMeters() {
        if (meter.size() > MOST_KEYS) {
            throw SqlErrors.bad(
                    place,
                    "INCREASE takes at most " + MOST_KEYS + " keys that could name a meter;"
                            + " group by those that do, and select the others with LAST_VALUE");
        }
        return IntStream.range(meter.containsAll(pinned) ? 1 : 0, (1 << meter.size()) - 1)
                .mapToObj(set -> IntStream.range(0, meter.size())
                        .filter(key -> (set >> key & 1) != 0)
                        .boxed()
                        .toList())
                .toList();
    }

    private Expr all(List<Expr> conjuncts) {
        return conjuncts.isEmpty() ? Literals.TRUE : Calls.connect(Operator.AND, conjuncts, place);
    }

    private List<Expr> partsOf(Expr condition, Kind kind) {
        return Join.conjunctsOf(condition).stream()
                .filter(conjunct -> kindOf(conjunct) == kind)
                .toList();
    }

    private Kind kindOf(Expr conjunct) {
        Set<Kind> kinds = EnumSet.noneOf(Kind.class);
        gather(conjunct, false, kinds);
        return kinds.size() > 1 ? Kind.EITHER : kinds.stream().findFirst().orElse(Kind.READINGS);
    }

    private void gather(Expr expr, boolean isJoinKey, Set<Kind> kinds) {
        if (meter.contains(expr) || (isJoinKey && pinned.contains(expr))) {
            return;
        }
        StreamColumns.OfResults results = columns.results();
        TableLookup lookup = TableLookup.of(expr);
        if (expr.equals(stamp) || (results != null && results.columns().isWindowBound(expr))) {
            kinds.add(Kind.STEPS);
        } else if (lookup != null) {
            kinds.add(Kind.STEPS);
            lookup.key().forEach(part -> gather(part, true, kinds));
        } else if (expr instanceof Expr.Call call) {
            call.operands().forEach(operand -> gather(operand, isJoinKey, kinds));
        } else if (expr instanceof Expr.Input) {
            kinds.add(counted.contains(expr) ? Kind.READINGS : Kind.EITHER);
        }
    }

    private void noteCounted(Expr expr) {
        if (expr instanceof Expr.Input) {
            counted.add(expr);
        } else if (expr instanceof Expr.Call call && TableLookup.of(expr) == null) {
            call.operands().forEach(this::noteCounted);
        }
    }
}
