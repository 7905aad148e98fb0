package dev.millrace.simulator.workload;

import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.QuerySpec;
import dev.millrace.simulator.history.StreamSpec;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Creates queries that start in the past, which the checks take for ones that were there all along. It also changes streams' retentions. */
final class Backfiller {
    private static final int MOST_QUERIES = 12;

    private final Dice dice;
    private final History history;
    private final Definer definer;
    private final QueryMaker queries;
    private final Consumer<String> onNewName;
    private int drawn;

    Backfiller(Dice dice, History history, Definer definer, QueryMaker queries, Consumer<String> onNewName) {
        this.dice = dice;
        this.history = history;
        this.definer = definer;
        this.queries = queries;
        this.onNewName = onNewName;
    }

    /** In one request, so that some share a pass. */
    void createSome() {
        Map<QuerySpec, Long> backfillsMs = new LinkedHashMap<>();
        for (long left = dice.anyScale(1, 4); left > 0 && drawn < MOST_QUERIES; left--) {
            String name = "past" + drawn++;
            QuerySpec spec = history.streams.contains(StreamSpec.GREEDY) && dice.chance(0.2)
                    ? Gluttons.draw(dice, name)
                    : queries.draw(name, StreamSpec.DEFAULT_RETENTION_MS);
            int mostMs = (int) Math.min(60_000, 2 * spec.stream().retentionMs());
            backfillsMs.put(spec, dice.chance(0.2) ? dice.anyScale(1, mostMs) : dice.between(1, mostMs));
        }
        if (!backfillsMs.isEmpty()) {
            definer.createInPast(backfillsMs, onNewName);
        }
    }

    /** Never below the one that it was created with, which the checks go by. */
    void changeRetention() {
        StreamSpec stream = dice.oneOf(history.streams);
        if (stream.expires() && !definer.isBusyWith(stream.name())) {
            long retentionMs = stream.retentionMs() * dice.anyScale(1, 20);
            definer.define(
                    stream.name(),
                    "ALTER STREAM " + stream.name() + " SET (retention = '" + retentionMs + " ms')",
                    reply -> {});
        }
    }
}
