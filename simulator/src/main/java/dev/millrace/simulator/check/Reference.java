package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Ack;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.history.AlarmSpec;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.Logged;
import dev.millrace.simulator.history.QuerySpec;
import dev.millrace.simulator.history.Request;
import dev.millrace.simulator.history.Row;
import dev.millrace.simulator.history.StreamSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The log as the clients came to know it, and a serial run over it. It shares no code with the engine. */
public final class Reference {
    /**
     * The values are as {@link ResultValues} reads them, row after row.
     *
     * @param restsOnGap it is an alarm's, and a change in it rests on a window with a gap, or may be missing. With no rows it is a loss
     */
    record Result(Life life, long end, int rowCount, List<@Nullable Object> values, boolean restsOnGap) {}

    private final History history;
    private final Map<StreamSpec, Map<Long, Logged>> logs = new HashMap<>();
    private final Map<String, List<Result>> results = new HashMap<>();
    private final Map<String, List<Result>> lines = new HashMap<>();
    private final Map<String, Map<Long, Long>> losses = new HashMap<>();

    /** Where two sources differ, the first is kept, and {@link Saved} finds the other. */
    public Reference(History history) {
        this.history = history;
        for (Request request : history.requests) {
            if (request.isAcknowledged()) {
                placesOf(request, request.reply().ack())
                        .forEach(record -> log(request.stream).putIfAbsent(record.offset(), record));
            }
        }
        for (History.Read read : history.reads) {
            read.records().forEach(record -> log(read.stream()).putIfAbsent(record.offset(), record));
        }
    }

    static List<Logged> placesOf(Request request, Ack ack) {
        return IntStream.range(0, request.rows.size())
                .mapToObj(i -> new Logged(ack.firstOffset() + i, ack.acceptedAt(), request.rows.get(i)))
                .toList();
    }

    static List<@Nullable Object> valuesOf(Bytes rows) {
        List<@Nullable Object> values = new ArrayList<>();
        for (ByteReader in = new ByteReader(rows); in.remaining() > 0; ) {
            values.add(ResultValues.read(in));
        }
        return values;
    }

    /** In order of offset. */
    Map<Long, Logged> log(StreamSpec stream) {
        return logs.computeIfAbsent(stream, unused -> new TreeMap<>());
    }

    /** Every window that the name's lives will ever give, in order. */
    List<Result> results(String name) {
        return results.computeIfAbsent(
                name,
                unused -> history.livesOf(name).stream()
                        .flatMap(life -> run(life).stream())
                        .toList());
    }

    /** Whether these are exactly the name's windows with rows that end after one time and by another. */
    public boolean gives(String name, long after, long through, List<ResultLine.Window> windows) {
        return results(name).stream()
                .filter(result -> result.end() > after && result.end() <= through && result.rowCount() > 0)
                .map(result -> Map.entry(result.end(), result.values()))
                .toList()
                .equals(windows.stream()
                        .map(window -> Map.entry(window.end(), valuesOf(window.rows())))
                        .toList());
    }

    /** The {@code from} of each {@code lost} line that a doubt calls for, by its {@code to}. */
    Map<Long, Long> losses(String name) {
        lines(name);
        return losses.getOrDefault(name, Map.of());
    }

    /** The results, and among them those lines, which have no rows. */
    List<Result> lines(String name) {
        return lines.computeIfAbsent(name, unused -> {
            List<Result> all = new ArrayList<>(results(name));
            all.removeIf(this::isToldByADoubt);
            Set<Long> ends = all.stream().map(Result::end).collect(Collectors.toSet());
            for (Life life : history.livesOf(name)) {
                SerialLosses.of(life, ends, history).forEach((to, from) -> {
                    all.add(new Result(life, to, 0, List.of(), true));
                    losses.computeIfAbsent(name, none -> new HashMap<>()).put(to, from);
                });
            }
            all.sort(Comparator.comparingLong(Result::end));
            return all;
        });
    }

    /** An alarm's window with no change needs no line of its own there. */
    private boolean isToldByADoubt(Result result) {
        QuerySpec.Window window = result.life().spec().window();
        return result.rowCount() == 0
                && window != null
                && history.hasDoubtIn(
                        Math.max(result.end() - window.sizeMs(), result.life().startsAt()), result.end());
    }

