package dev.millrace.engine.fold;

import dev.millrace.engine.Lane;
import dev.millrace.engine.match.Filters;
import dev.millrace.engine.match.KeyRoute;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.match.PredicateIndex;
import dev.millrace.engine.match.Slots;
import dev.millrace.engine.sharing.Exprs;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.RowScope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets some of an index's routes take a batch's {@link Subtotals} in place of its rows. Their folds test and group by nothing but the same
 * one or two columns, as totals by feeder and by substation do. A row is then added once for all of them. Where that has not paid, it is
 * tried ever more seldom.
 */
final class SummedRoutes {
    /** A batch with only smaller blocks has too few rows for each group. */
    private static final int FEWEST_ROWS = Pairs.CAPACITY / 2;

    private static final int FEWEST_KEYS = 16;
    private static final int MOST_BATCHES_PASSED = 256;

    // In the units of an effort.
    private static final int LOOKUP_WORK = 4;
    private static final int SUMMING_WORK = 6;
    private static final int STATE_WORK = 7;
    private static final int GROUP_WORK = 60;

    private final PredicateIndex index;
    private final Slots<Template> templates;
    private final FoldWorkspace work;

    /** For the batch in hand. */
    private final List<KeyRoute> routes = new ArrayList<>();

    private RowScope scope = RowScope.ALL;
    private Map<Lane, Destination> into = Map.of();
    private @Nullable Subtotals subtotals;
    private boolean hasChosen;
    private int batchesToPass;
    private int lastPassed;
    private long batchBytes;

    /** Of the last batch that did not pay. It says nothing of one that is far larger. */
    private long unpaidBytes;

    SummedRoutes(PredicateIndex index, Slots<Template> templates, FoldWorkspace work) {
        this.index = index;
        this.templates = templates;
        this.work = work;
    }

    void onBatch(RowScope own, long bytes) {
        end();
        scope = own;
        hasChosen = own == RowScope.LATE;
        batchBytes = bytes;
    }

    private void end() {
        hasChosen = true;
        routes.forEach(route -> route.setClosed(false));
        routes.clear();
        subtotals = null;
        into = Map.of();
    }

    /** Whether the routes must keep their folds until the batch ends. */
    boolean isUnderWay() {
        return !routes.isEmpty();
    }

    /** Returns the routes that need not see the block. */
    List<KeyRoute> take(RowBlock block, Map<Lane, Destination> destinations) {
        if (!hasChosen && block.count >= FEWEST_ROWS) {
            hasChosen = true;
            if (batchesToPass-- <= 0 || batchBytes > 2 * unpaidBytes) {
                choose(destinations);
            }
        }
        if (isUnderWay() && !subtotals().hasRoomForABlock(work.limits)) {
            flush();
        }
        // Traced work must be that of the folds themselves.
        if (!isUnderWay()
                || work.effort.isTraced()
                || block.count < block.batch.rowCount()
                || block.needsSifting
                || !subtotals().tryToAdd(block.batch, block.count, work)) {
            return List.of();
        }
        work.effort.add(block.count * summingWork(subtotals()));
        work.effort.takeUncharged();
        return routes;
    }

    /** Follows the batch's last block. Returns whether there was anything to do. */
    boolean onBatchEnd() {
        boolean hasRows = isUnderWay() && subtotals().rowCount > 0;
        if (hasRows) {
            flush();
        }
        end();
        return hasRows;
    }

    private Subtotals subtotals() {
        return Objects.requireNonNull(subtotals);
    }

