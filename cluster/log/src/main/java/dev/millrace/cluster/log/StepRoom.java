package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.LargeArrays;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.StepTrial;
import dev.millrace.engine.table.Tables;
import dev.millrace.engine.time.StampSummary;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Only until level 10, whose steps are divisible. Where a watermark follows the data, a request is one step however much history it spans. A query that cannot be split by key is stopped if
 * it has no room for that step, and rows in the log cannot be taken back. So a request that might be too much is tried first, and refused
 * if it is. The leader paces those that are each small enough.
 */
final class StepRoom {
    /** Rows that lie closer than this would be one step if they came live too. */
    private static final long HISTORY_MS = 1000;

    /** A request that would fit if each row made a group of hundreds of aggregates, and several copies of its texts, needs no closer look. */
    private static final StepTrial.Appetite GREEDIEST = new StepTrial.Appetite(8192, 8);

    /** The rest is for the rows that come beside it. */
    private static final double USABLE = 0.8;

    private final Environment environment;
    private final ClusterView view;
    private final MemoryAccount memory;

    /** One queue, since a trial takes as much memory as the step. */
    private @Nullable WorkQueue trials;

    /** By query, for the queue alone. Decoding every plan for each request would cost more than folding it. */
    private final Map<Long, StepTrial.Appetite> appetites = new HashMap<>();

    private Supplier<Tables> tables = () -> Tables.NONE;

    StepRoom(Environment environment, ClusterView view) {
        this.environment = environment;
        this.view = view;
        memory = environment.memory();
    }

    void tryJoinsOn(Supplier<Tables> held) {
        tables = held;
    }

    void check(
            StreamInfo stream,
            EncodedRows rows,
            StampSummary stamps,
            Runnable take,
            Consumer<MillraceException> refuse) {
        long partialBytes = (long) (USABLE * memory.oversizedPartialBytes());
        List<RegisteredQuery> queries = !view.follows(Level10.STEPS_ARE_DIVISIBLE)
                        && GREEDIEST.mostBytes(rows) > partialBytes
                        && stamps.spanMs() > HISTORY_MS
                ? onMeasuredTime(stream)
                : List.of();
        if (queries.isEmpty()) {
            take.run();
            return;
        }
        long watermark = view.watermarks(stream.id()).at(view.time());
        StepTrial trial = new StepTrial(
                new LoggedRows(stream.id(), stream.schema(), view.time(), 0, rows.bytes(), new int[0], watermark),
                tables.get(),
                view.editions(),
                partialBytes,
                (long) (USABLE * memory.mostStateBytes(0, false)));
        int mostKept = 2 * view.catalog().queries().size();
        trials = trials == null ? environment.newCpuQueue() : trials;
        trials.submit(() -> fits(trial, rows, queries, mostKept), fits -> {
            if (fits) {
                take.run();
            } else {
                refuse.accept(tooMuch(stream, rows));
            }
        });
    }

    private List<RegisteredQuery> onMeasuredTime(StreamInfo stream) {
        Catalog catalog = view.catalog();
        return catalog.queriesOn(stream.id())
                .filter(query -> query.measured() != null && catalog.worksUntil(query) > view.time())
                .map(QueryInfo::registration)
                .toList();
    }

    /** On the queue. */
    private boolean fits(StepTrial trial, EncodedRows rows, List<RegisteredQuery> queries, int mostKept) {
        if (appetites.size() > mostKept) {
            appetites.clear();
        }
        List<RegisteredQuery> doubtful = queries.stream()
                .filter(query -> appetiteOf(query).mostBytes(rows) > trial.partialBytes())
                .toList();
        MemoryAccount.Share.Holding held = memory.share(MemoryUse.FOLDS).newHolding();
        held.resize(doubtful.isEmpty() ? 0 : trial.partialBytes());
        Boolean fits = LargeArrays.tryToMake("a request of history", () -> trial.fitsEach(doubtful));
        held.resize(0);
        return Boolean.TRUE.equals(fits);
    }

    private StepTrial.Appetite appetiteOf(RegisteredQuery query) {
        return appetites.computeIfAbsent(query.id(), id -> StepTrial.Appetite.of(query.wholePlan()));
    }

    private static MillraceException tooMuch(StreamInfo stream, EncodedRows rows) {
        return new MillraceException(
                ErrorCode.LIMIT_EXCEEDED,
                "these " + rows.rowCount() + " rows are more history than a query on the measured time of "
                        + stream.name().written()
                        + " has room for in one step; send them in smaller requests, oldest first; nothing was applied");
    }
}
