package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an alarm's joins demand of a key, as far as the key and the tables alone decide it. While it is not TRUE, no record can
 * reach the alarm under that key.
 *
 * @param condition over a row of the key's values
 * @param lookups every joined column that it reads
 */
public record KeyCondition(Expr condition, List<TableLookup> lookups) {
    /** Null if no table can shut a key out. An alarm with EXPECTING takes its keys from that alone. */
    public static @Nullable KeyCondition of(QueryPlan plan) {
        if (!(plan instanceof QueryPlan.Alarm alarm) || AlarmRule.Roster.of(plan) != null) {
            return null;
        } else if (alarm.followsJoinDemands()) {
            return new JoinDemands(alarm).condition();
        }
        return alarm.rule().keyCount() == 0 ? null : of(keysOf(alarm), conjunctsOf(alarm));
    }

    static @Nullable KeyCondition of(List<Expr> keys, List<Expr> conjuncts) {
        List<Expr> demands = new ArrayList<>();
        conjuncts.stream()
                .map(conjunct -> overKeys(conjunct, keys, -1))
                .filter(Objects::nonNull)
                .forEach(demands::add);
        // In PER meter_id, m.feeder_id, a meter that moves to another feeder never comes under its old key again.
        for (int i = 0; i < keys.size(); i++) {
            Expr joined = overKeys(keys.get(i), keys, i);
            if (joined != null) {
                demands.add(same(new Expr.Input(i, joined.type()), joined));
            }
        }
        demands.removeIf(demand -> lookupsIn(demand, new ArrayList<>()).isEmpty());
        if (demands.isEmpty()) {
            return null;
        }
        return over(allOf(demands));
    }

    static KeyCondition over(Expr condition) {
        return new KeyCondition(condition, lookupsIn(condition, new ArrayList<>()));
    }

    /** The keys of the names of the tables whose changes can add or remove a key of this plan, or break a hold. */
    public static List<String> tablesFollowedBy(QueryPlan plan) {
        JoinedValues values = JoinedValues.of(plan);
        return Stream.concat(tablesOfKeys(plan).stream(), values == null ? Stream.empty() : values.tables().stream())
                .distinct()
                .toList();
    }

    /** Those that can add or remove a key. */
    public static List<String> tablesOfKeys(QueryPlan plan) {
        AlarmRule.Roster roster = AlarmRule.Roster.of(plan);
        KeyCondition condition = of(plan);
        if (roster != null) {
            return List.of(roster.table());
        }
        List<JoinedKey> joined = plan instanceof QueryPlan.Alarm alarm ? alarm.joinedKeys() : List.of();
        return Stream.concat(
                        condition == null ? Stream.empty() : condition.tables().stream(),
                        joined.stream().flatMap(JoinedKey::tables))
                .distinct()
                .toList();
    }

    /** The keys of the names of the tables that it reads. */
    public List<String> tables() {
        return lookups.stream().map(TableLookup::table).distinct().toList();
    }

    /** Over a record row. */
    static List<Expr> keysOf(QueryPlan.Alarm alarm) {
        return alarm.outputs().subList(0, alarm.rule().keyCount()).stream()
                .map(output -> overRecord(output, alarm.source()))
                .toList();
    }

    static List<Expr> conjunctsOf(QueryPlan.Alarm alarm) {
        return conjunctsOf(RowScope.unwrap(alarm.filter()));
    }

    static List<Expr> conjunctsOf(Expr filter) {
        return filter instanceof Expr.Call call && call.operator() == Operator.AND ? call.operands() : List.of(filter);
    }

    static Expr allOf(List<Expr> demands) {
        return demands.size() == 1 ? demands.get(0) : test(Operator.AND, demands.toArray(Expr[]::new));
    }

    /** A window's bound is in no record, so it stands as an input that none has. */
    static Expr overRecord(Expr output, QueryPlan source) {
        if (!(source instanceof QueryPlan.Windowed windows)) {
            return output;
        }
        int key = output instanceof Expr.Input input ? input.index() - 2 : -1;
        return key >= 0 ? windows.keys().get(key) : new Expr.Input(-1, output.type());
    }

    /** Null if it reads anything of the record but the keys, of which one may be left out. */
    static @Nullable Expr overKeys(Expr expr, List<Expr> keys, int leftOut) {
        if (!(expr instanceof Expr.Input || expr instanceof Expr.Call)) {
            return expr;
        }
        int key = keys.indexOf(expr);
        if (key >= 0 && key != leftOut) {
            return new Expr.Input(key, expr.type());
        }
        return expr instanceof Expr.Call call ? withOperands(call, operand -> overKeys(operand, keys, leftOut)) : null;
    }

    /** Null if any operand has no new form. */
    static @Nullable Expr withOperands(Expr.Call call, Function<Expr, @Nullable Expr> rewrite) {
        List<Expr> operands = new ArrayList<>();
        for (Expr operand : call.operands()) {
            Expr rewritten = rewrite.apply(operand);
            if (rewritten == null) {
                return null;
            }
            operands.add(rewritten);
        }
        return new Expr.Call(call.operator(), List.copyOf(operands), call.type());
    }

    static List<TableLookup> lookupsIn(Expr expr, List<TableLookup> found) {
        TableLookup lookup = TableLookup.of(expr);
        if (lookup != null) {
            found.add(lookup);
        }
        for (Expr operand : expr instanceof Expr.Call call ? call.operands() : List.<Expr>of()) {
            lookupsIn(operand, found);
        }
        return found;
    }

    static Expr same(Expr one, Expr other) {
        return test(
                Operator.OR,
                test(Operator.EQUAL, one, other),
                test(Operator.AND, test(Operator.IS_NULL, one), test(Operator.IS_NULL, other)));
    }

    static Expr test(Operator operator, Expr... operands) {
        return new Expr.Call(operator, List.of(operands), ColumnType.BOOLEAN);
    }
}
