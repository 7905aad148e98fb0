package dev.millrace.cluster.log;

import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Spells;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.Stamps;
import dev.millrace.records.Watermark;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the producers that are still catching up from a spell in which the cluster held up their rows. Their newer rows wait behind the
 * backlog, so the spell is not over. Such a one is later than it was before (see {@link Setbacks}), or gains ground. One that is merely
 * late does neither, and so cannot keep a spell going.
 */
final class Backlogs {
    /** A producer that is less far behind is taken for a straggler until it gains ground. */
    static final long BACKLOG_MS = 2_000;

    /** More than the jitter of a steady producer's requests. */
    static final long LEAST_GAIN_MS = 100;

    private static final long ROUND_MS = 500;
    private static final long FORGOTTEN_AFTER_MS = 10_000;
    private static final long FOLLOWED_FOR_MS = 15_000;
    static final int MOST_FOLLOWED = 8192;

    /** The last of a spell. It was over by this node's first request after it. */
    record Stall(long from, long overBy) {}

    /**
     * A stream's spell, as one request finds it.
     *
     * @param from when its last hold began
     * @param heldAt the watermark then
     * @param usualMs data may always run behind the clock, so a row is overdue only if it is further behind than this
     */
    record Spell(Spells told, Stall stall, long from, long heldAt, long usualMs) {
        /** Whoever has only rows from after the stall was not delayed by it. Such producers could follow each other for ever. */
        boolean hasDelayed(Stamps stamps, long acceptedAt) {
            return stamps.from(heldAt, acceptedAt).anyMatch(stamp -> stamp + usualMs <= stall.overBy);
        }

        /** By any node. */
        boolean isFollowed(Sender sender, long acceptedAt) {
            return isRecent(told.behindAt(sender.producer()), acceptedAt);
        }

        /** Older rows were late before the spell. But one that is followed may be behind from before the last hold. */
        long firstStampOf(Sender sender, long acceptedAt) {
            return isFollowed(sender, acceptedAt) ? 0 : heldAt;
        }

        long until() {
            return Math.max(told.holds().lastUntil(), told.markedBefore());
        }

        boolean isAnyFollowed(long acceptedAt) {
            return isRecent(told.anyBehindAt(), acceptedAt);
        }

        /** Nobody is named while a further stall lasts. Without the bound, being followed could renew itself for ever. */
        private boolean isRecent(long namedAt, long acceptedAt) {
            return (namedAt <= from ? from : acceptedAt) - namedAt <= FOLLOWED_FOR_MS
                    && acceptedAt - stall.from <= Setbacks.PATIENCE_MS;
        }
    }

    private final ClusterView view;
    private final IntConsumer onBehind;
    private final Setbacks setbacks;
    private final Laggards laggards;
    private final Map<Integer, Stall> stalls = new TreeMap<>();

    /** The least recent first. */
    private final Object2ObjectLinkedOpenHashMap<Sender, Standing> standings = new Object2ObjectLinkedOpenHashMap<>();

    /** @param onBehind is given the stream of each sign that a producer has more to catch up with */
    Backlogs(Ticks ticks, IntConsumer onBehind) {
        this.onBehind = onBehind;
        view = ticks.view();
        setbacks = new Setbacks(ticks, this::onBehind);
        laggards = new Laggards(ticks);
    }

    private void onBehind(Sender sender) {
        onBehind.accept(sender.streamId());
        laggards.name(sender);
    }

    /** For each request that has landed. */
    void onAccepted(Sender sender, Stamps stamps, long acceptedAt, long watermark) {
        while (!standings.isEmpty() && standings.values().iterator().next().heardAt < acceptedAt - FORGOTTEN_AFTER_MS) {
            standings.removeFirst();
        }
        Watermark rule = stamps.rule();
        Spell spell = spellOf(sender.streamId(), rule, acceptedAt, watermark);
        if (spell != null && gainsGround(sender, stamps, acceptedAt, spell)) {
            onBehind(sender);
        } else if (stamps.neededHold(acceptedAt, watermark, BACKLOG_MS)) {
            onBehind.accept(sender.streamId());
        }
        if (!rule.isDerived() && !rule.isReplay(watermark, acceptedAt)) {
            long unheld = rule.followsData()
                    ? Math.max(watermark, view.spells(sender.streamId()).unheldBy(acceptedAt))
                    : rule.behind(acceptedAt);
            setbacks.onAccepted(sender, stamps, acceptedAt, unheld, spell);
        }
    }

    private @Nullable Spell spellOf(int streamId, Watermark rule, long acceptedAt, long watermark) {
        Spells spells = view.spells(streamId);
        Holds holds = spells.holds();
        if (holds.lastUntil() == 0 || acceptedAt >= Math.max(holds.lastUntil(), spells.markedBefore())) {
            stalls.remove(streamId);
            return null;
        }
        Stall stall = stalls.merge(
                streamId,
                new Stall(spells.stalledFrom(), acceptedAt),
                (old, seen) -> old.from == seen.from ? old : seen);
        long from = holds.clockAt(holds.lastUntil() - 1);
        long heldAt = rule.followsData() ? view.watermarks(streamId).at(from) : rule.behind(from);
        return rule.isReplay(heldAt, from)
                ? null
                : new Spell(
                        spells,
                        stall,
                        from,
                        heldAt,
                        Math.min(rule.behind(from) - heldAt, rule.behind(acceptedAt) - watermark));
    }

    private boolean gainsGround(Sender sender, Stamps stamps, long acceptedAt, Spell spell) {
        Standing standing = standings.getAndMoveToLast(sender);
        long firstStamp = standing != null ? standing.firstStamp : spell.firstStampOf(sender, acceptedAt);
        LongSummaryStatistics behindMs = stamps.behindMs(acceptedAt)
                .filter(ms -> ms > spell.usualMs && ms <= stamps.rule().behind(acceptedAt) - firstStamp)
                .summaryStatistics();
        if (behindMs.getCount() > 0 && (standing == null || standing.stalledFrom != spell.stall.from)) {
            if (standing != null
                    || ((spell.hasDelayed(stamps, acceptedAt) || spell.isFollowed(sender, acceptedAt))
                            && standings.size() < MOST_FOLLOWED)) {
                standings.put(sender, new Standing(acceptedAt, behindMs, spell.stall.from, firstStamp));
            }
            return false;
        }
        return standing != null && standing.gains(acceptedAt, behindMs);
    }

    /**
     * How far behind one producer is. It may pass on the rows of several sources, so it gains ground when either a request's mean does,
     * or the oldest row of a round of requests.
     */
    private static final class Standing {
        /** Of the stream's last stall, since another sets the producer back. */
        final long stalledFrom;

        final long firstStamp;
        long heardAt;
        private long leastMeanMs;
        private long leastOldestMs;
        private long roundFrom;
        private long oldestMs;

        Standing(long acceptedAt, LongSummaryStatistics behindMs, long stalledFrom, long firstStamp) {
            this.firstStamp = firstStamp;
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
