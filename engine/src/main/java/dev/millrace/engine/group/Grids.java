package dev.millrace.engine.group;

import dev.millrace.engine.time.WindowGrid;
import java.util.Set;

/** The grids of the windows that read some panes. Many folds share one, so its arithmetic is done once for them all. */
public final class Grids {
    /**
     * Where the windows lie around one instant.
     *
     * @param paneStart the latest start of a window at or before it
     * @param paneEnd the first after it
     * @param neededFrom the earliest start of a window that ends after it
     * @param closingFrom the same, counting the windows that end at it
     */
    public record Edges(long time, long paneStart, long paneEnd, long neededFrom, long closingFrom) {}

    private final Set<WindowGrid> all;
    private Edges edges = new Edges(Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE);

    public Grids(Set<WindowGrid> all) {
        this.all = all;
    }

    /** In no order. */
    public Set<WindowGrid> all() {
        return all;
    }

    public Edges at(long time) {
        if (edges.time != time) {
            edges = find(time);
        }
        return edges;
    }

    /** The latest start at or before a past time, of a window that has not ended before now. */
    public long openStartBy(long time, long now) {
        long latest = Long.MIN_VALUE;
        for (WindowGrid grid : all) {
            if (time >= grid.startOf(grid.firstEndAfter(now - 1))) {
                latest = Math.max(latest, grid.lastStartAtOrBefore(time));
            }
        }
        return latest;
    }

    /** In the window that has the fewest. At least 1. */
    public long fewestSlides() {
        long fewest = Long.MAX_VALUE;
        for (WindowGrid grid : all) {
            fewest = Math.min(fewest, grid.sizeMs() / grid.slideMs());
        }
        return Math.max(1, fewest);
    }

    private Edges find(long time) {
        long paneStart = Long.MIN_VALUE;
        long paneEnd = Long.MAX_VALUE;
        long neededFrom = Long.MAX_VALUE;
        long closingFrom = Long.MAX_VALUE;
        for (WindowGrid grid : all) {
            paneStart = Math.max(paneStart, grid.lastStartAtOrBefore(time));
            paneEnd = Math.min(paneEnd, grid.firstStartAfter(time));
            neededFrom = Math.min(neededFrom, grid.startOf(grid.firstEndAfter(time)));
            closingFrom = Math.min(closingFrom, grid.startOf(grid.firstEndAfter(time - 1)));
        }
        return new Edges(time, paneStart, paneEnd, neededFrom, closingFrom);
    }
}
