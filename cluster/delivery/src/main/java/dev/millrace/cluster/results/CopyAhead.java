package dev.millrace.cluster.results;

import java.util.function.Consumer;

/** A copy of results that this replica could also compute, and so gives up on quickly. */
final class CopyAhead implements SpanCopy.Owner {

    private final Consumer<Boolean> then;

    CopyAhead(Consumer<Boolean> then) {
        this.then = then;
    }

    @Override
    public void onCopied() {
        then.accept(true);
    }

    @Override
    public void onMissing(Spans.Span part) {
        then.accept(false);
    }

    @Override
    public void onDelay(Runnable tryAgain) {
        then.accept(false);
    }
}