    private List<Result> run(Life life) {
        QuerySpec.Window window = life.spec().window();
        long slideMs = window == null ? 1 : window.slideMs();
        long sizeMs = window == null ? 1 : window.sizeMs();
        Map<Long, List<Row>> rowsByEnd = new TreeMap<>();
        for (Logged record : log(life.spec().stream()).values()) {
            long time = record.acceptedAt();
            if (time >= life.startsAt()
                    && life.spec().filter().test().test(record.row())
                    && life.spec().join().keeps(record, history.tableWrites)) {
                for (long end = (time / slideMs + 1) * slideMs;
                        end - sizeMs <= time && end <= life.endsAt();
                        end += slideMs) {
                    rowsByEnd.computeIfAbsent(end, unused -> new ArrayList<>()).add(record.row());
                }
            }
        }
        if (life.spec().alarm() != null) {
            return runAlarm(life, life.spec().alarm(), rowsByEnd);
        }
        List<Result> windows = new ArrayList<>();
        rowsByEnd.forEach((end, rows) -> {
            List<List<@Nullable Object>> output = window == null ? alert(rows) : aggregate(rows, window);
            List<@Nullable Object> values = new ArrayList<>();
            output.forEach(values::addAll);
            if (!output.isEmpty()) {
                windows.add(new Result(life, end, output.size(), values, false));
            }
        });
        return windows;
    }

    private List<Result> runAlarm(Life life, AlarmSpec alarm, Map<Long, List<Row>> rowsByEnd) {
        QuerySpec.Window window = life.spec().window();
        NavigableMap<Long, List<SerialAlarm.Reading>> readings = new TreeMap<>();
        rowsByEnd.forEach((end, rows) -> readings.put(
                end,
                window == null
                        ? rows.stream()
                                .map(row -> reading(row, alarm, row.units(), row.id() % 3 == 0, row.id()))
                                .toList()
                        : groupsOf(rows, alarm.key()).stream()
                                .map(group -> reading(
                                        group.get(0),
                                        alarm,
                                        group.stream().mapToLong(Row::units).sum(),
                                        group.size() > 1,
                                        group.size()))
                                .toList()));
        SerialAlarm serial = new SerialAlarm(life, alarm, history);
        return window == null ? serial.overRecords(readings) : serial.overWindows(readings, window);
    }

    private static SerialAlarm.Reading reading(Row row, AlarmSpec alarm, long units, boolean clears, long reported) {
        return new SerialAlarm.Reading(
                rankOf(row, alarm.key()), keyOf(row, alarm.key()), units > 0, clears, reported, Long.signum(units));
    }

    private static Collection<List<Row>> groupsOf(List<Row> rows, QuerySpec.Grouping grouping) {
        return rows.stream()
                .collect(Collectors.groupingBy(row -> rankOf(row, grouping), TreeMap::new, Collectors.toList()))
                .values();
    }

    private static List<@Nullable Object> keyOf(Row row, QuerySpec.Grouping grouping) {
        List<@Nullable Object> key = new ArrayList<>();
        switch (grouping) {
            case BY_K -> key.add(row.k());
            case BY_TAG -> key.add(row.tag());
            case BY_ID -> key.add(row.id());
            case NONE -> {}
        }
        return key;
    }

    private static List<List<@Nullable Object>> alert(List<Row> rows) {
        List<List<@Nullable Object>> output = new ArrayList<>();
        rows.forEach(row -> output.add(Arrays.<@Nullable Object>asList(row.id(), row.v(), row.tag())));
        return output;
    }

    private static List<List<@Nullable Object>> aggregate(List<Row> rows, QuerySpec.Window window) {

        List<List<@Nullable Object>> output = new ArrayList<>();
        List<List<Row>> passed = groupsOf(rows, window.grouping()).stream()
                .filter(group -> group.size() >= window.leastCount())
                .toList();
        for (List<Row> group : window.extras().rank(passed)) {
            List<@Nullable Object> values = summarise(group, window.grouping());
            values.addAll(window.extras().valuesOf(group));
            output.add(values);
        }
        return output;
    }

    private static long rankOf(Row row, QuerySpec.Grouping grouping) {
        return switch (grouping) {
            case NONE -> 0;
            case BY_K -> row.k();
            case BY_ID -> row.id();
            case BY_TAG -> row.tag() == null ? -1 : Row.TAGS.indexOf(row.tag());
        };
    }

    private static List<@Nullable Object> summarise(List<Row> group, QuerySpec.Grouping grouping) {
        List<@Nullable Object> values = keyOf(group.get(0), grouping);
        LongSummaryStatistics units = group.stream().mapToLong(Row::units).summaryStatistics();
        LongSummaryStatistics ids = group.stream().mapToLong(Row::id).summaryStatistics();
        double sum = Row.valueOf(units.getSum());
        values.addAll(List.of(
                units.getCount(), sum, sum / group.size(), Row.valueOf(units.getMin()), ids.getMax(), ids.getSum()));
        return values;
    }
}
