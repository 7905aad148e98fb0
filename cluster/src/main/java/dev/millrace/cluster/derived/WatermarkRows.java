package dev.millrace.cluster.derived;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.derived.InputWindow;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes the rows by which a stream {@linkplain Derivation#tellsOfWatermark tells of the watermark}. */
final class WatermarkRows {
    private final ClusterView view;
    private final Derivation plan;
    private final int keyCount;
    private final WindowClock clock;
    private long told;

    private WatermarkRows(ClusterView view, Derivation plan, int keyCount, WindowClock clock) {
        this.view = view;
        this.plan = plan;
        this.keyCount = keyCount;
        this.clock = clock;
    }

    /** Null for any other stream. */
    static @Nullable WatermarkRows of(DerivedStream stream, ClusterView view) {
        if (!Derivation.tellsOfWatermark(
                view.catalog().stream(stream.streamId()).name())) {
            return null;
        }
        QueryInfo alarm = stream.input(0, view.catalog());
        WindowClock clock = alarm == null ? null : clockUnder(alarm, view);
        return alarm == null || clock == null
                ? null
                : new WatermarkRows(
                        view,
                        stream.plan(),
                        ((QueryPlan.Alarm) alarm.registration().wholePlan())
                                .rule()
                                .keyCount(),
                        clock);
    }

    /** Null if an alarm on the way has gone, which ends the stream. */
    private static @Nullable WindowClock clockUnder(QueryInfo alarm, ClusterView view) {
        int streamId = alarm.registration().streamId();
        if (view.catalog().isReader(alarm)) {
            List<QueryInfo> inputs = view.derived().inputsOf(alarm, view.catalog());
            return inputs.isEmpty() ? null : clockUnder(inputs.get(0), view);
        }
        return WindowClock.of(
                        streamId,
                        Objects.requireNonNull(
                                view.catalog().stream(streamId).schema().watermark()))
                .on(streamId);
    }

    /** Adds one after all the windows through this end, if the watermark has moved. It is its window's last, so no other node goes on from it in mid-window. */
    void addTo(List<InputWindow> windows, long end) {
        long watermark = clock.endAt(Math.min(end - 1, view.time()), view);
        if (watermark > told) {
            windows.add(InputWindow.ofWatermark(plan, keyCount, end, watermark));
            told = watermark;
        }
    }
}
