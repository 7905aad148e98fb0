package dev.millrace.cli.run;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.input.Progress;
import dev.millrace.cli.output.Terminal;
import dev.millrace.engine.table.Joins;
import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.Notices;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One run of some queries over files that have been read. */
final class Trial {
    private static final int TICKS_BETWEEN_CHECKS = 64;

    private final Script script;
    private final Map<String, ResultShape> shown = new HashMap<>();

    /** Those that are shown, and those that they read. */
    private final List<ResultShape> shapes;

    private final Timeline timeline;
    private final List<StreamClock> streams = new ArrayList<>();
    private final long rowCount;
    private final long startsAt;

    private long endsAt;
    private long grainMs;
    private long resultRows;

    /** @param arrivals for each of the script's sources */
    Trial(Script script, List<ResultShape> shapes, List<Arrivals> arrivals, Timeline timeline) {
        this.script = script;
        shapes.forEach(shape -> shown.put(shape.query().name().key(), shape));
        this.shapes = script.withInputs(shapes.stream().map(ResultShape::query).toList()).stream()
                .map(query -> shown.getOrDefault(query.name().key(), ResultShape.of(query)))
                .toList();
        this.timeline = timeline;
        grainMs = Precision.grainMs(this.shapes);
        List<Timeline.Span> spans = new ArrayList<>();
        for (Arrivals stream : arrivals) {
            Timeline.Span span = timeline.spans().getOrDefault(stream.source, new Timeline.Span());
            Watermark rule = stream.source.schema().watermark();
            boolean inStampOrder = rule == null || (rule.column() == stream.timeColumn && !span.byLog);
            streams.add(new StreamClock(stream.source, span.byLog, inStampOrder));
            grainMs = inStampOrder ? grainMs : 1;
            if (!stream.source.schema().isTable()) {
                checkTimes(stream, span);
                spans.add(span);
            }
        }
        grainMs = joinsADatedTableToALog() ? 1 : grainMs;
        rowCount =
                timeline.spans().values().stream().mapToLong(span -> span.rows).sum();
        startsAt = spans.stream()
                .filter(Timeline.Span::hasTimes)
                .mapToLong(span -> span.first)
                .min()
                .orElse(0);
        // With no times at all, each tick takes a millisecond, so that results need not wait for the end.
        endsAt = 1
                + spans.stream()
                        .filter(Timeline.Span::hasTimes)
                        .mapToLong(span -> span.last)
                        .max()
                        .orElse(rowCount);
    }

    /** Lets the clock run on after the last row. */
    void lastUntil(long time) {
        if (time < endsAt - 1) {
            throw new CommandFailure("--until is before the last record, at " + Terminal.time(endsAt - 1));
        }
        endsAt = Math.max(endsAt, time);
    }

    /** Returns why any queries stopped, and gives the other things that the user should know to {@code notes}. */
    List<String> run(Output output, BooleanSupplier readerHasGone, Progress progress, Consumer<String> notes)
            throws IOException {
        for (ResultShape shape : shapes) {
            Optional.ofNullable(Notices.about(shape.query()))
                    .filter(notice -> !shape.query().name().isInternal())
                    .ifPresent(notice -> notes.accept(shape.query().name().written() + ": " + notice));
        }
        MarkedResults marked = new MarkedResults();
        Replay replay = new Replay(script, shapes, streams, startsAt, endsAt, window -> {
            if (shown.containsKey(window.shape().query().name().key())) {
                resultRows += window.rowCount();
                marked.add(window);
                output.write(window);
            }
        });
        if (output.timesEveryLine()
                && shown.values().stream().anyMatch(shape -> Precision.isTimedByArrival(shape.query()))) {
            grainMs = 1;
        }
        boolean timeless = timeline.spans().values().stream().noneMatch(Timeline.Span::hasTimes);
        progress.begin("Running");
        List<String> stops = new ArrayList<>();
        long rows = 0;
        long ticks = 0;
        try (TicksAhead ahead = new TicksAhead(timeline, grainMs)) {
            for (Timeline.Tick tick = ahead.next(); tick != null; tick = ahead.next()) {
                // Only a table's changes can go on past the last record.
                if (tick.last() < endsAt) {
                    replay.take(tick, timeless ? ticks : Math.max(startsAt, tick.last()));
                }
                rows += tick.rows().rowCount();
                if (++ticks % TICKS_BETWEEN_CHECKS == 0) {
                    progress.show(rows, (double) rows / rowCount);
                    if (readerHasGone.getAsBoolean()) {
                        return stops;
                    }
                }
            }
        }
        replay.finish(notes, stops::add);
        progress.close();
        output.finish();
        marked.tell(notes);
        noteLateRows(notes);
        notes.accept(String.format(Locale.ROOT, "records: %,d; result rows: %,d", rowCount, resultRows));
        return stops;
    }

    private boolean joinsADatedTableToALog() {
        Set<String> joined = shapes.stream()
                .map(ResultShape::query)
                .filter(query -> !Joins.tablesOf(query.plan()).isEmpty())
                .filter(query -> Replay.readsALog(query, script, streams))
                .flatMap(query -> Joins.tablesOf(query.plan()).stream())
                .collect(Collectors.toSet());
        return timeline.spans().entrySet().stream()
                .anyMatch(read -> read.getValue().hasTimes()
                        && joined.contains(read.getKey().name().key()));
    }

    private void noteLateRows(Consumer<String> notes) {
        for (StreamClock stream : streams) {
            if (stream.lateRows() > 0) {
                notes.accept(String.format(
                        Locale.ROOT,
                        "late or with no time: %,d; a query on %s shows them",
                        stream.lateRows(),
                        Watermark.companionOf(stream.source.name()).written()));
            }
        }
    }

    private void checkTimes(Arrivals stream, Timeline.Span span) {
        if (span.rows == 0 || span.hasTimes()) {
            return;
        }
        for (ResultShape shape : shapes) {
            if (shape.query().derived() == null
                    && script.source(shape.query().stream()).equals(stream.source)
                    && Precision.needsTimes(shape.query().plan())) {
                String remedy = stream.timeColumn == Arrivals.NO_COLUMN
                        ? "Name a TIMESTAMP column with --time, or give the file an accepted_at field"
                        : "Say which field has it, with --column " + stream.timeColumnName() + "=FIELD";
                throw new CommandFailure(shape.name() + " needs each record's time, and none has one. " + remedy);
            }
        }
    }
}
