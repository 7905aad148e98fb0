package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Spells;
import dev.millrace.cluster.view.Stranded.Sender;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.List;

/**
 * How many rows each producer usually sends, which tells a stall's backlog from a burst where no stamp does. A backlog is landing while a
 * producer that is short of its usual count makes up for it. One that dropped its rows does not, and so lengthens no mark.
 */
final class Paces {
    private static final int MOST_PRODUCERS = 4096;
    private static final long PERIOD_MS = 10_000;

    /** A shorter record says nothing of a pace. */
    private static final long LEAST_RECORD_MS = 2_000;

    /** In milliseconds of a producer's usual rows, as gains and shortfalls all are. It is more than the jitter of requests. */
    private static final long LEAST_GAIN_MS = 100;

    /** To make up for anything is to be faster than usual by one part in this many. */
    private static final long PARTS = 10;

    /** The rows that came after {@code from}, through {@code to}. */
    record Count(long from, long to, long rows) {
        Count and(long time, long more) {
            return new Count(from, time, rows + more);
        }
    }

    /**
     * What has come since the stream's rows were delayed.
     *
     * @param stalledFrom of its last stall, since another sets the producer back
     */
    record Landing(long rows, long stalledFrom, long shortByMs, long gainedAt) {
        static final Landing NONE = new Landing(0, 0, 0, 0);
    }

    /** The usual count has the last one or two periods, and the latest has the one that is under way. */
    record Pace(Sender sender, Count usual, Count latest, Landing landing) {}

    /** The least recent first. */
    private final Object2ObjectLinkedOpenHashMap<Sender, Pace> paces = new Object2ObjectLinkedOpenHashMap<>();

    /** For each request that adds rows. Whether they are part of a backlog, and more is to come. */
    boolean makesUp(Sender sender, int rows, long time, Spells spells) {
        Pace before = paces.get(sender);
        boolean isDelayed = time < spells.delayedBefore();
        Pace after;
        if (before != null && isDelayed && before.usual.to - before.usual.from >= LEAST_RECORD_MS) {
            after = new Pace(sender, before.usual, before.latest, land(before, rows, time, spells.stalledFrom()));
        } else if (before == null || isDelayed || before.landing.rows > 0) {
            Count none = new Count(time, time, 0);
            after = new Pace(
                    sender, before == null || isDelayed ? none : movedTo(time, before.usual), none, Landing.NONE);
        } else {
            Count latest = before.latest.and(time, rows);
            after = time - latest.from < PERIOD_MS
                    ? new Pace(sender, before.usual.and(time, rows), latest, Landing.NONE)
                    : new Pace(sender, latest, new Count(time, time, 0), Landing.NONE);
        }
        paces.putAndMoveToLast(sender, after);
        if (paces.size() > MOST_PRODUCERS) {
            paces.removeFirst();
        }
        return before != null
                && before.landing.stalledFrom == after.landing.stalledFrom
                && after.landing.shortByMs < before.landing.shortByMs
                && after.landing.shortByMs > Patience.MOST_MS;
    }

    private static Landing land(Pace pace, int more, long time, long stalledFrom) {
        Landing last = pace.landing;
        Count usual = pace.usual;
        long rows = last.rows + more;
        long shortByMs = time - usual.to - (long) ((double) rows * (usual.to - usual.from) / usual.rows);
        boolean isNews = last.rows == 0
                || last.stalledFrom != stalledFrom
                || last.shortByMs - shortByMs >= Math.max(LEAST_GAIN_MS, (time - last.gainedAt) / PARTS);
        return isNews
                ? new Landing(rows, stalledFrom, shortByMs, time)
                : new Landing(rows, stalledFrom, last.shortByMs, last.gainedAt);
    }

    private static Count movedTo(long time, Count count) {
        return new Count(time - (count.to - count.from), time, count.rows);
    }

    List<Pace> snapshot() {
        return List.copyOf(paces.values());
    }

    void restore(List<Pace> saved) {
        paces.clear();
        saved.forEach(pace -> paces.put(pace.sender, pace));
    }
}
