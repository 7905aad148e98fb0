package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.LateSource;
import dev.millrace.cluster.view.QueryInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One subscription's late notices, and how far they have come. They have legs of their own, so no window waits for them. A name whose
 * twins are quiet costs nothing once they are live on their feeds.
 */
final class LateNotices {
    private final OpenSubscription subscription;
    private final ClusterView view;
    private final CatalogFollower.Index followers;
    private final Legs legs;

    /** Only of the tracks that have had a query which can have late rows. */
    private final Map<Track, NameNotices> byTrack = new HashMap<>();

    private final Set<NameNotices> busy = new LinkedHashSet<>();

    /** By name, where the notices begin that the subscriber gave no position for, until it has been told. */
    private Map<String, Long> starts = new LinkedHashMap<>();

    /** No later notice has its {@code at} at or before this. */
    private long time;
    /**
     * Some name is given only the earlier notices that concern it. A position from before those would bring it all the others if it resumed, so
     * none is told until its cursor moves. By then they have usually been sent.
     */
    private boolean withholdsPosition;

    LateNotices(OpenSubscription subscription, CatalogFollower.Index followers, Legs legs) {
        this.subscription = subscription;
        view = subscription.view();
        this.followers = followers;
        this.legs = legs;
        time = view.time();
    }

    void add(Track track, Start start) {
        List<QueryInfo> lives = view.catalog().rememberedLives(track.life().name());
        if (firstWithTwins(lives) != null) {
            NoticeStart from = NoticeStart.of(start, view);
            byTrack.put(track, new NameNotices(this, subscription, track, from));
            time = Math.min(time, from.readAfter());
            withholdsPosition |= from.readAfter() < from.soundAfter();
            if (start.cursor().noticesAfter() == null
                    && from.readAfter() > lives.get(0).givesAfter()) {
                starts.put(track.nameOf(track.life()), from.readAfter());
            }
        }
    }

    /** Call it whenever the track has been refreshed. */
    void refresh(Track track) {
        NameNotices notices = byTrack.get(track);
        QueryInfo first = notices == null ? firstWithTwins(track.lives()) : null;
        if (first != null) {
            notices = new NameNotices(this, subscription, track, NoticeStart.after(first.givesAfter()));
            byTrack.put(track, notices);
        }
        if (notices != null) {
            notices.refresh(view.catalog());
        }
    }

    CatalogFollower.Index followers() {
        return followers;
    }

    /** It is settled at each tick, until it has nothing in hand. */
    void watch(NameNotices notices) {
        busy.add(notices);
        subscription.settleAtNextTick();
    }

    long time() {
        return time;
    }

    boolean isBusy() {
        return !busy.isEmpty();
    }

    void settle() {
        if (busy.isEmpty()) {
            return;
        }
        List<Strand> strands = new ArrayList<>();
        for (NameNotices notices : List.copyOf(busy)) {
            strands.addAll(notices.settle());
            if (!notices.isBusy()) {
                busy.remove(notices);
            }
        }
        legs.open(strands);
    }

    /** See {@link NameNotices#hasTold}. */
    boolean hasTold(Track track, long time) {
        NameNotices notices = byTrack.get(track);
        return notices == null || notices.hasTold(track.life(), time);
    }

    /** Call it just after {@link #settle}, and only once every track has been refreshed. */
    void advance() {
        long through = legs.through(view.time());
        for (NameNotices notices : busy) {
            through = Math.min(through, notices.sentThrough());
        }
        time = Math.max(time, through);
    }

    /** Call it before a line that moves a cursor. It returns whether a progress line must come first. */
    boolean releasePosition() {
        boolean wasWithheld = withholdsPosition;
        withholdsPosition = false;
        return wasWithheld;
    }

    /** For the next progress line. */
    ResultLine.@Nullable NoticeProgress takeProgress() {
        if (byTrack.isEmpty()) {
            return null;
        }
        if (withholdsPosition) {
            return new ResultLine.NoticeProgress(ResultLine.NoticeProgress.UNTOLD, Map.of());
        }
        Map<String, Long> ahead = starts;
        ahead.values().removeIf(start -> start <= time);
        starts = new LinkedHashMap<>();
        return new ResultLine.NoticeProgress(time, ahead);
    }

    void leave(Track track) {
        NameNotices notices = byTrack.remove(track);
        if (notices != null) {
            notices.close();
        }
    }

    private @Nullable QueryInfo firstWithTwins(List<QueryInfo> lives) {
        return lives.stream()
                .filter(life -> !LateSource.of(life, view).isEmpty())
                .findFirst()
                .orElse(null);
    }
}
