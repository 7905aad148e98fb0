package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.simulator.history.AlarmOrders;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What an alarm is said to have raised is what its changes add up to at that position, which is no older than the asking. */
final class RaisedIsExact implements Promise {
    @Override
    public void check(History history, Reference reference) {
        for (History.RaisedRead read : history.raisedReads) {
            ResultLine.Raised raised = read.line();
            String name = raised.query().name().written();
            Set<List<@Nullable Object>> expected = new HashSet<>(
                    replay(reference.results(name), raised, raised.asOf()).values());
            List<List<@Nullable Object>> told = rowsOf(raised);
            leaveOutCleared(history, raised, expected, told.size());
            require(
                    told.size() == expected.size() && expected.containsAll(told),
                    () -> name + " had raised " + expected + " as of " + raised.asOf() + ", not " + told);
            checkHandling(history, reference.results(name), raised, told);
            // In a read of all alarms, one that is being backfilled gives what it has so far, and marks it.
            if (!(raised.keys().gap() && history.shardEvents.wasBackfilling(raised.query(), read.askedAt()))) {
                requireFresh(this, history, raised, read.askedAt());
            }
        }
    }

    /** On windows, a key that is cleared by hand is gone before the window that tells of it. An order just at the line's position may not be in it yet. */
    private static void leaveOutCleared(
            History history, ResultLine.Raised raised, Set<List<@Nullable Object>> rows, int toldCount) {
        QueryInfo alarm = raised.query();
        WindowGrid grid = WindowGrid.of(alarm.registration().plan());
        for (AlarmOrders.Applied applied : history.alarmOrders.of(alarm.name().written(), alarm.startsAt())) {
            boolean isIn =
                    applied.after() < raised.asOf() || (applied.after() == raised.asOf() && rows.size() > toldCount);
            if (isIn
                    && alarm.shard().lane().hasWindows()
                    && applied.order().kind() == AlarmOrders.Kind.CLEAR
                    && grid.firstEndAfter(applied.after()) > raised.asOf()) {
                rows.removeIf(applied.order()::isFor);
            }
        }
    }

    static void requireFresh(Promise promise, History history, ResultLine.Raised line, long askedAt) {
        for (Request request : history.requests) {
            promise.require(
                    !request.isAcknowledged()
                            || request.reply().heardAt() >= askedAt
                            || line.query()
                                            .shard()
                                            .lane()
                                            .epochStart(request.reply().ack().acceptedAt() + 1)
                                    <= line.asOf(),
                    () -> line.query().name().written() + " was read as of " + line.asOf() + " after "
                            + request.reply());
        }
    }

    static List<List<@Nullable Object>> rowsOf(ResultLine.Raised line) {
        return rowsOf(Reference.valuesOf(line.keys().rows()), line.keys().rowCount());
    }

    /** Each key has when it was acknowledged and when its shelf ends. An order just at the line's position may not be in it yet. */
    private void checkHandling(
            History history,
            List<Reference.Result> results,
            ResultLine.Raised raised,
            List<List<@Nullable Object>> rows) {
        String name = raised.query().name().written();
        List<AlarmOrders.Applied> orders =
                history.alarmOrders.of(name, raised.query().startsAt());
        List<@Nullable Object> told = raised.keys().handling().length() == 0
                ? Collections.<@Nullable Object>nCopies(2 * rows.size(), null)
                : Reference.valuesOf(raised.keys().handling());
        List<@Nullable Object> expected = new ArrayList<>(Collections.<@Nullable Object>nCopies(2 * rows.size(), null));
        int keyCount = raised.query().columnNames().indexOf("alarm");
        for (AlarmOrders.Applied applied : orders) {
            if (applied.after() > raised.asOf() || (applied.after() == raised.asOf() && expected.equals(told))) {
                break;
            }
            Map<List<@Nullable Object>, List<@Nullable Object>> then = replay(results, raised, applied.after());
            for (int i = 0; i < rows.size(); i++) {
                List<@Nullable Object> key = rows.get(i).subList(0, keyCount);
                AlarmOrders.Kind kind =
                        applied.order().isFor(key) ? applied.order().kind() : null;
                if (kind == AlarmOrders.Kind.SHELVE && then.containsKey(key)) {
                    expected.set(2 * i + 1, applied.time() + AlarmOrders.SHELF_MS);
                } else if (kind == AlarmOrders.Kind.ACKNOWLEDGE
                        && rows.get(i).equals(then.get(key))
                        && expected.get(2 * i) == null) {
                    expected.set(2 * i, applied.time());
                }
            }
        }
        require(
                expected.equals(told),
                () -> name + "'s keys " + rows + " were handled " + expected + " as of " + raised.asOf() + ", not "
                        + told);
    }

    /** The row that raised each key, by the key. */
    private static Map<List<@Nullable Object>, List<@Nullable Object>> replay(
            List<Reference.Result> results, ResultLine.Raised raised, long asOf) {
        int keyCount = raised.query().columnNames().indexOf("alarm");
        Map<List<@Nullable Object>, List<@Nullable Object>> rows = new HashMap<>();
        for (Reference.Result result : results) {
            Life life = result.life();
            if (life.startsAt() == raised.query().startsAt() && result.end() <= asOf && raised.asOf() < life.endsAt()) {
                for (List<@Nullable Object> row : rowsOf(result.values(), result.rowCount())) {
                    rows.compute(
                            row.subList(0, keyCount), (key, before) -> "raised".equals(row.get(keyCount)) ? row : null);
                }
            }
        }
        return rows;
    }

    static List<List<@Nullable Object>> rowsOf(List<@Nullable Object> values, int count) {
        return IntStream.range(0, count)
                .mapToObj(row -> values.subList(row * values.size() / count, (row + 1) * values.size() / count))
                .toList();
    }
}
