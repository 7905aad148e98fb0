package dev.millrace.bench.mix;

import dev.millrace.bench.reference.ExpectedWindow;
import dev.millrace.bench.reference.LiveQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A query or an alarm over windows. Each slide has a pane, and each window is summed afresh from its panes. */
final class WindowsAnswer extends Answer {
    private static final Comparator<@Nullable Object> VALUE_ORDER = Comparator.nullsFirst((left, right) ->
            left instanceof String text ? text.compareTo((String) right) : ((Double) left).compareTo((Double) right));

    private final Output.Windows windows;
    private final Frame frame;
    private final Aggregate[] aggregates;
    private final KeptValues kept;

    /** The groups that an alarm has raised. */
    private final BitSet raised = new BitSet();

    /** A group's part of a pane is a count of rows, and then each aggregate's state. */
    private final int stride;

    private final Map<List<@Nullable Object>, Integer> groupByKey = new HashMap<>();
    private final List<List<@Nullable Object>> keys = new ArrayList<>();
    private final NavigableMap<Long, long[]> panesByStart = new TreeMap<>();

    /** The starts of the panes that lack a record which was sent on time. */
    private final NavigableSet<Long> spoiledPanes = new TreeSet<>();

    private long[] latestPane = {};
    private long latestStart = -1;
    private long nextEnd;

    WindowsAnswer(LiveQuery live, Output.Windows windows) {
        super(live);
        this.windows = windows;
        frame = windows.frame();
        kept = new KeptValues(windows.statistics());
        aggregates = windows.aggregates().toArray(Aggregate[]::new);
        stride = 1 + Aggregate.LONGS * aggregates.length;
        nextEnd = live.startsAt() - live.startsAt() % frame.slideMs() + frame.slideMs();
    }

    @Override
    void add(Row row, long acceptedAt, long dueMs) {
        long time = frame.stamp() == null ? acceptedAt : (long) frame.stamp().in(row);
        if (time < row.watermark && time - time % frame.slideMs() + frame.slideMs() <= row.watermark) {
            if (row.sentOnTime) {
                spoiledPanes.add(time - time % frame.slideMs());
            }
            return;
        }
        int at = groupOf(row) * stride;
        if (time < latestStart || time >= latestStart + frame.slideMs()) {
            latestStart = time - time % frame.slideMs();
            latestPane = panesByStart.getOrDefault(latestStart, new long[0]);
        }
        if (at >= latestPane.length) {
            latestPane = Arrays.copyOf(latestPane, keys.size() * stride);
            panesByStart.put(latestStart, latestPane);
        }
        latestPane[at]++;
        kept.add(row, latestStart, at / stride);
        for (int index = 0; index < aggregates.length; index++) {
            aggregates[index].add(row, latestPane, at + 1 + Aggregate.LONGS * index);
        }
    }

    void closeUntil(long time, Consumer<ExpectedWindow> out) {
        for (; nextEnd <= Math.min(time, live.endsAt()); nextEnd += frame.slideMs()) {
            long start = frame.startOf(nextEnd);
            panesByStart.headMap(start).clear();
            kept.forgetBefore(start);
            digest.begin(start, start < live.startsAt());
            long[] sum = sumOf(panesByStart.headMap(nextEnd).values());
            if (query.output instanceof Output.WindowAlarm alarm) {
                addChanges(alarm, sum);
            } else {
                addRows(sum);
            }
            if (digest.values() > 0) {
                ExpectedWindow window = ExpectedWindow.of(query, nextEnd, digest, List.of());
                out.accept(spoiledPanes.subSet(start, nextEnd).isEmpty() ? window : window.needingMark());
            }
        }
    }

    private int groupOf(Row row) {
        if (windows.keys().isEmpty() && !keys.isEmpty()) {
            return 0;
        }
        @Nullable Object[] key = new Object[windows.keys().size()];
        for (int index = 0; index < key.length; index++) {
            key[index] = windows.keys().get(index).valueIn(row);
        }
        return groupByKey.computeIfAbsent(Arrays.asList(key), added -> {
            keys.add(added);
            return keys.size() - 1;
        });
    }

    private long[] sumOf(Collection<long[]> panes) {
        long[] sum = new long[keys.size() * stride];
        for (long[] pane : panes) {
            for (int group = 0; group < pane.length; group += stride) {
                sum[group] += pane[group];
                for (int index = 0; pane[group] > 0 && index < aggregates.length; index++) {
                    int at = group + 1 + Aggregate.LONGS * index;
                    aggregates[index].merge(pane[at], pane[at + 1], pane[at + 2], sum, at);
                }
            }
        }
        return sum;
    }

    private void addRows(long[] sum) {
        Double floor = windows.floor();
        Comparator<Integer> order = this::compareKeys;
        if (windows.top() > 0) {
            order = Comparator.<Integer>comparingDouble(group -> -result(sum, group, 0))
                    .thenComparing(order);
        }
        IntStream.range(0, keys.size())
                .filter(group -> sum[group * stride] > 0 && (floor == null || result(sum, group, 0) > floor))
                .boxed()
                .sorted(order)
                .limit(windows.top() > 0 ? windows.top() : Long.MAX_VALUE)
                .forEachOrdered(group -> {
                    keys.get(group).forEach(digest::addValue);
                    for (int index = 0; index < windows.valueCount(); index++) {
                        digest.add(result(sum, group, index));
                    }
                });
    }

    private void addChanges(Output.WindowAlarm alarm, long[] sum) {
        Row noRow = new Row(0);
        IntStream.range(0, keys.size()).boxed().sorted(this::compareKeys).forEachOrdered(group -> {
            double peak = result(sum, group, 0);
            boolean isHigh = peak > alarm.raiseAbove().in(noRow);
            boolean isLow =
                    !isHigh && result(sum, group, 1) < alarm.clearBelow().in(noRow);
            if (raised.get(group) ? isLow : isHigh) {
                raised.flip(group);
                digest.addValue(keys.get(group).get(0));
                digest.addValue(isHigh ? "raised" : "cleared");
                digest.add((double) nextEnd);
                digest.add((double) nextEnd);
                digest.add(peak);
            }
        });
    }

    private double result(long[] sum, int group, int aggregate) {
        return aggregate < aggregates.length
                ? aggregates[aggregate].result(sum, group * stride + 1 + Aggregate.LONGS * aggregate)
                : kept.result(nextEnd, group, aggregate - aggregates.length);
    }

    private int compareKeys(int left, int right) {
        int order = 0;
        for (int index = 0; order == 0 && index < windows.keys().size(); index++) {
            order = VALUE_ORDER.compare(
                    keys.get(left).get(index), keys.get(right).get(index));
        }
        return order;
    }
}
