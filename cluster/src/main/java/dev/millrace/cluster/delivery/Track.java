package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowNote;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One name in one subscription, through the lives that it has yet to finish. */
final class Track {
    private final OpenSubscription subscription;
    private final String key;
    private final long clientAfter;
    /** By id. The first is being delivered. It is empty between a DROP and the next CREATE. */
    private final TreeMap<Long, QueryInfo> lives = new TreeMap<>();

    private QueryInfo life;
    private long newestId;
    /** No window whose place is at or before this is wanted. It is not kept up while the leg is live. */
    private long after;

    /** Nor is any that ends at or before this. It matters only on measured time, where windows share places. */
    private long afterEnd;

    private @Nullable Leg leg;
    private @Nullable QueryStop stop;
    private boolean stopped;

    /** There must be at least one life. */
    Track(OpenSubscription subscription, List<QueryInfo> firstLives, long after) {
        this.subscription = subscription;
        firstLives.forEach(each -> lives.put(each.id(), each));
        life = firstLives.get(0);
        newestId = lives.lastKey();
        key = life.name().key();
        clientAfter = after;
        beginLife();
    }

    String key() {
        return key;
    }

    QueryInfo life() {
        return life;
    }

    long queryId() {
        return life.id();
    }

    long after() {
        return after;
    }

    Bookmark bookmark() {
        return new Bookmark(after, life.measured() == null ? after : afterEnd);
    }

    /** A cursor that gives what this track has yet to give. */
    Cursor resumption() {
        return new Cursor(life.name().written(), life.measured() == null ? after : clientAfter);
    }

    /** Between a DROP and the next CREATE, the name stays on its last clock. */
    void addMeasuredClocksTo(Set<WindowClock> clocks) {
        for (QueryInfo each : lives.isEmpty() ? List.of(life) : lives.values()) {
            if (each.measured() != null) {
                clocks.add(each.clock());
            }
        }
    }

    void skipThrough(long time) {
        after = Math.max(after, time);
    }

    /** Whether it has windows to come and no leg to bring them. */
    boolean needsLeg() {
        return leg == null && !stopped && lives.containsKey(life.id());
    }

    void joinLeg(Leg newLeg) {
        leg = newLeg;
    }

    void onLiveWindow(ResultBlock block, int window) {
        if (leg != null && leg.isLive() && block.windowEnds()[window] > after) {
            send(block, window);
        }
    }

    void send(ResultBlock block, int window) {
        WindowNote note = block.describe(window, life.sizeMs());
        if (note.end() <= afterEnd) {
            return;
        }
        afterEnd = note.end();
        int rowCount = block.rowCounts()[window];
        subscription.send(
                rowCount == 0
                        ? new ResultLine.Lost(life, note.start(), note.end())
                        : new ResultLine.Window(
                                life, note.start(), note.end(), note.gap(), rowCount, block.rowsOf(window)));
    }

    void onStop(QueryStop newStop) {
        if (stop == null || newStop.at() < stop.at()) {
            stop = newStop;
            subscription.watchForEnd(this);
        }
    }

    /** Takes in the drops and new lives that the catalog shows. */
    void refresh(Catalog catalog) {
        for (QueryInfo known : catalog.rememberedLives(life.name())) {
            if (known.id() > newestId || lives.containsKey(known.id())) {
                lives.put(known.id(), known);
                newestId = Math.max(newestId, known.id());
                subscription.onLivesChanged();
            }
        }
        life = lives.getOrDefault(life.id(), life);
        for (QueryInfo pending : lives.values()) {
            if (!pending.isDropped() && catalog.query(pending.id()) == null) {
                // The view jumped over both its DROP and its expiry.
                subscription.fail(StoredReader.pastRetention(pending, after));
                return;
            }
        }
        if (life.isDropped()) {
            subscription.watchForEnd(this);
        }
    }

    /** Sends the Stopped and Ended lines that are due, and moves to the next life. Returns whether more are pending. */
    boolean settle() {
        long through = leg == null ? after : Math.max(after, leg.through());
        if (stop != null && !stopped && stop.at() <= life.endsAt() && through >= stop.at() - 1) {
            stopped = true;
            leaveLeg();
            subscription.send(new ResultLine.Stopped(life, stop.message()));
        }
        if (life.isDropped() && (stopped || through >= life.endsAt()) && lives.remove(life.id()) != null) {
            leaveLeg();
            if (life.ending() == QueryInfo.Ending.DROPPED) {
                subscription.send(new ResultLine.Ended(life));
            }
        }
        if (lives.isEmpty()) {
            return false;
        }
        if (!lives.containsKey(life.id())) {
            boolean sameQuery = life.ending() == QueryInfo.Ending.MOVED;
            life = lives.firstEntry().getValue();
            // A page may have taken the old life far past its end, which says nothing about this one.
            beginLife();
            subscription.onLivesChanged();
            subscription.checkNotPassed(life, afterEnd);
            stop = null;
            stopped &= sameQuery;
        }
        return life.isDropped() || (stop != null && !stopped);
    }

    private void beginLife() {
        Bookmark first = Bookmark.of(life, clientAfter, subscription.view());
        after = first.place();
        afterEnd = first.end();
    }

    void leaveLeg() {
        if (leg != null) {
            leg.remove(this);
            leg = null;
        }
    }
}
