package dev.millrace.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.DoublePredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A rule on a value {@code v}, and the changes that the manual says it gives for one key. It shares nothing with the engine. */
record PlainAlarm(Trigger raise, Trigger clear, boolean isClearWritten) {
    record Row(long time, int key, @Nullable Double value) {}

    /** With no test, it counts rows. With one, {@code whenEmpty} is also its verdict on NULL. */
    record Trigger(String condition, @Nullable DoublePredicate test, boolean whenEmpty, long holdMs) {
        boolean isMetBy(@Nullable Row row) {
            if (test == null) {
                return whenEmpty == (row == null);
            }
            return (row == null || row.value == null) ? whenEmpty : test.test(row.value);
        }

        String sql() {
            return condition + (holdMs == 0 ? "" : " FOR INTERVAL '" + holdMs + " ms'");
        }
    }

    /** The conditions have this expression for the value, and may take a NULL for 0. */
    static PlainAlarm onValue(String written, boolean takesNullForZero, Random random) {
        String value = takesNullForZero ? "COALESCE(" + written + ", 0)" : written;
        int sign = random.nextBoolean() ? 1 : -1;
        int bound = 3 + random.nextInt(4);
        DoublePredicate raises = v -> sign * v > sign * bound;
        Trigger raise = new Trigger(
                value + (sign > 0 ? " > " : " < ") + bound, raises, takesNullForZero && sign < 0, holdMs(random));
        if (random.nextBoolean()) {
            return new PlainAlarm(raise, new Trigger("", raises.negate(), takesNullForZero && sign > 0, 0), false);
        }
        int calm = bound - sign;
        return new PlainAlarm(
                raise,
                new Trigger(
                        value + (sign > 0 ? " <= " : " >= ") + calm,
                        v -> sign * v <= sign * calm,
                        takesNullForZero && sign > 0,
                        holdMs(random)),
                true);
    }

    static PlainAlarm onSilence(Random random) {
        return new PlainAlarm(
                new Trigger("COUNT(*) = 0", null, true, holdMs(random)), new Trigger("", null, false, 0), false);
    }

    private static long holdMs(Random random) {
        return List.of(0L, 0L, 1_300L, 4_000L, 6_000L).get(random.nextInt(5));
    }

    String sql() {
        return "RAISE WHEN " + raise.sql() + (isClearWritten ? " CLEAR WHEN " + clear.sql() : "");
    }

    /** Each row stands until the next. They are in order of time. */
    List<String> onRecords(List<Row> rows, long until) {
        Course course = new Course();
        for (Row row : rows) {
            course.passTime(row.time);
            course.judge(row, row.time);
        }
        course.passTime(until);
        return course.changesBefore(until);
    }

    /** Each window is a reading at its end, from the key's first on. */
    List<String> onWindows(List<Row> rows, long slideMs, long until) {
        Course course = new Course();
        Map<Long, Row> byEnd = rows.stream().collect(Collectors.toMap(Row::time, row -> row));
        for (long end = rows.isEmpty() ? until : rows.get(0).time; end < until; end += slideMs) {
            course.judge(byEnd.get(end), end);
        }
        return course.changesBefore(until);
    }

    private final class Course {
        private final List<Long> changes = new ArrayList<>();
        private @Nullable Long since;

        void passTime(long time) {
            if (since != null && since + awaited().holdMs < time) {
                change(since + awaited().holdMs);
            }
        }

        void judge(@Nullable Row row, long time) {
            since = !awaited().isMetBy(row) ? null : since == null ? Long.valueOf(time) : since;
            if (since != null && time >= since + awaited().holdMs) {
                change(time);
            }
        }

        List<String> changesBefore(long until) {
            List<String> shown = new ArrayList<>();
            changes.stream()
                    .filter(at -> at < until)
                    .forEach(at -> shown.add((shown.size() % 2 == 0 ? "raised " : "cleared ") + at));
            return shown;
        }

        private void change(long at) {
            changes.add(at);
            since = null;
        }

        private Trigger awaited() {
            return changes.size() % 2 == 0 ? raise : clear;
        }
    }
}
