package dev.millrace.cluster.delivery;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The subscriptions on this node: how they begin, and what ticks and time do to them. */
final class Subscriptions implements Ticks.Listener {
    private static final long PROGRESS_MS = 100;
    private static final long MOST_BYTES_EACH = 8 << 20;
    private static final long RETRY_AFTER_MS = 1_000;

    private final Environment environment;
    private final Messenger messenger;
    private final Ticks ticks;
    private final ClusterView view;
    private final Feeds feeds;
    private final long memoryBytes;
    private final Set<OpenSubscription> open = new LinkedHashSet<>();
    private final Map<String, List<Track>> tracksByName = new HashMap<>();
    private final Pulse progress;
    private long trackCount;
    private boolean straggler;

    /** The memory is for stored results on their way to subscribers. */
    Subscriptions(Environment environment, Messenger messenger, Ticks ticks, Feeds feeds, long memoryBytes) {
        this.environment = environment;
        this.messenger = messenger;
        this.ticks = ticks;
        view = ticks.view();
        this.feeds = feeds;
        this.memoryBytes = memoryBytes;
        progress = new Pulse(environment.loop(), PROGRESS_MS, this::beat);
    }

    /** The view must be fresh. */
    void subscribe(List<Cursor> cursors, Subscriber subscriber, CompletableFuture<Subscription> reply) {
        List<Start> starts;
        try {
            starts = Start.resolve(cursors, view);
            checkRoomFor(starts.size());
        } catch (MillraceException e) {
            reply.completeExceptionally(e);
            return;
        }
        OpenSubscription subscription = new OpenSubscription(this, environment, view, starts, subscriber);
        checkRetention(starts, () -> reply.complete(subscription), reply::completeExceptionally);
    }

    @Override
    public void onTick(Tick tick) {
        if (open.isEmpty()) {
            return;
        }
        shedIfStraggler();
        for (Change change : tick.changes()) {
            QueryInfo query = null;
            if (change instanceof Change.QueryCreated created) {
                query = created.query();
            } else if (change instanceof Change.QueryDropped dropped) {
                query = view.catalog().query(dropped.queryId());
            }
            if (query != null) {
                List.copyOf(tracksByName.getOrDefault(query.name().key(), List.of()))
                        .forEach(track -> track.refresh(view.catalog()));
            }
        }
    }

    @Override
    public void onViewReplaced() {
        List.copyOf(open).forEach(OpenSubscription::refresh);
    }

    boolean anyIsOpen() {
        return !open.isEmpty();
    }

    void add(OpenSubscription subscription) {
        open.add(subscription);
        trackCount += subscription.tracks().size();
        for (Track track : subscription.tracks()) {
            tracksByName.computeIfAbsent(track.key(), key -> new ArrayList<>(1)).add(track);
        }
        progress.start();
    }

    void remove(OpenSubscription subscription) {
        open.remove(subscription);
        trackCount -= subscription.tracks().size();
        for (Track track : subscription.tracks()) {
            tracksByName.computeIfPresent(track.key(), (key, named) -> {
                named.remove(track);
                return named.isEmpty() ? null : named;
            });
        }
    }

    Leg newLeg(OpenSubscription subscription, ShardId shard, List<Track> tracks) {
        return new Leg(subscription, feeds.of(shard), newReader(), tracks);
    }

    /** How much a subscription may have waiting before it stops reading stored results. */
    long bytesEach() {
        return Math.min(MOST_BYTES_EACH, memoryBytes / Math.max(1, open.size()));
    }

    /** Each is sent away only once: one that comes back may know no other node. */
    private void shedIfStraggler() {
        Member self = ticks.self();
        boolean wasStraggler = straggler;
        straggler = self != null && view.isStraggler(self);
        if (straggler && !wasStraggler) {
            List.copyOf(open)
                    .forEach(subscription -> subscription.fail(new MillraceException(
                            ErrorCode.UNAVAILABLE, "this node is short of CPU; resume on another node")));
        }
    }

    private StoredReader newReader() {
        return new StoredReader(environment, messenger, view, feeds);
    }

    private void checkRoomFor(int names) {
        if (open.size() >= Limits.SUBSCRIPTIONS_PER_NODE || trackCount + names > Limits.FOLLOWED_QUERIES_PER_NODE) {
            throw new MillraceException(
                    ErrorCode.OVERLOADED,
                    "a node serves at most " + Limits.SUBSCRIPTIONS_PER_NODE + " subscriptions, to "
                            + Limits.FOLLOWED_QUERIES_PER_NODE + " queries in all; use another node",
                    RETRY_AFTER_MS);
        }
    }

    /** A 410 must come before the reply's head, so cursors old enough to have lost something are tried first. */
    private void checkRetention(List<Start> starts, Runnable then, Consumer<MillraceException> otherwise) {
        Map<ShardId, Map<QueryInfo, Bookmark>> doubtful = new LinkedHashMap<>();
        for (Start start : starts) {
            for (QueryInfo life : start.lives()) {
                Bookmark bookmark = Bookmark.of(life, start.after(), view);
                long after = bookmark.place();
                if (after < view.expiredThrough(life.retentionMs())
                        && after < Math.min(view.cut().time(), life.endsAt())) {
                    doubtful.computeIfAbsent(
                                    life.shard(), shard -> new TreeMap<>(Comparator.comparingLong(QueryInfo::id)))
                            .put(life, bookmark);
                }
            }
        }
        tryEach(doubtful.values().iterator(), then, otherwise);
    }

    private void tryEach(
            Iterator<Map<QueryInfo, Bookmark>> shards, Runnable then, Consumer<MillraceException> otherwise) {
        if (!shards.hasNext()) {
            then.run();
            return;
        }
        Map<QueryInfo, Bookmark> cursors = shards.next();
        newReader()
                .read(
                        List.copyOf(cursors.keySet()),
                        List.copyOf(cursors.values()),
                        1,
                        page -> tryEach(shards, then, otherwise),
                        otherwise);
    }

    private boolean beat() {
        boolean cutOff = ticks.silenceMs() >= Delivery.CUT_OFF_MS;
        for (OpenSubscription subscription : List.copyOf(open)) {
            if (cutOff) {
                subscription.fail(new MillraceException(
                        ErrorCode.UNAVAILABLE, "this node has had no tick for 2 s; resume on another node"));
            } else {
                subscription.beat();
            }
        }
        return !open.isEmpty();
    }
}
