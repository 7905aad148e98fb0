package dev.millrace.cluster.view;

import dev.millrace.engine.time.Gap;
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
        return query.registration().streamId() == loss.streamId()
                        && view.catalog().isReader(query)
                        && lost.to() > query.givesEndsAfter()
                        && plans.doubtOf(query).hidesResults()
                ? lost
                : null;
    }
}
