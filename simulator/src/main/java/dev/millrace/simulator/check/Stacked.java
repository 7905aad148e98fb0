package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Arrears;
import dev.millrace.records.Notice;
import dev.millrace.simulator.history.Allowance;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Layer;
import dev.millrace.simulator.history.Session;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query over queries gives a serial run's windows, in order and once each. One that draws on a partial window is partial, and one that
 * draws on a window with a gap has the mark. One that ends in a span in doubt has a line. None is so without a cause nearby.
 */
final class Stacked implements Promise {
    private static final int ALARM_COLUMNS = 5;

    /** A window that another query reads may take this part of the heap. */
    private static final int READ_WINDOWS_IN_HEAP = 40;

    /** What such a window takes beside its rows. */
    private static final int READ_WINDOW_BYTES = 100;

    /** A session's row has 16 bytes beside it, 2 for its key, up to 3 for its count, and 7 for each of three times. */
    private static final int MOST_SESSION_ROW_BYTES = 16 + 2 + 3 + 3 * 7;

    @Override
    public void check(History history, Reference reference) {
        for (History.Layered query : history.layered) {
            require(query.heard().refusals.isEmpty(), () -> "results were withheld: " + query.heard().refusals);
            check(query, history, new SerialLayers(reference, history.revisions, query.treeStartsAt()));
        }
    }

    private void check(History.Layered query, History history, SerialLayers serial) {
        Layer layer = query.layer();
        NavigableMap<Long, List<SerialLayers.Tally>> windows = serial.run(layer);
        long reachMs = SerialLayers.reachOf(layer);
        long wholeAfter = query.startsAt() + reachMs;
        NavigableMap<Long, List<Object>> due = new TreeMap<>();
        if (layer.kind() == Layer.Kind.ALARM) {
            changesOf(query, windows, due);
            history.raisedOverResults.stream()
                    .filter(read -> read.query().name().written().equals(layer.name()))
                    .forEach(read -> checkRaised(read, due));
        } else {
            windows.forEach((end, rows) -> due.put(
                    end,
                    rows.stream()
                            .<Object>flatMap(row -> Stream.of(row.k(), row.n(), row.ids()))
                            .toList()));
        }
        NavigableSet<Long> owed = endsInDoubt(layer, history);
        owed.addAll(due.keySet());
        NavigableMap<Long, Long> losses = new TreeMap<>();
        long passed = 0;
        long lastEnd = 0;
        long owedThrough = owedThrough(query);
        for (Session.Heard heard : query.heard().sessions.stream()
                .flatMap(session -> session.lines.stream())
                .toList()) {
            ResultLine line = heard.line();
            if (line instanceof ResultLine.Window window) {
                long end = window.end();
                require(end > passed, () -> layer.name() + " repeats the window at " + end);
                checkNoneIn(owed, Math.max(passed, wholeAfter), end - 1, layer);
                passed = end;
                lastEnd = end;
                long begun = serial.sessionStarts.getOrDefault(end, end);
                List<@Nullable Object> values = Reference.valuesOf(window.rows());
                require(
                        window.isPartial() ? end <= wholeAfter : values.equals(due.get(end)) && !isPartial(query, end),
                        () -> layer + " has " + values + " at " + end + ", partial " + window.isPartial()
                                + ", but should have " + due.get(end));

                require(
                        window.isPartial()
                                || (window.gap()
                                        ? mayHaveMark(layer, begun, end, history)
                                                || (begun < end && begun <= wholeAfter)
                                                || wasOpenInADoubt(end, heard, history)
                                                || holdsAny(layer, end, serial.doubtfulSteps)
                                                || holdsAny(layer, end, serial.earlySteps)
                                                || holdsAny(layer, end, serial.longSteps)
                                        : !SerialLayers.drawsOn(layer, end, history::isMarkedIn)
                                                && !sessionDrawsOnAMark(layer, begun, end, history)
                                                && !holdsAny(layer, end, serial.doubtfulSteps)),
                        () -> layer + " at " + end + (window.gap() ? " has" : " lacks") + " the mark");
            } else if (line instanceof ResultLine.Ended ended && history.droppedReaders.contains(layer.name())) {
                long endsAt = ended.query().endsAt();
                require(lastEnd <= endsAt, () -> layer.name() + " gave a window after its end at " + endsAt);
                checkNoneIn(owed, Math.max(lastEnd, wholeAfter), endsAt, layer);
                return;
            } else if (line instanceof ResultLine.Progress progress) {
                checkNoneIn(
                        owed,
                        Math.max(passed, wholeAfter),
                        Math.min(owedThrough, Objects.requireNonNull(progress.logTime())),
                        layer);
                checkNoneIn(owed, Math.max(passed, wholeAfter), progress.time(), layer);
                passed = Math.max(passed, progress.time());
            } else if (line instanceof ResultLine.Stopped stopped) {
                require(
                        mayStop(layer, stopped, passed, serial, history),
                        () -> layer.name() + ": " + stopped.message());
                return;
            } else if (line instanceof ResultLine.Lost lost) {
                require(lost.to() > passed, () -> layer.name() + " had passed " + lost);
                require(
                        mayHaveMissedAChange(layer, lost, history)
                                || (layer.kind() == Layer.Kind.ALARM && lost.to() <= wholeAfter)
                                || wasOpenInADoubt(lost.to() - reachMs, heard, history),
                        () -> layer + " gave " + lost);
                checkNoneIn(
                        due.navigableKeySet(),
                        Math.max(Math.min(passed, lost.from() + reachMs), wholeAfter),
                        lost.to(),
                        layer);
                checkNoneIn(owed, Math.max(passed, wholeAfter), lost.from(), layer);
                owed.headSet(lost.to(), true).clear();
                checkAgrees(lost, losses);
            } else if (line instanceof ResultLine.StreamNotice told) {
                require(
                        mayLackSessions(layer, told.notice(), heard, history)
                                || history.streams.stream()
                                        .anyMatch(stream -> stream.name().equals(told.stream())
                                                && history.isMarkedIn(
                                                        stream,
                                                        told.notice().from() - 1000,
                                                        told.notice().to())),
                        () -> layer.name() + " gave " + told);
            } else {
                require(line instanceof ResultLine.Failed, () -> layer.name() + " gave " + line);
            }
        }
    }

