package dev.millrace.simulator.workload;

import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.ColumnType;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Replacements;
import dev.millrace.simulator.history.StreamSpec;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Changes what is live: it adds columns to streams, whose producers carry on without them, and keeps replacing one query. */
final class Reviser {
    private static final int MOST_COLUMNS = 20;

    private final Fleet fleet;
    private final Definer definer;
    private final Replacements replacements;
    private final List<StreamSpec> streams;
    private final Consumer<Follower> onFollower;
    private int columns;

    Reviser(Fleet fleet, History history, Definer definer, Consumer<Follower> onFollower) {
        this.fleet = fleet;
        this.definer = definer;
        this.onFollower = onFollower;
        replacements = history.replacements();
        streams = history.streams;
    }

    void reviseOne() {
        if (definer.isBusyWith(Replacements.NAME)) {
            return;
        }
        if (columns < MOST_COLUMNS && fleet.dice().chance(0.3)) {
            String type = fleet.dice().oneOf(List.of(ColumnType.values())).name();
            String sql =
                    "ALTER STREAM " + fleet.dice().oneOf(streams).name() + " ADD COLUMN added" + columns++ + " " + type;
            definer.define(Replacements.NAME, sql, reply -> {});
        } else {
            definer.define(
                    Replacements.NAME,
                    Replacements.sql(streams.get(0), fleet.dice().oneOf(Replacements.SIZES_MS)),
                    this::followIfNew);
        }
    }

    private void followIfNew(StatementResult reply) {
        if (replacements.stream == null) {
            replacements.stream = streams.get(0);
            replacements.startsAt = Objects.requireNonNull(reply.startsAt());
            Follower.Habits habits = new Follower.Habits(false, false, true, null);
            onFollower.accept(new Follower(fleet, replacements.heard, List.of(Replacements.NAME), habits));
        }
    }
}
