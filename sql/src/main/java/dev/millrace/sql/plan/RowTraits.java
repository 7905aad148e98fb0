package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Why a key may have no row in a window of a query's results, or of a derived stream, and what its rows are made of. A join and an alarm must know that. It is never stored,
 * since it follows from the plans.
 *
 * @param skipsWindows a join has left out windows that no other covers
 * @param picksTimes a test under it reads a time, so its author may have chosen which windows have rows
 * @param sparseColumns those that a LEFT JOIN leaves NULL in some windows, since its right side has none that end there
 */
public record RowTraits(
        Rhythm rhythm,
        Screen screen,
        boolean skipsWindows,
        boolean picksTimes,
        List<Integer> sparseColumns,
        Lineage lineage) {
    private RowTraits(Rhythm rhythm, Screen screen) {
        this(rhythm, screen, false, false, List.of(), Lineage.UNKNOWN);
    }

    /** Of results that have every key's row in each of these windows. */
    public static RowTraits plain(Cadence windows) {
        return new RowTraits(Rhythm.of(Rhythm.Kind.WINDOWS, windows, Rhythm.NO_STAMP), Screen.NONE);
    }

    /** Of a query's results, given those of its stream if that is derived. */
    public static RowTraits of(QueryPlan plan, @Nullable RowTraits read) {
        if (read == null) {
            return new RowTraits(
                    Rhythm.of(plan, null),
                    Screen.of(plan, null),
                    false,
                    picksTimes(plan),
                    List.of(),
                    Lineage.of(plan, null));
        }
        List<Integer> sparse = plan instanceof QueryPlan.Windowed windows
                ? read.sparseOutputsOf(plan).stream()
                        .filter(output -> windows.aggregateIn(output) == null
                                || !Objects.requireNonNull(windows.aggregateIn(output))
                                        .kind()
                                        .isCount())
                        .map(plan.outputs()::indexOf)
                        .toList()
                : List.of();
        return new RowTraits(
                Rhythm.of(plan, read.rhythm),
                Screen.of(plan, read.screen),
                false,
                read.picksTimes || picksTimes(plan),
                sparse,
                Lineage.of(plan, read.lineage));
    }

    private static boolean picksTimes(QueryPlan plan) {
        return plan instanceof QueryPlan.Windowed windows
                && Stream.of(RowScope.unwrap(windows.filter()), windows.having())
                        .flatMap(ValueParts::readingsIn)
                        .anyMatch(read -> read instanceof Expr.Input && read.type() == ColumnType.TIMESTAMP);
    }

    /** Of a query that reads these rows in their own windows: the outputs that have no value to work on where the sparse columns are NULL. */
    List<Expr> sparseOutputsOf(QueryPlan plan) {
        if (sparseColumns.isEmpty()
                || !(plan instanceof QueryPlan.Windowed windows)
                || !Cadence.of(plan).equals(rhythm.grid())) {
            return List.of();
        }
        IntPredicate isSparse = column -> {
            int key = column - QueryPlan.Windowed.FIRST_KEY;
            int aggregate = key - windows.keys().size();
            return key >= 0
                    && isNullWhere(
                            sparseColumns::contains,
                            aggregate < 0
                                    ? windows.keys().get(key)
                                    : windows.aggregates().get(aggregate).argument());
        };
        IntPredicate isNull = column -> {
            Aggregate aggregate = windows.aggregateIn(new Expr.Input(column, ColumnType.BIGINT));
            return isSparse.test(column)
                    && (aggregate == null || !aggregate.kind().isCount());
        };
        return plan.outputs().stream()
                .filter(output -> isNullWhere(output instanceof Expr.Input ? isSparse : isNull, output))
                .toList();
    }

    private static boolean isNullWhere(IntPredicate isNull, Expr value) {
        Expr given = Screen.rewritten(
                value,
                part -> part instanceof Expr.Input input
                        ? isNull.test(input.index()) ? new Expr.NullLiteral(input.type()) : input
                        : null);
        return Constants.isNull(Constants.folded(Objects.requireNonNull(given)));
    }

    /** Of a derived stream, given those of each of its inputs. */
    public static RowTraits of(Derivation derivation, List<RowTraits> inputs) {
        RowTraits rows = withoutLineage(derivation, inputs);
        return new RowTraits(
                rows.rhythm,
                rows.screen,
                rows.skipsWindows,
                rows.picksTimes,
                rows.sparseColumns,
                Lineage.of(derivation, inputs.stream().map(RowTraits::lineage).toList()));
    }

    private static RowTraits withoutLineage(Derivation derivation, List<RowTraits> inputs) {
        int first = Derivation.FIRST_BLOCK + 1;
        if (derivation.joins().isEmpty()) {
            Cadence grid = Cadence.ofUnion(
                    derivation.inputs().stream().map(Derivation.Input::cadence).toList());
            return inputs.size() == 1
                    ? inputs.get(0).from(first)
                    : new RowTraits(
                                    Rhythm.ofUnion(
                                            inputs.stream()
                                                    .map(RowTraits::rhythm)
                                                    .toList(),
                                            grid),
                                    Screen.ofUnion(inputs.stream()
                                            .map(RowTraits::screen)
                                            .toList()))
                            .from(first);
        }
        RowTraits joined = inputs.get(0).from(first);
        for (int input = 1; input < inputs.size(); input++) {
            first += derivation.inputs().get(input - 1).columnCount() + 1;
            RowTraits next = inputs.get(input).from(first);
            boolean isOuter = derivation.joins().get(input - 1).isOuter();
            Rhythm rhythm = joined.rhythm.joinedTo(next.rhythm, isOuter);
            List<Integer> sparse = new ArrayList<>(joined.rhythm.endsLike(rhythm) ? joined.sparseColumns : List.of());
            if (isOuter && !next.rhythm.endsWherever(rhythm)) {
                IntStream.range(first, first + derivation.inputs().get(input).columnCount())
                        .forEach(sparse::add);
            }
            joined = new RowTraits(
                    rhythm,
                    isOuter ? joined.screen : joined.screen.and(next.screen),
                    joined.skipsWindows || joined.rhythm.losesTimeBeside(next.rhythm),
                    false,
                    sparse,
                    Lineage.UNKNOWN);
        }
        return joined;
    }

    /** The same, where the columns begin at this position. */
    private RowTraits from(int first) {
        return new RowTraits(
                rhythm.stampColumn() == Rhythm.NO_STAMP ? rhythm : rhythm.stampedIn(first + rhythm.stampColumn()),
                screen.from(first),
                false,
                picksTimes,
                sparseColumns.stream().map(column -> first + column).toList(),
                Lineage.UNKNOWN);
    }
}
