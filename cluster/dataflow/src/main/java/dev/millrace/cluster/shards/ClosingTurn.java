package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Topology;

/**
 * When one replica may close an epoch. A spare leaves the cores to the primaries until their windows are out. They begin when the last partial
 * has come, so the spare's delay counts from then too. Otherwise a second that was late would have all three close it at once. Where the
 * primary has stopped answering, the delay counts from when it did. In a {@linkplain Topology#isSpacious spacious} cluster no spare of a founding
 * shard waits, however full its cores are, since the work is the same.
 */
final class ClosingTurn {
    private static final long LONGEST_PUT_OFF_MS = Topology.TURN_MS;

    private final ShardId shard;
    private final Ticks ticks;
    private final PeerHealth health;
    private long coveredEnd;
    private long coveredAt;

    ClosingTurn(ShardId shard, Ticks ticks, PeerHealth health) {
        this.shard = shard;
        this.ticks = ticks;
        this.health = health;
    }

    boolean hasCome(long epochEnd, boolean isCovered) {
        Member self = ticks.self();
        Topology topology = ticks.view().topology();
        long delayMs = self == null ? 0 : topology.closingDelayMs(self.address(), shard);
        long time = ticks.view().time();
        if (delayMs == 0 || shard.isForked()) {
            return delayMs == 0 || time >= epochEnd + delayMs;
        }
        if (topology.isSpacious()) {
            return true;
        }
        if (isCovered && coveredEnd != epochEnd) {
            coveredEnd = epochEnd;
            coveredAt = time;
        }
        String primary = topology.primaryOf(shard);
        long from = health.isPrompt(primary)
                ? Math.min(isCovered ? coveredAt : time, epochEnd + LONGEST_PUT_OFF_MS)
                : Math.min(epochEnd, time - health.expectedDelayMs(primary));
        return time >= from + delayMs;
    }

    /** How long a fork's partials are held back for it. */
    long heldBackMs() {
        Member self = ticks.self();
        return self == null || !shard.isForked() ? 0 : ticks.view().topology().turnDelayMs(self.address(), shard);
    }
}
