package dev.millrace.cluster.control;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.watermarks.SourceWait;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.Watermark;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The two ways in which a stream's watermark waits while its rows go on coming: in a hold, and for a source that is behind the data. */
final class WatermarkWaits {
    /** A healthy source states its progress more often than this. */
    private static final long BETWEEN_STATEMENTS_MS = 1000;

    private final ClusterView view;
    private final IntFunction<@Nullable SourceWait> sourceWaits;

    WatermarkWaits(ClusterView view, IntFunction<@Nullable SourceWait> sourceWaits) {
        this.view = view;
        this.sourceWaits = sourceWaits;
    }

    /** Whether the query's windows stay open while its stream's watermark waits. */
    static boolean holdUp(QueryInfo query) {
        return !(query.clock() instanceof WindowClock.Behind);
    }

    /** Until the ninth edition, only a hold can be cut, and no rows can be refused. */
    boolean boundEveryWait() {
        return view.follows(Level9.EVERY_WAIT_OF_A_WATERMARK_IS_BOUNDED);
    }

    /** The start of the stream's hold, or the view's time if it is in none. */
    long heldFrom(int streamId) {
        return view.spells(streamId).holds().clockAt(view.time());
    }

    boolean isHeld(int streamId) {
        return heldFrom(streamId) < view.time();
    }

    boolean hasHoldToCut(int streamId) {
        return isHeld(streamId) && !view.spells(streamId).isHoldCut();
    }

    boolean awaitsSource(int streamId) {
        SourceWait wait = sourceWaitOf(streamId);
        return wait != null && wait.lagMs() > 2 * BETWEEN_STATEMENTS_MS;
    }

    /** Every row since this time has added to the open windows. It is the view's time if the watermark does not wait. */
    long stillSince(int streamId) {
        SourceWait wait = sourceWaitOf(streamId);
        return Math.min(heldFrom(streamId), wait == null ? view.time() : wait.movedAt());
    }

    boolean standsStill(int streamId) {
        return isHeld(streamId) || view.time() - stillSince(streamId) > BETWEEN_STATEMENTS_MS;
    }

    /**
     * The windows that it then closes are marked. Sources are given up together with a hold, whose end would otherwise free nothing. One that is
     * nearer to the data than to the watermark is still awaited.
     */
    void cut(int streamId, Consumer<Decision> decide) {
        if (hasHoldToCut(streamId)) {
            decide.accept(new Decision.CutHold(streamId));
        }
        SourceWait wait = sourceWaitOf(streamId);
        if (wait != null) {
            // One that was given up is awaited again once it speaks, though the watermark has passed it.
            Watermark rule = Objects.requireNonNull(
                    view.catalog().stream(streamId).schema().watermark());
            long reached = Math.max(wait.through(), view.watermarks(streamId).at(view.time()) + rule.delayMs());
            decide.accept(new Decision.GiveUpSources(streamId, reached + wait.lagMs() / 2));
        }
    }

    private @Nullable SourceWait sourceWaitOf(int streamId) {
        return boundEveryWait() ? sourceWaits.apply(streamId) : null;
    }
}
