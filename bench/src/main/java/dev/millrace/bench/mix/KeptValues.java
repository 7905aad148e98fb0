package dev.millrace.bench.mix;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The values that one query's {@link Statistic}s read, by pane and group. */
final class KeptValues {
    private final List<Statistic> statistics;

    /** For each group in turn, the values of each statistic. */
    private final NavigableMap<Long, List<Statistic.Values>> panesByStart = new TreeMap<>();

    KeptValues(List<Statistic> statistics) {
        this.statistics = statistics;
    }

    void add(Row row, long paneStart, int group) {
        if (statistics.isEmpty()) {
            return;
        }
        List<Statistic.Values> pane = panesByStart.computeIfAbsent(paneStart, absent -> new ArrayList<>());
        while (pane.size() < (group + 1) * statistics.size()) {
            pane.add(new Statistic.Values());
        }
        for (int index = 0; index < statistics.size(); index++) {
            statistics.get(index).add(row, pane.get(group * statistics.size() + index));
        }
    }

    void forgetBefore(long start) {
        panesByStart.headMap(start).clear();
    }

    /** Over the panes that start before the end. */
    double result(long end, int group, int statistic) {
        int at = group * statistics.size() + statistic;
        Statistic.Values all = new Statistic.Values();
        panesByStart.headMap(end).values().stream()
                .filter(pane -> at < pane.size())
                .forEach(pane -> all.addAll(pane.get(at)));
        return statistics.get(statistic).result(all);
    }
}
