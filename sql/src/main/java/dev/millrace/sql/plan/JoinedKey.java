package dev.millrace.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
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
 * @param unlessNull a key is exempt if the part at this position is NULL. With -1, none is
 */
public record JoinedKey(
        String table, List<Expr> probe, List<Integer> parts, List<Expr> values, Expr filter, int unlessNull) {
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
            JoinedKey join = anyRowOf(lookup).narrowedBy(keys, KeyCondition.conjunctsOf(alarm));
            if (!join.isDecidedBy(keys) && join.readsItsRow() && !join.parts.isEmpty() && !all.contains(join)) {
                all.add(join);
            }
        }
        return all;
    }

    static JoinedKey anyRowOf(TableLookup lookup) {
        return new JoinedKey(lookup.table(), lookup.key(), List.of(), List.of(), Literals.TRUE, -1);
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
                Objects.requireNonNull(at(filter, key)),
                unlessNull);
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

    JoinedKey narrowedBy(List<Expr> keys, List<Expr> conjuncts) {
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
                demands.isEmpty() ? Literals.TRUE : KeyCondition.allOf(demands),
                unlessNull);
    }

    JoinedKey giving(int part, Expr value) {
        return new JoinedKey(
                table,
                probe,
                Stream.concat(parts.stream(), Stream.of(part)).toList(),
                Stream.concat(values.stream(), Stream.of(value)).toList(),
                filter,
                unlessNull);
    }

    JoinedKey unlessNull(int part) {
        return new JoinedKey(table, probe, parts, values, filter, part);
    }

    /** Whether these keys say which row it is. */
    boolean isDecidedBy(List<Expr> keys) {
        return probe.stream().allMatch(part -> KeyCondition.overKeys(part, keys, -1) != null);
    }

    /** Whether it reads nothing of a record but through the probe. */
    boolean decides(Expr expr) {
        return at(expr, probe) != null;
    }

    boolean readsItsRow() {
        return tables().anyMatch(table::equals);
    }

    /** With the row's own key in place of what it was looked up by, which is the same wherever a row was found. */
    Expr overItsRow(Expr expr) {
        TableLookup lookup = TableLookup.of(expr);
        if (!(expr instanceof Expr.Input || expr instanceof Expr.Call) || (lookup != null && isOurs(lookup))) {
            return expr;
        } else if (probe.contains(expr)) {
            return partOfItsKey(probe.indexOf(expr));
        }
        return expr instanceof Expr.Call call
                ? Objects.requireNonNull(KeyCondition.withOperands(call, this::overItsRow))
                : expr;
    }

    /** The demands of a probe that is partly constant. */
    Stream<Expr> fixedPartsOfItsKey() {
        return IntStream.range(0, probe.size())
                .filter(place -> decides(probe.get(place)))
                .mapToObj(place -> KeyCondition.test(Operator.EQUAL, partOfItsKey(place), probe.get(place)));
    }

    /** A plan does not say which columns are a table's key, so a negative column counts among those until the row is probed. */
    private Expr partOfItsKey(int place) {
        return new TableLookup(table, probe, -1 - place, probe.get(place).type()).toExpr();
    }

    boolean isOurs(TableLookup lookup) {
        return lookup.table().equals(table) && lookup.key().equals(probe);
    }

    /** Null if it reads anything else of the record. */
    private @Nullable Expr at(Expr expr, List<Expr> key) {
        TableLookup lookup = TableLookup.of(expr);
        if (lookup != null && isOurs(lookup)) {
            return lookup.column() < 0 && !key.isEmpty()
                    ? key.get(-1 - lookup.column())
                    : new TableLookup(table, key, lookup.column(), lookup.type()).toExpr();
        } else if (!(expr instanceof Expr.Call call)) {
            return expr instanceof Expr.Input ? null : expr;
        } else {
            return KeyCondition.withOperands(call, operand -> at(operand, key));
        }
    }
}
