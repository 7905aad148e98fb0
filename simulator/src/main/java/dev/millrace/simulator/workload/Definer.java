package dev.millrace.simulator.workload;

import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.ProducerNumber;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.QuerySpec;
import dev.millrace.simulator.history.StreamSpec;
import dev.millrace.simulator.history.TableWrite;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Creates and drops queries. Each name has one statement under way at most, which is sent until it is answered. */
final class Definer {
    private final Fleet fleet;
    private final Dice dice;
    private final History history;
    private final Set<String> busyNames = new HashSet<>();
    private int statements;

    Definer(Fleet fleet, History history) {
        this.fleet = fleet;
        this.history = history;
        dice = fleet.dice();
    }

    boolean isSettled() {
        return busyNames.isEmpty();
    }

    boolean isBusyWith(String name) {
        return busyNames.contains(name);
    }

    /** It has no number, since a repeat of its text is safe. */
    void createStreams(List<StreamSpec> streams, boolean withTable, Runnable then) {
        String sql = streams.stream().map(StreamSpec::sql).collect(Collectors.joining(";\n"));
        send(withTable ? sql + ";\n" + TableWrite.CREATE : sql, null, new ArrayList<>(), reply -> then.run());
    }

    void create(QuerySpec spec, Runnable then) {
        define(spec.name(), spec.sql(), reply -> {
            Life life = new Life(
                    spec,
                    Objects.requireNonNull(reply.startsAt()),
                    fleet.world().wallMs(),
                    Life.NOT_DROPPED);
            history.lives
                    .computeIfAbsent(spec.name(), name -> new ArrayList<>())
                    .add(life);
            then.run();
        });
    }

    void drop(String name) {
        define(name, "DROP QUERY " + name, reply -> {
            List<Life> lives = history.livesOf(name);
            lives.add(lives.remove(lives.size() - 1).endingAt(Objects.requireNonNull(reply.endsAt())));
        });
    }

    void define(String name, String sql, Consumer<StatementResult> then) {
        busyNames.add(name);
        send(sql, new ProducerNumber("sql-" + name, statements++), new ArrayList<>(), reply -> {
            busyNames.remove(name);
            fleet.note(sql + " gave " + reply);
            then.accept(reply);
        });
    }

    private void send(
            String sql,
            @Nullable ProducerNumber number,
            List<StatementResult> replies,
            Consumer<StatementResult> then) {
        Host host = fleet.anyHost();
        Runnable again = new Once(() -> {
            if (replies.isEmpty()) {
                send(sql, number, replies, then);
            }
        });
        fleet.world().after(dice.anyScale(20, 2000), again);
        fleet.call(
                "sql",
                host,
                node -> node.sql(sql, number),
                results -> {
                    replies.add(results.get(0));
                    if (replies.size() == 1) {
                        then.accept(results.get(0));
                    } else {
                        history.repeats.add(new History.Repeat(sql, replies.get(0), results.get(0)));
                    }
                },
                error -> history.noteFailure(
                        host.address(),
                        new History.Asked.Sql(sql, number != null),
                        error,
                        fleet.world().wallMs()));
    }
}
