package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.LatestRead;
import dev.millrace.simulator.history.Logged;
import dev.millrace.simulator.history.Row;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A lookup gives each wanted key's latest row as of its position, which is no older than the asking. */
final class LatestIsExact implements Promise {
    @Override
    public void check(History history, Reference reference) {
        for (LatestRead read : history.latestReads) {
            ResultLine.Raised line = read.line();
            Map<Long, Row> latest = new TreeMap<>();
            for (Logged record : reference.log(read.stream()).values()) {
                Row row = record.row();
                long key = row.id() % LatestRead.KEYS;
                if (record.acceptedAt() >= line.query().startsAt()
                        && record.acceptedAt() < line.asOf()
                        && row.units() > 0
                        && (read.keys() == null || read.keys().contains(key))) {
                    latest.merge(key, row, (kept, next) -> timeOf(next) < timeOf(kept) ? kept : next);
                }
            }
            List<List<@Nullable Object>> expected = latest.entrySet().stream()
                    .map(each -> Arrays.<@Nullable Object>asList(
                            each.getKey(), each.getValue().id(), each.getValue().tag()))
                    .toList();
            List<List<@Nullable Object>> told = RaisedIsExact.rowsOf(line);
            require(
                    told.size() == expected.size() && told.containsAll(expected),
                    () -> "the latest rows as of " + line.asOf() + " were " + expected + ", not " + told);
            RaisedIsExact.requireFresh(this, history, line, read.askedAt());
        }
    }

    private static long timeOf(Row row) {
        return row.id() / 50 + row.k();
    }
}
