package dev.millrace.simulator.workload;

import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.history.AlarmOrders;
import dev.millrace.simulator.history.AlarmOrders.Kind;
import dev.millrace.simulator.history.AlarmSpec;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.QuerySpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Acknowledges, shelves and clears live alarms' keys, and replaces their rules. */
final class AlarmHandler {
    private final Dice dice;
    private final History history;
    private final Definer definer;
    private final QueryMaker queries;
    private final Map<Life, AlarmSpec> rules = new HashMap<>();

    AlarmHandler(Dice dice, History history, Definer definer, QueryMaker queries) {
        this.dice = dice;
        this.history = history;
        this.definer = definer;
        this.queries = queries;
    }

    /** The live ones that are not greedy, and have no statement under way. */
    static List<Life> idleAlarms(History history, Definer definer) {
        return history.lives.values().stream()
                .map(lives -> lives.get(lives.size() - 1))
                .filter(life -> life.spec().alarm() != null
                        && !life.spec().isGreedy()
                        && !life.isDropped()
                        && !definer.isBusyWith(life.spec().name()))
                .toList();
    }

    void handleOne() {
        List<Life> alarms = idleAlarms(history, definer);
        if (!alarms.isEmpty()) {
            handle(dice.oneOf(alarms), dice.oneOf(List.of(Kind.values())));
        }
    }

    private void handle(Life life, Kind kind) {
        String name = life.spec().name();
        AlarmSpec before =
                rules.getOrDefault(life, Objects.requireNonNull(life.spec().alarm()));
        AlarmSpec rule = kind == Kind.REPLACE ? queries.withOtherHolds(before) : before;
        Long highestK =
                rule.key() == QuerySpec.Grouping.BY_K && dice.chance(0.5) ? Long.valueOf(dice.between(0, 3)) : null;
        String keys = " ALARM " + name + (highestK == null ? "" : " WHERE k <= " + highestK);
        String sql = switch (kind) {
            case ACKNOWLEDGE, CLEAR -> kind + keys;
            case SHELVE -> kind + keys + " FOR " + AlarmOrders.SHELF_MS + " MILLISECONDS";
            case REPLACE -> life.spec().with(rule).sql().replace("CREATE", "CREATE OR REPLACE");
        };
        rules.put(life, rule);
        history.alarmOrders.send(name, new AlarmOrders.Order(kind, highestK, rule));
        definer.define(name, sql, reply -> {});
    }
}
