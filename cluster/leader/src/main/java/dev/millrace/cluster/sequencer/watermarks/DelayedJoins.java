package dev.millrace.cluster.sequencer.watermarks;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.TableInfo;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Lane;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.rules.Level10;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A row joins a table as that is when the row is accepted. So if a table changes while either of them is delayed, rows may meet the wrong version,
 * and no hold can help. That is told to the queries which join the table.
 */
public final class DelayedJoins {
    private final ClusterView view;
    private final Recovery recovery;
    private final Consumer<Change> make;

    public DelayedJoins(ClusterView view, Watermarks watermarks, Consumer<Change> make) {
        this.view = view;
        this.make = make;
        recovery = watermarks.recovery();
    }

    /** Once the view has all of the tick's batches and statements. */
    public void finishTick(List<TickBatch> batches, List<Change> changes) {
        if (!view.follows(Level10.ALL_THAT_A_DELAY_MAY_CHANGE_IS_TOLD)) {
            return;
        }
        Set<Integer> tableIds = new TreeSet<>();
        for (TickBatch batch : batches) {
            if (batch.rowCount() > 0 && view.catalog().table(batch.streamId()) != null) {
                tableIds.add(batch.streamId());
            }
        }
        for (Change change : changes) {
            if (change instanceof Change.RowsWritten rows) {
                tableIds.add(rows.tableId());
            } else if (change instanceof Change.RowsReplaced rows) {
                tableIds.add(rows.tableId());
            }
        }
        tableIds.forEach(this::onChanged);
    }

    private void onChanged(int tableId) {
        TableInfo table = view.catalog().table(tableId);
        if (table == null || table.joinedBy().isEmpty()) {
            return;
        }
        long time = view.time();
        long from = Stream.concat(Stream.of(tableId), table.joinedBy().stream())
                .filter(streamId ->
                        view.catalog().isLive(streamId) && view.spells(streamId).delayedBefore() > time)
                .mapToLong(streamId -> recovery.delayedFrom(streamId, time))
                .reduce(time, Math::min);
        List<Gap> told = view.shortfalls().joinDelays().getOrDefault(tableId, List.of());
        Gap last = told.isEmpty() ? new Gap(0, 0) : told.get(told.size() - 1);
        if (from < time && (from < last.from() || time >= last.to())) {
            make.accept(new Change.JoinsDelayed(tableId, new Gap(from, Lane.WHOLE_SECONDS.epochEnd(time))));
        }
    }
}
