package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.StoredWindow;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Stay;
import dev.millrace.engine.QueryStop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one shard gives of one {@link Reading}: the windows of one stay. */
final class Strand {
    private final Reading reading;
    private final Stay stay;
    private final @Nullable SliceJoin join;
    private @Nullable Leg leg;

    /** No window whose place is at or before this is wanted. It is not kept up while the leg is live. */
    private long after;

    /** Nor is any that ends by this, where a page has stopped inside a place. */
    private long partEnd;

    /** With a join, it is one slice of several. */
    Strand(Reading reading, Stay stay, long after, @Nullable SliceJoin join) {
        this.reading = reading;
        this.stay = stay;
        this.after = after;
        this.join = join;
    }

    Stay stay() {
        return stay;
    }

    QueryInfo life() {
        return reading.life();
    }

    long queryId() {
        return reading.life().id();
    }

    long after() {
        return after;
    }

    Bookmark bookmark() {
        return reading.bookmarkAt(after).afterPart(partEnd);
    }

    boolean isSlice() {
        return join != null;
    }

    /** Whether it should wait for the other slices. */
    boolean isFarAhead() {
        return join != null && join.isFarAhead(this);
    }

    /** It has taken every window through this time. */
    long through() {
        return Math.min(stay.through(), leg == null ? after : Math.max(after, leg.through()));
    }

    void joinLeg(Leg newLeg) {
        leg = newLeg;
    }

    void leaveLeg() {
        if (leg != null) {
            leg.remove(this);
            leg = null;
        }
    }

    void skipThrough(long time) {
        after = Math.max(after, time);
    }

    void skipPartsThrough(long end) {
        partEnd = Math.max(partEnd, end);
    }

    /** Whether it has taken its own part of this window, if it has one. */
    boolean hasPassed(StoredWindow window) {
        return window.place() <= through() || (window.end() <= partEnd && window.place() <= stay.through());
    }

    /** See {@link OpenSubscription#contain}. */
    void contain(Runnable step) {
        if (leg != null) {
            leg.subscription().contain(step);
        }
    }

    void onLiveWindow(StoredWindow window) {
        Leg current = leg;
        if (current != null && current.isLive() && window.place() > after) {
            try {
                take(window);
            } catch (RuntimeException thrown) {
                current.subscription().onBug(thrown);
            }
        }
    }

    void take(StoredWindow window) {
        if (window.place() > stay.through() || window.end() <= partEnd) {
            return;
        }
        if (join == null) {
            reading.send(List.of(new WindowPart(stay.shard(), window)));
        } else {
            join.add(this, window);
        }
    }

    /** What a shard came to after the query had left it is not the query's fate. */
    void onStop(QueryStop stop) {
        if (stop.at() <= stay.through()) {
            reading.onStop(stop);
        }
    }

    /** Call it before the strand passes a page. */
    void onDeleted(long throughEnd) {
        if (throughEnd > after) {
            reading.onDeleted(Math.min(throughEnd, stay.through()));
        }
    }

    /** Call it after a span or a page. */
    void onMoved() {
        if (join != null) {
            join.release();
            if (leg != null && isFarAhead()) {
                leg.detach();
            }
        }
    }

    /** Goes on after waiting for the other slices. */
    void resume() {
        if (leg != null) {
            leg.resume();
        }
    }
}
