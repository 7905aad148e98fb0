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

    /** Whether the query itself ran then, and the rows were records of its stream, or changes of a table that it joined. That may be dropped by now. */
    static boolean wouldHaveRead(QueryInfo query, Change.SourceLost loss, Catalog catalog, PlanFacts plans) {
        int streamId = query.registration().streamId();
        if (!Lives.ranIn(query, loss.span())) {
            return false;
        } else if (streamId == loss.streamId()) {
            return !catalog.isReader(query);
        }
        StreamInfo source = catalog.stream(loss.streamId());
        TableInfo table = catalog.table(source.id());
        return (table == null ? source.schema().isTable() : table.joinedBy().contains(streamId))
                && plans.tablesOf(query).contains(source.name().key());
    }

    private @Nullable Gap lackedBy(QueryInfo query, Change.SourceLost loss) {
        Gap lost = loss.span();
        if (wouldHaveRead(query, loss, view.catalog(), plans)) {
            return view.shortfalls().stampsOf(query, lost);
        }
        return query.registration().streamId() == loss.streamId()
                        && view.catalog().isReader(query)
                        && lost.to() > query.givesEndsAfter()
                        && plans.doubtOf(query).hidesResults()
                ? lost
                : null;
    }
}
