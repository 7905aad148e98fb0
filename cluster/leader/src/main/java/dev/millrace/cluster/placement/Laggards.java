package dev.millrace.cluster.placement;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import java.util.HashMap;
import java.util.Map;

/** Tells the forks that cannot keep up from those that a fault has made late. A fault holds up founding shards too, and then passes. */
final class Laggards {
    static final long LATE_MS = 2000;

    /** Time enough to work off what a fault left behind. */
    private static final long LATE_ALONE_MS = 8000;

    /** A longer wait between two reviews was a stall, or another leader's term. */
    private static final long LONGEST_GAP_MS = 1000;

    /** A fault that lasts this long may be the fork's own doing. */
    private static final long LATE_WITH_OTHERS_MS = 60_000;

    /** Work that will be done within this is worth waiting for. */
    private static final long SOON_MS = 120_000;

    /** DROP must end a query's work however busy the machines stay. */
    private static final long LONGEST_STARVED_MS = 600_000;

    /** The time for which this leader has seen a fork late. */
    private static final class Spell {
        long lastedMs;

        /** The part of it in which the founding shards kept up. */
        long aloneMs;

        // The same two, and the laps, count time only as far as forks got the CPU that they wanted in it.
        long fedMs;
        long fedAloneMs;

        long through;

        // Its pace is taken over laps of LATE_ALONE_MS.
        long lapMs;
        long lapFrom;
        long gainedInLastLap;

        Spell(long through) {
            lapFrom = through;
        }

        void extend(long gapMs, long fedPercent, boolean isAlone, long newThrough) {
            lastedMs += gapMs;
            aloneMs += isAlone ? gapMs : 0;
            long fedGapMs = lastedMs > LONGEST_STARVED_MS ? gapMs : gapMs * fedPercent / 100;
            fedMs += fedGapMs;
            fedAloneMs += isAlone ? fedGapMs : 0;
            through = Math.max(through, newThrough);
            lapMs += fedGapMs;
            if (lapMs >= LATE_ALONE_MS) {
                gainedInLastLap = through - lapFrom;
                lapFrom = through;
                lapMs = 0;
            }
        }
    }

    private final ClusterView view;
    private final Evidence evidence;

    private Map<ShardId, Spell> spells = Map.of();
    private long reviewedAt;

    Laggards(ClusterView view, Evidence evidence) {
        this.view = view;
        this.evidence = evidence;
    }

    void review() {
        long gapMs = view.time() - reviewedAt;
        reviewedAt = view.time();
        boolean isAlone =
                view.shards().stream().filter(shard -> !shard.isForked()).noneMatch(this::isLate);
        long fedPercent = evidence.forksFedPercent();
        Map<ShardId, Spell> stillLate = new HashMap<>();
        for (ShardId shard : view.shards()) {
            if (shard.isForked() && isLate(shard)) {
                long through = evidence.standings(shard, view).stream()
                        .mapToLong(progress -> progress.usage().through())
                        .reduce(view.shardMap().floorOf(shard), Math::max);
                Spell spell = spells.getOrDefault(shard, new Spell(through));
                spell.extend(gapMs <= LONGEST_GAP_MS ? gapMs : 0, fedPercent, isAlone, through);
                stillLate.put(shard, spell);
            }
        }
        spells = stillLate;
    }

    boolean includes(ShardId fork) {
        Spell spell = spells.get(fork);
        return spell != null && spell.aloneMs >= LATE_ALONE_MS;
    }

    /** Whether it has had its chance to get through this time, and at its present pace will not do so soon. */
    boolean isFarFrom(ShardId fork, long time) {
        Spell spell = spells.get(fork);
        if (spell == null || (spell.fedAloneMs < LATE_ALONE_MS && spell.fedMs < LATE_WITH_OTHERS_MS)) {
            return false;
        }
        long gainInALap = Math.max(spell.gainedInLastLap, spell.through - spell.lapFrom);
        return time - spell.through > gainInALap * (SOON_MS / LATE_ALONE_MS);
    }

    private boolean isLate(ShardId shard) {
        return evidence.standings(shard, view).stream().allMatch(progress -> progress.lagMs() > LATE_MS);
    }
}
