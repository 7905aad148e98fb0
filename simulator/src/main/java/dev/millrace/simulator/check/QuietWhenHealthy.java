package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Layer;
import dev.millrace.simulator.history.StreamSpec;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A run with no fault has no stall, mark, {@code lost} line or notice. Only an {@code INCREASE} may have a mark, for a doubtful step,
 * which is of the data's making. {@link Stacked} allows it no other.
 */
final class QuietWhenHealthy implements Promise {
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
                        history.lines().filter(line -> isNotice(line) || isMark(line)),
                        history.layered.stream()
                                .flatMap(query -> query.heard()
                                        .lines()
                                        .filter(line -> isNotice(line)
                                                || (isMark(line)
                                                        && query.layer().kind() != Layer.Kind.INCREASE))))
                .toList();
        require(alarming.isEmpty(), () -> "subscribers got " + alarming);
    }

    private static boolean isNotice(ResultLine line) {
        return line instanceof ResultLine.StreamNotice || line instanceof ResultLine.QueryNotice;
    }

    private static boolean isMark(ResultLine line) {
        return line instanceof ResultLine.Lost || (line instanceof ResultLine.Window window && window.gap());
    }
}
