package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.Request;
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
            Set<List<@Nullable Object>> expected =
                    new HashSet<>(replay(reference.results(name), raised).values());
            List<List<@Nullable Object>> told = rowsOf(
                    Reference.valuesOf(raised.keys().rows()), raised.keys().rowCount());
            require(
                    told.size() == expected.size() && expected.containsAll(told),
                    () -> name + " had raised " + expected + " as of " + raised.asOf() + ", not " + told);
            for (Request request : history.requests) {
                require(
                        !request.isAcknowledged()
                                || request.reply().heardAt() >= read.askedAt()
                                || raised.query()
                                                .shard()
                                                .lane()
                                                .epochStart(
                                                        request.reply().ack().acceptedAt() + 1)
                                        <= raised.asOf(),
                        () -> name + " was read as of " + raised.asOf() + " after " + request.reply());
            }
        }
    }

    /** The row that raised each key, by the key. */
    private static Map<List<@Nullable Object>, List<@Nullable Object>> replay(
            List<Reference.Result> results, ResultLine.Raised raised) {
        int keyCount = raised.query().columnNames().indexOf("alarm");
        Map<List<@Nullable Object>, List<@Nullable Object>> rows = new HashMap<>();
        for (Reference.Result result : results) {
            Life life = result.life();
            if (life.startsAt() == raised.query().startsAt()
                    && result.end() <= raised.asOf()
                    && raised.asOf() < life.endsAt()) {
                for (List<@Nullable Object> row : rowsOf(result.values(), result.rowCount())) {
                    rows.compute(
                            row.subList(0, keyCount), (key, before) -> "raised".equals(row.get(keyCount)) ? row : null);
                }
            }
        }
        return rows;
    }

    private static List<List<@Nullable Object>> rowsOf(List<@Nullable Object> values, int count) {
        return IntStream.range(0, count)
                .mapToObj(row -> values.subList(row * values.size() / count, (row + 1) * values.size() / count))
                .toList();
    }
}
