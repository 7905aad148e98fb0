package dev.millrace.simulator.doubt;

import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.simulator.doubt.RandomStack.Kind;
import dev.millrace.simulator.doubt.RandomStack.Layer;
import dev.millrace.simulator.doubt.Told.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds where one life of a name differs from the ideal run, though its consumer had no warning. */
final class Comparison {
    /**
     * @param query its first definition
     * @param owedThrough it has given every window that ends by this
     * @param through any later window is of the name's next life
     */
    record Life(Layer layer, QueryInfo query, long owedThrough, long through) {}

    /** A row comes this long after its stamp at most, unless it is in trouble, and a hold then ends with the watermark. */
    private static final long ARRIVAL_MS = 3_000;

    private final Life life;
    private final Told told;
    private final Told ideal;
    private final WindowGrid grid;

    Comparison(Life life, Told told, Told ideal) {
        this.life = life;
        this.told = told;
        this.ideal = ideal;
        grid = WindowGrid.of(life.query.registration().plan());
    }

    List<String> untold() {
        return life.layer.kind() == Kind.QUERY ? untoldWindows() : untoldChanges();
    }

    /** As an empty partial window has no line, so has no session or match that may have begun before the query did. */
    private List<String> untoldWindows() {
        List<String> untold = new ArrayList<>();
        NavigableSet<Long> ends = new TreeSet<>(told.rowsByEnd.keySet());
        ends.addAll(ideal.rowsByEnd.keySet());
        for (long end : ends.tailSet(Math.max(told.after, life.query.givesEndsAfter()), false)) {
            List<Row> own = told.rowsByEnd.getOrDefault(end, List.of());
            List<Row> due = ideal.rowsByEnd.getOrDefault(end, List.of());
            boolean onlyLacks = own.isEmpty() || (life.query.registration().findsPatterns() && due.containsAll(own));
            if (end <= life.through && !own.equals(due) && (!onlyLacks || isOwed(end, end)) && !isWarnedOf(end, end)) {
                untold.add("has " + own + " at " + end + ", not " + due);
            }
        }
        return untold;
    }

    /** The changes at which a key parts from the ideal run with no warning in its hold. It is back once they share a change. */
    private List<String> untoldChanges() {
        List<Row> own = told.rowsByEnd.entrySet().stream()
                .filter(window -> window.getKey() > life.query.givesEndsAfter() && window.getKey() <= life.through)
                .flatMap(window -> window.getValue().stream())
                .toList();
        List<Row> due = ideal.rowsByEnd.values().stream().flatMap(List::stream).toList();
        Map<Long, Boolean> isLevel = new HashMap<>();
        List<String> untold = new ArrayList<>();
        for (Row change : Stream.concat(own.stream(), due.stream())
                .distinct()
                .sorted(Comparator.comparingLong(Row::at))
                .toList()) {
            boolean isShared = beside(change, own).equals(beside(change, due));
            // A consumer that begins later does not know how a key stood.
            boolean wasLevel = isLevel.getOrDefault(change.k(), told.after == 0);
            isLevel.put(change.k(), isShared);
            long firstEnd = grid.lastEndAtOrBefore(change.since() - 1);
            long lastEnd = change.at() + (life.layer.kind() == Kind.ALARM_ON_RECORDS ? ARRIVAL_MS : 0);
            if (!isShared
                    && wasLevel
                    && isOwed(firstEnd, lastEnd)
                    && !isWarnedOf(firstEnd, lastEnd)
                    && !isMarked(change)) {
                untold.add(change + (own.contains(change) ? " is false" : " is missing"));
            }
        }
        return untold;
    }

    /** A key may change several times in one instant. */
    private static List<Row> beside(Row change, List<Row> all) {
        return all.stream()
                .filter(each -> each.k() == change.k() && each.at() == change.at())
                .toList();
    }

    private boolean isMarked(Row change) {
        return told.rowsByEnd.entrySet().stream()
                .anyMatch(window -> window.getValue().contains(change) && isWarnedOf(window.getKey(), window.getKey()));
    }

    private boolean isOwed(long firstEnd, long lastEnd) {
        return firstEnd > life.query.givesEndsAfter()
                && grid.startOf(firstEnd) >= life.query.completeFrom() + life.layer.reachMs()
                && lastEnd <= life.owedThrough;
    }

    private boolean isWarnedOf(long firstEnd, long lastEnd) {
        return told.marks.stream().anyMatch(mark -> mark.from() < lastEnd && firstEnd <= mark.to())
                || told.notices.stream()
                        .anyMatch(stamps -> stamps.from() < lastEnd && grid.startOf(firstEnd) < stamps.to());
    }
}
