package dev.millrace.simulator.check;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.history.Allowance;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/** No node spends more than its memory account allows, and an idle one has given its inboxes back. */
public final class Accounted {
    private static final long LOOK_GAP_MS = 20;

    /** Pieces that are at work count where they are, even past the share's limit: this many of the largest kind. */
    private static final int PIECES_AT_WORK = 4;

    /** One fork folds whatever room there is, and its blocks of rows do not shrink with the heap. */
    private static final long SCRATCH_BYTES = 512 << 10;

    private final Fleet fleet;

    private final boolean allowsSteps;

    private final LongSupplier largestRequestBytes;

    public Accounted(Fleet fleet, Set<Allowance> allowances) {
        this(fleet, allowances, () -> 0);
    }

    public Accounted(Fleet fleet, Set<Allowance> allowances, LongSupplier largestRequestBytes) {
        this.largestRequestBytes = largestRequestBytes;
        allowsSteps = allowances.contains(Allowance.UNCOUNTED_STEPS);
        this.fleet = fleet;
        fleet.world().every(LOOK_GAP_MS, () -> fleet.hosts().forEach(this::check));
    }

    /** The nodes that still hold partials. Once the producers have stopped, none should for long. */
    public List<String> holdingPartials() {
        return fleet.hosts().stream()
                .filter(host -> host.machine().memory().share(MemoryUse.INBOXES).usedBytes() != 0)
                .map(host -> "the inboxes of " + host)
                .toList();
    }

    private void check(Host host) {
        MemoryAccount memory = host.machine().memory();
        for (MemoryAccount.Share share : memory.shares()) {
            if (host.machine().isUp() && share.usedBytes() - share.limitBytes() > slackBytes(share, memory)) {
                throw new Violation(
                        "Accounted",
                        host + " has " + share.usedBytes() + " bytes of " + share.use() + ", whose limit is "
                                + share.limitBytes());
            }
        }
    }

    private long slackBytes(MemoryAccount.Share share, MemoryAccount memory) {
        long pieceBytes = memory.indivisiblePieceBytes();
        return switch (share.use()) {
            case FOLDS -> PIECES_AT_WORK * pieceBytes + (allowsSteps ? SCRATCH_BYTES : 0);
            // One shard may take an eighth of the windows' room in a step.
            case WINDOWS -> PIECES_AT_WORK * pieceBytes + (allowsSteps ? share.limitBytes() / 8 : 0);
            case INBOXES, RESULTS, SUBSCRIBERS -> PIECES_AT_WORK * pieceBytes;
            // Each read sets aside room for the largest page, which is more than a small heap.
            case LOG_READS -> Long.MAX_VALUE;
            // A request counts twice while it is parsed.
            case INGEST -> Math.max(pieceBytes, 2 * largestRequestBytes.getAsLong());
            // An empty share takes one piece of any size.
            default -> pieceBytes;
        };
    }
}
