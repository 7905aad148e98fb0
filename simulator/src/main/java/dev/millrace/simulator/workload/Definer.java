package dev.millrace.simulator.workload;

import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Creates and drops queries. Each name has one statement under way at most, which is sent until it is answered. */
final class Definer {
    private final Fleet fleet;
    private final Dice dice;
    private final History history;
    private final Set<String> busyNames = new HashSet<>();

    /** By producer, the numbers that it has used. */
    private final Map<String, NavigableSet<Long>> numbers = new HashMap<>();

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
        send(withTable ? sql + ";\n" + TableWrite.CREATE : sql, null, false, new ArrayList<>(), reply -> then.run());
    }

    void create(QuerySpec spec, Runnable then) {
        define(spec.name(), spec.sql(), reply -> {
            addLife(spec, reply);
            then.run();
        });
    }

    /** All of them or, if the past of one is gone, none. */
    void createInPast(Map<QuerySpec, Long> backfillsMs, Consumer<String> onEach) {
        List<QuerySpec> specs = List.copyOf(backfillsMs.keySet());
        String sql = backfillsMs.entrySet().stream()
                .map(each -> each.getKey().sqlWithBackfill(each.getValue()))
                .collect(Collectors.joining(";\n"));
        boolean mayBeGone = specs.stream().anyMatch(spec -> spec.stream().expires() || spec.readsTable());
        defineAll(specs.get(0).name(), sql, mayBeGone, replies -> {
            for (int index = 0; index < replies.size(); index++) {
                addLife(specs.get(index), replies.get(index));
                onEach.accept(specs.get(index).name());
            }
        });
    }

    private void addLife(QuerySpec spec, StatementResult reply) {
        Life life = new Life(
                spec, Objects.requireNonNull(reply.startsAt()), fleet.world().wallMs(), Life.NOT_DROPPED);
        history.lives.computeIfAbsent(spec.name(), name -> new ArrayList<>()).add(life);
    }

    void drop(String name) {
        define(name, "DROP QUERY " + name, reply -> {
            List<Life> lives = history.livesOf(name);
            lives.add(lives.remove(lives.size() - 1).endingAt(Objects.requireNonNull(reply.endsAt())));
        });
    }

    void define(String name, String sql, Consumer<StatementResult> then) {
        defineAll(name, sql, false, replies -> then.accept(replies.get(0)));
    }

    /** With {@code mayBeGone}, a refusal for a past that is gone counts as a reply with no results. */
    private void defineAll(String name, String sql, boolean mayBeGone, Consumer<List<StatementResult>> then) {
        busyNames.add(name);
        ProducerNumber number = new ProducerNumber("sql-" + name, statements++);
        numbers.computeIfAbsent(number.producerId(), id -> new TreeSet<>()).add(number.sequence());
        send(sql, number, mayBeGone, new ArrayList<>(), reply -> {
            busyNames.remove(name);
            fleet.note(sql + " gave " + reply);
            then.accept(reply);
        });
    }

    private void send(
            String sql,
            @Nullable ProducerNumber number,
            boolean mayBeGone,
            List<List<StatementResult>> replies,
            Consumer<List<StatementResult>> then) {
        Host host = fleet.anyHost();
        Runnable again = new Once(() -> {
            if (replies.isEmpty()) {
                send(sql, number, mayBeGone, replies, then);
            }
        });
        fleet.world().after(dice.anyScale(20, 2000), again);
        Consumer<List<StatementResult>> onReply = results -> {
            replies.add(results);
            if (replies.size() == 1) {
                then.accept(results);
            } else {
                history.repeats.add(new History.Repeat(sql, replies.get(0), results));
            }
        };
        fleet.call("sql", host, node -> node.sql(sql, number), onReply, error -> {
            if (mayBeGone && error != null && error.code() == ErrorCode.PAST_RETENTION) {
                onReply.accept(List.of());
            } else if (error == null || error.code() != ErrorCode.SEQUENCE_TOO_OLD || !mayBeForgotten(number)) {
                history.noteFailure(
                        host.address(),
                        new History.Asked.Sql(sql, number != null),
                        error,
                        fleet.world().wallMs());
            }
        });
    }

    /** A slow copy may come when so many higher numbers have been used that its own is rightly too old to check. */
    private boolean mayBeForgotten(@Nullable ProducerNumber number) {
        return number != null
                && Objects.requireNonNull(numbers.get(number.producerId()))
                                .tailSet(number.sequence(), false)
                                .size()
                        >= Limits.REMEMBERED_SEQUENCES;
    }
}
