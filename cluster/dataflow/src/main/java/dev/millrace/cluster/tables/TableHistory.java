package dev.millrace.cluster.tables;

import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Retentions;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.table.JoinTimes;
import dev.millrace.engine.table.Table;

/**
 * How much of a table's past this node keeps. It stays for backfills while it costs little, and goes only once the log has said so. So the
 * sequencer knows what every node still has.
 */
final class TableHistory {
    /** Each is written by itself whenever the table is saved. */
    private static final int MOST_CHANGES = 10_000;

    private static final int CUTS_IN_RETENTION = 8;
    private static final long ASK_GAP_MS = 200;

    private final Ticks ticks;
    private final ClusterView view;
    private final StreamInfo stream;
    private long askAt;

    TableHistory(Ticks ticks, StreamInfo stream) {
        this.ticks = ticks;
        this.stream = stream;
        view = ticks.view();
    }

    /** The earliest instant that a table with its changes through this time must keep. It asks for a later one if that is due. */
    long horizonOf(Table table, long through, boolean isPressed) {
        long unneeded = Math.min(view.backfills().cutOfStream(stream.id()), through);
        boolean isJoinedToResults = view.retentions().isJoinedToResults(stream.id());
        unneeded -= isJoinedToResults ? JoinTimes.MOST_LAG_MS : 0;
        if (!view.follows(Retentions.cutsThroughTheLogFrom(isJoinedToResults))) {
            return unneeded;
        }
        long retentionMs = stream.retentionMs();
        if (isWorthFreeing(table, unneeded, isPressed) || table.changesBefore(unneeded) > MOST_CHANGES) {
            askToCut(unneeded);
        } else if (table.couldShrinkFrom(
                Math.min(unneeded, view.expiredThrough(retentionMs + retentionMs / CUTS_IN_RETENTION)))) {
            askToCut(Math.min(unneeded, view.expiredThrough(retentionMs)));
        }
        return Math.min(view.retentions().historyCutOf(stream.id()), through);
    }

    /** Whether the rows that only instants before the horizon need are to be freed now. */
    boolean frees(Table table, long horizon, boolean isPressed) {
        return isWorthFreeing(
                table, horizon, isPressed || horizon == view.retentions().historyCutOf(stream.id()));
    }

    private static boolean isWorthFreeing(Table table, long horizon, boolean howeverFew) {
        return table.wouldShrinkFrom(horizon) || (howeverFew && table.couldShrinkFrom(horizon));
    }

    private void askToCut(long time) {
        if (view.time() >= askAt && time > view.retentions().historyCutOf(stream.id())) {
            askAt = Long.MAX_VALUE;
            ticks.submit(
                    new Submission.CutTableHistory(stream.id(), time), outcome -> askAt = view.time() + ASK_GAP_MS);
        }
    }
}
