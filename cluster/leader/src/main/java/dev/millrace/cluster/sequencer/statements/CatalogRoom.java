package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Charges;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.List;

/** Judges whether a request's definitions fit. A node knows only of its own requests, so the sequencer has the last word. */
public final class CatalogRoom {
    /** For what was judged before, and for the logs of releases that did not judge. */
    public static final long UNLIMITED = Long.MAX_VALUE;

    private final ClusterView view;
    private final Registry registry;
    private final SinkRoom sinks;
    private long neededBytes;

    CatalogRoom(ClusterView view, Registry registry) {
        this.view = view;
        this.registry = registry;
        sinks = new SinkRoom(view);
    }

    public static MillraceException refusal(long neededBytes, long usedBytes, long limitBytes) {
        return new MillraceException(
                ErrorCode.LIMIT_EXCEEDED,
                "these definitions need at least " + (neededBytes >> 10) + " KiB and the others have "
                        + (usedBytes >> 10) + ", past the limit of " + (limitBytes >> 10)
                        + " KiB that the heap has for them; send fewer at once, drop and purge some, or give the nodes more memory");
    }

    /** Takes the request's next steps. */
    void add(List<Draft.Step> steps) {
        for (Draft.Step step : steps) {
            neededBytes += Charges.ofText(step.text()) + growthBy(step.change()) + sinks.growthBy(step.change());
        }
    }

    /** Throws the refusal, unless the steps fit or free as much as they take. */
    void require(long limitBytes) {
        if (neededBytes > 0) {
            long usedBytes = view.catalog().bytes() + registry.textBytes() + sinks.usedBytes();
            if (usedBytes + neededBytes > limitBytes) {
                throw refusal(neededBytes, usedBytes, limitBytes);
            }
        }
    }

    private long growthBy(Change change) {
        Catalog catalog = view.catalog();
        if (change instanceof Change.StreamAltered altered && altered.streamId() < catalog.nextStreamId()) {
            return Charges.of(change)
                    - Charges.of(catalog.stream(altered.streamId()).schema());
        } else if (change instanceof Change.QueryDropped dropped) {
            QueryInfo query = catalog.query(dropped.queryId());
            return query == null
                    ? 0
                    : Charges.of(query.endingAt(dropped.endsAt()))
                            - Charges.of(query)
                            - Charges.ofText(registry.queryText(query.id()));
        }
        return Charges.of(change);
    }
}
