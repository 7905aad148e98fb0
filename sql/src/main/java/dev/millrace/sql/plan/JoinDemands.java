package dev.millrace.sql.plan;

import static dev.millrace.sql.plan.KeyCondition.lookupsIn;
import static dev.millrace.sql.plan.KeyCondition.overKeys;
import static dev.millrace.sql.plan.KeyCondition.test;

import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What must be in the tables for a record to reach an alarm under a key, where the key or the filter mixes a joined row with the record,
 * or the key says nothing of the row. Every demand follows from the plan, so a key that fails one is truly out of reach.
 */
public final class JoinDemands {
    /** Each is NULL if any operand is. */
    private static final Set<Operator> STRICT = EnumSet.of(
            Operator.NOT,
            Operator.IN,
            Operator.LIKE,
            Operator.CAST,
            Operator.ADD,
            Operator.SUBTRACT,
            Operator.MULTIPLY,
            Operator.DIVIDE,
            Operator.REMAINDER,
            Operator.NEGATE,
            Operator.ABS,
            Operator.ROUND,
            Operator.FLOOR,
            Operator.CEIL);

    private final QueryPlan.Alarm alarm;
    private final List<Expr> keys;
    private final List<Expr> conjuncts;
    /** One for each join, with nothing demanded of it. */
    private final List<JoinedKey> joins;
    /** The parts of the key that read a table, and that neither the rest of the key nor one row decides. */
    private final int[] mixedParts;

    public JoinDemands(QueryPlan.Alarm alarm) {
        this.alarm = alarm;
        keys = KeyCondition.keysOf(alarm);
        List<Expr> written = KeyCondition.conjunctsOf(alarm);
        joins = Stream.concat(keys.stream(), written.stream())
                .flatMap(expr -> lookupsIn(expr, new ArrayList<>()).stream())
                .map(JoinedKey::anyRowOf)
                .distinct()
                .toList();
        conjuncts = withValuesTheyNeed(written);
        mixedParts = IntStream.range(0, isFollowed() ? keys.size() : 0)
                .filter(part -> readsATable(keys.get(part))
                        && overKeys(keys.get(part), keys, part) == null
                        && !comesFromOneRow(keys.get(part)))
                .toArray();
    }

    /** Whether it finds anything that {@link KeyCondition} and {@link JoinedKey} do not by themselves. */
    public boolean addAnything() {
        return !Objects.equals(condition(), KeyCondition.of(alarm))
                || !Set.copyOf(joinedKeys()).equals(Set.copyOf(JoinedKey.of(alarm)));
    }

    /** The first part of the key that a change of a row could put out of reach, with no way to tell. */
    public OptionalInt firstUnfollowablePart() {
        return IntStream.of(mixedParts)
                .filter(part -> !spansItsRange(keys.get(part)) && chosenValueOf(keys.get(part)) == null)
                .findFirst();
    }

    @Nullable
    KeyCondition condition() {
        List<Expr> all = new ArrayList<>(conjuncts);
        IntStream.of(mixedParts)
                .mapToObj(keys::get)
                .forEach(key -> demandsUnlessNull(key)
                        .forEach(demand -> all.add(test(Operator.OR, test(Operator.IS_NULL, key), demand))));
        KeyCondition general = isFollowed() ? KeyCondition.of(keys, all) : null;
        KeyCondition pinned = alarm.followsPinnedProbes() ? ofPinnedProbes() : null;
        if (general == null || pinned == null) {
            return general == null ? pinned : general;
        }
        return KeyCondition.over(test(Operator.AND, general.condition(), pinned.condition()));
    }

    public boolean haveProbesPinned() {
        return ofPinnedProbes() != null;
    }

    /** A join that every record needs a row of is followed by its rows. */
    private @Nullable KeyCondition ofPinnedProbes() {
        List<Expr> probed = joins.stream()
                .filter(join -> !join.isDecidedBy(keys) && !isNeeded(join, conjuncts))
                .flatMap(join -> join.probe().stream())
                .toList();
        return isFollowed() ? PinnedProbes.conditionOf(probed, keys, conjuncts) : null;
    }

    List<JoinedKey> joinedKeys() {
        Set<JoinedKey> all = new LinkedHashSet<>();
        for (JoinedKey join : isFollowed() ? joins : List.<JoinedKey>of()) {
            if (join.isDecidedBy(keys)) {
                continue;
            }
            JoinedKey always = narrowed(join, conjuncts);
            if (always.readsItsRow() && !(always.parts().isEmpty() && isReachedThroughAnother(join))) {
                all.add(always);
            }
            IntStream.of(mixedParts).forEach(part -> {
                List<Expr> more = new ArrayList<>(conjuncts);
                more.addAll(demandsUnlessNull(keys.get(part)));
                JoinedKey unlessNull = narrowed(join, more);
                if (!unlessNull.equals(always) && unlessNull.readsItsRow()) {
                    all.add(unlessNull.unlessNull(part));
                }
            });
        }
        return List.copyOf(all);
    }

    /** A silence with no key watches the whole stream, whatever the tables hold. */
    private boolean isFollowed() {
        return AlarmRule.Roster.of(alarm) == null && !(keys.isEmpty() && alarm.rule() instanceof AlarmRule.OnSilence);
    }

    private boolean comesFromOneRow(Expr expr) {
        return joins.stream().anyMatch(join -> join.decides(isNeeded(join, conjuncts) ? join.overItsRow(expr) : expr));
    }

    /** If so, what is demanded of the other's row covers this one's. */
    private boolean isReachedThroughAnother(JoinedKey join) {
        return joins.stream()
                .anyMatch(other -> !other.equals(join)
                        && !other.isDecidedBy(keys)
                        && join.probe().stream().allMatch(other::decides));
    }

