package dev.millrace.cluster.delivery;

import dev.millrace.cluster.delivery.FeedMessages.FollowShard;
import dev.millrace.cluster.delivery.FeedMessages.ResultSpan;
import dev.millrace.cluster.results.StoredWindow;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Listening;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Timings;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The live results of one shard, shared by all of this node's subscriptions.
 *
 * <p>A remote replica sends only the queries that were asked for, so each set of queries has a version. A leg may go
 * live once a span has come with its version or a later one, and from then on older spans are refused.
 */
final class Feed {
    private static final long NOWHERE = -1;
    private static final int MOST_EARLY_SPANS = 64;
    private static final int WARMED_TOGETHER = 32;

    interface Seconds {
        /** Runs the action, which hands out the feed's windows of the whole second with this end. The replica was first. */
        void take(Feed feed, long end, String replica, Runnable dispatch);
    }

    private record Early(String replica, ResultSpan span) {}

    private final ShardId shard;
    private final Loop loop;
    private final Timings timings;
    private final Messenger messenger;
    private final LongSupplier newVersion;
    private final Seconds seconds;
    private final ClusterView view;
    private final Sources sources;
    private final Listening listening;
    private final Set<Leg> legs = new LinkedHashSet<>();
    private final QueryIndex<Strand> strands = new QueryIndex<>();
    private final Set<Strand> slices = new LinkedHashSet<>();

    /** From replicas that know of a split, a stop or a notice that this node has yet to hear of. */
    private final List<Early> early = new ArrayList<>(0);

    private List<Leg> waiting = new ArrayList<>();

    private long position = NOWHERE;
    private long version;
    private long oldestAcceptedVersion;
    private long confirmedVersion;

    /** Each asking lists all the queries, so a crowd of new subscriptions shares the next review's. */
    private boolean askedSinceReview;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private long warmed;

    /** Versions must be positive and rise, and no earlier feed or start of this node may have used them. */
    Feed(
            ShardId shard,
            Environment environment,
            Messenger messenger,
            ClusterView view,
            LongSupplier newVersion,
            Seconds seconds) {
        this.seconds = seconds;
        this.shard = shard;
        loop = environment.loop();
        timings = environment.timings();
        this.messenger = messenger;
        this.newVersion = newVersion;
        this.view = view;
        listening = new Listening(environment.clock());
        sources = new Sources(shard, view, environment.clock(), messenger);
        version = newVersion.getAsLong();
        oldestAcceptedVersion = version;
    }

    ShardId shard() {
        return shard;
    }

    Sources sources() {
        return sources;
    }

    /** Live legs have had every window through this time. */
    long position() {
        return position;
    }

    boolean isUnused() {
        return legs.isEmpty();
    }

    /** Returns the version that includes the leg's queries. */
    long add(Leg leg, Collection<Strand> legStrands) {
        legs.add(leg);
        for (Strand strand : legStrands) {
            if (strand.isSlice()) {
                slices.add(strand);
            }
            if (strands.add(strand.queryId(), strand)) {
                onQueriesChanged();
            }
        }
        return version;
    }

    void remove(Strand strand) {
        slices.remove(strand);
        if (strands.remove(strand.queryId(), strand)) {
            onQueriesChanged();
        }
    }

    void remove(Leg leg) {
        legs.remove(leg);
    }

    /** Whether spans now include the queries of this version. If not, the leg is woken when that may have changed. */
    boolean awaitVersion(Leg leg, long wanted) {
        if (confirmedVersion < wanted) {
            waiting.add(leg);
        }
        return confirmedVersion >= wanted;
    }

    boolean hasEarlySpans() {
        return !early.isEmpty();
    }

    void takeEarlySpans() {
        List<Early> all = List.copyOf(early);
        early.clear();
        all.forEach(each -> onSpan(each.replica(), each.span()));
    }

