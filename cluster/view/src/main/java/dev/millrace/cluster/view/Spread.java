package dev.millrace.cluster.view;

import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.sql.plan.QueryPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How far rows that some queries lack reach through the layers above them. It remembers what it has found, so it is for one state of the catalog. */
public final class Spread {
    /**
     * What one query lacks.
     *
     * @param streamId of the records under the lowest query that lacks them
     * @param stamps in the rows that the query reads
     * @param isWindowed whether that query, or one between, puts rows into windows
     * @param onward see {@link dev.millrace.sql.plan.Doubt#isOnward}
     */
    public record Hit(int streamId, Gap stamps, boolean isWindowed, boolean onward) {
        private Hit joinedWith(Hit other) {
            return new Hit(
                    streamId, stamps.joinedWith(other.stamps), isWindowed || other.isWindowed, onward || other.onward);
        }
    }

    /** Readers of one stream have the same inputs, unless one had ended before an input was replaced. */
    private record Reading(int streamId, long until) {}

    private final ClusterView view;
    private final PlanFacts plans;
    private final Function<QueryInfo, @Nullable Gap> lacking;
    private final Map<Reading, Optional<Hit>> byReading = new HashMap<>();
    private final Map<Reading, Set<Integer>> streamsByReading = new HashMap<>();

    /** @param lacking the stamps of the rows that a query itself lacks, if any */
    public Spread(ClusterView view, Function<QueryInfo, @Nullable Gap> lacking) {
        this(view, new PlanFacts(), lacking);
    }

    public Spread(ClusterView view, PlanFacts plans, Function<QueryInfo, @Nullable Gap> lacking) {
        this.plans = plans;
        this.view = view;
        this.lacking = lacking;
    }

    /** What the query lacks, itself or through its inputs. */
    public @Nullable Hit in(QueryInfo query) {
        Gap own = lacking.apply(query);
        Hit hit = under(query);
        if (own != null) {
            hit = hit == null
                    ? new Hit(view.derived().streamUnder(query, view.catalog()), own, false, false)
                    : hit.joinedWith(new Hit(hit.streamId, own, false, false));
        }
        return hit == null
                ? null
                : new Hit(
                        hit.streamId,
                        hit.stamps,
                        hit.isWindowed || query.sizeMs() > 1,
                        hit.onward || isOnward(query, view.follows(Level8.NOTICES_REACH_ONWARD), plans));
    }

    /** Before the eighth edition, only a pattern's notices were. */
    static boolean isOnward(QueryInfo query, boolean reachesOnward) {
        return isOnward(query, reachesOnward, new PlanFacts());
    }

    private static boolean isOnward(QueryInfo query, boolean reachesOnward, PlanFacts plans) {
        return reachesOnward
                ? plans.doubtOf(query).isOnward()
                : query.registration().findsPatterns();
    }

    /** What the query lacks through its inputs. */
    public @Nullable Hit under(QueryInfo query) {
        Reading reading = readingOf(query);
        Optional<Hit> known = byReading.get(reading);
        if (known == null) {
            known = view.derived().inputsOf(query, view.catalog()).stream()
                    .map(this::inResultsOf)
                    .filter(Objects::nonNull)
                    .reduce(Hit::joinedWith);
            byReading.put(reading, known);
        }
        return known.orElse(null);
    }

    /** The streams whose rows reach the query: its own, and those of every query under it. */
    public Set<Integer> streamsOf(QueryInfo query) {
        Reading reading = readingOf(query);
        Set<Integer> known = streamsByReading.get(reading);
        if (known == null) {
            known = new HashSet<>(Set.of(reading.streamId));
            for (QueryInfo input : view.derived().inputsOf(query, view.catalog())) {
                known.addAll(streamsOf(input));
            }
            streamsByReading.put(reading, known);
        }
        return known;
    }

    private Reading readingOf(QueryInfo query) {
        return new Reading(query.registration().streamId(), view.catalog().worksUntil(query));
    }

    /** The end of the stamps that an input's results have, for rows with stamps before this. A result is stamped with the last instant of its window. */
    static long reachThrough(QueryPlan input, long to) {
        long reached = to + input.doubt().reachMs();
        return input instanceof QueryPlan.Sequence
                ? reached
                : Math.max(to, WindowGrid.of(input).lastEndHolding(reached - 1));
    }

    /** The other way: the earliest stamp of a row that an input's results from this stamp on may hold. */
    static long reachBackThrough(QueryPlan input, long from) {
        if (input instanceof QueryPlan.Sequence) {
            return Math.max(0, from - input.doubt().reachMs());
        }
        WindowGrid grid = WindowGrid.of(input);
        return Math.max(
                0, grid.startOf(grid.firstEndAfter(from)) - input.doubt().reachMs());
    }

    private @Nullable Hit inResultsOf(QueryInfo input) {
        Hit hit = in(input);
        if (hit == null) {
            return null;
        }
        long to = reachThrough(input.registration().wholePlan(), hit.stamps.to());
        return new Hit(hit.streamId, new Gap(hit.stamps.from(), to), hit.isWindowed, hit.onward);
    }
}
