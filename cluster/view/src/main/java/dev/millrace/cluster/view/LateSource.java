package dev.millrace.cluster.view;

import dev.millrace.engine.LateRows;
import dev.millrace.engine.Twin;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.QueryPlan;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A {@link Twin} whose rows a query's subscribers are told of: its own, or that of a query under it. */
public final class LateSource {
    private record Layer(QueryInfo query, List<QueryInfo> inputs) {}

    private final ClusterView cluster;
    private final QueryInfo twin;
    private final WindowClock clock;

    /** The query and all that are under it, each after its inputs. */
    private final List<Layer> layers;

    private LateSource(QueryInfo twin, WindowClock clock, List<Layer> layers, ClusterView cluster) {
        this.cluster = cluster;
        this.twin = twin;
        this.clock = clock;
        this.layers = layers;
    }

    /** For one registration, in order of id. It must be asked again when the catalog changes. */
    public static List<LateSource> of(QueryInfo life, ClusterView view) {
        Map<Long, Layer> byId = new LinkedHashMap<>();
        gather(life, view, byId);
        List<Layer> layers = List.copyOf(byId.values());
        return layers.stream()
                .map(Layer::query)
                // A derived stream's watermark waits for its rows, so a reader's own twin gives nothing.
                .filter(query -> !view.catalog().isReader(query) && query.hasTwin())
                .sorted(Comparator.comparingLong(QueryInfo::id))
                .map(query -> new LateSource(
                        query.twinFor(life, Twin.windowStart(life.givesAfter())), query.clock(), layers, view))
                .toList();
    }

    /**
     * The same, but a new reader's twins go back to the rows that were left out before it began, which its inputs' results to come may lack. A
     * replacement has the inputs of the definition before it, which has told of those.
     */
    public static List<LateSource> withEarlierRows(QueryInfo life, ClusterView view) {
        boolean goesBack = view.catalog().isReader(life) && !life.registration().takesOver();
        return of(life, view).stream()
                .map(source -> goesBack ? source.goingBackFor(life, view) : source)
                .toList();
    }

    private LateSource goingBackFor(QueryInfo reader, ClusterView view) {
        QueryInfo query = Objects.requireNonNull(view.catalog().query(Twin.queryOf(twin.id())));
        return new LateSource(query.twinFor(reader, 0), clock, layers, view);
    }

    /**
     * A place, no later than the given one, before which no row with a sound stamp was left out that the query would read from this stamp on. Such
     * a row is left out only once a window that holds it has closed. The answer may move back as it ages, so no notice's rows depend on it.
     *
     * @param reached no window that ends after this had closed by that place
     */
    public long soundAfter(long stamp, long place, long reached, ClusterView view) {
        long firstEnd = WindowGrid.of(twin.registration().plan()).firstEndAfter(earliestStampFor(stamp));
        return firstEnd > reached ? place : Math.min(place, clock.placeOf(firstEnd - 1, view));
    }

    /** It gives only the windows that concern the query above it. */
    public QueryInfo twin() {
        return twin;
    }

    /** Those of one of the twin's windows. A replacement's from before it took over count if its windows lack them, and they may be news. */
    public LateRows rowsIn(Bytes window, ClusterView view) {
        LateRows rows = LateRows.read(window).supported();
        LateRows earlier = LateRows.readEarlier(window).supported();
        QueryInfo heir = view.catalog().query(Twin.queryOf(twin.id()));
        if (earlier.count() == 0 || heir == null) {
            return rows;
        }
        QueryPlan plan = heir.registration().plan();
        return wereToldBefore(heir, heir, view) || earlier.to() <= Spread.reachBackThrough(plan, heir.givesEndsAfter())
                ? rows
                : rows.plus(earlier);
    }

    /** Whether this query's subscribers have had all that the heir left out while it gathered, from the twins of the definitions before this one. */
    private boolean wereToldBefore(QueryInfo next, QueryInfo heir, ClusterView view) {
        boolean goesFurther = heir.givesAfter() > view.rulesChangedAt(Level8.NOTICES_REACH_ONWARD);
        return view.catalog().rememberedLives(heir.name()).stream()
                .filter(life -> life.id() < next.id())
                .max(Comparator.comparingLong(QueryInfo::id))
                .filter(before -> hasToldFor(before, heir, view))
                .filter(before -> before.givesAfter() <= heir.registration().startsAt()
                        || (goesFurther && before.registration().takesOver() && wereToldBefore(before, heir, view)))
                .isPresent();
    }

