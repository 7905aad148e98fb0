package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Layer;
import dev.millrace.simulator.history.StreamSpec;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A run with no fault has no stall, mark, {@code lost} line or notice. Only an {@code INCREASE} or a {@code LAG} may have a mark,
 * for a step that is doubtful or starts in a partial window. {@link Stacked} allows them no other. A session may have one if it
 * could have begun before its query, and so may an alarm's change whose countdown began in a partial window.
 */
final class QuietWhenHealthy implements Promise {
    private static final Set<Layer.Kind> WITH_STEPS = Set.of(Layer.Kind.INCREASE, Layer.Kind.LAG);

    @Override
    public void check(History history, Reference reference) {
        long from = history.healthyFrom;
        if (from == Long.MAX_VALUE) {
            return;
        }
        require(!history.hasGapIn(from, Long.MAX_VALUE), () -> "the ticks mark " + history.marks);
        require(history.delays.isEmpty(), () -> "the ticks tell of " + history.delays);
        for (StreamSpec stream : history.streams) {
            Integer streamId = history.streamIds.get(stream.name());
            history.holdUps.forEach(holdUp ->
                    require(!Objects.equals(streamId, holdUp.streamId()), () -> "the ticks tell of " + holdUp));
        }
        List<ResultLine> alarming = Stream.concat(
                        history.lines()
                                .filter(line -> isNotice(line) || (isMark(line) && !restsOnAPartialWindow(line))),
                        history.layered.stream()
                                .flatMap(query -> query.heard()
                                        .lines()
                                        .filter(line ->
                                                isNotice(line) || (isMark(line) && !mayBeMarked(query.layer(), line)))))
                .toList();
        require(alarming.isEmpty(), () -> "subscribers got " + alarming);
    }

    private static boolean restsOnAPartialWindow(ResultLine line) {
        if (!(line instanceof ResultLine.Window window)) {
            return false;
        }
        List<String> columns = window.query().columnNames();
        int since = columns.indexOf("since");
        List<@Nullable Object> values = Reference.valuesOf(window.rows());
        return since >= 0
                && IntStream.range(0, window.rowCount())
                        .mapToLong(row -> (Long) Objects.requireNonNull(values.get(row * columns.size() + since)))
                        .anyMatch(firstEnd -> firstEnd - window.query().sizeMs()
                                < window.query().completeFrom());
    }

    private static boolean mayBeMarked(Layer layer, ResultLine line) {
        if (layer.kind() == Layer.Kind.SESSION && line instanceof ResultLine.Window window) {
            List<@Nullable Object> values = Reference.valuesOf(window.rows());
            return IntStream.range(0, window.rowCount())
                    .mapToLong(row -> (Long) Objects.requireNonNull(values.get(3 * row + 2)))
                    .anyMatch(lengthMs -> window.start() - lengthMs - layer.sizeMs()
                            < window.query().completeFrom());
        }
        if (layer.kind() == Layer.Kind.ALARM && line instanceof ResultLine.Lost lost) {
            // It is what an alarm gives for an input's partial window whose verdict does not count.
            return lost.to() <= lost.query().completeFrom();
        }
        return WITH_STEPS.contains(layer.kind());
    }

    private static boolean isNotice(ResultLine line) {
        return line instanceof ResultLine.StreamNotice || line instanceof ResultLine.QueryNotice;
    }

    private static boolean isMark(ResultLine line) {
        return line instanceof ResultLine.Lost || (line instanceof ResultLine.Window window && window.gap());
    }
}
