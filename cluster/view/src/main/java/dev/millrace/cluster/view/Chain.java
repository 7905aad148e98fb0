package dev.millrace.cluster.view;

import dev.millrace.engine.time.rules.Level3;
import dev.millrace.records.wire.Codec;
import java.util.List;

/**
 * A running checksum of the ticks, so that two nodes that agree on it at one tick have had the same log. It is 0 until the tick that
 * begins the third edition. Receipts are left out, since a later release may word a refusal otherwise.
 */
public final class Chain {
    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final Codec<Tick> TICKS = Codec.of(Tick.class);

    private Chain() {}

    /** Voters check it when they replay their logs, so it must never change. */
    public static long next(long previous, Tick tick) {
        if (previous == 0 && tick.changes().stream().noneMatch(Chain::begins)) {
            return 0;
        }
        long own = Integer.toUnsignedLong(TICKS.encode(tick.withoutReceipts()).checksum());
        return (previous * ODD_MULTIPLIER + 2 * own) | 1;
    }

    /** The checksum after each of the ticks. */
    public static long[] along(long previous, List<Tick> ticks) {
        long[] checksums = new long[ticks.size()];
        for (int i = 0; i < checksums.length; i++) {
            checksums[i] = next(i == 0 ? previous : checksums[i - 1], ticks.get(i));
        }
        return checksums;
    }

    private static boolean begins(Change change) {
        return change instanceof Change.EditionBegun begun && begun.edition() == Level3.TICKS_ARE_CHAINED.edition();
    }
}
