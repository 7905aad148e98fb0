package dev.millrace.engine;

import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Timing;
import java.util.List;

/**
 * A class of queries with its own coverage and window state, so that one class cannot hold up another.
 *
 * <p>A lane cuts {@code accepted_at} into <em>epochs</em>. A partial holds records of one epoch, and no window of the
 * lane starts or ends inside one, unless it is on measured time. Stored by position, so new ones go last.
 *
 * <p>The <em>heavy</em> twins are where release 0.1.0 put costly queries. They remain so that its data opens.
 */
public enum Lane {
    ALERTS(1),

    /** Windows whose edges suit no other lane. Each tick is an epoch. */
    SHORT_PANES(1),

    LONG_PANES(200),

    /** Windows whose edges are all whole seconds. Their groups go to the shards once a second, and not five times. */
    WHOLE_SECONDS(1000),

    HEAVY_ALERTS(1),
    HEAVY_SHORT_PANES(1),
    HEAVY_LONG_PANES(200),

    QUARTER_SECONDS(250),
    TENTH_SECONDS(100);

    /** All but the heavy ones. */
    public static final List<Lane> ORDINARY =
            List.of(ALERTS, SHORT_PANES, LONG_PANES, WHOLE_SECONDS, QUARTER_SECONDS, TENTH_SECONDS);

    private static final List<Lane> LONGEST_FIRST = List.of(WHOLE_SECONDS, QUARTER_SECONDS, LONG_PANES, TENTH_SECONDS);

    private final long epochMs;

    Lane(long epochMs) {
        this.epochMs = epochMs;
    }

    /**
     * A watermark on the clock closes windows a fixed time after their ends. One on the data closes them at the tick that moves it,
     * whatever their edges, and they can wait for an epoch's end. Windows over results cannot wait, since each layer would add a wait.
     */
    public static Lane of(QueryPlan plan) {
        if (!(plan.source() instanceof QueryPlan.Windowed)) {
            return ALERTS;
        }
        Watermark rule = Timing.of(plan).watermark();
        if (rule != null && rule.followsData()) {
            return rule.isDerived() ? SHORT_PANES : LONG_PANES;
        }
        long delayMs = rule == null ? 0 : rule.delayMs();
        long grainMs = Cadence.commonGrain(Cadence.of(plan).grainMs(), delayMs);
        boolean needsPast = rule != null || !(plan instanceof QueryPlan.Windowed);
        return LONGEST_FIRST.stream()
                .filter(lane -> grainMs % lane.epochMs == 0 && !(needsPast && lane.opensOnDemand()))
                .findFirst()
                .orElse(SHORT_PANES);
    }

    /**
     * Whether it has shards only from its first query on, so that it costs a cluster without one nothing. They know of no earlier hold
     * or watermark, so alarms and windows on measured time go elsewhere.
     */
    public boolean opensOnDemand() {
        return this == QUARTER_SECONDS || this == TENTH_SECONDS;
    }

    public boolean closesEveryTick() {
        return epochMs == 1;
    }

    public boolean isHeavy() {
        return this == heavyTwin();
    }

    public Lane heavyTwin() {
        return switch (this) {
            case ALERTS, HEAVY_ALERTS -> HEAVY_ALERTS;
            case SHORT_PANES, QUARTER_SECONDS, TENTH_SECONDS, HEAVY_SHORT_PANES -> HEAVY_SHORT_PANES;
            case LONG_PANES, WHOLE_SECONDS, HEAVY_LONG_PANES -> HEAVY_LONG_PANES;
        };
    }

    public boolean hasWindows() {
        return heavyTwin() != HEAVY_ALERTS;
    }

    /** The exclusive end of the epoch that holds this instant. */
    public long epochEnd(long acceptedAt) {
        return epochStart(acceptedAt) + epochMs;
    }

    public long epochStart(long acceptedAt) {
        return acceptedAt - Math.floorMod(acceptedAt, epochMs);
    }
}