    void onSpan(String replica, ResultSpan span) {
        if (span.knownAt() > view.time()) {
            // One that is dropped leaves a gap, which is asked for again.
            if (early.size() < MOST_EARLY_SPANS) {
                early.add(new Early(replica, span));
            }
            return;
        }
        boolean current = span.version() >= oldestAcceptedVersion && span.version() <= version;
        boolean continues = span.from() <= position || span.jumped();
        sources.onSpan(replica, span, !current || continues);
        if (!current) {
            return;
        }
        if (!continues) {
            ask();
            return;
        }
        List<Leg> passed = span.from() > position ? detachLegsBefore(span.from()) : List.of();
        oldestAcceptedVersion = span.version();
        confirmedVersion = span.version();
        if (span.to() > position) {
            sources.onFirst(replica);
            if (FeedMessages.endsASecond(shard, position, span.to())) {
                seconds.take(this, shard.lane().epochStart(span.to()), replica, () -> dispatch(span));
            } else {
                dispatch(span);
            }
            position = span.to();
        }
        for (QueryStop stop : span.stops()) {
            strands.of(stop.queryId()).forEach(strand -> strand.contain(() -> strand.onStop(stop)));
        }
        slices.forEach(slice -> slice.contain(slice::onMoved));
        passed.forEach(Leg::advance);
        wakeWaiting();
    }

    /** Looks after the sources, and ends the subscriptions that they cannot serve. */
    void review() {
        sources.review(position);
        askedSinceReview = ask();
        String dataLost = sources.dataLost();
        if (dataLost != null) {
            MillraceException error = new MillraceException(ErrorCode.DATA_LOST, dataLost);
            legs.stream().filter(Leg::isLive).toList().forEach(leg -> leg.fail(error));
        } else if (listening.partOf(sources.silenceMs()) >= Delivery.CUT_OFF_MS) {
            MillraceException error = StoredReader.unreachable(shard);
            List.copyOf(legs).forEach(leg -> leg.fail(error));
        }
    }

    private void dispatch(ResultSpan span) {
        for (ResultBlock block : span.blocks()) {
            if (block.windowCount() > 0 && block.windowEnds()[0] > position) {
                timings.reach(Timings.Stage.PUBLISHED, shard.lane(), block.windowEnds()[0]);
            }
            dispatch(block, Math.max(position, span.from()), span.to());
        }
    }

    private void dispatch(ResultBlock block, long after, long through) {
        for (int window = 0; window < block.windowCount(); window++) {
            if (window % WARMED_TOGETHER == 0) {
                warm(block.queryIds(), window, Math.min(block.windowCount(), window + WARMED_TOGETHER));
            }
            long end = block.windowEnds()[window];
            List<Strand> wanting = end > after && end <= through ? strands.of(block.queryIds()[window]) : List.of();
            if (!wanting.isEmpty()) {
                StoredWindow found = StoredWindow.of(block, window)
                        .within(StoredWindow.LARGE_BYTES)
                        .detached();
                for (Strand strand : wanting) {
                    strand.onLiveWindow(found);
                }
            }
        }
    }

    /**
     * A window's way to its subscription is a chain of objects that were last touched a second ago. Following several chains a link at a time
     * lets the processor fetch them side by side.
     */
    private void warm(long[] queryIds, int from, int to) {
        List<List<Strand>> wanting = new ArrayList<>(to - from);
        for (int window = from; window < to; window++) {
            wanting.add(strands.of(queryIds[window]));
        }
        Strand[] firsts = new Strand[to - from];
        int count = 0;
        for (List<Strand> each : wanting) {
            if (!each.isEmpty()) {
                firsts[count++] = each.get(0);
            }
        }
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += firsts[i].through();
        }
        for (int i = 0; i < count; i++) {
            read += firsts[i].queryId();
        }
        warmed = read;
    }

    private List<Leg> detachLegsBefore(long time) {
        List<Leg> passed = legs.stream()
                .filter(leg -> leg.isLive() && leg.through() < time)
                .toList();
        passed.forEach(Leg::detach);
        return passed;
    }

    private void wakeWaiting() {
        if (!waiting.isEmpty()) {
            List<Leg> woken = waiting;
            waiting = new ArrayList<>();
            woken.forEach(Leg::advance);
        }
    }

    private void onQueriesChanged() {
        version = newVersion.getAsLong();
        if (!askedSinceReview) {
            askedSinceReview = true;
            loop.execute(this::ask);
        }
    }

    /** Returns whether any replica had to be asked. */
    private boolean ask() {
        List<Sources.Due> due = isUnused() ? List.of() : sources.takeDue(version);
        for (Sources.Due each : due) {
            String replica = each.replica();
            long[] queryIds = replica.equals(messenger.address()) ? new long[0] : strands.queryIds();
            messenger.send(replica, new FollowShard(shard, version, position, queryIds, each.hasGap()));
        }
        return !due.isEmpty();
    }
}
