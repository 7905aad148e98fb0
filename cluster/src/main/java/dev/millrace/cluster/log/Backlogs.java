package dev.millrace.cluster.log;

import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Spells;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.Stamps;
import dev.millrace.records.Watermark;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the producers that are still catching up from a spell in which the cluster held up their rows. Their newer rows wait behind the
 * backlog, so the spell is not over. One that is merely late gains no ground, and so cannot keep a spell going.
 */
final class Backlogs {
    /** A producer that is less far behind is taken for a straggler until it gains ground. */
    private static final long BACKLOG_MS = 2_000;

    /** More than the jitter of a steady producer's requests. */
    private static final long LEAST_GAIN_MS = 100;

    private static final long ROUND_MS = 500;
    private static final long FORGOTTEN_AFTER_MS = 10_000;
    private static final int MOST_FOLLOWED = 8192;

    /** The last of a spell. It was over by this node's first request after it. */
    private record Stall(long from, long overBy) {}

    private final Ticks ticks;
    private final ClusterView view;
    private final Map<Integer, Stall> stalls = new TreeMap<>();

    /** The least recent first. */
    private final Object2ObjectLinkedOpenHashMap<Sender, Standing> standings = new Object2ObjectLinkedOpenHashMap<>();

    Backlogs(Ticks ticks) {
        this.ticks = ticks;
        view = ticks.view();
    }

    /** For each request that has landed. Whether it shows that its producer has more to catch up with. */
    boolean isCatchingUp(Sender sender, Stamps stamps, long acceptedAt, long watermark) {
        while (!standings.isEmpty() && standings.values().iterator().next().heardAt < acceptedAt - FORGOTTEN_AFTER_MS) {
            standings.removeFirst();
        }
        return gainsGround(sender, stamps, acceptedAt, watermark)
                || stamps.neededHold(acceptedAt, watermark, BACKLOG_MS);
    }

    private boolean gainsGround(Sender sender, Stamps stamps, long acceptedAt, long watermark) {
        Spells spells = view.spells(sender.streamId());
        Holds holds = spells.holds();
        if (holds.lastUntil() == 0 || acceptedAt >= Math.max(holds.lastUntil(), spells.markedBefore())) {
            stalls.remove(sender.streamId());
            return false;
        }
        Stall stall = stalls.merge(
                sender.streamId(),
                new Stall(spells.stalledFrom(), acceptedAt),
                (old, seen) -> old.from == seen.from ? old : seen);
        long from = holds.clockAt(holds.lastUntil() - 1);
        Watermark rule = stamps.rule();
        long heldAt = rule.followsData() ? view.watermarks(sender.streamId()).at(from) : rule.behind(from);
        if (rule.isReplay(heldAt, from)) {
            return false;
        }
        // Data may always run behind the clock. A row is overdue if it is further behind than the stream was then, or
        // is now.
        long usualMs = Math.min(rule.behind(from) - heldAt, rule.behind(acceptedAt) - watermark);
        LongSummaryStatistics behindMs = stamps.behindMs(acceptedAt)
                .filter(ms -> ms > usualMs && ms <= rule.behind(acceptedAt) - heldAt)
                .summaryStatistics();
        Standing standing = standings.getAndMoveToLast(sender);
        if (behindMs.getCount() > 0 && (standing == null || standing.stalledFrom != spells.stalledFrom())) {
            // Whoever has only rows from after the stall was not delayed by it. Such producers could follow each other
            // for ever.
            long measuredAt = rule.behind(acceptedAt) - behindMs.getMax() + usualMs;
            if (standing != null
                    || ((measuredAt <= stall.overBy || hasJustMovedHere(sender)) && standings.size() < MOST_FOLLOWED)) {
                standings.put(sender, new Standing(acceptedAt, behindMs, spells.stalledFrom()));
            }
            return false;
        }
        return standing != null && standing.gains(acceptedAt, behindMs);
    }

    /** Its last node may have been following it. */
    private boolean hasJustMovedHere(Sender sender) {
        Member self = ticks.self();
        return self != null
                && !view.sendersOf(self).contains(sender)
                && view.members().stream()
                        .anyMatch(other -> view.sendersOf(other).contains(sender));
    }

    /**
     * How far behind one producer is. It may pass on the rows of several sources, so it gains ground when either a request's mean does,
     * or the oldest row of a round of requests.
     */
    private static final class Standing {
        /** Of the stream's last stall, since another sets the producer back. */
        final long stalledFrom;

        long heardAt;
        private long leastMeanMs;
        private long leastOldestMs;
        private long roundFrom;
        private long oldestMs;

        Standing(long acceptedAt, LongSummaryStatistics behindMs, long stalledFrom) {
            this.stalledFrom = stalledFrom;
            heardAt = roundFrom = acceptedAt;
            leastMeanMs = (long) behindMs.getAverage();
            leastOldestMs = Long.MAX_VALUE;
            oldestMs = behindMs.getMax();
        }

        boolean gains(long acceptedAt, LongSummaryStatistics behindMs) {
            heardAt = acceptedAt;
            if (behindMs.getCount() == 0) {
                return false;
            }
            boolean gains = behindMs.getAverage() <= leastMeanMs - LEAST_GAIN_MS;
            leastMeanMs = gains ? (long) behindMs.getAverage() : leastMeanMs;
            if (acceptedAt - roundFrom >= ROUND_MS) {
                if (oldestMs <= leastOldestMs - LEAST_GAIN_MS) {
                    gains |= leastOldestMs != Long.MAX_VALUE;
                    leastOldestMs = oldestMs;
                }
                roundFrom = acceptedAt;
                oldestMs = 0;
            }
            oldestMs = Math.max(oldestMs, behindMs.getMax());
            return gains;
        }
    }
}
