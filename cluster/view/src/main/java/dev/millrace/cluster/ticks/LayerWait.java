package dev.millrace.cluster.ticks;

import dev.millrace.cluster.view.Arrears;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * A reader of results hears of a closed window some ticks after the query under it. What must reflect every earlier
 * acknowledgment waits for that here.
 */
public final class LayerWait {
    private static final long PATIENCE_MS = 3_000;

    private final Ticks ticks;
    private final LongPredicate isBehind;
    private final long untilTime;
    private List<QueryInfo> behind;

    /** It waits for what the shards can have given as of the view, which should be fresh. */
    public LayerWait(Ticks ticks, List<QueryInfo> queries) {
        this(ticks, queries, PATIENCE_MS);
    }

    public LayerWait(Ticks ticks, List<QueryInfo> queries, long patienceMs) {
        this(ticks, queries, new Arrears(ticks.view(), ticks.view().time())::areOnTheWayTo, patienceMs);
    }

    private LayerWait(Ticks ticks, List<QueryInfo> queries, LongPredicate isBehind, long patienceMs) {
        this.ticks = ticks;
        this.isBehind = isBehind;
        untilTime = ticks.view().time() + patienceMs;
        behind = queries;
    }

    /** It waits for all that {@link Arrears#endOf} goes by, and also for what will close within {@code aheadMs}. */
    public static LayerWait beforeDrop(Ticks ticks, List<QueryInfo> queries, long aheadMs, long patienceMs) {
        return new LayerWait(
                ticks, queries, new Arrears(ticks.view(), ticks.view().time() + aheadMs)::areOwedTo, patienceMs);
    }

    public void orFail(Runnable then, Consumer<MillraceException> otherwise) {
        await(
                left -> {
                    if (left.isEmpty()) {
                        then.run();
                    } else {
                        otherwise.accept(new MillraceException(
                                ErrorCode.UNAVAILABLE,
                                "the results that " + left.get(0).name().written() + " reads are not getting through"));
                    }
                },
                otherwise);
    }

    /** Gives the queries that were still behind when its patience ran out. */
    public void await(Consumer<List<QueryInfo>> then, Consumer<MillraceException> noTick) {
        behind = behind.stream().filter(query -> isBehind.test(query.id())).toList();
        if (behind.isEmpty() || ticks.view().time() > untilTime) {
            then.accept(behind);
        } else {
            ticks.answerAfterFreshTick(() -> await(then, noTick), noTick);
        }
    }
}
