package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.LateSource;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.LateRows;
import dev.millrace.engine.Twin;
import dev.millrace.records.Notice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One name's late notices. It follows the twins of the name's lives up to the next DROP, and makes one line of all that they give for a
 * second. It goes on to the later lives once the name's track has told of that DROP.
 */
final class NameNotices implements CatalogFollower {
    private static final long BYTES_PER_SECOND = 128;

    private record Key(long readerId, long twinId) {}

    record TwinWindow(long twinId, long place) {}

    /** What the twins have given for one second. */
    private static final class Gathered {
        private final Set<TwinWindow> windows = new HashSet<>(2);

        /** The newest that lacks any of the rows. */
        QueryInfo life;

        LateRows rows = LateRows.NONE;

        Gathered(QueryInfo life) {
            this.life = life;
        }

        /** A reader and its replacement follow the same twins through the second of the handover. */
        void add(QueryInfo reader, TwinWindow window, LateRows more) {
            add(reader, windows.add(window) ? more : new LateRows(0, more.from(), more.to()));
        }

        void add(QueryInfo reader, LateRows more) {
            life = reader.id() > life.id() ? reader : life;
            rows = rows.plus(more);
        }
    }

    private final LateNotices all;
    private final OpenSubscription subscription;
    private final ClusterView view;
    private final Track track;
    private final NoticeStart start;
    private Map<Key, TwinTrack> twins = Map.of();

    /** The keys of the other names that those are twins of. */
    private List<String> followedKeys = List.of();

    /** By the end of their second, until every twin has passed it. */
    private final TreeMap<Long, Gathered> waiting = new TreeMap<>();

    /** The lives through this id have been told of. */
    private long toldThroughId = -1;

    /** The life whose DROP ends those that are being followed. */
    private @Nullable QueryInfo dropped;

    private long deletedThrough;
    /** Of the notices that reach onward and end before the windows to come, the one that ends last. It stands for the others, so it waits for them. */
    private ResultLine.@Nullable QueryNotice furthestPassed;

    NameNotices(LateNotices all, OpenSubscription subscription, Track track, NoticeStart start) {
        this.all = all;
        this.subscription = subscription;
        view = subscription.view();
        this.track = track;
        this.start = start;
    }

    @Override
    public OpenSubscription subscription() {
        return subscription;
    }

    @Override
    public void refresh(Catalog catalog) {
        Map<Key, TwinTrack> before = new HashMap<>(twins);
        twins = new LinkedHashMap<>(2);
        dropped = null;

        for (QueryInfo life : catalog.rememberedLives(track.life().name())) {
            long readAfter = start.placeIn(life);
            if (dropped == null && life.id() > toldThroughId && life.endsAt() > readAfter) {

                for (LateSource source :
                        readAfter == 0 ? LateSource.withEarlierRows(life, view) : LateSource.of(life, view)) {
                    Key key = new Key(life.id(), source.twin().id());
                    TwinTrack twin = before.remove(key);
                    if (twin != null) {
                        twin.refresh(life, source);
                    }
                    twins.put(key, twin != null ? twin : new TwinTrack(this, view, life, source, start));
                }
                dropped = life.isDropped() && life.ending() == QueryInfo.Ending.DROPPED ? life : null;
            }
        }
        before.values().forEach(TwinTrack::leaveLeg);
        follow(twins.values());
        all.watch(this);
    }

    void add(long second, QueryInfo life, TwinWindow window, LateRows rows) {
        gatheredFor(second, life).add(life, window, rows);
    }

    /** Rows that were left out before the life began, and reach its windows, are in its first notice. */
    void addEarlier(QueryInfo life, LateRows rows) {
        gatheredFor(firstSecondOf(life), life).add(life, rows);
    }

    boolean hasSeveralTwins(QueryInfo life) {
        return twins.keySet().stream()
                        .filter(key -> key.readerId == life.id())
                        .limit(2)
                        .count()
                > 1;
    }

    static long firstSecondOf(QueryInfo life) {
        return Twin.windowEnd(life.givesAfter());
    }

    private Gathered gatheredFor(long second, QueryInfo life) {
        if (!waiting.containsKey(second)) {
            subscription.allowance().hold(BYTES_PER_SECOND);
        }
        all.watch(this);
        return waiting.computeIfAbsent(second, unused -> new Gathered(life));
    }

