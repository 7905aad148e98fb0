package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Watermark;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the columns of some results are made of, through all the layers under them. An alarm over those needs it to mean what the same rule
 * would on the records.
 *
 * @param columns nothing is known of any after the last
 * @param causes how many inputs there are, such that a key has no row just if one of them had no records of it. It is 0 if a row may be missing
 *     for another reason
 * @param demands what joins have required of each row, as conditions on its columns and on the tables
 * @param followsClock whether its windows close though no record ever comes
 */
public record Lineage(List<Column> columns, int causes, List<Expr> demands, boolean followsClock) {
    static final Lineage UNKNOWN = new Lineage(List.of(), 0, List.of(), false);

    private static final int MOST_CAUSES = Long.SIZE - 2;
    private static final int MOST_DEMANDS = 32;
    private static final Expr ROW_NUMBER = new Expr.Input(Derivation.ROW_NUMBER, ColumnType.BIGINT);

    /** One that {@code isJoined} was computed from a table's row. */
    record Column(Extent extent, EmptyValue whenEmpty, boolean isJoined) {
        static final Column UNKNOWN = new Column(Extent.ANY, EmptyValue.UNKNOWN, false);

        Column or(Column other) {
            return new Column(extent.or(other.extent), whenEmpty.or(other.whenEmpty), isJoined || other.isJoined);
        }

        /** With its value in an empty window, if that is known. */
        Extent extentOrEmpty() {
            Expr value = whenEmpty.value();
            return value != null && Literals.isLiteral(value) ? extent.or(Extent.of(value)) : extent;
        }

        Column foreign(boolean staysJoined) {
            return new Column(extent.withNull(true), EmptyValue.FOREIGN, isJoined && staysJoined);
        }
    }

    Column at(int column) {
        return column >= 0 && column < columns.size() ? columns.get(column) : Column.UNKNOWN;
    }

    Extents extents() {
        return new Extents(column -> at(column).extent);
    }

    /** Whether a table under it can take a key out. */
    public boolean restsOnTables() {
        return !demands.isEmpty();
    }

    /** Of a query's results, given that of its stream if that is derived. */
    public static Lineage of(QueryPlan plan, @Nullable Lineage read) {
        return of(plan, read, RowScope.unwrap(plan.filter()));
    }

    /** The same, if it had this filter. */
    static Lineage of(QueryPlan plan, @Nullable Lineage read, Expr filter) {
        Watermark watermark = Timing.of(plan).watermark();
        Lineage rows = read != null
                ? read
                : new Lineage(List.of(), 0, List.of(), watermark == null || !watermark.followsData());
        if (plan instanceof QueryPlan.Alert alert) {
            Extents extents = rows.extents().where(filter);
            return new Lineage(
                    alert.outputs().stream()
                            .map(output -> new Column(extents.of(output), EmptyValue.UNKNOWN, rows.readsTables(output)))
                            .toList(),
                    0,
                    rows.demandsOn(plan, filter),
                    rows.followsClock);
        } else if (plan instanceof QueryPlan.Sequence sequence) {
            return of(sequence.source(), read).inOrder(sequence);
        }
        return plan instanceof QueryPlan.Windowed windows
                ? rows.grouped(windows, filter, read != null && keepsRows(windows))
                : new Lineage(List.of(), 0, List.of(), rows.followsClock);
    }

    /** Whether it passes rows on, and does not add them up. The source of a sequence counts each by itself. */
    private static boolean keepsRows(QueryPlan.Windowed windows) {
        return windows.aggregates().isEmpty() || windows.keys().contains(ROW_NUMBER);
    }

    private Lineage grouped(QueryPlan.Windowed windows, Expr filter, boolean keepsRows) {
        Extents passed = extents().where(filter);
        List<Column> groupRow = new ArrayList<>(Collections.nCopies(QueryPlan.Windowed.FIRST_KEY, Column.UNKNOWN));
        for (Expr key : windows.keys()) {
            EmptyValue whenEmpty = keepsRows ? EmptyValue.of(key, this::whenEmpty) : EmptyValue.UNKNOWN;
            groupRow.add(new Column(passed.of(key), whenEmpty, readsTables(key)));
        }
        for (Aggregate each : windows.aggregates()) {
            groupRow.add(new Column(passed.of(each), EmptyValue.of(each), readsTables(each.argument())));
        }
        Lineage groups = new Lineage(groupRow, 0, List.of(), false);
        Extents given = groups.extents().where(windows.having());
        boolean hidesRows = (keepsRows && !picksOnlyKeys(filter))
                || !groups.picksOnlyKeys(windows.having())
                || (windows.ranking() != null && windows.ranking().limit() != Long.MAX_VALUE);
        return new Lineage(
                windows.outputs().stream()
                        .map(output -> new Column(
                                given.of(output), EmptyValue.of(output, groups::whenEmpty), groups.readsTables(output)))
                        .toList(),
                hidesRows ? 0 : keepsRows ? causes : 1,
                demandsOn(windows, filter),
                followsClock);
    }

