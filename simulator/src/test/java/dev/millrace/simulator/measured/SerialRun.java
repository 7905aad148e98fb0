package dev.millrace.simulator.measured;

import dev.millrace.records.Ack;
import dev.millrace.records.Notice;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Measured time over one stream's acknowledged requests, the slow and obvious way. It shares no code with the engine. */
final class SerialRun {
    static final long DELAY_MS = 700;
    static final long JUMP_MS = 5_000;
    static final long AHEAD_MS = 60_000;

    record Reading(@Nullable Long ts, long key, long value) {}

    record Sent(List<Reading> rows, Ack ack) {}

    /** Each group gives its key, COUNT(*), and the SUM, FIRST and LAST of v. Without a slide it is an alert on the late rows, and gives v. */
    record Query(long leastKey, Windows windows, long startsAt, long endsAt) {
        Query endingAt(long time) {
            return new Query(leastKey, windows, startsAt, time);
        }
    }

    /** @param under those of a subquery that takes the rows in for them, if there is one */
    record Windows(
            long slideMs,
            long sizeMs,
            long offsetMs,
            @Nullable Windows under) {
        LongStream endsHolding(long stamp) {
            long first = (stamp - offsetMs) / slideMs * slideMs + offsetMs + slideMs;
            return LongStream.iterate(first, end -> end - sizeMs <= stamp, end -> end + slideMs);
        }
    }

    record Result(long start, long end, boolean partial, List<Long> values) {}

    private final boolean followsData;
    private final long aheadMs;
    final List<Sent> log;
    private final NavigableMap<Long, Long> holds;

    /** The newest believed stamp after each tick that took rows in, by their {@code accepted_at}. */
    private final NavigableMap<Long, Long> believed = new TreeMap<>(Map.of(0L, -1L));

    private final List<Long> steps = new ArrayList<>(List.of(0L, 0L, 0L));
    private long newest = -1;
    private int rises;

    /** The holds are the end of each, by its start. */
    SerialRun(boolean followsData, List<Sent> requests, NavigableMap<Long, Long> holds) {
        this(followsData, requests, holds, AHEAD_MS);
    }

    SerialRun(boolean followsData, List<Sent> requests, NavigableMap<Long, Long> holds, long aheadMs) {
        this.aheadMs = aheadMs;
        this.holds = holds;
        this.followsData = followsData;
        log = requests.stream()
                .sorted(Comparator.comparingLong(sent -> sent.ack.firstOffset()))
                .toList();
        if (followsData) {
            believe();
        }
    }

    int lateIn(Sent sent) {
        return (int) sent.rows.stream()
                .filter(row -> isLate(row, sent.ack.acceptedAt()))
                .count();
    }

    /** The stamps are all years old, so only the watermark on the clock depends on the time itself. */
    long watermarkAt(long time) {
        return Math.max(0, (followsData ? believed.lowerEntry(time).getValue() : clockAt(time)) - DELAY_MS);
    }

    private long clockAt(long time) {
        return holds.entrySet().stream()
                .filter(hold -> hold.getKey() <= time && time < hold.getValue())
                .mapToLong(Map.Entry::getKey)
                .findAny()
                .orElse(time);
    }

    List<Result> results(Query query, long now) {
        Map<Long, List<Reading>> rowsByEnd = new TreeMap<>();
        forEachMatch(
                query,
                (row, acceptedAt) -> endsOf(row, acceptedAt, query)
                        .forEach(end -> rowsByEnd
                                .computeIfAbsent(end, unused -> new ArrayList<>())
                                .add(row)));
        long until = Math.min(now, query.endsAt);
        long completeFrom = followsData ? believed.lowerEntry(query.startsAt).getValue() + 1 : query.startsAt;
        List<Result> results = new ArrayList<>();
        rowsByEnd.forEach((end, rows) -> {
            if (query.windows.slideMs == 0 && end <= until) {
                results.add(new Result(
                        end - 1, end, false, rows.stream().map(Reading::value).toList()));
            } else if (query.windows.slideMs > 0 && end <= watermarkAt(until)) {
                long start = end - query.windows.sizeMs;
                results.add(new Result(start, end, start < completeFrom, groupsOf(rows)));
            }
        });
        return results;
    }

    /** For the lives of one name. A subquery's stamps reach to the end of its windows. */
    List<Notice> notices(List<Query> lives) {
        return notices(lives, Query::endsAt);
    }

    /** The same, where some may have been stopped before their ends. */
    List<Notice> notices(List<Query> lives, ToLongFunction<Query> lastPlace) {
        Map<Long, LongSummaryStatistics> stampsByAt = new TreeMap<>();
        Map<Long, Long> endsByAt = new TreeMap<>();
        for (Query query : lives) {
            forEachMatch(readBy(query, lastPlace.applyAsLong(query)), (row, acceptedAt) -> {
                if (query.windows.slideMs > 0 && isLeftOut(row, acceptedAt, query)) {
                    long at = Math.min(query.endsAt, acceptedAt / 1000 * 1000 + 1000);
                    long stamp = Objects.requireNonNullElse(row.ts, acceptedAt);
                    Windows under = query.windows.under;
                    stampsByAt
                            .computeIfAbsent(at, absent -> new LongSummaryStatistics())
                            .accept(stamp);
                    endsByAt.merge(
                            at,
                            under == null
                                    ? stamp + 1
                                    : under.endsHolding(stamp).max().orElseThrow(),
                            Math::max);
                }
            });
        }
        List<Notice> notices = new ArrayList<>();
        stampsByAt.forEach((at, stamps) ->
                notices.add(new Notice(Notice.Cause.LATE, stamps.getMin(), endsByAt.get(at), stamps.getCount(), at)));
        return notices;
    }

