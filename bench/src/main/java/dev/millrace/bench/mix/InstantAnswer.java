package dev.millrace.bench.mix;

import dev.millrace.bench.reference.ExpectedWindow;
import dev.millrace.bench.reference.LiveQuery;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An alert or an alarm. The rows of one accepted_at make one window. */
final class InstantAnswer extends Answer {
    private final Consumer<InstantAnswer> onFirstRow;
    private final Set<@Nullable Object> raised = new HashSet<>();
    private List<ExpectedWindow.Arrival> arrivals = new ArrayList<>();

    InstantAnswer(LiveQuery live, Consumer<InstantAnswer> onFirstRow) {
        super(live);
        this.onFirstRow = onFirstRow;
    }

    @Override
    void add(Row row, long acceptedAt, long dueMs) {
        if (query.output instanceof Output.Alert alert) {
            beginRow(acceptedAt, dueMs);
            alert.terms().forEach(term -> digest.addValue(term.valueIn(row)));
        } else if (query.output instanceof Output.Alarm alarm) {
            boolean high = alarm.raise().holds(row);
            boolean changes = high
                    ? raised.add(alarm.key().valueIn(row))
                    : !raised.isEmpty()
                            && alarm.clear().holds(row)
                            && raised.remove(alarm.key().valueIn(row));
            if (changes) {
                beginRow(acceptedAt, dueMs);
                digest.addValue(alarm.key().valueIn(row));
                digest.addValue(high ? "raised" : "cleared");
                digest.add((double) acceptedAt);
                digest.add((double) acceptedAt);
                digest.add(alarm.value().in(row));
            }
        }
    }

    ExpectedWindow close(long acceptedAt) {
        ExpectedWindow window = ExpectedWindow.of(query, acceptedAt + 1, digest, arrivals);
        arrivals = new ArrayList<>();
        return window;
    }

    private void beginRow(long acceptedAt, long dueMs) {
        if (arrivals.isEmpty()) {
            digest.begin(acceptedAt, false);
            onFirstRow.accept(this);
        }
        arrivals.add(new ExpectedWindow.Arrival(dueMs, 1));
    }
}