    /** Notices through this place are past their retention. They could have been about any earlier window. */
    void onDeleted(QueryInfo life, LateSource source, long place) {
        long from = Math.max(start.earliestStamp(), Math.max(0, life.completeFrom()));
        // A cursor of the first kept window leads to a time that errs early, and nothing before that window concerns
        // it.
        long closedEnd = start.earliestStamp() > 0 ? source.clock().endAt(place, view) : Math.max(from + 1, place);
        boolean onward = source.reachesOnward();
        if (onward || start.soundAfter() < start.allAfter()) {
            // Windows to come may lack rows that were left out before the cursor.
            from = onward ? Math.max(0, life.completeFrom()) : from;
            closedEnd = Math.max(from + 1, Math.max(closedEnd, source.clock().latestEndAt(place, view)));
        }
        if (place > Math.max(deletedThrough, onward ? start.readAfter() : start.soundAfter()) && closedEnd > from) {
            deletedThrough = place;
            long to = source.widen(new LateRows(0, from, closedEnd), place).to();
            int streamId = view.derived().streamUnder(source.twin(), view.catalog());
            subscription.send(new ResultLine.StreamNotice(
                    view.catalog().stream(streamId).name().written(),
                    new Notice(Notice.Cause.LOST, from, to, 0, 0, onward),
                    List.of(track.nameOf(life))));
        }
    }

    /** Sends the notices that are whole, and gives the new strands that its twins need. */
    List<Strand> settle() {
        release();
        while (dropped != null && through() >= dropped.endsAt() && track.hasFinished(dropped)) {
            toldThroughId = dropped.id();
            refresh(view.catalog());
        }
        List<Strand> strands = new ArrayList<>(1);
        for (TwinTrack twin : twins.values()) {
            Strand strand = twin.route();
            if (strand != null) {
                strands.add(strand);
            }
        }
        return strands;
    }

    private void release() {
        long through = through();
        while (!waiting.isEmpty() && atOf(waiting.firstKey()) <= through) {
            Map.Entry<Long, Gathered> first = Objects.requireNonNull(waiting.pollFirstEntry());
            subscription.allowance().hold(-BYTES_PER_SECOND);
            LateRows rows = first.getValue().rows;
            long at = atOf(first.getKey());
            boolean onward = twins.values().stream().anyMatch(twin -> twin.reachesOnward(at));
            ResultLine.QueryNotice line = new ResultLine.QueryNotice(
                    track.spell(first.getValue().life),
                    new Notice(Notice.Cause.LATE, rows.from(), rows.to(), rows.count(), at, onward));
            if (start.wants(at, rows)) {
                sendFurthestPassed();
                subscription.send(line);
            } else if (onward
                    && at > start.readAfter()
                    && (furthestPassed == null
                            || rows.to() >= furthestPassed.notice().to())) {
                furthestPassed = line;
            }
        }
        if (through >= atOf(start.allAfter())) {
            sendFurthestPassed();
        }
    }

    private void sendFurthestPassed() {
        if (furthestPassed != null) {
            subscription.send(furthestPassed);
            furthestPassed = null;
        }
    }

    /** Whether it must be settled again, with no word from the catalog or from a twin. */
    boolean isBusy() {
        return dropped != null
                || furthestPassed != null
                || !waiting.isEmpty()
                || twins.values().stream().anyMatch(TwinTrack::hasAnEndInSight);
    }

    /** Every notice through this that is wanted has been sent. Call it just after {@link #settle}. */
    long sentThrough() {
        return furthestPassed == null ? through() : furthestPassed.notice().at() - 1;
    }

    /** Every notice through this is whole, of the lives that the view has. */
    private long through() {
        long end = dropped == null ? Long.MAX_VALUE : dropped.endsAt();
        long through = Math.min(view.time(), end);
        for (TwinTrack twin : twins.values()) {
            through = twin.isFinished() ? through : Math.min(through, Math.min(twin.through(), end - 1));
        }
        return through;
    }

    /** Sends what is whole, and says whether that is all of this life's through this time. */
    boolean hasTold(QueryInfo life, long time) {
        release();
        return life.id() <= toldThroughId
                || life.endsAt() <= start.readAfter()
                || ((dropped == null || dropped.id() >= life.id()) && hasToldThrough(life, time));
    }

    /** If a life stops inside a second, that second's notice is its last. */
    private boolean hasToldThrough(QueryInfo life, long time) {
        long second = Twin.windowEnd(time - 1);
        boolean mayHaveOne = waiting.containsKey(second)
                || twins.entrySet().stream()
                        .anyMatch(twin -> twin.getKey().readerId == life.id()
                                && !twin.getValue().isFinished());
        return through() >= (mayHaveOne ? Math.max(time, atOf(second)) : time);
    }

    void close() {
        twins.values().forEach(TwinTrack::leaveLeg);
        follow(List.of());
        subscription.allowance().hold(-BYTES_PER_SECOND * waiting.size());
        waiting.clear();
    }

    /** A dropped query's last notice is at its end, so that the name's next query can have one for the same second. */
    private long atOf(long second) {
        return dropped == null ? second : Math.min(second, dropped.endsAt());
    }

    /** The track passes on the changes to its own name. */
    private void follow(Collection<TwinTrack> followed) {
        followedKeys.forEach(key -> all.followers().remove(key, this));
        followedKeys = followed.stream()
                .map(twin -> twin.life().name().key())
                .filter(key -> !key.equals(track.key()))
                .distinct()
                .toList();
        followedKeys.forEach(key -> all.followers().add(key, this));
    }
}
