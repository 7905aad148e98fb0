package dev.millrace.cluster.shards;

import java.util.Iterator;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Lets only so many bytes' worth of a kind of work be under way at once, so that hundreds of forks take turns at it, in the order in which
 * they first asked. Small claims have a little room of their own, so that a light fork does not queue behind heavy ones.
 */
final class ByteQuota {
    /** One that has not asked for this long keeps its place, but no room is kept for it. */
    private static final long WAITS_FOR_MS = 500;

    private static final long NO_TICKET = Long.MAX_VALUE;
    private static final long URGENT = Long.MIN_VALUE / 2;
    private static final int SMALL_CLAIMS_IN_LIMIT = 64;
    private static final int SMALL_ROOMS_IN_LIMIT = 4;

    private final LongSupplier limitBytes;
    private final LongSupplier nowMs;
    private final TreeMap<Long, Claim> waiting = new TreeMap<>();
    private long nextTicket;
    private long claimedBytes;
    private long smallBytes;

    ByteQuota(LongSupplier limitBytes, LongSupplier nowMs) {
        this.limitBytes = limitBytes;
        this.nowMs = nowMs;
    }

    Claim newClaim() {
        return new Claim();
    }

    /** The last to get in may pass the limit, so that a large claim is not starved by small ones. */
    private boolean hasRoomAfterThoseBefore(long ticket) {
        long limit = Math.max(1, limitBytes.getAsLong());
        long bytes = claimedBytes;
        for (Iterator<Claim> earlier = waiting.headMap(ticket).values().iterator();
                bytes < limit && earlier.hasNext(); ) {
            Claim claim = earlier.next();
            if (nowMs.getAsLong() - claim.askedAtMs > WAITS_FOR_MS) {
                earlier.remove();
            } else {
                bytes += claim.wantedBytes;
            }
        }
        return bytes < limit;
    }

    /** One shard's turn. */
    final class Claim {
        private long bytes;
        private boolean isSmall;
        private long ticket = NO_TICKET;
        private long wantedBytes;
        private long askedAtMs;

        boolean isHeld() {
            return bytes > 0;
        }

        boolean tryHold(long wanted) {
            return tryHold(wanted, false);
        }

        /** Ask again on every tick until it is granted. An urgent one goes before all that are not. */
        boolean tryHold(long wanted, boolean isUrgent) {
            boolean wasHeld = isHeld();
            release();
            wantedBytes = Math.max(1, wanted);
            long limit = limitBytes.getAsLong();
            isSmall = wantedBytes <= limit / SMALL_CLAIMS_IN_LIMIT && smallBytes < limit / SMALL_ROOMS_IN_LIMIT;
            if (ticket == NO_TICKET) {
                ticket = nextTicket++ + (isUrgent ? URGENT : 0);
            }
            if (!wasHeld && !isSmall && !hasRoomAfterThoseBefore(ticket)) {
                askedAtMs = nowMs.getAsLong();
                waiting.put(ticket, this);
                return false;
            }
            waiting.remove(ticket);
            ticket = NO_TICKET;
            charge(wantedBytes);
            return true;
        }

        void release() {
            charge(-bytes);
        }

        private void charge(long more) {
            bytes += more;
            smallBytes += isSmall ? more : 0;
            claimedBytes += isSmall ? 0 : more;
        }
    }
}
