package dev.millrace.cluster.view;

import dev.millrace.engine.time.Gap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the queries that lack a source's lost rows. */
public final class SourceReaders {
    private final ClusterView view;
    private final PlanFacts plans;

    public SourceReaders(ClusterView view, PlanFacts plans) {
        this.view = view;
        this.plans = plans;
    }

    /** What each query lacks by this loss, itself or through its inputs. It is for one state of the catalog. */
    public Function<QueryInfo, Spread.@Nullable Hit> hitsOf(Change.SourceLost loss) {
        Spread spread = new Spread(view, plans, query -> lackedBy(query, loss));
        boolean isOfTable = view.catalog().stream(loss.streamId()).schema().isTable();
        return life -> {
            Spread.Hit hit = spread.in(life);
            // A table keeps a key's old row until that key changes again.
            return hit != null && isOfTable
                    ? new Spread.Hit(loss.streamId(), hit.stamps(), hit.isWindowed(), true)
                    : hit;
        };
    }

    /** What each query may have joined wrongly, itself or through its inputs. It is for one state of the catalog. */
    public Function<QueryInfo, Spread.@Nullable Hit> hitsOf(Change.JoinsDelayed delay) {
        Gap span = delay.span();
        Change.SourceLost ofTable = new Change.SourceLost(delay.tableId(), span);
        Spread spread = new Spread(
                view,
                plans,
                query -> Lives.ranIn(query, span) && joinsSourceOf(query, ofTable, view.catalog(), plans)
                        ? new Gap(
                                Math.min(
                                        span.from(),
                                        view.shortfalls().stampsOf(query, span).from()),
                                span.to())
                        : null);
        return life -> {
            Spread.Hit hit = spread.in(life);
            return hit == null ? null : new Spread.Hit(delay.tableId(), hit.stamps(), hit.isWindowed(), hit.onward());
        };
    }

    /** Whether the query itself lacks the rows. */
    static boolean wouldHaveRead(QueryInfo query, Change.SourceLost loss, Catalog catalog, PlanFacts plans) {
        return lifeThatMissed(query, loss, catalog, plans) != null;
    }

    /**
     * The query, if it ran then and the rows were records of its stream, or changes of a table that it joined. A table goes on lacking them, so for
     * a replacement that has joined it ever since, it is the definition that ran then.
     */
    private static @Nullable QueryInfo lifeThatMissed(
            QueryInfo query, Change.SourceLost loss, Catalog catalog, PlanFacts plans) {
        boolean ran = Lives.ranIn(query, loss.span());
        if (query.registration().streamId() == loss.streamId()) {
            return ran && !catalog.isReader(query) ? query : null;
        } else if (!(ran || query.registration().takesOver()) || !joinsSourceOf(query, loss, catalog, plans)) {
            return null;
        } else if (ran) {
            return query;
        }
        long firstId = Lives.firstDefinitionOf(query, catalog).id();
        QueryInfo missed = null;
        ExpiredJoins.OfName expired = catalog.expiredJoins().of(query.name());
        List<QueryInfo> kept = catalog.lives(query.name());
        if (expired != null
                && expired.lastId() < query.id()
                && !kept.isEmpty()
                && firstId <= kept.get(0).id()) {
            ExpiredJoins.Join join = expired.of(catalog.stream(loss.streamId()).name());
            missed = join != null && overlap(join.unbroken(), loss.span()) ? asEarlier(query) : null;
            firstId = expired.lastId() + 1;
        }
        for (QueryInfo life : catalog.rememberedLives(query.name())) {
            if (life.id() < firstId || life.id() >= query.id()) {
                continue;
            }
            if (!joinsSourceOf(life, loss, catalog, plans)) {
                // The table's name may have passed to another meanwhile.
                missed = null;
            } else if (missed == null && Lives.ranIn(life, loss.span())) {
                missed = life;
            }
        }
        return missed;
    }

    /** What stands for an input's definitions that this reader read, if those lacked the rows and have expired. */
    static @Nullable QueryInfo expiredInputThatMissed(QueryInfo reader, Change.SourceLost loss, ClusterView view) {
        DerivedStream results = view.derived().get(reader.registration().streamId());
        Catalog catalog = view.catalog();
        for (int input = 0; results != null && input < results.lives().length; input++) {
            long firstStart = results.lives()[input];
            QueryInfo heir =
                    results.registrations(input, catalog).stream().findFirst().orElse(null);
            if (heir == null
                    || heir.startsAt() == firstStart
                    || loss.span().to() <= firstStart
                    || beganAfter(reader, heir.givesAfter(), catalog)) {
                continue;
            }

            // A query that is read can be replaced only by one on the same stream.
            ExpiredJoins.OfName expired = catalog.expiredJoins().of(heir.name());
            StreamInfo source = catalog.stream(loss.streamId());
            ExpiredJoins.Join join = expired == null || !source.schema().isTable() ? null : expired.of(source.name());
            if (heir.registration().streamId() == source.id()
                    ? !catalog.isReader(heir) && loss.span().from() < heir.startsAt()
                    : join != null && overlap(join.ever(), loss.span())) {
                return asEarlier(heir);
            }
        }
        return null;
    }

    private static boolean beganAfter(QueryInfo query, long time, Catalog catalog) {
        QueryInfo first = Lives.firstDefinitionOf(query, catalog);
        return !first.isReplacement() && first.startsAt() > time;
    }

    /** A replacement is on the clock of the definitions before it, so it can stand for them. */
    private static QueryInfo asEarlier(QueryInfo heir) {
        return heir.completeFrom(0);
    }

    private static boolean overlap(@Nullable Gap ran, Gap lost) {
        return ran != null && ran.from() < lost.to() && lost.from() < ran.to();
    }

    /** The table may be dropped by now. */
    private static boolean joinsSourceOf(QueryInfo query, Change.SourceLost loss, Catalog catalog, PlanFacts plans) {
        StreamInfo source = catalog.stream(loss.streamId());
        TableInfo table = catalog.table(source.id());
        return (table == null
                        ? source.schema().isTable()
                        : table.joinedBy().contains(query.registration().streamId()))
                && plans.tablesOf(query).contains(source.name().key());
    }

    private @Nullable Gap lackedBy(QueryInfo query, Change.SourceLost loss) {
        Gap lost = loss.span();
        QueryInfo missing = lifeThatMissed(query, loss, view.catalog(), plans);
        if (missing != null) {
            return view.shortfalls().stampsOf(missing, lost);
        }
        QueryInfo input = expiredInputThatMissed(query, loss, view);
        if (input != null) {
            Gap stamps = view.shortfalls().stampsOf(input, lost);
            return new Gap(
                    stamps.from(), Spread.reachThrough(input.registration().wholePlan(), stamps.to()));
        }
        return query.registration().streamId() == loss.streamId()
                        && view.catalog().isReader(query)
                        && lost.to() > query.givesEndsAfter()
                        && plans.doubtOf(query).hidesResults()
                ? lost
                : null;
    }
}
