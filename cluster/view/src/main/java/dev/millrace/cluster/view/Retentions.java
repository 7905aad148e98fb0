package dev.millrace.cluster.view;

import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.engine.time.rules.NewRule;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** How much of its past each stream and table still has. What has once expired never comes back. */
public final class Retentions implements ViewPart {
    private final ClusterView view;
    /** The last for each stream that has had any. */
    private final Map<Integer, Change.RetentionChanged> altered = new TreeMap<>();

    private final Map<Integer, Long> historyCuts = new TreeMap<>();

    Retentions(ClusterView view) {
        this.view = view;
    }

    public boolean wasAltered(int streamId) {
        return altered.containsKey(streamId);
    }

    /** The records in the ticks through this time are past the stream's retention. A dropped stream's counts as 0. */
    public long outlivedThrough(int streamId) {
        return outlivedThrough(streamId, LongUnaryOperator.identity());
    }

    /** The one rule for when records may go: they are past their retention, and no shard needs them. */
    public long expiredThrough(int streamId) {
        return expiredThrough(streamId, LongUnaryOperator.identity());
    }

    /** The same, for a keeper that rounds each retention up. */
    public long expiredThrough(int streamId, LongUnaryOperator rounding) {
        return Math.min(outlivedThrough(streamId, rounding), view.backfills().cutOfStream(streamId));
    }

    private long outlivedThrough(int streamId, LongUnaryOperator rounding) {
        StreamInfo stream = view.catalog().stream(streamId);
        Change.RetentionChanged last = altered.get(streamId);
        return view.catalog().isLive(stream)
                ? Math.max(
                        view.expiredThrough(rounding.applyAsLong(stream.retentionMs())),
                        last == null ? Long.MIN_VALUE : last.expiredThrough())
                : view.time();
    }

    /** See {@link Change.TableHistoryCut}. */
    public long historyCutOf(int tableId) {
        return historyCuts.getOrDefault(tableId, 0L);
    }

    /** Before this rule, nodes forget a table's past as the log is cut, without asking. */
    public static NewRule cutsThroughTheLogFrom(boolean isJoinedToResults) {
        return isJoinedToResults ? Level8.JOINED_TABLES_ARE_CUT_THROUGH_THE_LOG : Level7.TABLES_ARE_CUT_THROUGH_THE_LOG;
    }

    /** Such a table is read as of some time before the rows that it is joined to. */
    public boolean isJoinedToResults(int tableId) {
        TableInfo table = view.catalog().table(tableId);
        return table != null
                && table.joinedBy().stream()
                        .anyMatch(id -> view.catalog().stream(id).schema().isDerived());
    }

    /** Every node can tell what the table held at any instant from this one on. */
    public long historyFrom(StreamInfo table) {
        boolean isJoined = isJoinedToResults(table.id());
        boolean isCutUnasked = isJoined && !view.follows(Level8.JOINED_TABLES_ARE_CUT_THROUGH_THE_LOG);
        long askedFrom = view.rulesChangedAt(cutsThroughTheLogFrom(isJoined && !isCutUnasked));
        long cut = isCutUnasked ? view.cut().time() : historyCutOf(table.id());
        return Math.max(cut, table.createdAt() < askedFrom ? askedFrom : 0);
    }

    /** For the sequencer. */
    public void cutHistory(Submission.CutTableHistory request, Consumer<Change> make) {
        int id = request.tableId();
        long time = Math.min(request.time(), view.backfills().cutOfStream(id));
        if (view.catalog().table(id) != null && time > historyCutOf(id)) {
            make.accept(new Change.TableHistoryCut(id, time));
        }
    }

    void forget(int streamId) {
        altered.remove(streamId);
        historyCuts.remove(streamId);
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.RetentionChanged.class, changed -> {
            altered.put(changed.streamId(), changed);
            view.catalog().alter(changed);
        });
        changes.on(Change.TableHistoryCut.class, cut -> historyCuts.put(cut.tableId(), cut.time()));
    }

    @Override
    public void snapshot(List<Change> changes) {
        changes.addAll(altered.values());
        historyCuts.forEach((id, time) -> changes.add(new Change.TableHistoryCut(id, time)));
    }

    @Override
    public void clear() {
        altered.clear();
        historyCuts.clear();
    }
}
