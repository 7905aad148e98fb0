package dev.millrace.cluster.admission;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** One node's decisions to take or refuse requests. A refusal says how long it will be until its cause has passed. */
public final class Admission implements Ticks.Listener {
    /** Over this much excess wait, refusal spreads from the heaviest producer to the lightest. */
    private static final double SPREAD_MS = 100;

    /** Refusing a producer far below this rate saves little, and its retries cost as much as its requests. */
    private static final double HEAVY_RATE = 100_000;

    private static final long LEAST_RETRY_MS = 10;
    private static final long MOST_RETRY_MS = 2000;

    /** The leader's next word on the shards. */
    private static final long OVERLOADED_RETRY_MS = 250;

    private final Clock clock;
    private final ClusterView view;
    private final DoubleSupplier waitMs;
    private final BooleanSupplier isFull;
    private final WaitLimit limit;
    private final ProducerRates rates = new ProducerRates();
    private long requestsRefused;

    /** {@code waitMs} is how long new work would wait on this node, and {@code isFull} whether it has used its memory. */
    public Admission(Clock clock, ClusterView view, DoubleSupplier waitMs, BooleanSupplier isFull) {
        this.isFull = isFull;
        this.clock = clock;
        this.view = view;
        this.waitMs = waitMs;
        limit = new WaitLimit(clock.steadyMs());
    }

    @Override
    public void onTick(Tick tick) {
        limit.onTick(waitMs.getAsDouble(), clock.steadyMs());
    }

    @Override
    public void onViewReplaced() {}

    /** Why the cluster cannot take a request from this producer, whichever node runs it. */
    public @Nullable MillraceException clusterRefusal(@Nullable ProducerNumber number) {
        if (view.isOverloaded()) {
            return refuse("queries are far behind the log", OVERLOADED_RETRY_MS);
        }
        double rate = view.producerLimit() == 0 ? 0 : rates.of(number, clock.steadyMs());
        return rate <= view.producerLimit()
                ? null
                : refuse(
                        "queries are behind the log, and this producer is over its share",
                        ProducerRates.fadeMs(rate, (double) view.producerLimit()));
    }

    /** Why this node cannot run a request from this producer itself. */
    public @Nullable MillraceException nodeRefusal(@Nullable ProducerNumber number) {
        long nowMs = clock.steadyMs();
        if (isFull.getAsBoolean()) {
            return refuse("this node has no memory for more records", (long) waitMs.getAsDouble());
        }
        double excessMs = limit.excessMs(waitMs.getAsDouble(), nowMs);
        if (excessMs <= 0) {
            return null;
        }
        double share = rates.of(number, nowMs) / Math.max(HEAVY_RATE, rates.heaviestAt(nowMs));
        double overOwnLimitMs = excessMs - SPREAD_MS * (1 - share);
        return overOwnLimitMs <= 0 ? null : refuse("too many records are waiting on this node", (long) overOwnLimitMs);
    }

    /** Counts work, in rows, against its producer's share. */
    public void charge(@Nullable ProducerNumber number, long work) {
        rates.add(number, work, clock.steadyMs());
    }

    /** In rows of work a second. */
    public long heaviestProducerRate() {
        return Math.round(rates.heaviestAt(clock.steadyMs()));
    }

    public long requestsRefused() {
        return requestsRefused;
    }

    private MillraceException refuse(String why, long retryAfterMs) {
        requestsRefused++;
        return new MillraceException(
                ErrorCode.OVERLOADED, why, Math.max(LEAST_RETRY_MS, Math.min(MOST_RETRY_MS, retryAfterMs)));
    }
}
