package dev.millrace.server.postgres.read;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.server.postgres.wire.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** One session's way to the memory that all of a node's sessions may hold between them. Only that session's thread takes any. */
public final class MemoryBudget {
    /** Small leases may go this far past the limit, so that one large sort cannot shut the other sessions out. */
    private static final long SMALL_RESERVE_BYTES = 4 << 20;

    private static final long SMALL_BYTES = 512 << 10;

    private final MemoryAccount.Share memory;
    private final Runnable makeRoom;
    private final AtomicLong heldBytes = new AtomicLong();

    /** {@code makeRoom} is run when memory is short. It may wait a moment for others to give theirs back. */
    public MemoryBudget(MemoryAccount.Share memory, Runnable makeRoom) {
        this.memory = memory;
        this.makeRoom = makeRoom;
    }

    /** Whether this session holds enough to be in others' way. Safe from any thread. */
    public boolean holdsMuch() {
        return heldBytes.get() > SMALL_BYTES;
    }

    public long roomBytes() {
        if (memory.usedBytes() > memory.limitBytes() / 2) {
            makeRoom.run();
        }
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
            long most = limit + (bytes + more <= SMALL_BYTES ? SMALL_RESERVE_BYTES : 0);
            if (memory.usedBytes() + more > most && bytes + more <= most) {
                makeRoom.run();
            }
            memory.take(more);
            if (memory.usedBytes() > most) {
                memory.giveBack(more);
                throw SqlState.OUT_OF_MEMORY.because(
                        "this node's sessions may hold " + limit + " bytes, and no memory is left for " + purpose);
            }
            bytes += more;
            heldBytes.addAndGet(more);
        }

        public void shrink(long less) {
            memory.giveBack(less);
            bytes -= less;
            heldBytes.addAndGet(-less);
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
