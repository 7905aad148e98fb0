package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.RootClocks;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.time.WindowGrid;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** What holds one subscription's progress back, for as long as its queries' lives stay as they are. */
final class Clocks {
    /** A derived stream is written at least whenever its time passes a multiple of this. */
    private static final long SECOND_MS = 1_000;

    /** A reader's clock, until the place at which it ends. After that, its name goes by the clocks under it. */
    private record Reader(WindowClock clock, WindowGrid grid, RootClocks roots, long endsAt) {}

    private final ClusterView view;
    private final Set<WindowClock> measured = new LinkedHashSet<>();
    private final Set<Reader> readers = new LinkedHashSet<>();

    /** The earliest place from which a life that has yet to be read gives windows. */
    private long unreadAfter = Long.MAX_VALUE;

    /** Such windows may yet be marked back to the last sealed time, even where a handover has taken a leg past it. */
    private boolean hasWindowsOnArrival;

    /** @param grids what the last one knew, which is brought up to date */
    Clocks(ClusterView view, List<Track> tracks, Map<Long, WindowGrid> grids) {
        this.view = view;
        RootClocks.Finder roots = new RootClocks.Finder(view);
        Map<Long, WindowGrid> known = new HashMap<>(grids);
        grids.clear();
        for (Track track : tracks) {
            List<QueryInfo> lives = track.lives();
            lives.stream().skip(1).forEach(life -> unreadAfter = Math.min(unreadAfter, life.givesAfter()));
            for (QueryInfo life : lives) {
                Change.ReaderEnded ended = view.catalog().readerEnd(life.id());
                if (ended != null || view.derived().get(life.registration().streamId()) != null) {
                    WindowGrid grid = Objects.requireNonNullElseGet(
                            known.get(life.id()),
                            () -> WindowGrid.of(life.registration().plan()));
                    grids.put(life.id(), grid);
                    readers.add(new Reader(
                            life.clock(),
                            grid,
                            roots.of(life),
                            ended == null ? Long.MAX_VALUE : view.catalog().worksUntil(life)));
                } else if (life.measured() != null) {
                    measured.add(life.clock());
                } else {
                    hasWindowsOnArrival |= life.sizeMs() > 1;
                }
            }
        }
    }

    boolean areMeasured() {
        return !measured.isEmpty() || !readers.isEmpty();
    }

    /** Once the windows through this place have been sent, no later one ends by the answer. */
    long endAt(long place) {
        long sent = Math.min(place, unreadAfter);
        long end = hasWindowsOnArrival ? Math.min(sent, view.sealedThrough()) : sent;
        for (WindowClock clock : measured) {
            end = Math.min(end, clock.endAt(sent, view));
        }
        for (Reader reader : readers) {
            end = Math.min(
                    end, sent >= reader.endsAt ? reader.roots.endAt(sent, view) : reader.clock.endAt(sent, view));
        }
        return end;
    }

    /** And all that the log had closed by the answer has come up through every layer. */
    long logTimeAt(long place) {
        long sent = Math.min(place, unreadAfter);
        long time = sent;
        for (Reader reader : readers) {
            if (sent < reader.endsAt) {
                long reached = reader.clock.endAt(sent, view);
                long awaited = Math.min(reader.grid.firstEndAfter(reached), (reached / SECOND_MS + 1) * SECOND_MS);
                time = Math.min(time, reader.roots.lastTimeBefore(awaited, sent, view));
            }
        }
        return time;
    }
}
