package dev.millrace.simulator.workload;

import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.QuerySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Creates alarms ON RAISED over alarms that have been running for a while, and follows them. */
final class RaisedCounter {
    private static final int MOST_ALARMS = 5;

    private final Fleet fleet;
    private final History history;
    private final Definer definer;
    private final List<String> read = new ArrayList<>();
    private final List<Follower> followers = new ArrayList<>();

    RaisedCounter(Fleet fleet, History history, Definer definer) {
        this.fleet = fleet;
        this.history = history;
        this.definer = definer;
    }

    boolean reads(String alarm) {
        return read.contains(alarm);
    }

    List<Follower> followers() {
        return followers;
    }

    void addOne() {
        List<Life> alarms = AlarmHandler.idleAlarms(history, definer);
        if (alarms.isEmpty()
                || read.size() == MOST_ALARMS
                || history.diskFillings > 0
                || !history.stoppedOnFullDisks.isEmpty()) {
            return;
        }
        Life below = fleet.dice().oneOf(alarms);
        read.add(below.spec().name());
        String name = "count" + read.size();
        boolean byParity = Objects.requireNonNull(below.spec().alarm()).key() == QuerySpec.Grouping.BY_K
                && fleet.dice().chance(0.5);
        int least = fleet.dice().between(1, 2);
        String sql = "CREATE ALARM %s ON RAISED(%s)%s RAISE WHEN COUNT(*) >= %d"
                .formatted(name, below.spec().name(), byParity ? " PER k % 2 AS odd" : "", least);
        definer.define(below.spec().name(), sql, reply -> {
            History heard = new History();
            history.raisedCounts.add(new History.RaisedCount(
                    name, below, byParity, least, Objects.requireNonNull(reply.startsAt()), heard));
            followers.add(new Follower(
                    fleet,
                    heard,
                    List.of(name),
                    new Follower.Habits(false, false, fleet.dice().chance(0.5), null)));
        });
    }
}
