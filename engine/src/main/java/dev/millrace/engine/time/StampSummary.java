package dev.millrace.engine.time;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A few numbers that stand for one request's stamps, since whoever orders the log sees no rows.
 *
 * @param runs the largest runs, earliest first. Any after them have 0 rows: they move no watermark, and only say where the other stamps are
 * @param tailRows how many rows the tail has: the request's last {@value DataClock#WITNESSES}, or all of fewer
 * @param tailMedian over half of the tail's stamps are at least this
 */
public record StampSummary(List<Run> runs, int tailRows, long tailMedian) {
    /** A stamp that is no further ahead than this is never taken for a wrong clock's, unless {@code max_jump} is less. */
    public static final long NEAR_MS = 60_000;

    private static final int MOST_RUNS = 16;

    /** Its copy, and the step to the next or the room that a sort may take. */
    private static final int STAMP_BYTES = 2 * Long.BYTES;

    /** With its places in lists. */
    private static final int RUN_BYTES = 100;

    /** Stamps that, once sorted, follow each other so closely that whoever believes the first may believe the last. */
    public record Run(long from, long to, int rows) {
        /** Of equal runs the earlier weighs more, since believing it can make no row late. */
        private static final Comparator<Run> BY_WEIGHT =
                Comparator.comparingInt(Run::rows).thenComparingLong(run -> -run.from);

        private boolean covers(long stamp) {
            return from <= stamp && stamp <= to;
        }

        private Run and(Run later) {
            return new Run(from, later.to, rows + later.rows);
        }

        /** Such rows witness a hole before them, however few they are. */
        private boolean isLong(long maxJumpMs) {
            return rows >= DataClock.SPARSE_WITNESSES && to - from > maxJumpMs;
        }
    }

    /** From the earliest stamp that it tells of to the latest. */
    public long spanMs() {
        return runs.stream().mapToLong(Run::to).max().orElse(0)
                - runs.stream().mapToLong(Run::from).min().orElse(0);
    }

    /** May sort the stamps, which are in the request's order. */
    static StampSummary of(long[] stamps, int count, long maxJumpMs, long mostBytes) {
        long[] tail = Arrays.copyOfRange(stamps, Math.max(0, count - DataClock.WITNESSES), count);
        LongSummaryStatistics all = Arrays.stream(stamps, 0, count).summaryStatistics();
        if (isOneRun(all, maxJumpMs)) {
            return ofOneRun(all, tail);
        }
        long median = medianOf(tail, tail.length);
        boolean inOrder = IntStream.range(1, count).allMatch(at -> stamps[at - 1] <= stamps[at]);
        long lastHigh = Arrays.stream(stamps, Math.max(0, count - Habits.SETTLED_ROWS), count)
                .max()
                .orElseThrow();
        Arrays.sort(stamps, 0, count);
        long longestStepMs = longestStep(stamps, count, maxJumpMs, inOrder);
        checkRoom(count, 1 + stepsBetween(stamps, 0, count - 1, longestStepMs).count(), mostBytes);
        List<Run> every = cut(stamps, count, longestStepMs);
        List<Run> runs = new ArrayList<>(every);
        // A few rows far ahead, after which the request went on without them, are from a wrong clock.
        while (runs.get(runs.size() - 1).from > lastHigh && runs.get(runs.size() - 1).rows < Outliers.LEAST_BACKERS) {
            runs.remove(runs.size() - 1);
        }
        List<Run> largest = (inOrder ? overHoles(runs, maxJumpMs) : runs)
                .stream()
                        .sorted(Run.BY_WEIGHT.reversed())
                        .limit(MOST_RUNS)
                        .sorted(Comparator.comparingLong(Run::from))
                        .toList();
        long[] others = every.stream()
                .filter(run -> largest.stream().noneMatch(large -> large.from <= run.from && run.to <= large.to))
                .flatMapToLong(run -> LongStream.of(run.from, run.to))
                .toArray();
        return new StampSummary(Stream.concat(largest.stream(), outline(others)).toList(), tail.length, median);
    }

    /** Such stamps need no sorting. */
    static boolean isOneRun(LongSummaryStatistics all, long maxJumpMs) {
        return all.getMax() - all.getMin() <= Math.min(NEAR_MS, maxJumpMs);
    }

    /** It sorts the tail. */
    static StampSummary ofOneRun(LongSummaryStatistics all, long[] tail) {
        Run run = new Run(all.getMin(), all.getMax(), (int) all.getCount());
        return new StampSummary(List.of(run), tail.length, medianOf(tail, tail.length));
    }

