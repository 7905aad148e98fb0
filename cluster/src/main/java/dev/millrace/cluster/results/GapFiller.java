package dev.millrace.cluster.results;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the spans that a store lacks from the other replicas, oldest first, for as long as that takes. */
final class GapFiller implements SpanCopy.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(GapFiller.class);
    private static final long RETRY_MS = 250;

    private final SpanCopy.Context context;
    private boolean awake;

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

    @Override
    public void onCopied() {
        fillNextGap();
    }

    @Override
    public void onMissing(Spans.Span part) {
        LOG.error("No replica of {} has the results from {} to {}", context.shard(), part.from(), part.to());
        context.store().giveUpOn(part);
        fillNextGap();
    }

    @Override
    public void onDelay(Runnable tryAgain) {
        context.loop().schedule(RETRY_MS, tryAgain);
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