    /** The same for one of them, and the time in which it was in force. */
    private boolean hasToldFor(QueryInfo before, QueryInfo heir, ClusterView view) {
        boolean isFollowed = layers.size() == 1 || layers.stream().anyMatch(layer -> layer.query.id() == before.id());
        // Whoever subscribed before a backfill was told only of the earlier rows that the old windows lack.
        boolean looksFurtherBack = heir.sizeMs() > before.sizeMs() && Lives.createdAt(heir, view) > heir.startsAt();
        return isFollowed
                && !looksFurtherBack
                && before.registration().streamId() == heir.registration().streamId()
                && view.catalog().stop(before.id()) == null
                && leaveOutAlike(
                        before.registration().plan(), heir.registration().plan());
    }

    private static boolean leaveOutAlike(QueryPlan one, QueryPlan other) {
        return one.source() instanceof QueryPlan.Windowed first
                && other.source() instanceof QueryPlan.Windowed second
                && first.filter().equals(second.filter())
                && first.slideMs() == second.slideMs()
                && first.sizeMs() >= first.slideMs()
                && first.timing().equals(second.timing());
    }

    /** Widens the row of the twin's window with this end to the stamps that it would have had in the rows that the query reads. */
    public LateRows widen(LateRows rows, long windowEnd) {
        Map<Long, LateRows> inResults = new HashMap<>();
        LateRows read = rows;
        Layer top = layers.get(layers.size() - 1);
        for (Layer layer : layers) {
            read = layer.query.id() == Twin.queryOf(twin.id())
                    ? rows
                    : layer.inputs.stream()
                            .map(input -> inResults.get(input.id()))
                            .filter(Objects::nonNull)
                            .reduce((one, other) -> spanning(one, other.from(), other.to()))
                            .orElse(null);
            if (read != null && layer.query.id() != top.query.id()) {
                inResults.put(layer.query.id(), inResultsOf(layer.query, read, windowEnd));
            }
        }
        return Objects.requireNonNull(read);
    }

    /** Whether a row may change results after the stamps that it is told with. */
    public boolean reachesOnward() {
        return reachesOnward(Long.MAX_VALUE, 0);
    }

    /** The same, for rows that were left out at this place and are told with this {@code to}. A query that began later started afresh. */
    public boolean reachesOnward(long place, long to) {
        return layers.stream()
                .map(Layer::query)
                .anyMatch(query -> Spread.isOnward(query, place > cluster.rulesChangedAt(Level8.NOTICES_REACH_ONWARD))
                        && (place > query.givesAfter() || to > query.givesEndsAfter()));
    }

    /** That of the twin's query. */
    public WindowClock clock() {
        return clock;
    }

    /** The earliest stamp of a row of the twin's query that could be in the rows, from this stamp on, that the query above it reads. */
    public long earliestStampFor(long stamp) {
        Map<Long, Long> byId = new HashMap<>();
        for (int index = layers.size() - 1; index >= 0; index--) {
            long read = byId.getOrDefault(layers.get(index).query.id(), stamp);
            for (QueryInfo input : layers.get(index).inputs) {
                byId.merge(
                        input.id(), Spread.reachBackThrough(input.registration().wholePlan(), read), Math::min);
            }
        }
        return byId.getOrDefault(Twin.queryOf(twin.id()), stamp);
    }

    private static LateRows inResultsOf(QueryInfo query, LateRows read, long acceptedBy) {
        LateRows rows = query.measured() == null ? spanning(read, acceptedBy - Twin.WINDOW_MS, acceptedBy) : read;
        return inResultsOf(query.registration().wholePlan(), rows);
    }

    /** The stamps that these rows would have had in the plan's results. */
    public static LateRows inResultsOf(QueryPlan plan, LateRows rows) {
        Cadence windows = Cadence.of(plan);
        // A counter's step to a reading on a window's edge belongs to the window that ends there.
        long trailMs = rows.from() % windows.slideMs() == 0 ? windows.timing().trailMs() : 0;
        return spanning(rows, rows.from() - trailMs, Spread.reachThrough(plan, rows.to()));
    }

    private static LateRows spanning(LateRows rows, long from, long to) {
        return rows.plus(new LateRows(0, from, to));
    }

    private static void gather(QueryInfo query, ClusterView view, Map<Long, Layer> byId) {
        if (!byId.containsKey(query.id())) {
            List<QueryInfo> inputs = view.derived().inputsOf(query, view.catalog());
            inputs.forEach(input -> gather(input, view, byId));
            byId.put(query.id(), new Layer(query, inputs));
        }
    }
}