    /** For sorting so many stamps, and weighing their runs. */
    static void checkRoom(long stamps, long runs, long mostBytes) {
        if (STAMP_BYTES * stamps + RUN_BYTES * runs > mostBytes) {
            throw new MillraceException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "these " + stamps + " rows' times are so far apart that sorting them takes over "
                            + (mostBytes >> 10)
                            + " KiB; nothing was applied. Send them in smaller requests, oldest first");
        }
    }

    /** The lower one. It sorts them. */
    static long medianOf(long[] stamps, int count) {
        Arrays.sort(stamps, 0, count);
        return stamps[(count - 1) / 2];
    }

    /** Adds stamps that must not move the watermark to the summary of the rest, if there are any. */
    static StampSummary noting(long from, long to, @Nullable StampSummary rest) {
        Run noted = new Run(from, to, 0);
        return rest == null
                ? new StampSummary(List.of(noted), 0, 0)
                : new StampSummary(
                        Stream.concat(rest.runs.stream(), Stream.of(noted)).toList(), rest.tailRows, rest.tailMedian);
    }

    /** With only the runs that may move a watermark. */
    StampSummary weighed() {
        return runs.get(runs.size() - 1).rows > 0
                ? this
                : new StampSummary(runs.stream().filter(run -> run.rows > 0).toList(), tailRows, tailMedian);
    }

    /** A step is unusual if it is longer than this, where steps usually have the given length. */
    static long farFor(long usualStepMs) {
        return Math.max(NEAR_MS, 4 * usualStepMs);
    }

    /** For a request of which only so many rows count. The rest are repeats, and must not be witnesses twice. */
    public StampSummary ofAtMost(int rows) {
        return rows >= tailRows ? this : new StampSummary(runs, rows, tailMedian);
    }

    /**
     * For a request of which some rows were left out.
     *
     * @param taken in the request's order
     */
    public StampSummary ofOnly(long[] taken) {
        List<Run> weighed = new ArrayList<>();
        List<Run> noted = new ArrayList<>();
        for (Run run : runs) {
            LongSummaryStatistics kept =
                    Arrays.stream(taken).filter(run::covers).summaryStatistics();
            if (run.rows == 0) {
                noted.add(run);
            } else if (kept.getCount() == 0) {
                noted.add(new Run(run.from, run.to, 0));
            } else {
                weighed.add(new Run(kept.getMin(), kept.getMax(), (int) Math.min(run.rows, kept.getCount())));
            }
        }
        List<Run> all = Stream.concat(weighed.stream(), noted.stream()).toList();
        long[] counted = Arrays.stream(taken)
                .filter(stamp -> all.stream().anyMatch(run -> run.covers(stamp)))
                .toArray();
        long[] tail = Arrays.copyOfRange(counted, Math.max(0, counted.length - tailRows), counted.length);
        return new StampSummary(all, tail.length, tail.length == 0 ? 0 : medianOf(tail, tail.length));
    }

    Run largestRun() {
        return Collections.max(runs, Run.BY_WEIGHT);
    }

    /** The run at this place, together with those that follow it in jumps no longer than this. */
    Run chainFrom(int first, long jumpMs) {
        Run chain = runs.get(first);
        for (int at = first + 1; at < runs.size() && runs.get(at).from - chain.to <= jumpMs; at++) {
            chain = chain.and(runs.get(at));
        }
        return chain;
    }

    boolean isOneLongRun(long maxJumpMs) {
        return runs.size() == 1 && runs.get(0).isLong(maxJumpMs);
    }

    /** Within a run. It passes {@code max_jump} only for rows that came in order, in steps about that long. */
    private static long longestStep(long[] sorted, int count, long maxJumpMs, boolean inOrder) {
        long[] middle = stepsOf(sorted, count / 4, 3 * count / 4, 0);
        long usualMs = middle.length < DataClock.SPARSE_WITNESSES ? 0 : middle[(middle.length - 1) / 2];
        long[] unusual = stepsOf(sorted, 0, count - 1, farFor(usualMs));
        long fittingMs = unusual.length < MOST_RUNS ? farFor(usualMs) : unusual[unusual.length - MOST_RUNS];
        return Math.max(Math.min(maxJumpMs, fittingMs), inOrder ? 2 * usualMs : 0);
    }

    /** Those between two places that are longer than this, the shortest first. */
    private static long[] stepsOf(long[] sorted, int first, int last, long overMs) {
        LongArrayList steps = new LongArrayList(
                (int) stepsBetween(sorted, first, last, overMs).count());
        stepsBetween(sorted, first, last, overMs).forEach(steps::add);
        LongArrays.unstableSort(steps.elements());
        return steps.elements();
    }

    private static LongStream stepsBetween(long[] sorted, int first, int last, long overMs) {
        return IntStream.range(first, last)
                .mapToLong(at -> sorted[at + 1] - sorted[at])
                .filter(stepMs -> stepMs > overMs);
    }

    private static List<Run> cut(long[] sorted, int count, long longestStepMs) {
        List<Run> runs = new ArrayList<>();
        int first = 0;
        for (int next = 1; next <= count; next++) {
            if (next == count || sorted[next] - sorted[next - 1] > longestStepMs) {
                runs.add(new Run(sorted[first], sorted[next - 1], next - first));
                first = next;
            }
        }
        return runs;
    }

    /** A few runs of 0 rows that cover these stretches, which are given as each one's first and last stamp, in order. */
    private static Stream<Run> outline(long[] bounds) {
        List<Integer> starts = IntStream.range(0, bounds.length / 2)
                .mapToObj(run -> 2 * run)
                .sorted(Comparator.comparingLong(at -> at == 0 ? Long.MIN_VALUE : bounds[at - 1] - bounds[at]))
                .limit(MOST_RUNS)
                .sorted()
                .toList();
        return IntStream.range(0, starts.size()).mapToObj(at -> {
            int next = at + 1 < starts.size() ? starts.get(at + 1) : bounds.length;
            return new Run(bounds[starts.get(at)], bounds[next - 1], 0);
        });
    }

    /** Joins the long runs of a history that came in order. */
    private static List<Run> overHoles(List<Run> runs, long maxJumpMs) {
        List<Run> joined = new ArrayList<>();
        for (Run run : runs) {
            boolean goesOn = !joined.isEmpty()
                    && run.isLong(maxJumpMs)
                    && joined.get(joined.size() - 1).isLong(maxJumpMs);
            joined.add(goesOn ? joined.remove(joined.size() - 1).and(run) : run);
        }
        return joined;
    }
}
