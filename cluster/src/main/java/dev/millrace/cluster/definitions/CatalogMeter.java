package dev.millrace.cluster.definitions;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Charges;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Charges the queries' definitions to the node's memory, and refuses new ones that would not fit. */
final class CatalogMeter implements Ticks.Listener {
    private final ClusterView view;
    private final MemoryAccount.Share memory;
    private final MemoryAccount.Share.Holding defined;

    CatalogMeter(ClusterView view, MemoryAccount.Share memory) {
        this.view = view;
        this.memory = memory;
        defined = memory.newHolding();
    }

    /**
     * On their way into a tick, definitions are also in frames, Raft's log and the proposal, which costs half as much again. Repeating the
     * CREATE of a query that exists adds nothing.
     */
    long bytesOf(List<Definition> definitions) {
        return definitions.stream()
                        .mapToLong(each -> each instanceof Definition.OfQuery query && isNew(query)
                                ? Charges.ofPlan(query.encodedPlan())
                                : 0)
                        .sum()
                * 3
                / 2;
    }

    /** Takes the bytes until {@link #release}, unless it gives a refusal. It never refuses none, so DROP always works. */
    @Nullable
    MillraceException reserve(long bytes) {
        MillraceException refusal = refusalOf(bytes);
        memory.take(refusal == null ? bytes : 0);
        return refusal;
    }

    /** Safe on any thread, as is {@link #bytesOf}. */
    @Nullable
    MillraceException refusalOf(long bytes) {
        if (bytes > 0 && memory.usedBytes() + bytes > memory.limitBytes()) {
            return new MillraceException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "these queries need at least " + (bytes >> 10) + " KiB and the others have "
                            + (memory.usedBytes() >> 10)
                            + ", past the limit of " + (memory.limitBytes() >> 10)
                            + " KiB that this node's heap has for them; send fewer at once, drop some, or give the nodes more memory");
        }
        return null;
    }

    /** For when the definitions are in the catalog, or have been refused. */
    void release(long bytes) {
        memory.giveBack(bytes);
    }

    private boolean isNew(Definition.OfQuery query) {
        return query.replaces() || view.catalog().lives(query.name()).stream().allMatch(QueryInfo::isDropped);
    }

    @Override
    public void onTick(Tick tick) {
        onViewReplaced();
    }

    @Override
    public void onViewReplaced() {
        defined.resize(view.catalog().bytes());
    }
}
