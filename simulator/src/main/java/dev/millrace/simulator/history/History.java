package dev.millrace.simulator.history;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.MillraceException;
import dev.millrace.simulator.fleet.Webhooks;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that the clients of one run saw. */
public final class History {
    private static final long CATCH_UP_MS = 1500;

    /** A page of the log. */
    public record Read(String node, StreamSpec stream, long from, long askedAt, List<Logged> records, long endOffset) {}

    /** What a client asked for. */
    public sealed interface Asked {
        /** It is {@code stale} if, by the time of the reply, 64 higher numbers had been sent. */
        record Ingest(Request request, boolean stale) implements Asked {}

        record Sql(String text, boolean numbered) implements Asked {}

        record Records(StreamSpec stream, long from) implements Asked {}

        record Results(List<Cursor> cursors) implements Asked {}
    }

    /** An error that is not retryable. Each needs a good reason. */
    public record Refusal(String node, Asked asked, MillraceException error, long heardAt) {}

    /** Two replies to the same statement. */
    public record Repeat(String sql, List<StatementResult> first, List<StatementResult> again) {}

    /** A span in which nothing was wrong but that this node went down and came back. */
    public record LoneFault(String node, long from, long to) {
        public boolean covers(long time) {
            return time >= from && time <= to;
        }
    }

    /** The log's times between which one disk was bad, and another node may not have caught up from a restart. */
    public record CauseOfDoubt(long from, long through) {}

    public record RaisedRead(ResultLine.Raised line, long askedAt) {}

    /**
     * A query over queries, and what its subscriber saw.
     *
     * @param treeStartsAt when the queries under it began, which may be before it did
     */
    public record Layered(Layer layer, long treeStartsAt, long startsAt, History heard) {}

    /** A sink, and all that has reached its receiver. A sink of many follows the alarms whose names begin with the {@code query}. */
    public record SinkRun(
            String name, String query, boolean isOfMany, boolean givesAlerts, List<Webhooks.Post> posts) {}

    /** An alarm that raises while another has at least so many keys raised, of all or of one parity, and what its subscriber saw. */
    public record RaisedCount(String name, Life below, boolean byParity, int least, long startsAt, History heard) {}

    public final List<RaisedCount> raisedCounts = new ArrayList<>();
    public final List<PatternRun> patterns = new ArrayList<>();

    /** When those of them that were dropped ended, by name. */
    public final Map<String, Long> patternEnds = new HashMap<>();

    public final List<SinkRun> sinks = new ArrayList<>();
    /** When each sink was created, by name, as the ticks tell it. */
    public final Map<String, Long> sinkStarts = new HashMap<>();
    /** The run went on until every sink said that it had sent all through this time. */
    public long sinksAwaitedThrough;

    public final List<Layered> layered = new ArrayList<>();
    public final Revisions revisions = new Revisions();
    public final Set<String> purgedInputs = new HashSet<>();
    public final Set<String> droppedReaders = new HashSet<>();
    public final List<ResultLine.Raised> raisedOverResults = new ArrayList<>();
    public final List<RaisedRead> raisedReads = new ArrayList<>();
    public final List<LatestRead> latestReads = new ArrayList<>();
    public final AlarmOrders alarmOrders = new AlarmOrders();

    /** From each tick that the next followed over a second later, to that next. */
    public final NavigableMap<Long, Long> gaps = new TreeMap<>();

    /** The gaps, and the spans between ticks in which the log says that its time jumped or ran slow. */
    public final NavigableMap<Long, Long> marks = new TreeMap<>();

    /** The spans in which, by the ticks, the voters could not rule out a loss. They are among the marks too. */
    public final NavigableMap<Long, Long> doubts = new TreeMap<>();

    /** As the faults were made, and not as the cluster tells them. */
    public final List<CauseOfDoubt> causesOfDoubt = new ArrayList<>();

    /** As the ticks tell them, as are the stops. */
    public final List<Fork> forks = new ArrayList<>();

    /** That of each node. */
    public long heapBytes;

    /** The body of the largest request of records so far. */
    public long largestRequestBytes;

    public final List<Change.QueryStopped> stops = new ArrayList<>();
    public final ShardEvents shardEvents = new ShardEvents();
    /** The spells in which, by the ticks, a stream's rows were held up. */
    public final List<Change.WindowsMarked> holdUps = new ArrayList<>();

    /** The spans in which, by the ticks, they were delayed for long enough to mark windows. */
    public final List<Change.RowsDelayed> delays = new ArrayList<>();
    /** They cause notices, and no marks. */
    public final List<Change.DelaysLanded> landings = new ArrayList<>();

    public final List<Change.JoinsDelayed> joinDelays = new ArrayList<>();
    public final List<Change.EarlierDelay> earlierDelays = new ArrayList<>();

    /** By name, as the ticks tell them. */
    public final Map<String, Integer> streamIds = new HashMap<>();

    /** The same for when each began, a table's replacement too. */
    public final Map<String, Long> streamStarts = new HashMap<>();

    /** The replacements of the table whose commit was refused for a possible loss, with when that was heard. */
    public final Map<String, Long> refusedCommits = new LinkedHashMap<>();

    public final List<LoneFault> loneFaults = new ArrayList<>();
    public final List<StreamSpec> streams = new ArrayList<>();
    public final List<Request> requests = new ArrayList<>();

    /** By name, oldest first. */
    public final Map<String, List<Life>> lives = new LinkedHashMap<>();