    /** Routes with the most keys come first, so the first column is the finest. */
    private void choose(Map<Lane, Destination> destinations) {
        batchesToPass = 0;
        Set<Expr.Input> columns = new LinkedHashSet<>();
        Set<FoldShape.State> states = new LinkedHashSet<>();
        Subtotals.Cut cut = null;
        List<KeyRoute> candidates = index.routesByKeyAlone();
        candidates.sort(Comparator.comparingInt(route -> -route.keyCount()));
        for (KeyRoute route : candidates) {
            Template template = templates.get(route.template());
            Set<Expr.Input> read = new LinkedHashSet<>(columns);
            if (route.keyCount() >= FEWEST_KEYS
                    && destinations.get(template.lane) instanceof OpenFold fold
                    && fold.letsRowsWait()
                    && canTakeSubtotals(template, index.keyOf(route), read)) {
                columns.addAll(read);
                states.addAll(template.shape.states());
                routes.add(route);
                cut = template.stamping == null ? cut : Subtotals.Cut.of(template.stamping, cut);
            }
        }
        if (routes.size() < 2 || !Subtotals.canFit(List.copyOf(states), work.limits)) {
            routes.clear();
            batchesToPass = MOST_BATCHES_PASSED / 16;
            unpaidBytes = Integer.MAX_VALUE;
            return;
        }
        Subtotals last = work.subtotals.get(scope);
        if (last == null
                || last.rowCount > 0
                || !last.columns.equals(List.copyOf(columns))
                || !last.states.equals(List.copyOf(states))
                || !Objects.equals(last.cut, cut)) {
            work.subtotals.put(scope, new Subtotals(List.copyOf(columns), cut, List.copyOf(states)));
        }
        subtotals = work.subtotals.get(scope);
        routes.forEach(route -> route.setClosed(true));
        into = destinations;
    }

    /** Adds the columns that it tests and groups by, but for the stamp. */
    private static boolean canTakeSubtotals(Template template, Expr key, Set<Expr.Input> columns) {
        if (!template.isExact || !template.lane.hasWindows() || template.shape.packsRows()) {
            return false;
        }
        List<Expr> keys = new ArrayList<>(template.shape.columns());
        if (template.stamping != null) {
            keys.remove(0);
        }
        keys.add(0, key);
        keys.forEach(expr -> Exprs.collectInputs(expr, columns));
        return columns.size() <= Subtotals.MOST_COLUMNS
                && columns.stream().noneMatch(column -> column.type() == ColumnType.DOUBLE)
                && keys.stream().noneMatch(Filters::mayFault)
                && !template.shape.hasOffsetColumn()
                && template.forms.gauges.isEmpty()
                && template.forms.evaluated.stream()
                        .allMatch(state ->
                                state.form.isPlain && !state.form.example.kind().dependsOnOrder());
    }

    private void flush() {
        Subtotals totals = subtotals();
        totals.finish();
        int groupCount = totals.firstRows.count;
        long[] matchedStates = {0};
        KeptRows tile = totals.tile;
        int[] groups = new int[Pairs.CAPACITY];
        for (int first = 0; first < groupCount; first += Pairs.CAPACITY) {
            int count = Math.min(Pairs.CAPACITY, groupCount - first);
            for (int i = 0; i < count; i++) {
                groups[i] = first + i;
            }
            tile.add(totals.firstRows.batch, groups, 0, count);
            int firstGroup = first;
            index.matchOnly(routes, tile.batch, work.everyRow, count, work.matching, (id, rows, slots, found) -> {
                Template template = templates.get(id);
                OpenFold fold = (OpenFold) Objects.requireNonNull(into.get(template.lane));
                long bytesBefore = work.effort.heldBytes();
                fold.groupsOf(template).addSubtotals(totals, firstGroup, rows, slots, found, work);
                fold.hold(work.effort.heldBytes() - bytesBefore);
                matchedStates[0] += (long) found * template.shape.states().size();
            });
            tile.clear();
        }
        double forARow = LOOKUP_WORK * routes.size() + STATE_WORK * matchedStates[0] / (1.0 + groupCount);
        double spent = totals.rowCount * summingWork(totals) + groupCount * (forARow + GROUP_WORK);
        lastPassed = spent < forARow * totals.rowCount ? 0 : Math.min(MOST_BATCHES_PASSED, 1 + 2 * lastPassed);
        batchesToPass = lastPassed;
        unpaidBytes = batchBytes;
        work.effort.add((long) (groupCount * (forARow + GROUP_WORK)));
        work.effort.takeUncharged();
        totals.clear();
    }

    private static long summingWork(Subtotals totals) {
        return LOOKUP_WORK + (long) SUMMING_WORK * totals.states.size();
    }
}
