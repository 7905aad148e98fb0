package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.runtime.LearningCost;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.engine.Lane;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How much of a long request one tick may apply. A batch waits until its worker has learnt every earlier query of its stream, and nobody
 * can subscribe to a new query before the reply. So new queries come as fast as a share of one worker's time can learn them, if that is soon over. Other
 * requests go at a fixed pace, and so do those of earlier editions.
 *
 * @param learning null unless the leader has said
 */
public record InstalmentPace(long time, boolean isBesideRecords, Decision.@Nullable Learning learning) {
    private static final long GAP_MS = 20;

    /** While every tick has records, the nodes' cores and the collector's pauses are needed for those. */
    private static final long GAP_BESIDE_RECORDS_MS = 80;

    /** A longer request goes on at full pace after so many statements, or its client would give up. */
    private static final int MOST_SLOWED = 50_000;

    /** For the same reason, no cost makes a request take longer. */
    private static final long LONGEST_MS = 30_000;

    /** Beside records, a worker learns for so much of its time. It is less as the cores fill, since compilers and the collector take as much again. */
    private static final int MOST_PERCENT = 25;

    private static final int LEAST_PERCENT = 4;

    /** Each node's loop takes about half of this for a query. */
    private static final long LEAST_NANOS_EACH = 40_000;

    /** Of long statements, the loops take no more. */
    private static final int BYTES_A_MS = 16 << 10;

    /** For so long after a whole second, most windows are on their way. */
    private static final long CLOSING_MS = 150;

    /** The first results of a longer request are late anyway, so hurrying it would only delay the others. */
    private static final long LONGEST_HURRIED_MS = 600;

    /** A request that begins by this point of a second can be over, and subscribed to, before most of its queries' first windows end. */
    private static final long LATEST_BEGINNING_MS = 450;

    boolean isByCost() {
        return learning != null;
    }

    boolean hasGapSince(long appliedAt, int statementsApplied) {
        return time
                >= appliedAt + (isBesideRecords && statementsApplied < MOST_SLOWED ? GAP_BESIDE_RECORDS_MS : GAP_MS);
    }

    /** Whether another instalment of new queries may go, if those so far are {@link #learntBy} then. */
    boolean letsCreate(long learntBy, boolean isFirst) {
        long intoSecondMs = time - Lane.WHOLE_SECONDS.epochStart(time);
        boolean isLull = intoSecondMs >= CLOSING_MS && (!isFirst || intoSecondMs <= LATEST_BEGINNING_MS);
        return learntBy < time && (isLull || !isBesideRecords);
    }

    /** The time after one more of so many instalments. Little is saved up by waiting. */
    long learntBy(long before, int statements, int bytes, int instalments) {
        Decision.Learning said = Objects.requireNonNull(learning);
        int percent = isBesideRecords ? Math.max(LEAST_PERCENT, MOST_PERCENT * said.sparePercent() / 100) : 100;
        long nanosEach = Math.max(LEAST_NANOS_EACH, said.nanosEach() * 100 / percent);
        long ms = (statements * nanosEach + 999_999) / 1_000_000;
        if (isBesideRecords && (statements < LearningCost.FEWEST_CHANGES || ms * instalments > LONGEST_HURRIED_MS)) {
            ms = Math.max(ms, GAP_BESIDE_RECORDS_MS);
        }
        return Math.max(before, time - GAP_MS)
                + Math.max(1 + bytes / BYTES_A_MS, Math.min(ms, LONGEST_MS / instalments));
    }
}
