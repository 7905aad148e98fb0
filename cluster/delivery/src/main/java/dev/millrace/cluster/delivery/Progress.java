package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.engine.time.WindowGrid;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One subscription's progress. It is the earliest that any of its queries' clocks has reached, so a replay of history
 * holds it in the past. Such a subscription is also told how far it has come in the log's own time.
 */
final class Progress {
    /** A cursor that is further ahead comes from a wrong clock or a lost history, and would keep progress standing still. */
    private static final long MOST_TRAILING_MS = 10_000;

    private final ClusterView view;
    private final List<Track> tracks;

    /** Null if the lives must be looked at again. */
    private @Nullable Clocks clocks;

    /** Those of the readers of results, by id, since a plan is costly to decode. */
    private final Map<Long, WindowGrid> grids = new HashMap<>();

    /** Those that have gone on to a later life since the last line. */
    private final Set<Track> begun = new LinkedHashSet<>();

    /** Those whose subscriber may not know their life. */
    private final Set<Track> unnamed = new LinkedHashSet<>();

    private final Supplier<ResultLine.@Nullable NoticeProgress> notices;

    private final Supplier<@Nullable Long> witness;
    private long time;
    private long logTime;
    private boolean openedMeasured;

    /** @param isResumed whether a user gave every cursor. Such a one resumes from the last progress, which must not take it back */
    Progress(
            ClusterView view,
            List<Track> tracks,
            List<Start> starts,
            boolean isResumed,
            Supplier<ResultLine.@Nullable NoticeProgress> notices,
            Supplier<@Nullable Long> witness) {
        this.witness = witness;
        this.notices = notices;
        this.view = view;
        this.tracks = tracks;
        long earliest = starts.stream().mapToLong(Start::after).min().orElseThrow();
        time = isResumed && earliest <= view.time() + MOST_TRAILING_MS ? earliest : Math.min(view.time(), earliest);
    }

    long time() {
        return time;
    }

    boolean isMeasured() {
        return clocks().areMeasured();
    }

    void onLivesChanged() {
        clocks = null;
    }

    void onLifeBegun(Track track) {
        onLivesChanged();
        begun.add(track);
    }

    /** The next line tells the track's life, unless the subscriber knows it. */
    void nameLifeOf(Track track) {
        unnamed.add(track);
    }

    /** The first line. It names the queries that begin later than it, which would else resume too early. */
    ResultLine opening() {
        if (!isMeasured()) {
            return line(null, aheadAmong(tracks.stream().filter(Track::isFromNow)), List.of());
        }
        openedMeasured = true;
        logTime = clocks().logTimeAt(tracks.stream().mapToLong(Track::after).reduce(view.time(), Math::min));
        return line(logTime, aheadAmong(tracks.stream()), List.of());
    }

    /** A sign of life that says no more of time than the last line. */
    ResultLine again(List<String> goingOn) {
        return line(openedMeasured ? logTime : null, List.of(), goingOn);
    }

    /** Every window whose place is at or before this has been sent. The line's time goes no further than the end. */
    ResultLine reach(long place, long latestEnd) {
        time = Math.max(time, Math.min(latestEnd, clocks().endAt(place)));
        logTime = Math.max(logTime, clocks().logTimeAt(place));
        List<Cursor> ahead = begun.isEmpty()
                ? List.of()
                : aheadAmong(begun.stream().filter(track -> track.life().measured() != null));
        begun.clear();
        return line(isMeasured() ? logTime : null, ahead, List.of());
    }

    private ResultLine line(@Nullable Long toldLogTime, List<Cursor> ahead, List<String> goingOn) {
        Map<String, Long> lives = unnamed.isEmpty() ? Map.of() : takeLives();
        return new ResultLine.Progress(time, toldLogTime, ahead, goingOn, notices.get(), lives, witness.get());
    }

    private Map<String, Long> takeLives() {
        Map<String, Long> lives = new LinkedHashMap<>();
        for (Track track : unnamed) {
            if (track.tellsLife()) {
                lives.put(track.nameOf(track.life()), track.life().startsAt());
            }
        }
        unnamed.clear();
        return lives;
    }

    private List<Cursor> aheadAmong(Stream<Track> some) {
        return some.map(Track::resumption)
                .filter(cursor -> Objects.requireNonNull(cursor.after()) > time)
                .toList();
    }

    private Clocks clocks() {
        if (clocks == null) {
            clocks = new Clocks(view, tracks, grids);
        }
        return clocks;
    }
}