    /** A subscriber resumes from its last window or progress, so it may be given a line again. */
    private void checkAgrees(ResultLine.Lost lost, NavigableMap<Long, Long> fromByTo) {
        boolean isNew = fromByTo.ceilingKey(lost.to()) == null;
        require(
                isNew || Objects.equals(fromByTo.get(lost.to()), lost.from()),
                () -> lost + " is not among those given before, " + fromByTo.tailMap(lost.from()));
        fromByTo.put(lost.to(), lost.from());
    }

    /** Each window that ends in a span in doubt has a result, or is in a {@code lost} line. */
    private static NavigableSet<Long> endsInDoubt(Layer layer, History history) {
        NavigableSet<Long> ends = new TreeSet<>();
        history.doubts.forEach((from, to) -> LongStream.rangeClosed(from + 1, to)
                .filter(end ->
                        SerialLayers.drawsOn(layer, end, (stream, start, last) -> history.hasDoubtIn(start, last)))
                .forEach(ends::add));
        return ends;
    }

    /** A subscription's first line comes before the line that tells of an end, and its log's time may be past that. */
    private static long owedThrough(History.Layered query) {
        return query.heard().sessions.stream()
                .flatMap(session -> session.lines.stream())
                .map(Session.Heard::line)
                .flatMap(line -> line instanceof ResultLine.Ended ended
                        ? Stream.of(ended.query().endsAt())
                        : line instanceof ResultLine.Stopped ? Stream.of(0L) : Stream.empty())
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    private static boolean mayStop(
            Layer layer, ResultLine.Stopped stopped, long passed, SerialLayers serial, History history) {
        String why = stopped.message();
        if (why.contains("were not getting through")) {
            // It must have been behind for the whole of the DROP's wait.
            return history.droppedReaders.contains(layer.name())
                    && passed + Arrears.FORGIVEN_MS <= stopped.query().endsAt();
        }
        if (why.contains("dropped while it was behind")) {
            return history.droppedReaders.contains(layer.name())
                    && stopped.query().isDropped()
                    && history.stops.stream()
                            .anyMatch(stop -> stop.queryId() == stopped.query().id()
                                    && Final.hadItsGrace(stopped.query().endsAt(), stop, history));
        }
        if (why.startsWith("its subquery has a window of")) {
            long limitBytes = history.heapBytes / READ_WINDOWS_IN_HEAP;
            return history.allowances.contains(Allowance.LONG_SESSIONS)
                    && serial.sessionRows.tailMap(passed, false).values().stream()
                            .anyMatch(rows -> READ_WINDOW_BYTES + rows * MOST_SESSION_ROW_BYTES > limitBytes);
        }
        return (!history.stoppedOnFullDisks.isEmpty() && why.contains("filling the disks"))
                || history.blamesAPurge(why);
    }

    private void checkRaised(ResultLine.Raised read, NavigableMap<Long, List<Object>> changes) {
        Map<Object, List<Object>> newest = new TreeMap<>();
        for (List<Object> values : changes.headMap(read.asOf(), true).values()) {
            for (int at = 0; at < values.size(); at += ALARM_COLUMNS) {
                newest.put(values.get(at), values.subList(at, at + ALARM_COLUMNS));
            }
        }
        List<Object> expected = newest.values().stream()
                .filter(row -> row.get(1).equals("raised"))
                .flatMap(List::stream)
                .toList();
        require(Reference.valuesOf(read.keys().rows()).equals(expected), () -> read + " is not " + expected);
    }

    /** A key's previous row may be from long ago. Only sessions have {@code begun} before the window's end. */
    private static boolean mayHaveMark(Layer layer, long begun, long end, History history) {
        return switch (layer.kind()) {
            case LAG, INCREASE -> SerialLayers.holdsUnder(layer, 0, end, history::isMarkedIn);
            default -> SerialLayers.holdsUnder(layer, begun - SerialLayers.reachOf(layer), end, history::isMarkedIn);
        };
    }

    /** A session ends somewhere in its window, so that step is left out. */
    private static boolean sessionDrawsOnAMark(Layer layer, long begun, long end, History history) {
        return begun < end && SerialLayers.drawsOnAny(layer.inputs().get(0), begun, end - 200, history::isMarkedIn);
    }

    /** Results that are in doubt may have begun sessions that are missing. */
    private static boolean mayLackSessions(Layer layer, Notice notice, Session.Heard heard, History history) {
        return layer.kind() == Layer.Kind.SESSION
                && notice.cause() == Notice.Cause.LOST
                && wasOpenInADoubt(notice.from() - SerialLayers.reachOf(layer), heard, history);
    }

    /** The first and the last window that an alarm tells of could have had the mark. */
    private static boolean mayHaveMissedAChange(Layer layer, ResultLine.Lost lost, History history) {
        long firstEnd = lost.from() + lost.query().sizeMs();
        return layer.kind() == Layer.Kind.ALARM
                && mayHaveMark(layer, firstEnd, firstEnd, history)
                && mayHaveMark(layer, lost.to(), lost.to(), history);
    }

    /** A reader trails the log, and the end of a log that may be lost could have had rows for any window that was still open. */
    private static boolean wasOpenInADoubt(long end, Session.Heard heard, History history) {
        return history.hasDoubtIn(end, heard.at());
    }

    private static boolean holdsAny(Layer layer, long end, NavigableSet<Long> inputEnds) {
        return !inputEnds
                .subSet(end - (layer.kind() == Layer.Kind.INCREASE ? layer.sizeMs() : 1), false, end, true)
                .isEmpty();
    }

    private void checkNoneIn(NavigableSet<Long> ends, long after, long through, Layer layer) {
        Long next = ends.higher(after);
        require(next == null || next > through, () -> layer + " skips the window at " + next);
    }

    private static boolean isPartial(History.Layered query, long end) {
        return SerialLayers.drawsOn(
                query.layer(), end, (stream, from, to) -> from < query.treeStartsAt() && to > query.treeStartsAt());
    }

    private static void changesOf(
            History.Layered query, NavigableMap<Long, List<SerialLayers.Tally>> windows, Map<Long, List<Object>> due) {
        Set<Long> raised = new HashSet<>();
        windows.tailMap(SerialLayers.lastPartialEnd(query.layer(), query.treeStartsAt()), false)
                .forEach((end, rows) -> rows.stream()
                        .collect(Collectors.groupingBy(SerialLayers.Tally::k, TreeMap::new, Collectors.toList()))
                        .forEach((k, own) -> {
                            List<SerialLayers.Tally> odd =
                                    own.stream().filter(row -> row.n() % 2 == 1).toList();
                            List<SerialLayers.Tally> shown = odd.isEmpty() ? own : odd;
                            if (odd.isEmpty() ? raised.remove(k) : raised.add(k)) {
                                due.computeIfAbsent(end, unused -> new ArrayList<>())
                                        .addAll(List.of(
                                                k,
                                                odd.isEmpty() ? "cleared" : "raised",
                                                end,
                                                end,
                                                shown.get(shown.size() - 1).ids()));
                            }
                        }));
    }
}
