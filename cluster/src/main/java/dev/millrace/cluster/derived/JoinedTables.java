package dev.millrace.cluster.derived;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.RootClocks;
import dev.millrace.cluster.view.TableInfo;
import dev.millrace.engine.derived.InputWindow;
import dev.millrace.engine.table.JoinTimes;
import dev.millrace.engine.table.Table;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Condition.Derived.Mark;
import dev.millrace.records.Condition.Derived.Place;
import dev.millrace.sql.plan.TableLookup;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Dates one derived stream's windows for the tables that its readers join, and marks those that may be joined as of another time. */
final class JoinedTables {
    /** Well within {@link JoinTimes#MOST_LAG_MS}, since a piece that has been sent may take long to get its tick. */
    private static final long SURE_LAG_MS = 20_000;

    /** By the keys of their tables' names, and then by column. */
    record LongestTexts(Map<String, List<Integer>> bytes) {
        static final LongestTexts NONE = new LongestTexts(Map.of());

        /** A table that this node lacks may hold anything. */
        long of(TableLookup text) {
            List<Integer> columns = bytes.getOrDefault(text.table(), List.of());
            return text.column() < columns.size() ? columns.get(text.column()) : Integer.MAX_VALUE;
        }
    }

    private final Derivers.Host host;
    private final ClusterView view;
    private final int streamId;
    private final RootClocks roots;

    /** Of the windows that are not yet all in the log, by their ends. */
    private final NavigableMap<Long, CloseTimes.Time> times = new TreeMap<>();

    JoinedTables(Derivers.Host host, DerivedStream stream) {
        this.host = host;
        view = host.view();
        streamId = stream.streamId();
        roots = new RootClocks.Finder(view).of(stream);
    }

    /** Results can come a little before the tick that closed them. Only then is it known when that was, and who joins them. */
    boolean knowsOf(long end) {
        return view.catalog().tables().isEmpty() || end <= roots.endAt(view.time(), view);
    }

    /** By their ends. A window that another node has begun is always dated, or its rows' numbers could fall. */
    Map<Long, Long> date(List<InputWindow> windows, Place place) {
        boolean isJoined = !joined().isEmpty();
        Map<Long, Long> dated = new TreeMap<>();
        for (InputWindow window : windows) {
            if (isJoined || (place.rows() > 0 && window.end() == place.through() + 1)) {
                dated.put(
                        window.end(),
                        times.computeIfAbsent(
                                        window.end(), end -> host.closeTimes().of(end, roots))
                                .earliest());
            }
        }
        return dated;
    }

    /** Call it each time that the piece between these places is sent. */
    void markDoubtful(Place from, Place to, Consumer<Mark> marks) {
        times.headMap(from.through(), true).clear();
        times.headMap(to.through() + 1, true).forEach((end, time) -> {
            boolean isSure = time.isExact() && view.time() - time.earliest() <= SURE_LAG_MS;
            if (joined().stream().anyMatch(table -> isInDoubt(table, time.earliest(), isSure))) {
                marks.accept(new Mark(end - 1, end, view.follows(Level8.A_DOUBTFUL_TABLE_MARKS_ROWS_AS_LOST)));
            }
        });
    }

    LongestTexts longestTexts() {
        Map<String, List<Integer>> bytes = new TreeMap<>();
        for (TableInfo info : joined()) {
            Table table = host.tables().asOf(info.id(), info.createdByTick(), view.time());
            if (table != null) {
                bytes.put(view.catalog().stream(info.id()).name().key(), table.longestTextBytes());
            }
        }
        return new LongestTexts(bytes);
    }

    private boolean isInDoubt(TableInfo info, long time, boolean isSure) {
        Table table = host.tables().asOf(info.id(), isSure ? 0 : view.tickIndex() - 1, view.time());
        return table == null
                ? !isSure
                : time < table.horizon() || (!isSure && table.nextChangeAfter(time) <= view.time());
    }

    private List<TableInfo> joined() {
        return view.catalog().tables().stream()
                .filter(table -> table.joinedBy().contains(streamId))
                .toList();
    }
}
