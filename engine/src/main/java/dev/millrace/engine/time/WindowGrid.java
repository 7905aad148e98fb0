package dev.millrace.engine.time;

import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Timing;
import java.math.BigInteger;

/** Where a query's windows start and end. Grids that place windows alike are equal. One thread uses a grid at a time. */
public sealed interface WindowGrid permits EvenGrid, ZonedDays {
    /** An alert is a tumbling window of one millisecond. */
    static WindowGrid of(QueryPlan plan) {
        if (!(plan.source() instanceof QueryPlan.Windowed windowed)) {
            return new EvenGrid(1, 1, 0);
        }
        Timing timing = windowed.timing();
        EvenGrid even = new EvenGrid(windowed.slideMs(), windowed.sizeMs(), timing.offsetMs());
        return timing.zone() == null ? even : new ZonedDays(even, timing.zone());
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

    /** Every start and end is a multiple of this. */
    long grainMs();

    /**
     * The end of the <em>pane</em> that holds an instant, which is not negative. No window starts or ends inside a pane.
     */
    Expr paneEndOf(Expr time);

    static long commonGrain(long oneMs, long otherMs) {
        return BigInteger.valueOf(oneMs).gcd(BigInteger.valueOf(otherMs)).longValueExact();
    }
}
