package dev.millrace.cluster.backup;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The newest commands that this voter has applied, which bring a backup's copy of the sequencer's state up to date. */
final class CommandTail {
    private static final int PAGE_BYTES = 1 << 20;
    private static final int ENTRY_BYTES = 96;
    private static final long MOST_BYTES = 16 << 20;

    private record Applied(Bytes command, Head after) {}

    private final MemoryAccount.Share.Holding memory;
    private final long mostBytes;
    private final Deque<Applied> applied = new ArrayDeque<>();
    /** The head before the first that is kept. */
    private Head start;

    CommandTail(MemoryAccount.Share share, Head start) {
        memory = share.newHolding();
        mostBytes = Math.min(MOST_BYTES, share.limitBytes() / 4);
        this.start = start;
    }

    Head end() {
        return applied.isEmpty() ? start : applied.getLast().after();
    }

    void add(Bytes command, Head after) {
        if (after.index() != end().index() + 1 || command.length() > mostBytes) {
            restartAt(after);
            return;
        }
        applied.add(new Applied(Bytes.of(command.toArray()), after));
        memory.resize(memory.bytes() + ENTRY_BYTES + command.length());
        while (memory.bytes() > mostBytes) {
            Applied oldest = applied.remove();
            start = oldest.after();
            memory.resize(memory.bytes() - ENTRY_BYTES - oldest.command().length());
        }
    }

    void restartAt(Head head) {
        applied.clear();
        memory.resize(0);
        start = head;
    }

    /** Null unless it has the next command of the log that has this head. */
    BackupRequest.@Nullable CommandsRead read(Head after, long throughIndex) {
        List<Bytes> commands = new ArrayList<>();
        Head before = start;
        Head reached = after;
        long bytes = 0;
        for (Applied next : applied) {
            if (before.equals(reached) && next.after().index() <= throughIndex && bytes < PAGE_BYTES) {
                commands.add(next.command());
                bytes += next.command().length();
                reached = next.after();
            }
            before = next.after();
        }
        return commands.isEmpty() ? null : new BackupRequest.CommandsRead(commands, reached);
    }
}
