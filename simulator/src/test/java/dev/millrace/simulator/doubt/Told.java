package dev.millrace.simulator.doubt;

import dev.millrace.client.transport.Json;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** All that one consumer was told of one name. */
final class Told {
    /** Only the columns that stacks have. One that is missing or NULL is {@code Long.MIN_VALUE}. */
    record Row(long k, long v, boolean raises, long at, long since) {
        static Row of(Map<?, ?> row) {
            return new Row(
                    number(row, "k"),
                    number(row, "v"),
                    "raised".equals(row.get("alarm")),
                    number(row, "at"),
                    number(row, "since"));
        }

        @Override
        public String toString() {
            return at == Long.MIN_VALUE
                    ? k + ":" + (v == Long.MIN_VALUE ? "NULL" : v)
                    : k + (raises ? " raised" : " cleared") + " at " + at + " since " + since;
        }
    }

    /** It asked for the windows that end after this. */
    final long after;

    final NavigableMap<Long, List<Row>> rowsByEnd = new TreeMap<>();
    /** The ends of marked windows, and the stretches of {@code lost} lines. */
    final List<Gap> marks = new ArrayList<>();
    /** The stamps of notices. One that is onward has no end. */
    final List<Gap> notices = new ArrayList<>();

    Told(long after) {
        this.after = after;
    }

    /** Of the lines of a subscription to these names. A window that comes again takes the place of the first. */
    static Map<String, Told> ofLines(Collection<String> names, long after, Stream<? extends Map<?, ?>> lines) {
        Map<String, Told> all = new TreeMap<>();
        names.forEach(name -> all.put(name, new Told(after)));
        lines.forEach(line -> all.forEach((name, told) -> {
            if (line.containsKey("stream")
                    ? !(line.get("queries") instanceof List<?> some) || some.contains(name)
                    : name.equals(line.get("query"))) {
                told.add(line);
            }
        }));
        return all;
    }

    static Map<String, Object> parse(String json) {
        return Json.parseObject(Bytes.of(json.getBytes(StandardCharsets.UTF_8)));
    }

    private void add(Map<?, ?> line) {
        if (line.containsKey("rows")) {
            addWindow(
                    number(line, "window_end"),
                    line.containsKey("gap") || line.containsKey("partial"),
                    Json.objects(line, "rows", Row::of));
        } else if (line.get("lost") instanceof Map<?, ?> lost) {
            marks.add(new Gap(number(lost, "from"), number(lost, "to")));
        } else if (line.get("short") instanceof Map<?, ?> notice) {
            addNotice(number(notice, "from"), number(notice, "to"), notice.containsKey("onward"));
        }
    }

    /** Rows with equal stamps go by offset, so they are sorted. Negative keys only move the clock. */
    void addWindow(long end, boolean isMarked, List<Row> rows) {
        rowsByEnd.put(
                end,
                rows.stream()
                        .filter(row -> row.k >= 0)
                        .sorted(Comparator.comparingLong(Row::k).thenComparingLong(Row::v))
                        .toList());
        if (isMarked) {
            marks.add(new Gap(end - 1, end));
        }
    }

    void addNotice(long from, long to, boolean isOnward) {
        notices.add(new Gap(from, isOnward ? Long.MAX_VALUE : to));
    }

    private static long number(Map<?, ?> object, String field) {
        return object.get(field) instanceof Long value ? value : Long.MIN_VALUE;
    }
}
