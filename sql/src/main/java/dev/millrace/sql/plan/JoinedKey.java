package dev.millrace.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of an alarm's key that come from a joined row, where the key does not say which row that is, as in {@code PER m.feeder}. A
 * record can reach the alarm under a key only while some row gives those parts and passes the filter.
 *
 * @param table the key of its name
 * @param probe what a record looks the row up by
 * @param parts their positions in the alarm's key
 * @param values of those parts. Like the filter, they read nothing of a record but through the probe
 */
public record JoinedKey(String table, List<Expr> probe, List<Integer> parts, List<Expr> values, Expr filter) {
    /** One for each join that gives a part of the key, and that the rest of the key does not decide. */
    public static List<JoinedKey> of(QueryPlan.Alarm alarm) {
        if (AlarmRule.Roster.of(alarm) != null) {
            return List.of();
        }
        List<Expr> keys = KeyCondition.keysOf(alarm);
        List<JoinedKey> all = new ArrayList<>();
        for (TableLookup lookup : keys.stream()
                .flatMap(key -> KeyCondition.lookupsIn(key, new ArrayList<>()).stream())
                .toList()) {
            JoinedKey join = new JoinedKey(lookup.table(), lookup.key(), List.of(), List.of(), Literals.TRUE)
                    .narrowedBy(keys, KeyCondition.conjunctsOf(alarm));
            boolean isDecided = lookup.key().stream().allMatch(part -> KeyCondition.overKeys(part, keys, -1) != null);
            if (!isDecided
                    && join.tables().anyMatch(lookup.table()::equals)
                    && !join.parts.isEmpty()
                    && !all.contains(join)) {
                all.add(join);
            }
        }
        return all;
    }

    /** The keys of the names of the tables that it reads. */
    public Stream<String> tables() {
        return lookups().map(TableLookup::table).distinct();
    }

    /** Whether what a row gives depends on other rows of its table. */
    public boolean joinsItsTableAgain() {
        return lookups()
                .anyMatch(
                        lookup -> lookup.table().equals(table) && !lookup.key().isEmpty());
    }

    /** Those by the probe have no key here. */
    private Stream<TableLookup> lookups() {
        JoinedKey bare = probedBy(List.of());
        return Stream.concat(bare.values.stream(), Stream.of(bare.filter))
                .flatMap(expr -> KeyCondition.lookupsIn(expr, new ArrayList<>()).stream());
    }

    /** The same for the row with this other key. */
    public JoinedKey probedBy(List<Expr> key) {
        return new JoinedKey(
                table,
                key,
                parts,
                values.stream()
                        .map(value -> Objects.requireNonNull(at(value, key)))
                        .toList(),
                Objects.requireNonNull(at(filter, key)));
    }

    /** The position in the alarm's key of the part that is just this column of the row, or -1. */
    public int partThatIs(int column) {
        for (int i = 0; i < parts.size(); i++) {
            TableLookup lookup = TableLookup.of(values.get(i));
            if (lookup != null && isOurs(lookup) && lookup.column() == column) {
                return parts.get(i);
            }
        }
        return -1;
    }

    /** Over a row of the alarm's key: whether the probed row gives it, and passes. */
    public Expr gives() {
        List<Expr> demands = new ArrayList<>(List.of(filter));
        for (int i = 0; i < parts.size(); i++) {
            demands.add(
                    KeyCondition.same(new Expr.Input(parts.get(i), values.get(i).type()), values.get(i)));
        }
        return KeyCondition.allOf(demands);
    }

    private JoinedKey narrowedBy(List<Expr> keys, List<Expr> conjuncts) {
        List<Integer> own = new ArrayList<>();
        for (int part = 0; part < keys.size(); part++) {
            if (at(keys.get(part), probe) != null) {
                own.add(part);
            }
        }
        List<Expr> demands = conjuncts.stream()
                .filter(conjunct -> at(conjunct, probe) != null)
                .toList();
        return new JoinedKey(
                table,
                probe,
                own,
                own.stream().map(keys::get).toList(),
                demands.isEmpty() ? Literals.TRUE : KeyCondition.allOf(demands));
    }

    private boolean isOurs(TableLookup lookup) {
        return lookup.table().equals(table) && lookup.key().equals(probe);
    }

    /** Null if it reads anything else of the record. */
    private @Nullable Expr at(Expr expr, List<Expr> key) {
        TableLookup lookup = TableLookup.of(expr);
        if (lookup != null && isOurs(lookup)) {
            return new TableLookup(table, key, lookup.column(), lookup.type()).toExpr();
        } else if (!(expr instanceof Expr.Call call)) {
            return expr instanceof Expr.Input ? null : expr;
        } else {
            return KeyCondition.withOperands(call, operand -> at(operand, key));
        }
    }
}
