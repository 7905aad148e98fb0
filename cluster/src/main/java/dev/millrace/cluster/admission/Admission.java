package dev.millrace.cluster.admission;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Priority;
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

    /** A producer of high priority that sends no more rows a second than this is refused only for want of memory. */
    private static final double PROTECTED_RATE = 10_000;

    /** Any other producer of high priority may wait this much longer than the rest. */
    private static final double HIGH_LEEWAY_MS = 200;

    /** After a refusal of higher priority, nothing of low priority is taken for this long. */
    private static final long LOW_YIELDS_MS = 500;

    private static final long LEAST_RETRY_MS = 10;
    private static final long MOST_RETRY_MS = 2000;

    /** The leader's next word on the shards. */
    private static final long OVERLOADED_RETRY_MS = 250;

    private final Clock clock;
    private final ClusterView view;
    private final DoubleSupplier waitMs;
    private final BooleanSupplier isFull;
    private final WaitLimit limit;
    private final WaitLimit lowLimit;
    private final WeightedRates rates = new WeightedRates();
    private long lowYieldsUntilMs = Long.MIN_VALUE;
    private long requestsRefused;

    /** {@code waitMs} is how long new work would wait on this node, and {@code isFull} whether it has used its memory. */
    public Admission(Clock clock, ClusterView view, DoubleSupplier waitMs, BooleanSupplier isFull) {
        this.isFull = isFull;
        this.clock = clock;
        this.view = view;
        this.waitMs = waitMs;
        limit = new WaitLimit(WaitLimit.Terms.USUAL, clock.steadyMs());
        lowLimit = new WaitLimit(WaitLimit.Terms.STRICT, clock.steadyMs());
    }

    @Override
    public void onTick(Tick tick) {
        double measuredMs = waitMs.getAsDouble();
        limit.onTick(measuredMs, clock.steadyMs());
        lowLimit.onTick(measuredMs, clock.steadyMs());
    }

    @Override
    public void onViewReplaced() {}

    public Sender senderOf(String stream, @Nullable ProducerNumber number) {
        return new Sender(number, StreamInfo.priorityOf(view.catalog().findStream(stream)));
    }

    /** Why the cluster cannot take a request from this producer, whichever node runs it. */
    public @Nullable MillraceException clusterRefusal(Sender sender) {
        long nowMs = clock.steadyMs();
        if (isProtected(sender, nowMs)) {
            return null;
        }
        if (sender.priority() == Priority.LOW && nowMs < lowYieldsUntilMs) {
            return refuse(sender, "records of higher priority are being refused", lowYieldsUntilMs - nowMs);
        }
        if (view.isOverloaded()) {
            return refuse(sender, "queries are far behind the log", OVERLOADED_RETRY_MS);
        }
        double rate = view.producerLimit() == 0 ? 0 : rates.weighted(sender, nowMs);
        return rate <= view.producerLimit()
                ? null
                : refuse(
                        sender,
                        "queries are behind the log, and this producer is over its share",
                        ProducerRates.fadeMs(rate, (double) view.producerLimit()));
    }

    /** Why this node cannot run a request from this producer itself. */
    public @Nullable MillraceException nodeRefusal(Sender sender) {
        long nowMs = clock.steadyMs();
        if (isFull.getAsBoolean()) {
            return refuse(sender, "this node has no memory for more records", (long) waitMs.getAsDouble());
        }
        double overMs = overLimitMs(sender, nowMs);
        return overMs <= 0 ? null : refuse(sender, "too many records are waiting on this node", (long) overMs);
    }

    /** Counts work, in rows, against its producer's share. */
    public void charge(Sender sender, long work) {
        rates.add(sender, work, clock.steadyMs());
    }

    /** In rows of work a second, weighted by priority. */
    public long heaviestProducerRate() {
        return Math.round(rates.heaviestAt(clock.steadyMs()));
    }

    public long requestsRefused() {
        return requestsRefused;
    }

    /** By how much the wait is over this sender's own limit. */
    private double overLimitMs(Sender sender, long nowMs) {
        if (sender.priority() == Priority.LOW) {
            return lowLimit.excessMs(waitMs.getAsDouble(), nowMs);
        }
        double excessMs = limit.excessMs(waitMs.getAsDouble(), nowMs);
        if (excessMs <= 0 || isProtected(sender, nowMs)) {
            return 0;
        }
        double share = rates.weighted(sender, nowMs) / Math.max(HEAVY_RATE, rates.heaviestAt(nowMs));
        return excessMs - SPREAD_MS * (1 - share) - (sender.priority() == Priority.HIGH ? HIGH_LEEWAY_MS : 0);
    }

    private boolean isProtected(Sender sender, long nowMs) {
        return sender.priority() == Priority.HIGH && rates.of(sender, nowMs) <= PROTECTED_RATE;
    }

    private MillraceException refuse(Sender sender, String why, long retryAfterMs) {
        boolean low = sender.priority() == Priority.LOW;
        if (!low) {
            lowYieldsUntilMs = clock.steadyMs() + LOW_YIELDS_MS;
        }
        requestsRefused++;
        return new MillraceException(
                ErrorCode.OVERLOADED,
                low ? why + ", and this stream has low priority" : why,
                Math.max(LEAST_RETRY_MS, Math.min(MOST_RETRY_MS, retryAfterMs)));
    }
}
