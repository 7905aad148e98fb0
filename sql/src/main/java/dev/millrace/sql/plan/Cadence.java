package dev.millrace.sql.plan;

import dev.millrace.records.Watermark;
import java.math.BigInteger;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Where a query's windows lie. An alert has a window for each millisecond. */
public record Cadence(long slideMs, long sizeMs, Timing timing) {
    private static final Cadence OF_RECORDS = new Cadence(1, 1, Timing.PLAIN);

    public static Cadence of(QueryPlan plan) {
        return plan.source() instanceof QueryPlan.Windowed windowed
                ? new Cadence(windowed.slideMs(), windowed.sizeMs(), windowed.timing())
                : OF_RECORDS;
    }

    /** Tumbling windows on a derived stream that end wherever any of these does. */
    public static Cadence ofUnion(List<Cadence> branches) {
        List<Cadence> all =
                branches.stream().map(Cadence::overResults).distinct().toList();
        if (all.size() == 1) {
            return all.get(0);
        }
        long grainMs = all.stream().mapToLong(Cadence::grainMs).reduce(0, Cadence::commonGrain);
        return new Cadence(grainMs, grainMs, Timing.PLAIN).overResults();
    }

    /** Whether each window holds the rows of one instant of arrival. No window that a query writes is that short. */
    public boolean isOfRecords() {
        return slideMs == OF_RECORDS.slideMs;
    }

    /** Tumbling windows on a derived stream that end where these do, so each holds the rows of one of these. */
    public Cadence overResults() {
        return new Cadence(slideMs, slideMs, slides().timing.on(Watermark.DERIVED));
    }

    /** Where these windows lie for the queries that read them. See {@link Timing#trailing}. */
    public Cadence asRead() {
        return timing.trailMs() == 0 ? this : new Cadence(slideMs, sizeMs, new Timing(timing.watermark(), 0, null));
    }

    /** Tumbling windows that end where these do. */
    public Cadence slides() {
        return new Cadence(
                slideMs,
                slideMs,
                timing.isCumulative()
                        ? new Timing(timing.watermark(), timing.offsetMs() % slideMs, timing.zone())
                        : timing);
    }

    /** Every start and end is a multiple of this. */
    public long grainMs() {
        long evenMs = commonGrain(
                commonGrain(slideMs, timing.isMonthly() ? TimeUnit.DAYS.toMillis(1) : sizeMs), timing.offsetMs());
        return timing.zone() == null
                ? evenMs
                : timing.zone()
                        .secondsInUse()
                        .map(TimeUnit.SECONDS::toMillis)
                        .reduce(commonGrain(evenMs, TimeUnit.DAYS.toMillis(1)), Cadence::commonGrain);
    }

    public static long commonGrain(long oneMs, long otherMs) {
        return BigInteger.valueOf(oneMs).gcd(BigInteger.valueOf(otherMs)).longValueExact();
    }
}
