package dev.millrace.cluster.delivery;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** One subscription: its names, the legs that bring their windows, and its progress. */
final class OpenSubscription implements Subscription {
    private static final int SMALLEST_PAGE_BYTES = 16 << 10;
    private static final int LARGEST_PAGE_BYTES = 1 << 20;

    private final Subscriptions all;
    private final Loop loop;
    private final ClusterView view;
    private final LineOutbox outbox;
    private final List<Track> tracks = new ArrayList<>();
    private final List<Leg> legs = new ArrayList<>();
    /** Those with a Stopped or Ended line to come, or a new life to begin. */
    private final Set<Track> ending = new LinkedHashSet<>();

    private final boolean opensWithProgress;
    private final Progress progress;
    private boolean started;
    private boolean closed;

    OpenSubscription(
            Subscriptions all, Environment environment, ClusterView view, List<Start> starts, Subscriber subscriber) {
        this.all = all;
        loop = environment.loop();
        this.view = view;
        outbox = new LineOutbox(subscriber, environment, () -> legs.forEach(Leg::resume));
        starts.forEach(start -> tracks.add(new Track(this, start.lives(), start.after())));
        progress = new Progress(view, tracks, starts);
        opensWithProgress = starts.stream().anyMatch(Start::fromNow) || progress.isMeasured();
    }

    @Override
    public void start() {
        loop.execute(() -> {
            if (started || closed) {
                return;
            }
            started = true;
            all.add(this);
            if (opensWithProgress) {
                send(progress.opening());
            }
            refresh();
            openLegs(tracks);
        });
    }

    @Override
    public void askForProgress() {
        loop.execute(() -> {
            if (started && !closed) {
                beat();
            }
        });
    }

    @Override
    public void cancel() {
        loop.execute(() -> {
            close();
            outbox.clear();
        });
    }

    List<Track> tracks() {
        return tracks;
    }

    void send(ResultLine line) {
        if (!closed) {
            outbox.add(line);
        }
    }

    void fail(MillraceException error) {
        send(new ResultLine.Failed(error));
        close();
    }

    /** Whether to wait for the subscriber before fetching more. */
    boolean isBacklogged() {
        return outbox.isLate() || outbox.bytes() >= all.bytesEach();
    }

    /** Every leg may have a page on its way, so they share the subscription's memory. */
    int pageBytes() {
        return (int) Math.max(SMALLEST_PAGE_BYTES, Math.min(LARGEST_PAGE_BYTES, all.bytesEach() / legs.size()));
    }

    /** Reads every name's lives from the catalog again. */
    void refresh() {
        tracks.forEach(track -> track.refresh(view.catalog()));
    }

    ClusterView view() {
        return view;
    }

    void onLivesChanged() {
        progress.onLivesChanged();
    }

    /** Once a dropped query is forgotten, its name may be used on a clock that progress is far ahead of. */
    void checkNotPassed(QueryInfo life, long firstEndAfter) {
        if (life.measured() != null && firstEndAfter < progress.time()) {
            fail(new MillraceException(
                    ErrorCode.NAME_IN_USE,
                    life.name().written() + " now names a query on an earlier clock; subscribe to it from its start"));
        }
    }

    void watchForEnd(Track track) {
        ending.add(track);
    }

    /** Ends the lives whose windows have all been sent, and begins those that follow them. */
    void settle() {
        if (ending.isEmpty() || closed) {
            return;
        }
        List<Track> candidates = List.copyOf(ending);
        ending.removeIf(track -> !track.settle());
        legs.removeIf(Leg::isClosed);
        openLegs(candidates);
    }

    /** Runs about every 100 ms. */
    void beat() {
        if (outbox.isLate()) {
            legs.forEach(Leg::detach);
            return;
        }
        settle();
        long through = view.time();
        for (Leg leg : legs) {
            through = Math.min(through, leg.through());
        }
        send(progress.reach(through));
    }

    private void openLegs(List<Track> candidates) {
        if (closed) {
            return;
        }
        Map<ShardId, List<Track>> byShard = candidates.stream()
                .filter(Track::needsLeg)
                .collect(Collectors.groupingBy(track -> track.life().shard(), LinkedHashMap::new, Collectors.toList()));
        byShard.forEach((shard, members) -> legs.add(all.newLeg(this, shard, members)));
        legs.forEach(Leg::resume);
    }

    private void close() {
        if (started && !closed) {
            all.remove(this);
            tracks.forEach(Track::leaveLeg);
        }
        closed = true;
    }
}
