package dev.millrace.engine.window;

import dev.millrace.engine.alarm.Changes;
import dev.millrace.engine.time.rules.Level5;

/** Adds alarms' changes to their shard's results, with a mark or a loss wherever missing rows could have altered them. */
final class AlarmOutput {
    private final Results results;
    private final StreamClocks clocks;

    AlarmOutput(Results results, StreamClocks clocks) {
        this.results = results;
        this.clocks = clocks;
    }

    void give(StandingAlarm alarm, long end, Changes changes) {
        if (alarm.doubted != null && alarm.doubted.includes(end)) {
            giveInDoubt(alarm.query, alarm.doubted, end, changes);
            return;
        }
        if (changes.count() > 0 && isInDoubt(alarm, end)) {
            changes.markGap();
        }
        results.addChanges(alarm.query, end, changes);
        if (alarm.blindness != null) {
            tellIfBlind(alarm.query, alarm.blindness, end, changes);
        } else if (changes.tellsOfLoss()) {
            tellEarlierLosses(alarm.query, end);
            results.addLoss(alarm.query, alarm.query.grid.startOf(end), end);
        }
    }

    /** Whether the cluster may have held up a record that would have stopped a timer, or made it late. */
    boolean isInDoubt(StandingAlarm alarm, long end) {
        if (alarm.blindness != null && alarm.blindness.isBlindAt(end)) {
            return true;
        }
        return alarm.timesRecords
                && (alarm.stampColumn.isEmpty()
                        ? holdsRowsUpAt(alarm.streamId, end)
                        : clocks.of(alarm.streamId).unawaited().isHeldAt(end));
    }

    /** Unlike a hold, a delay reaches back to before its stall was known. */
    boolean holdsRowsUpAt(int streamId, long end) {
        return clocks.of(streamId).holdsRowsUpAt(end)
                || (results.rules.appliesToClose(Level5.DELAYS_REACH_ALARMS_ON_RECORDS, end)
                        && results.delays.overlap(streamId, end - 1, end));
    }

    /** A change inside an outage rests on rows from before it, so its window spans the ends of those that have waited. */
    private void giveInDoubt(StandingQuery query, DoubtedWindows doubted, long end, Changes changes) {
        if (changes.count() > 0) {
            changes.markGap();
            results.addChanges(query, end, changes);
            doubted.onTold(end);
        } else if (changes.tellsOfLoss() || !doubted.waitsForNext(end)) {
            // A notice of lost records tells its own windows.
            if (!results.losses.willTell(query, end)) {
                results.addLoss(query, query.grid.startOf(doubted.firstUntold(end)), end);
            }
            doubted.onTold(end);
        }
    }

    private void tellIfBlind(StandingQuery query, Blindness blindness, long end, Changes changes) {
        boolean isBlind = changes.count() == 0 && blindness.tellsOfLossAt(end);
        if (isBlind || changes.tellsOfLoss()) {
            tellEarlierLosses(query, end);
            results.addLoss(query, isBlind ? blindness.lossStart(end) : query.grid.startOf(end), end);
        }
        blindness.onResult(end, changes.count() > 0 || isBlind || changes.tellsOfLoss());
    }

    private void tellEarlierLosses(StandingQuery query, long end) {
        if (results.losses.touches(query, end)) {
            results.losses.passTo(query, end);
        }
    }
}
