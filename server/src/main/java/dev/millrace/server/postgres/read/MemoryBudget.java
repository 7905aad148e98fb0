package dev.millrace.server.postgres.read;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.server.postgres.wire.SqlState;

/** The memory that all of a node's sessions may hold between them. Safe from any thread, though each lease is one thread's. */
public final class MemoryBudget {
    /** Small leases may go this far past the limit, so that one large sort cannot shut the other sessions out. */
    private static final long SMALL_RESERVE_BYTES = 4 << 20;

    private static final long SMALL_BYTES = 512 << 10;

    private final MemoryAccount.Share memory;

    public MemoryBudget(MemoryAccount.Share memory) {
        this.memory = memory;
    }

    public long roomBytes() {
        return Math.max(0, memory.limitBytes() - memory.usedBytes());
    }

    /** The purpose completes "no memory is left for". */
    public Lease lease(String purpose) {
        return new Lease(purpose);
    }

    public final class Lease {
        private final String purpose;
        private long bytes;

        private Lease(String purpose) {
            this.purpose = purpose;
        }

        public void grow(long more) {
            long limit = memory.limitBytes();
            memory.take(more);
            if (memory.usedBytes() > limit + (bytes + more <= SMALL_BYTES ? SMALL_RESERVE_BYTES : 0)) {
                memory.giveBack(more);
                throw SqlState.OUT_OF_MEMORY.because(
                        "this node's sessions may hold " + limit + " bytes, and no memory is left for " + purpose);
            }
            bytes += more;
        }

        public void shrink(long less) {
            memory.giveBack(less);
            bytes -= less;
        }

        public void resize(long wanted) {
            if (wanted > bytes) {
                grow(wanted - bytes);
            } else {
                shrink(bytes - wanted);
            }
        }

        public void release() {
            shrink(bytes);
        }
    }
}
