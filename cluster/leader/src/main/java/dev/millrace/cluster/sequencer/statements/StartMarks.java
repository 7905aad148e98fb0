package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.OwnMarks;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.alarm.Leans;
import dev.millrace.engine.alarm.PartialRows;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.QueryPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Finds how long the start of a new derived stream is in doubt. A query that began after some records lacks the sessions and matches that those would have begun. */
public final class StartMarks {
    private final ClusterView view;
    private final LateStarts starts;
    private final Map<Integer, Long> byStream = new HashMap<>();

    public StartMarks(ClusterView view) {
        this.view = view;
        starts = new LateStarts(view);
    }

    /**
     * Where the query's input is no longer in doubt for its start, or for that of a query under it. A step or a session needs the row before it, so
     * such an input's first whole window is no better than its partial ones.
     */
    public static long settledFrom(QueryInfo query, ClusterView view) {
        int streamId = query.registration().streamId();
        DerivedStream stream = view.derived().get(streamId);
        if (stream == null) {
            return query.completeFrom();
        }
        long settled = Math.max(query.completeFrom(), view.derived().doubtedBefore(streamId));
        for (int input = 0; input < stream.lives().length; input++) {
            QueryInfo read = stream.input(input, view.catalog());
            if (read != null && !read.registration().takesOver() && OwnMarks.beganWith(read, view)) {
                WindowGrid grid = WindowGrid.of(
                        stream.plan().inputs().get(input).cadence().asRead());
                settled = Math.max(settled, grid.firstEndAfter(grid.lastPartialEnd(read.completeFrom())));
            }
        }
        return settled;
    }

    /** The streams under it must have had theirs. A stream of sessions always has one, which tells them whether any record came before. */
    public Optional<Change> of(DerivedStream stream) {
        long before = doubtedBefore(stream);
        QueryInfo first = stream.input(0, view.catalog());
        return before > view.derived().state(stream.streamId()).place().through()
                        || (first != null && first.registration().findsSessions())
                ? Optional.of(new Change.StartDoubted(stream.streamId(), before))
                : Optional.empty();
    }

    /** The streams under it must have had theirs. A join with a side that has yet to begin may give rows that it should not. */
    public Optional<Change> rowsOf(DerivedStream stream) {
        if (!view.follows(Level9.READERS_KNOW_WHICH_ROWS_ARE_PARTIAL)) {
            return Optional.empty();
        }
        QueryInfo first = stream.input(0, view.catalog());
        boolean isWhole = stream.completeFrom()
                        <= view.derived().state(stream.streamId()).place().through()
                || (stream.lives().length == 1 && first != null && givesOnlyWholeRows(first));
        if (isWhole) {
            return Optional.of(new Change.RowsWhole(stream.streamId()));
        }
        List<PartialRows> inputs = IntStream.range(0, stream.lives().length)
                .mapToObj(input -> rowsOf(stream, input))
                .toList();
        return Optional.of(new Change.RowsLean(stream.streamId(), PartialRows.leansOf(stream.plan(), inputs)));
    }

    private PartialRows rowsOf(DerivedStream stream, int input) {
        QueryInfo query = stream.input(input, view.catalog());
        if (query == null || query.registration().takesOver()) {
            // The definition that it replaces gives the first windows.
            return PartialRows.UNKNOWN;
        }
        WindowGrid grid =
                WindowGrid.of(stream.plan().inputs().get(input).cadence().asRead());
        if (grid.lastPartialEnd(query.completeFrom())
                < view.derived().state(stream.streamId()).place().through()) {
            return PartialRows.EXACT;
        }
        Leans read = view.derived().givesWholeRowsTo(query, view.catalog())
                ? Leans.EXACT
                : view.derived().leansOf(query.registration().streamId());
        if (read == null) {
            return PartialRows.UNKNOWN;
        }
        QueryPlan plan = query.registration().wholePlan();
        return view.follows(Level10.INCOMPLETE_WINDOWS_ARE_BOUNDED)
                ? PartialRows.of(read).through(plan, this::keyColumnsOf)
                : new PartialRows(read.through(plan), false);
    }

    private List<Integer> keyColumnsOf(String table) {
        StreamInfo joined = view.catalog().stream(new Name(table, true));
        return joined == null ? List.of() : joined.schema().key();
    }

    private boolean givesOnlyWholeRows(QueryInfo query) {
        return view.derived().givesWholeRowsTo(query, view.catalog())
                && !query.registration().wholePlan().givesPartialWindows();
    }

    private long doubtedBefore(DerivedStream stream) {
        Long known = byStream.get(stream.streamId());
        if (known != null) {
            return known;
        }
        long before = 0;
        for (int input = 0; input < stream.lives().length; input++) {
            QueryInfo query = stream.input(input, view.catalog());
            before = Math.max(before, query == null ? 0 : doubtedBefore(query));
        }
        byStream.put(stream.streamId(), before);
        return before;
    }

    private long doubtedBefore(QueryInfo query) {
        int streamId = query.registration().streamId();
        DerivedStream under = view.derived().get(streamId);
        long read = under == null ? 0 : doubtedBefore(under);
        long reachMs = query.registration().doubt().reachMs();
        if (reachMs > 0 && starts.hasPast(streamId)) {
            read = Math.max(read, settledFrom(query, view)) + reachMs;
        }
        return read == 0 ? 0 : WindowGrid.of(query.registration().plan()).lastEndHolding(read - 1);
    }
}
