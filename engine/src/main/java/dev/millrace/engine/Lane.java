package dev.millrace.engine;

import dev.millrace.records.Watermark;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Timing;
import java.util.List;
import java.util.stream.Stream;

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
    TENTH_SECONDS(100),

    /** This and the rest are <em>shifted</em>: their windows close so many milliseconds past the whole seconds. An epoch ends there, and
     * one at each whole second too, as holds and notices do. */
    SECONDS_AT_50(1000, 50),
    SECONDS_AT_100(1000, 100),
    SECONDS_AT_150(1000, 150),
    SECONDS_AT_200(1000, 200),
    SECONDS_AT_250(1000, 250),
    SECONDS_AT_300(1000, 300),
    SECONDS_AT_350(1000, 350),
    SECONDS_AT_400(1000, 400),
    SECONDS_AT_450(1000, 450),
    SECONDS_AT_500(1000, 500),
    SECONDS_AT_550(1000, 550),
    SECONDS_AT_600(1000, 600),
    SECONDS_AT_650(1000, 650),
    SECONDS_AT_700(1000, 700),
    SECONDS_AT_750(1000, 750),
    SECONDS_AT_800(1000, 800),
    SECONDS_AT_850(1000, 850),
    SECONDS_AT_900(1000, 900),
    SECONDS_AT_950(1000, 950);

    /** All but the heavy ones. */
    public static final List<Lane> ORDINARY =
            Stream.of(values()).filter(lane -> !lane.isHeavy()).toList();

    /** Those whose windows close once a second, by how far they are shifted. */
    public static final List<Lane> OF_SECONDS =
            ORDINARY.stream().filter(Lane::hasSeconds).toList();

    /** About the period of ticks, by which any result may wait. */
    private static final long SHIFT_STEP_MS = 50;

    private static final List<Lane> LONGEST_FIRST = List.of(WHOLE_SECONDS, QUARTER_SECONDS, LONG_PANES, TENTH_SECONDS);

    private final long epochMs;
    private final long shiftMs;

    Lane(long epochMs) {
        this(epochMs, 0);
    }

    Lane(long epochMs, long shiftMs) {
        this.epochMs = epochMs;
        this.shiftMs = shiftMs;
    }

    /**
     * As {@link #of}, from the tenth edition on. Plain windows of whole seconds are then in a lane of seconds whatever their watermark's
     * delay is.
     */
    public static Lane cheapestFor(QueryPlan plan) {
        if (plan instanceof QueryPlan.Windowed && Cadence.of(plan).grainMs() % WHOLE_SECONDS.epochMs == 0) {
            Watermark rule = Timing.of(plan).watermark();
            if (rule != null && !rule.followsData()) {
                return ofSecondsBehind(rule.delayMs());
            }
        }
        return of(plan);
    }

    /** The lane of seconds that closes soonest after a clock that is so far behind has come to a whole second. */
    public static Lane ofSecondsBehind(long delayMs) {
        return OF_SECONDS.get(Math.floorMod((delayMs + SHIFT_STEP_MS - 1) / SHIFT_STEP_MS, OF_SECONDS.size()));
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

    /** Whether it has shards only from its first query on, so that it costs a cluster without one nothing. */
    public boolean opensOnDemand() {
        return this == QUARTER_SECONDS || this == TENTH_SECONDS || isShifted();
    }

    /** Whether its windows close once a second. */
    public boolean hasSeconds() {
        return epochMs == WHOLE_SECONDS.epochMs;
    }

    public boolean isShifted() {
        return shiftMs != 0;
    }

    /** No epoch is longer. */
    public long epochMs() {
        return epochMs;
    }

    /** No window closes after this edge and before the answer, unless its watermark follows the data or it is a dropped query's twin's. */
    public long nextPlaceAfter(long edge) {
        return Math.min(epochEnd(edge), hasSeconds() ? closingAfter(edge) - SHIFT_STEP_MS + 1 : Long.MAX_VALUE);
    }

    /** The first edge after this instant that windows wait for, unless they are held. */
    public long closingAfter(long time) {
        return time - Math.floorMod(time - shiftMs, epochMs) + epochMs;
    }

    public boolean closesAt(long time) {
        return closingAfter(time - 1) == time;
    }

    public boolean closesEveryTick() {
        return epochMs == 1;
    }

    public boolean isHeavy() {
        return this == HEAVY_ALERTS || this == HEAVY_SHORT_PANES || this == HEAVY_LONG_PANES;
    }

    public Lane heavyTwin() {
        return switch (this) {
            case ALERTS, HEAVY_ALERTS -> HEAVY_ALERTS;
            case SHORT_PANES, QUARTER_SECONDS, TENTH_SECONDS, HEAVY_SHORT_PANES -> HEAVY_SHORT_PANES;
            default -> HEAVY_LONG_PANES;
        };
    }

    public boolean hasWindows() {
        return this != ALERTS && this != HEAVY_ALERTS;
    }

    /** The exclusive end of the epoch that holds this instant. */
    public long epochEnd(long acceptedAt) {
        long into = Math.floorMod(acceptedAt, epochMs);
        return acceptedAt - into + (into < shiftMs ? shiftMs : epochMs);
    }

    public long epochStart(long acceptedAt) {
        long into = Math.floorMod(acceptedAt, epochMs);
        return acceptedAt - into + (into < shiftMs ? 0 : shiftMs);
    }
}
