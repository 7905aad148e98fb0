package dev.millrace.simulator.workload;

import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.history.AlarmSpec;
import dev.millrace.simulator.history.Extras;
import dev.millrace.simulator.history.JoinSpec;
import dev.millrace.simulator.history.QuerySpec;
import dev.millrace.simulator.history.StreamSpec;
import java.util.List;
import java.util.stream.Stream;

/** Draws queries of every lane. The choices are few, so that queries often share their folds. */
final class QueryMaker {
    private final Dice dice;
    private final List<StreamSpec> streams;
    private final boolean hasTable;
    private final List<Extras> extras;

    QueryMaker(Dice dice, List<StreamSpec> streams, boolean hasTable, boolean tinyHeap) {
        this.hasTable = hasTable;
        // Kept values grow with the records and cannot be split, which on a tiny heap makes a query greedy.
        extras = Stream.of(Extras.values())
                .filter(each -> !tinyHeap || each != Extras.KEPT_VALUES)
                .toList();
        this.dice = dice;
        this.streams = streams;
    }

    QuerySpec draw(String name, long retentionMs) {
        if (dice.chance(0.3)) {
            return drawAlarm(name, retentionMs);
        }
        return new QuerySpec(
                name, dice.oneOf(streams), filter(), join(), dice.chance(0.3) ? null : window(), null, retentionMs);
    }

    private JoinSpec join() {
        return hasTable ? dice.oneOf(List.of(JoinSpec.values())) : JoinSpec.NONE;
    }

    private QuerySpec drawAlarm(String name, long retentionMs) {
        QuerySpec.Window window = dice.chance(0.3) ? window() : null;
        QuerySpec.Grouping key = window != null ? window.grouping() : dice.oneOf(QuerySpec.Grouping.MODEST);
        boolean silence = window == null && dice.chance(0.5);
        boolean expectsTable = silence && hasTable && dice.chance(0.6);
        AlarmSpec alarm = rule(expectsTable ? QuerySpec.Grouping.BY_K : key, silence, expectsTable);
        return new QuerySpec(name, dice.oneOf(streams), filter(), join(), window, alarm, retentionMs);
    }

    AlarmSpec withOtherHolds(AlarmSpec alarm) {
        AlarmSpec other = rule(alarm.key(), alarm.silence(), alarm.expectsTable());
        return other.raiseMs() == alarm.raiseMs() ? withOtherHolds(alarm) : other;
    }

    private AlarmSpec rule(QuerySpec.Grouping key, boolean silence, boolean expectsTable) {
        return new AlarmSpec(key, silence, expectsTable, silence ? dice.anyScale(20, 4000) : holdMs(), holdMs());
    }

    private long holdMs() {
        return dice.chance(0.3) ? 0 : dice.anyScale(20, 2000);
    }

    private QuerySpec.Filter filter() {
        int key = dice.between(1, 3);
        return switch (dice.between(0, 5)) {
            case 0 -> new QuerySpec.Filter("k = " + key, row -> row.k() == key);
            case 1 -> new QuerySpec.Filter("k >= " + key, row -> row.k() >= key);
            case 2 ->
                new QuerySpec.Filter(
                        "tag <> 'a' AND v > 0",
                        row -> row.tag() != null && !row.tag().equals("a") && row.units() > 0);
            case 3 -> new QuerySpec.Filter("id % 7 = 0", row -> row.id() % 7 == 0);
            default -> new QuerySpec.Filter("id >= 0", row -> true);
        };
    }

    private QuerySpec.Window window() {
        long slideMs =
                dice.oneOf(dice.chance(0.7) ? List.of(200L, 400L, 1000L, 3000L) : List.of(70L, 130L, 250L, 1500L));
        long sizeMs = slideMs * dice.anyScale(1, 15) + (dice.chance(0.15) ? 200 : 0);
        int leastCount = dice.chance(0.3) ? dice.between(2, 6) : 1;
        return new QuerySpec.Window(
                slideMs, sizeMs, dice.oneOf(QuerySpec.Grouping.MODEST), leastCount, dice.oneOf(extras));
    }
}
