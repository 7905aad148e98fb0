package dev.millrace.cluster.results;

import dev.millrace.cluster.view.QueryInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the spans that a store lacks from the other replicas, oldest first, for as long as that takes. */
final class GapFiller implements SpanCopy.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(GapFiller.class);
    private static final long RETRY_MS = 250;

    private final SpanCopy.Context context;
    private boolean awake;
    private Spans reported = Spans.NONE;

    /** In running time. */
    private long reportUntil;

    GapFiller(SpanCopy.Context context) {
        this.context = context;
    }

    /** Call it whenever there may be a new gap. */
    void wake() {
        if (!awake && context.store().firstGap() != null) {
            awake = true;
            context.loop().schedule(SpanCopy.PAUSE_MS, this::fillNextGap);
        }
    }

    /** Says what no replica has, for as long as some query's retention would have kept it. */
    @Nullable
    String problem() {
        if (reported.spans().isEmpty() || isPastReporting()) {
            return null;
        }
        return "Every replica of shard " + context.shard() + " has lost results that end between "
                + reported.spans().get(0).from() + " and " + reported.end() + ". Subscribers must resume after that.";
    }

    @Override
    public void onCopied() {
        fillNextGap();
    }

    @Override
    public void onMissing(Spans.Span part) {
        LOG.error("No replica of {} has the results from {} to {}", context.shard(), part.from(), part.to());
        context.store().giveUpOn(part);
        report(part);
        fillNextGap();
    }

    @Override
    public void onDelay(Runnable tryAgain) {
        context.loop().schedule(RETRY_MS, tryAgain);
    }

    private boolean isPastReporting() {
        return context.view().running().at(context.view().time()) > reportUntil;
    }

    private void report(Spans.Span part) {
        if (isPastReporting()) {
            reported = Spans.NONE;
        }
        for (QueryInfo query : context.view().shardMap().queriesOf(context.shard())) {
            long from = Math.max(part.from(), query.givesAfter());
            long to = Math.min(part.to(), query.endsAt());
            if (from < to) {
                reported = reported.plus(from, to);
                reportUntil = Math.max(reportUntil, context.view().running().at(to) + query.retentionMs());
            }
        }
    }

    private void fillNextGap() {
        Spans.Span gap = context.store().firstGap();
        if (gap == null) {
            awake = false;
        } else if (context.view().time() < gap.to()) {
            onDelay(this::fillNextGap);
        } else {
            new SpanCopy(context, gap, this).step();
        }
    }
}