    /** A query that is stopped has read up to the last instant at which it could close a window, or a second ended. */
    private Query readBy(Query query, long lastPlace) {
        Windows windows = query.windows;
        long stepMs = followsData
                ? 200
                : LongStream.of(windows.slideMs, windows.sizeMs, windows.offsetMs, DELAY_MS)
                        .mapToObj(BigInteger::valueOf)
                        .reduce(BigInteger.valueOf(1000), BigInteger::gcd)
                        .longValue();
        return lastPlace == query.endsAt ? query : query.endingAt(lastPlace / stepMs * stepMs);
    }

    void forEachMatch(Query query, ObjLongConsumer<Reading> action) {
        for (Sent sent : log) {
            long acceptedAt = sent.ack.acceptedAt();
            for (Reading row : sent.rows) {
                if (acceptedAt >= query.startsAt && acceptedAt < query.endsAt && row.key >= query.leastKey) {
                    action.accept(row, acceptedAt);
                }
            }
        }
    }

    LongStream endsOf(Reading row, long acceptedAt, Query query) {
        if (query.windows.slideMs == 0) {
            return isLate(row, acceptedAt) ? LongStream.of(acceptedAt + 1) : LongStream.empty();
        }
        return isLeftOut(row, acceptedAt, query) ? LongStream.empty() : query.windows.endsHolding(row.ts);
    }

    private boolean isLeftOut(Reading row, long acceptedAt, Query query) {
        return row.ts == null
                || row.ts > acceptedAt + aheadMs
                || Objects.requireNonNullElse(query.windows.under, query.windows)
                        .endsHolding(row.ts)
                        .anyMatch(end -> end <= watermarkAt(acceptedAt));
    }

    /** The rows are in order of offset, which the sort keeps among equal stamps. */
    private static List<Long> groupsOf(List<Reading> rows) {
        List<Long> values = new ArrayList<>();
        rows.stream()
                .sorted(Comparator.comparing(Reading::ts))
                .collect(Collectors.groupingBy(
                        Reading::key, TreeMap::new, Collectors.mapping(Reading::value, Collectors.toList())))
                .forEach((key, group) -> values.addAll(List.of(
                        key,
                        (long) group.size(),
                        group.stream().reduce(0L, Long::sum),
                        group.get(0),
                        group.get(group.size() - 1))));
        return values;
    }

    boolean isLate(Reading row, long acceptedAt) {
        return row.ts == null || row.ts < watermarkAt(acceptedAt) || row.ts > acceptedAt + aheadMs;
    }

    /**
     * Requests here are too small to have a tail that is not all of them, or more runs than are kept, and none is a sorted history. The
     * longest jump is under a minute, so no step within it is unusual.
     */
    private void believe() {
        List<Long> witnesses = new ArrayList<>();
        for (Sent sent : log) {
            long acceptedAt = sent.ack.acceptedAt();
            List<Long> stamps = sent.rows.stream()
                    .map(Reading::ts)
                    .filter(ts -> ts != null && ts <= acceptedAt + aheadMs)
                    .sorted()
                    .toList();
            if (stamps.isEmpty()) {
                continue;
            }
            List<List<Long>> runs = runsOf(stamps);
            if (newest < 0) {
                newest = Collections.max(runs, Comparator.comparingInt(List::size))
                        .get(0);
            }
            follow(runs);
            long median = stamps.get((stamps.size() - 1) / 2);
            if (median > newest + longestJump()) {
                witness(witnesses, median, stamps.size(), runs);
            } else if (median >= watermarkAt(acceptedAt)) {
                witnesses.clear();
            }
            believed.put(acceptedAt, newest);
        }
    }

    private void witness(List<Long> witnesses, long median, int rows, List<List<Long>> runs) {
        long previous = witnesses.isEmpty() ? Long.MAX_VALUE : witnesses.get(witnesses.size() - 1);
        rises = median > previous ? rises + 1 : 1;
        witnesses.addAll(Collections.nCopies(rows, median));
        long least = Collections.min(witnesses);
        if (witnesses.size() >= 100) {
            newest = Math.max(newest, least);
        } else if (rises >= 3 && median - least > JUMP_MS) {
            newest = Math.max(newest, previous);
            steps.addAll(Collections.nCopies(3, Math.min(median - previous, previous - least)));
        } else {
            return;
        }
        witnesses.clear();
        follow(runs);
    }

    private void follow(List<List<Long>> runs) {
        for (List<Long> run : runs) {
            long from = run.get(0);
            long to = run.get(run.size() - 1);
            if (from > newest + longestJump()) {
                return;
            }
            if (from > newest) {
                steps.add(from - newest);
            }
            if (to > Math.max(from, newest)) {
                steps.addAll(Collections.nCopies(run.size() - 1, (to - from) / (run.size() - 1)));
            }
            newest = Math.max(newest, to);
        }
    }

    private long longestJump() {
        return Math.max(
                JUMP_MS,
                2 * steps.stream().skip(steps.size() - 3L).sorted().toList().get(1));
    }

    private static List<List<Long>> runsOf(List<Long> sorted) {
        List<List<Long>> runs = new ArrayList<>();
        for (int at = 0; at < sorted.size(); at++) {
            if (at == 0 || sorted.get(at) - sorted.get(at - 1) > JUMP_MS) {
                runs.add(new ArrayList<>());
            }
            runs.get(runs.size() - 1).add(sorted.get(at));
        }
        return runs;
    }
}