    private JoinedKey narrowed(JoinedKey join, List<Expr> demands) {
        if (!isNeeded(join, demands)) {
            return join.narrowedBy(keys, demands);
        }
        List<Expr> own = Stream.concat(demands.stream().map(join::overItsRow), join.fixedPartsOfItsKey())
                .toList();
        List<Expr> ownKeys = keys.stream().map(join::overItsRow).toList();
        JoinedKey narrowed = join.narrowedBy(ownKeys, own);
        for (Expr demand : own) {
            if (demand instanceof Expr.Call call && call.operator() == Operator.EQUAL && !join.decides(demand)) {
                for (int side = 0; side < 2; side++) {
                    Expr key = call.operands().get(side);
                    Expr value = call.operands().get(1 - side);
                    if (ownKeys.contains(key)
                            && readsATable(value)
                            && join.decides(value)
                            && areHeldAlike(key, value)) {
                        narrowed = narrowed.giving(ownKeys.indexOf(key), value);
                    }
                }
            }
        }
        return narrowed;
    }

    /** Equal values must have equal bytes, which 0.0 and -0.0 do not. */
    private static boolean areHeldAlike(Expr one, Expr other) {
        return one.type() != ColumnType.DOUBLE && other.type() != ColumnType.DOUBLE;
    }

    /** Whether a record that finds no row fails the demands. */
    private static boolean isNeeded(JoinedKey join, List<Expr> demands) {
        return demands.stream()
                .map(JoinDemands::lessNotNull)
                .flatMap(JoinDemands::valuesNeededBy)
                .anyMatch(join::isOurs);
    }

    private static Expr lessNotNull(Expr demand) {
        if (demand instanceof Expr.Call not
                && not.operator() == Operator.NOT
                && not.operands().get(0) instanceof Expr.Call isNull
                && isNull.operator() == Operator.IS_NULL) {
            return isNull.operands().get(0);
        }
        return demand;
    }

    /** {@code kw > m.rating} cannot be judged without a record, but it fails wherever there is no rating. */
    private List<Expr> withValuesTheyNeed(List<Expr> demands) {
        Set<Expr> all = new LinkedHashSet<>();
        for (Expr demand : demands) {
            if (overKeys(demand, keys, -1) == null) {
                valuesNeededBy(lessNotNull(demand))
                        .filter(lookup -> !JoinedKey.anyRowOf(lookup).decides(demand))
                        .forEach(lookup -> all.add(isSet(lookup)));
            }
        }
        return Stream.concat(demands.stream(), all.stream()).toList();
    }

    private List<Expr> demandsUnlessNull(Expr key) {
        Expr chosen = chosenValueOf(key);
        if (chosen == null) {
            return valuesNeededBy(key).map(JoinDemands::isSet).toList();
        }
        List<Expr> demands = new ArrayList<>(
                KeyCondition.conjunctsOf(((Expr.Call) key).operands().get(0)));
        demands.add(test(Operator.EQUAL, key, chosen));
        valuesNeededBy(chosen).map(JoinDemands::isSet).forEach(demands::add);
        return withValuesTheyNeed(demands);
    }

    /** Of {@code CASE WHEN ... THEN value END}, as a column of a LEFT JOIN with further conditions is, if one row gives the value. */
    private @Nullable Expr chosenValueOf(Expr key) {
        return key instanceof Expr.Call call
                        && call.operator() == Operator.CASE
                        && call.operands().size() == 3
                        && call.operands().get(2) instanceof Expr.NullLiteral
                        && comesFromOneRow(call.operands().get(1))
                ? call.operands().get(1)
                : null;
    }

    /** Whether a record can give it the same values whatever its row holds, as with {@code kw > m.rating} or {@code m.offset + kw}. */
    private boolean spansItsRange(Expr expr) {
        if (!(expr instanceof Expr.Call call) || !isStrict(call)) {
            return false;
        }
        List<Expr> varying = call.operands().stream()
                .filter(operand -> operand instanceof Expr.Call || operand instanceof Expr.Input)
                .toList();
        if (varying.size() == 1) {
            return spansItsRange(varying.get(0));
        }
        return switch (call.operator()) {
            case ADD, SUBTRACT -> varying.stream().anyMatch(this::isFree);
            case MULTIPLY ->
                call.type() == ColumnType.DOUBLE && varying.stream().anyMatch(this::isFree);
            case DIVIDE -> isFree(call.operands().get(0));
            default -> call.operator().isComparison() && varying.stream().anyMatch(this::isFree);
        };
    }

    /** Whether it is a column of the record that the rest of the key leaves open. */
    private boolean isFree(Expr expr) {
        if (expr instanceof Expr.Call call && call.operator() == Operator.CAST) {
            return isFree(call.operands().get(0));
        }
        return expr instanceof Expr.Input && !keys.contains(expr);
    }

    /** The joined columns of which any, being NULL, makes it NULL. */
    private static Stream<TableLookup> valuesNeededBy(Expr expr) {
        TableLookup lookup = TableLookup.of(expr);
        if (lookup != null) {
            return Stream.of(lookup);
        }
        List<TableLookup> needed = new ArrayList<>();
        if (expr instanceof Expr.Call call && isStrict(call)) {
            for (Expr operand : call.operands()) {
                needed.addAll(valuesNeededBy(operand).toList());
            }
        }
        return needed.stream();
    }

    private static boolean isStrict(Expr.Call call) {
        return call.operator().isComparison() || STRICT.contains(call.operator());
    }

    private static Expr isSet(TableLookup lookup) {
        return test(Operator.NOT, test(Operator.IS_NULL, lookup.toExpr()));
    }

    private static boolean readsATable(Expr expr) {
        return !lookupsIn(expr, new ArrayList<>()).isEmpty();
    }
}
