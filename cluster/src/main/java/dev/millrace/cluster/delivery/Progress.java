package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.WindowClock;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One subscription's progress. It is the earliest that any of its queries' clocks has reached, so a replay of history
 * holds it in the past. Such a subscription is also told how far it has come in the log's own time.
 */
final class Progress {
    private final ClusterView view;
    private final List<Track> tracks;

    /** Those of the queries on measured time, or null if they must be looked at again. */
    private @Nullable Set<WindowClock> clocks;

    private long time;
    private long logTime;

    Progress(ClusterView view, List<Track> tracks, List<Start> starts) {
        this.view = view;
        this.tracks = tracks;
        time = Math.min(
                view.time(), starts.stream().mapToLong(Start::after).min().orElseThrow());
    }

    long time() {
        return time;
    }

    boolean isMeasured() {
        return !clocks().isEmpty();
    }

    void onLivesChanged() {
        clocks = null;
    }

    /** The first line. It names the queries that begin later than it, which would else resume too early. */
    ResultLine opening() {
        if (!isMeasured()) {
            return new ResultLine.Progress(time);
        }
        logTime = tracks.stream().mapToLong(Track::after).reduce(view.time(), Math::min);
        List<Cursor> ahead = tracks.stream()
                .map(Track::resumption)
                .filter(cursor -> Objects.requireNonNull(cursor.after()) > time)
                .toList();
        return new ResultLine.Progress(time, logTime, ahead);
    }

    /** Every window whose place is at or before this has been sent. */
    ResultLine reach(long place) {
        long reached = place;
        for (WindowClock clock : clocks()) {
            reached = Math.min(reached, clock.endAt(place, view));
        }
        time = Math.max(time, reached);
        logTime = Math.max(logTime, place);
        return new ResultLine.Progress(time, isMeasured() ? logTime : null, List.of());
    }

    private Set<WindowClock> clocks() {
        if (clocks == null) {
            clocks = new LinkedHashSet<>();
            for (Track track : tracks) {
                track.addMeasuredClocksTo(clocks);
            }
        }
        return clocks;
    }
}
