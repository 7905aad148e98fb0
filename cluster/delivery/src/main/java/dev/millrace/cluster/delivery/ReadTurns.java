package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.ShardId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/**
 * Lets a node have only a few reads of each shard under way, so that thousands of subscribers who read history cannot flood its loop or
 * the replicas'. Of those that wait, the read of the newest results goes first.
 */
final class ReadTurns {
    private static final int UNDER_WAY = 8;

    private record Turn(long place, long ticket, BooleanSupplier isWanted, Runnable read) {}

    private static final class Line {
        final PriorityQueue<Turn> waiting = new PriorityQueue<>(
                Comparator.comparingLong((Turn turn) -> -turn.place()).thenComparingLong(Turn::ticket));
        int underWay;
    }

    private final Map<ShardId, Line> lines = new HashMap<>();
    private long tickets;

    /** The read must call {@link #finish}, on a later turn of the loop. It is left out if nobody wants it by then. */
    void await(ShardId shard, long place, BooleanSupplier isWanted, Runnable read) {
        Line line = lines.computeIfAbsent(shard, any -> new Line());
        if (line.underWay < UNDER_WAY) {
            line.underWay++;
            read.run();
        } else {
            line.waiting.add(new Turn(place, tickets++, isWanted, read));
        }
    }

    void finish(ShardId shard) {
        Line line = Objects.requireNonNull(lines.get(shard));
        Turn next = line.waiting.poll();
        while (next != null && !next.isWanted().getAsBoolean()) {
            next = line.waiting.poll();
        }
        if (next != null) {
            next.read().run();
        } else if (--line.underWay == 0) {
            lines.remove(shard);
        }
    }
}
