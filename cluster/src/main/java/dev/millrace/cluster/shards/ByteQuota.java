package dev.millrace.cluster.shards;

import java.util.function.LongSupplier;

/** Lets only so many bytes' worth of a kind of work be under way at once, so that hundreds of forks take turns at it. */
final class ByteQuota {
    private final LongSupplier limitBytes;
    private long claimedBytes;

    ByteQuota(LongSupplier limitBytes) {
        this.limitBytes = limitBytes;
    }

    Claim newClaim() {
        return new Claim();
    }

    /** One shard's turn. */
    final class Claim {
        private long bytes;

        boolean isHeld() {
            return bytes > 0;
        }

        /** The last to get in may pass the limit, so that a large claim is not starved by small ones. */
        boolean tryHold(long wantedBytes) {
            if (!isHeld() && claimedBytes > 0 && claimedBytes >= limitBytes.getAsLong()) {
                return false;
            }
            claimedBytes -= bytes;
            bytes = Math.max(1, wantedBytes);
            claimedBytes += bytes;
            return true;
        }

        void release() {
            claimedBytes -= bytes;
            bytes = 0;
        }
    }
}
