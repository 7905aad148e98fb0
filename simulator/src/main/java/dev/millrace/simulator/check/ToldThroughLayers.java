package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Layer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * A window of a query over queries that draws on a stall has a line or is in a notice before progress passes it, even if it is empty.
 * {@link Stacked} checks that such a line has the mark.
 */
final class ToldThroughLayers implements Promise {
    private static final Set<Layer.Kind> WITH_OWN_WINDOWS =
            Set.of(Layer.Kind.BASE, Layer.Kind.ROLLUP, Layer.Kind.INCREASE, Layer.Kind.CUMULATE);

    @Override
    public void check(History history, Reference reference) {
        history.layered.stream().filter(query -> hasWindows(query.layer())).forEach(query -> check(query, history));
    }

    private void check(History.Layered query, History history) {
        Layer layer = query.layer();
        long grainMs = SerialLayers.grainOf(layer);
        long sizeMs = WITH_OWN_WINDOWS.contains(layer.kind()) ? layer.sizeMs() : 1;
        Set<Long> given = new HashSet<>();
        List<Notice> notices = new ArrayList<>();
        long passed = query.startsAt() + SerialLayers.reachOf(layer);
        long lastEnd = lastOwedEnd(query);
        for (ResultLine line : query.heard().lines().toList()) {
            if (line instanceof ResultLine.Window window) {
                given.add(window.end());
            } else if (line instanceof ResultLine.StreamNotice told) {
                notices.add(told.notice());
            } else if (line instanceof ResultLine.Progress progress && progress.time() > passed) {
                LongStream.rangeClosed(passed / grainMs + 1, Math.min(progress.time(), lastEnd) / grainMs)
                        .map(index -> index * grainMs)
                        .filter(end -> !given.contains(end) && SerialLayers.drawsOn(layer, end, history::isMarkedIn))
                        .forEach(end -> require(
                                notices.stream().anyMatch(notice -> notice.from() < end && notice.to() > end - sizeMs),
                                () -> layer.name() + ": " + progress + " passes the window at " + end + " with only "
                                        + notices + ", in " + layer));
                passed = progress.time();
            }
        }
    }

    /** An alert's delayed row is only given later, so it needs no notice until it is put in a window. */
    private static boolean hasWindows(Layer layer) {
        return WITH_OWN_WINDOWS.contains(layer.kind())
                || (layer.kind() != Layer.Kind.ALERT
                        && layer.inputs().stream().allMatch(ToldThroughLayers::hasWindows));
    }

    /** A query that stopped owes nothing after its last line. */
    private static long lastOwedEnd(History.Layered query) {
        long lastEnd = 0;
        for (ResultLine line : query.heard().lines().toList()) {
            if (line instanceof ResultLine.Window window) {
                lastEnd = window.end();
            } else if (line instanceof ResultLine.Ended ended) {
                return ended.query().endsAt();
            } else if (line instanceof ResultLine.Stopped) {
                return lastEnd;
            }
        }
        return Long.MAX_VALUE;
    }
}
