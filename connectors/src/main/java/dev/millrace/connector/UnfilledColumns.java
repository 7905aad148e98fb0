package dev.millrace.connector;

import dev.millrace.records.MillraceException;
import dev.millrace.records.text.Dialect;
import dev.millrace.records.text.RejectedRows;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tells of each {@code --column} that no message has ever matched. A field may be optional, so the rows are taken all the same.
 *
 * <pre>position of each such option, once a message has matched it = "met"</pre>
 */
final class UnfilledColumns {
    private static final long AGAIN_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Target target;

    /** The fields of each column that is not known to have been filled. */
    private final Map<String, List<Dialect.Source>> open = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    private long dueAtNanos = System.nanoTime();

    UnfilledColumns(Target target, Fields fields) {
        this.target = target;
        fields.sources()
                .forEach(source -> open.computeIfAbsent(source.column(), column -> new ArrayList<>())
                        .add(source));
    }

    /** Call it when rows have been saved. Returns false if the cluster could not be asked. */
    boolean check(Consumer<String> log) {
        boolean isDue = System.nanoTime() - dueAtNanos >= 0;
        try {
            open.values().removeIf(sources -> isMet(sources) ? noteAsMet(sources) : isDue && wasMet(sources));
            if (isDue && !open.isEmpty()) {
                // Otherwise a misspelt field's message is rejected. A level of an MQTT topic is no field of the
                // message.
                boolean dropsFields = target.describe().schema().ignoresUnknownFields();
                open.values().stream()
                        .filter(sources -> dropsFields || sources.get(0).field().startsWith("$"))
                        .forEach(sources -> tell(sources.get(0), log));
                dueAtNanos = System.nanoTime() + AGAIN_NANOS;
            }
            return true;
        } catch (MillraceException failure) {
            return false; // The next write meets it too, if it lasts.
        }
    }

    private boolean isMet(List<Dialect.Source> sources) {
        return !target.fields().dialect().unmet().containsAll(sources);
    }

    private boolean wasMet(List<Dialect.Source> sources) {
        return !stored(sources).position().isEmpty();
    }

    private boolean noteAsMet(List<Dialect.Source> sources) {
        Source met = stored(sources);
        if (met.position().isEmpty()) {
            Attempts.await(met.move(Source.NO_ROWS, "met"));
        }
        return true;
    }

    private Source stored(List<Dialect.Source> sources) {
        String options = sources.stream()
                .map(source -> source.column() + "=" + source.field())
                .toList()
                .toString();
        Source met =
                new Source(target.rows(), "column:" + UUID.nameUUIDFromBytes(options.getBytes(StandardCharsets.UTF_8)));
        Attempts.await(met.load());
        return met;
    }

    private void tell(Dialect.Source source, Consumer<String> log) {
        String what = "--column names the field '" + source.field() + "', and no message has had it, so "
                + source.column() + " is NULL in every row";
        log.accept(what);
        RejectedRows row = new RejectedRows();
        row.add("--column", what, Bytes.EMPTY);
        Source told = target.lastingSource("column");
        target.createRejected();
        Attempts.await(told.load());
        Attempts.await(told.move(row.finish(), told.position()));
    }
}