    /** In order. */
    public final List<TableWrite> tableWrites = new ArrayList<>();

    public final List<Repeat> repeats = new ArrayList<>();
    public final List<Session> sessions = new ArrayList<>();
    public final List<Read> reads = new ArrayList<>();
    public final List<Refusal> refusals = new ArrayList<>();

    /** How far ahead of the true time the cluster's may have been, because its voters started with wrong clocks. */
    public long clockLeadMs;

    /** From and to when every machine was down, for those that lasted long enough to be left out of retention. */
    public final NavigableMap<Long, Long> shutdowns = new TreeMap<>();

    /** How many faults that fill disks are in force, or ended a moment ago. */
    public int diskFillings;

    /** The ids of the queries whose stops came while there was one. */
    public final Set<Long> stoppedOnFullDisks = new HashSet<>();

    public final Set<Allowance> allowances = EnumSet.allOf(Allowance.class);

    /** From then on, no fault was in force and the cluster had said that it was ready. */
    public long readyFrom = Long.MAX_VALUE;

    /** From then on, its subscribers had caught up too. */
    public long calmFrom = Long.MAX_VALUE;

    /** In a run with no fault, when its clients began. */
    public long healthyFrom = Long.MAX_VALUE;

    private @Nullable Replacements replacements;

    /** Those of all its sessions. */
    public Stream<ResultLine> lines() {
        return sessions.stream().flatMap(session -> session.lines.stream()).map(Session.Heard::line);
    }

    /** Made on first use, since it has a history of its own. */
    public Replacements replacements() {
        if (replacements == null) {
            replacements = new Replacements();
        }
        return replacements;
    }

    public void noteFailure(String node, Asked asked, @Nullable MillraceException error, long heardAt) {
        if (error != null && !error.code().retryable()) {
            refusals.add(new Refusal(node, asked, error, heardAt));
        }
    }

    /**
     * Only a query in a fork may be late, since only those are named by the status. A fork begins by working the log again, so
     * it may be late until a moment after its split. A greedy one may always be.
     */
    public boolean excusesDelay(QueryInfo query, long windowEnd, long heardAt) {
        boolean isGreedy = livesOf(query.name().written()).stream()
                .anyMatch(life -> life.spec().isGreedy());
        return forksOf(query, heardAt).anyMatch(fork -> isGreedy || fork.splitAt() > windowEnd - CATCH_UP_MS);
    }

    /** Those that the query had been put in by then. */
    public Stream<Fork> forksOf(QueryInfo query, long time) {
        return forks.stream().filter(fork -> fork.has(query.id()) && fork.splitAt() <= time);
    }

    /** Whether a reader's error names an input that was really purged. */
    public boolean blamesAPurge(String error) {
        return purgedInputs.stream().anyMatch(input -> error.contains("its input " + input + " no longer has results"));
    }

    public boolean hasGapIn(long from, long to) {
        return overlaps(marks, from, to);
    }

    /** Whether the ticks give cause to mark a window of this stream. */
    public boolean isMarkedIn(StreamSpec stream, long from, long to) {
        return hasGapIn(from, to) || isDelayedIn(stream, from, to);
    }

    /** Whether the query's window has the rows that it would have had without the delays in it, and nothing else of theirs shows in its value. */
    public boolean hasLandedIn(QuerySpec query, long from, long to) {
        Integer streamId = streamIds.get(query.stream().name());
        List<Gap> whole = landings.stream()
                .filter(each -> Objects.equals(streamId, each.streamId())
                        && each.delays().at() < to)
                .flatMap(each -> each.delays().spans().stream())
                .filter(span -> span.from() >= from)
                .toList();
        return query.ignoresArrival()
                && delays.stream()
                        .filter(delay -> Objects.equals(streamId, delay.streamId()))
                        .map(Change.RowsDelayed::span)
                        .filter(delay -> delay.from() < to && delay.to() > from)
                        .allMatch(delay -> whole.stream()
                                .anyMatch(span -> span.from() <= delay.from() && delay.to() <= span.to()));
    }

    public boolean isDelayedIn(StreamSpec stream, long from, long to) {
        Integer streamId = streamIds.get(stream.name());
        return delays.stream()
                .anyMatch(delay -> streamId != null
                        && delay.streamId() == streamId
                        && delay.span().from() < to
                        && delay.span().to() > from);
    }

    public boolean hasDoubtIn(long from, long to) {
        return overlaps(doubts, from, to);
    }

    public boolean standsStillIn(long from, long to) {
        return overlaps(gaps, from, to);
    }

    private static boolean overlaps(NavigableMap<Long, Long> spans, long from, long to) {
        Map.Entry<Long, Long> last = spans.lowerEntry(to);
        return last != null && last.getValue() > from;
    }

    /** Whether a retention may have passed by a true time. Where clocks were wrong, a stamp does not tell which shutdowns followed it. */
    public boolean mayHaveExpired(long stamp, long retentionMs, long time) {
        long downMs = clockLeadMs > 0
                ? 0
                : shutdowns.tailMap(stamp, false).entrySet().stream()
                        .filter(shutdown -> shutdown.getValue() <= time)
                        .mapToLong(shutdown -> shutdown.getValue() - shutdown.getKey())
                        .sum();
        return stamp <= time + clockLeadMs - downMs - retentionMs;
    }

    public List<Life> livesOf(String name) {
        return lives.getOrDefault(name, List.of());
    }

    public static String sinceStart(long time) {
        return (time - World.START_WALL_MS) + " ms";
    }
}
