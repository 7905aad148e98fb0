package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.simulator.measured.SerialRun.Reading;
import dev.millrace.simulator.measured.SerialRun.Sent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Every accepted row that a query matches counts in all its windows, or in none and is in a {@code late} notice. No notice tells of any
 * other row. It goes by replies and lines alone, and knows nothing of watermarks, so all windows must have closed.
 */
final class CountedOrTold {
    private static final long SECOND_MS = 1_000;

    private CountedOrTold() {}

    /** Gives the rows that were told. */
    static List<Reading> check(Tracer tracer, List<Sent> log, Watcher watcher) {
        Map<Long, Long> counted = timesCounted(watcher.windows.get(tracer.name()));
        Map<Long, List<Long>> stampsByAt = new TreeMap<>();
        List<Reading> told = new ArrayList<>();
        for (Sent sent : log) {
            long acceptedAt = sent.ack().acceptedAt();
            int toldBefore = told.size();
            for (Reading row : sent.rows().stream().filter(tracer.matches()).toList()) {
                Long times = counted.remove(row.value());
                long stamp = Objects.requireNonNullElse(row.ts(), acceptedAt);
                if (times == null) {
                    told.add(row);
                    stampsByAt
                            .computeIfAbsent(acceptedAt - acceptedAt % SECOND_MS + SECOND_MS, at -> new ArrayList<>())
                            .add(stamp);
                } else {
                    assertThat(times)
                            .as("CountedOrTold: the results of %s that have %s", tracer.name(), row)
                            .isEqualTo(tracer.times().applyAsLong(stamp));
                }
            }
            assertThat(told.size() - toldBefore)
                    .as(
                            "CountedOrTold: %s lacks rows that were not late, among %s of %s",
                            tracer.name(), told.subList(toldBefore, told.size()), sent.ack())
                    .isLessThanOrEqualTo(sent.ack().late());
        }
        assertThat(counted)
                .as("CountedOrTold: rows that %s does not match", tracer.name())
                .isEmpty();
        checkNotices(tracer.name(), stampsByAt, watcher.lateNotices.get(tracer.name()));
        return told;
    }

    private static void checkNotices(String name, Map<Long, List<Long>> stampsByAt, List<Notice> notices) {
        for (Notice notice : notices) {
            List<Long> stamps = Objects.requireNonNullElse(stampsByAt.remove(notice.at()), List.of());
            assertThat(stamps)
                    .as("CountedOrTold: the stamps that %s lacks, for %s", name, notice)
                    .isNotEmpty()
                    .hasSize((int) notice.count())
                    .allMatch(notice::covers);
        }
        assertThat(stampsByAt)
                .as("CountedOrTold: by second, the stamps that %s neither counted nor told", name)
                .isEmpty();
    }

    /** By {@code v}. An alarm counts a row by raising its key. */
    private static Map<Long, Long> timesCounted(List<ResultLine.Window> windows) {
        Map<Long, Long> times = new HashMap<>();
        for (ResultLine.Window window : windows) {
            List<@Nullable Object> values = new ArrayList<>();
            for (ByteReader in = new ByteReader(window.rows()); in.remaining() > 0; ) {
                values.add(ResultValues.read(in));
            }
            for (int at = 0; at < values.size(); at += values.size() / window.rowCount()) {
                if (!"cleared".equals(values.get(at + 1))) {
                    times.merge((Long) values.get(at), 1L, Long::sum);
                }
            }
        }
        return times;
    }
}