    /** These are the rows of its source. What it adds is of earlier rows, so no table can change that. */
    private Lineage inOrder(QueryPlan.Sequence sequence) {
        List<Column> given = new ArrayList<>(columns.subList(0, columns.size() - 1));
        for (int column = given.size(), count = sequence.resultTypes().size(); column < count; column++) {
            given.add(at(sequence.originOf(column)).foreign(false));
        }
        return new Lineage(given, sequence.leavesRecordsOut() ? 0 : causes, demands, followsClock);
    }

    private EmptyValue whenEmpty(int column) {
        return at(column).whenEmpty;
    }

    /** Whether a row meets the condition or not whatever its window holds, and whenever that is. */
    private boolean picksOnlyKeys(Expr condition) {
        return ValueParts.columnsIn(condition).allMatch(column -> {
            EmptyValue whenEmpty = at(column.index()).whenEmpty;
            return column.type() != ColumnType.TIMESTAMP && !whenEmpty.isOfAggregates() && whenEmpty.sureFor() != 0;
        });
    }

    private boolean readsTables(Expr value) {
        return hasLookup(value) || readsJoinedColumn(value);
    }

    boolean readsJoinedColumn(Expr value) {
        return ValueParts.columnsIn(value).anyMatch(column -> at(column.index()).isJoined);
    }

    /** Those on these rows and those of the plan's own joins, as far as they read nothing but the values that it passes on. */
    private List<Expr> demandsOn(QueryPlan plan, Expr filter) {
        List<Expr> values = plan.outputs().stream()
                .map(output -> plan instanceof QueryPlan.Windowed windows
                                && (!(output instanceof Expr.Input) || windows.aggregateIn(output) != null)
                        ? Literals.TRUE
                        : KeyCondition.overRecord(output, plan))
                .toList();
        // A joined value that is passed on may be what a further table is joined on, or may be tested itself.
        List<Expr> unjoined = values.stream()
                .map(value -> hasLookup(value) ? Literals.TRUE : value)
                .toList();
        List<Expr> all = new ArrayList<>();
        Stream.concat(demands.stream(), KeyCondition.conjunctsOf(filter).stream())
                .filter(Lineage::hasLookup)
                .flatMap(demand -> Stream.of(values, unjoined).map(known -> KeyCondition.overKeys(demand, known, -1)))
                .filter(Objects::nonNull)
                .forEach(all::add);
        for (int column = 0; column < values.size(); column++) {
            Expr joined =
                    hasLookup(values.get(column)) ? KeyCondition.overKeys(values.get(column), unjoined, -1) : null;
            if (joined != null) {
                all.add(KeyCondition.same(new Expr.Input(column, joined.type()), joined));
            }
        }
        return all.stream()
                .filter(Lineage::hasLookup)
                .distinct()
                .limit(MOST_DEMANDS)
                .toList();
    }

    private static boolean hasLookup(Expr value) {
        return !KeyCondition.lookupsIn(value, new ArrayList<>()).isEmpty();
    }

    /** Of a derived stream, given that of each of its inputs. */
    static Lineage of(Derivation derivation, List<Lineage> inputs) {
        Lineage all = new Lineage(Collections.nCopies(Derivation.FIRST_BLOCK, Column.UNKNOWN), 0, List.of(), true);
        int width = derivation.inputs().get(0).columnCount();
        if (derivation.joins().isEmpty()) {
            return all.beside(
                    inputs.stream().reduce((one, next) -> one.or(next, width)).orElseThrow(), width, false);
        }
        for (int input = 0; input < inputs.size(); input++) {
            boolean isOuter = input > 0 && derivation.joins().get(input - 1).isOuter();
            all = all.beside(inputs.get(input), derivation.inputs().get(input).columnCount(), isOuter);
        }
        return all;
    }

    private Lineage or(Lineage branch, int width) {
        List<Column> united = new ArrayList<>();
        for (int column = 0; column < width; column++) {
            united.add(at(column).or(branch.at(column)));
        }
        return new Lineage(
                united,
                causes == 1 && branch.causes == 1 ? 1 : 0,
                demands.stream().filter(branch.demands::contains).toList(),
                followsClock && branch.followsClock);
    }

    /** These rows, with one more block. */
    private Lineage beside(Lineage block, int width, boolean isOuter) {
        boolean isFirst = columns.size() == Derivation.FIRST_BLOCK;
        boolean hasCauses = (isFirst || causes > 0) && block.causes > 0 && causes + block.causes <= MOST_CAUSES;
        List<Column> all = new ArrayList<>(columns);
        all.add(Column.UNKNOWN);
        int first = all.size();
        for (int column = 0; column < width; column++) {
            Column own = block.at(column);
            all.add(
                    isOuter
                            ? own.foreign(true)
                            : new Column(own.extent, own.whenEmpty.among(causes, block.causes), own.isJoined));
        }
        Stream<Expr> moved = block.demands.stream()
                .map(demand -> Objects.requireNonNull(Screen.rewritten(
                        demand,
                        part -> part instanceof Expr.Input input
                                ? new Expr.Input(first + input.index(), input.type())
                                : null)));
        return new Lineage(
                all,
                isOuter ? causes : hasCauses ? causes + block.causes : 0,
                isOuter
                        ? demands
                        : Stream.concat(demands.stream(), moved)
                                .limit(MOST_DEMANDS)
                                .toList(),
                followsClock && block.followsClock);
    }
}
