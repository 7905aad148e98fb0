package dev.millrace.simulator.workload;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.Invariants;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.TickWatcher;
import dev.millrace.simulator.history.History;
import java.util.Arrays;
import java.util.List;

/** Asks what is raised from time to time. It also reads the ticks' times, from which the reference learns of gaps. */
final class AlarmWatcher {
    private final Fleet fleet;
    private final History history;
    private long lastTickTime;

    AlarmWatcher(Fleet fleet, History history) {
        this.fleet = fleet;
        this.history = history;
        TickWatcher.start(fleet, this::take);
    }

    /** Whether every gap before this time is known. */
    boolean hasReached(long time) {
        return lastTickTime >= time;
    }

    void askWhatIsRaised() {
        Host host = fleet.anyHost();
        long askedAt = fleet.world().wallMs();
        fleet.call(
                "raised",
                host,
                node -> node.raised(List.of()),
                lines -> lines.forEach(line -> hear(line, askedAt)),
                error -> Invariants.check(
                        error == null || error.code().retryable(), "asking what is raised can be retried"));
    }

    /** An alarm that was dropped meanwhile may have been given up, and full disks or the purge of an input may stop one. */
    private void hear(ResultLine line, long askedAt) {
        if (line instanceof ResultLine.Stopped stopped) {
            boolean disksWereFull = history.diskFillings > 0
                    || history.stoppedOnFullDisks.contains(stopped.query().id());
            if (!stopped.message().contains("dropped")
                    && !history.blamesAPurge(stopped.message())
                    && !(disksWereFull && stopped.message().contains("filling the disks"))) {
                throw new AssertionError("an alarm was stopped: " + stopped.message());
            }
        } else if (line instanceof ResultLine.Raised raised && raised.query().measured() != null) {
            history.raisedOverResults.add(raised);
        } else {
            history.raisedReads.add(new History.RaisedRead((ResultLine.Raised) line, askedAt));
        }
    }

    private void take(Tick tick) {
        if (tick.index() > 1 && tick.time() - lastTickTime > 1000) {
            history.gaps.put(lastTickTime, tick.time());
            history.marks.put(lastTickTime, tick.time());
        } else if (tick.changes().stream().anyMatch(Change.TimeBent.class::isInstance)) {
            history.marks.put(lastTickTime, tick.time());
        }
        for (Change change : tick.changes()) {
            if (change instanceof Change.WindowsMarked holdUp) {
                history.holdUps.add(holdUp);
            } else if (change instanceof Change.DelaysLanded landed) {
                history.landings.add(landed);
            } else if (change instanceof Change.JoinsDelayed joins) {
                history.joinDelays.add(joins);
            } else if (change instanceof Change.EarlierDelay earlier) {
                history.earlierDelays.add(earlier);
            } else if (change instanceof Change.RowsDelayed delayed) {
                history.delays.add(delayed);
            } else if (change instanceof Change.TailLost lost) {
                history.doubts.put(lost.since(), tick.time());
                history.marks.put(lost.since(), tick.time());
                fleet.note("the log is in doubt from " + History.sinceStart(lost.since()));
            } else if (change instanceof Change.SinkDefined defined) {
                history.sinkStarts.putIfAbsent(defined.sink().name().written(), tick.time());
            } else if (change instanceof Change.StreamCreated created) {
                history.streamIds.put(
                        created.stream().name().written(), created.stream().id());
                history.streamStarts.put(created.stream().name().written(), tick.time());
            }
        }
        lastTickTime = tick.time();
        for (Change change : tick.changes()) {
            history.shardEvents.take(change, tick.time());
            history.alarmOrders.take(change);
            history.revisions.take(change);
            if (change instanceof Change.ShardSplit split) {
                history.forks.add(split.child());
                fleet.note(split.child().shard() + " is split off "
                        + split.child().parent() + " with "
                        + Arrays.toString(split.child().queryIds()) + " at " + History.sinceStart(tick.time())
                        + ", as of " + History.sinceStart(split.child().edge()));
            } else if (change instanceof Change.QueryStopped stopped) {
                history.stops.add(stopped);
                if (history.diskFillings > 0) {
                    history.stoppedOnFullDisks.add(stopped.queryId());
                }
                fleet.note(stopped.toString());
            }
        }
    }
}
