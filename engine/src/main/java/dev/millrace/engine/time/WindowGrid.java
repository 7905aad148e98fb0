package dev.millrace.engine.time;

import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Timing;

/** Where a query's windows start and end. Grids that place windows alike are equal. One thread uses a grid at a time. */
public sealed interface WindowGrid permits EvenGrid, ZonedDays, TumblingGrid, CumulativeGrid, BoundedGrid {
    /** An alert is a tumbling window of one millisecond. */
    static WindowGrid of(QueryPlan plan) {
        return of(Cadence.of(plan));
    }

    /** It answers for any long. */
    static WindowGrid of(Cadence cadence) {
        return new BoundedGrid(exact(cadence));
    }

    private static WindowGrid exact(Cadence cadence) {
        Timing timing = cadence.timing();
        if (timing.isCumulative()) {
            return new CumulativeGrid(
                    exact(cadence.slides()),
                    exact(new Cadence(cadence.sizeMs(), cadence.sizeMs(), timing.shaped(false, timing.isMonthly()))));
        }
        WindowGrid local = timing.isMonthly()
                ? new Months(timing.offsetMs())
                : new EvenGrid(cadence.slideMs(), cadence.sizeMs(), timing.offsetMs());
        if (timing.zone() == null) {
            return local;
        }
        return cadence.slideMs() < Months.DAY_MS
                ? new ZonedHours(local, timing.zone(), cadence.grainMs())
                : new ZonedDays(local, timing.zone(), cadence.grainMs());
    }

    /** As written. In a zone, a slide may be longer or shorter. */
    long slideMs();

    /** The same for the size. */
    long sizeMs();

    long firstEndAfter(long time);

    long lastEndAtOrBefore(long time);

    /** The start of the window with this end. */
    long startOf(long end);

    long firstStartAfter(long time);

    long lastStartAtOrBefore(long time);

    /** The end of the last window that starts by this time. In a zone, a window may be longer than its size. */
    default long lastEndHolding(long time) {
        long end = firstEndAfter(time + sizeMs());
        while (startOf(end) > time) {
            end = lastEndAtOrBefore(end - 1);
        }
        return end;
    }

    Panes panes();

    /** For a query over these windows, of which those that start before this are partial: a window of its own is if it starts before the answer. */
    default long lastPartialEnd(long completeFrom) {
        return lastEndHolding(completeFrom - 1);
    }
}
