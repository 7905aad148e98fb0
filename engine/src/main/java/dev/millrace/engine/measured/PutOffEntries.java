package dev.millrace.engine.measured;

import dev.millrace.engine.group.PaneGroups;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.engine.window.Room;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import java.util.function.Consumer;

/**
 * Entries of one epoch that none of its windows needs. Most rows come a watermark's delay before their windows close. In a shifted lane they
 * are merged in the next epoch, which no window waits for.
 */
final class PutOffEntries {
    /** The most that merging commonly adds to the state. */
    private static final int STATE_FOR_A_BYTE = 8;

    private final Room room;
    private ByteWriter entries = new ByteWriter(0);

    PutOffEntries(Room room) {
        this.room = room;
    }

    boolean isEmpty() {
        return entries.size() == 0;
    }

    /** Keeps a copy, unless one of its panes ends by the watermark, or merging it later might pass the shard's limit. */
    boolean tryToAdd(PartialEntry entry, long watermark) {
        int before = entries.size();
        if (entry.faults() > 0
                || entry.body().length() == 0
                || !room.isHalfEmptyWith(
                        STATE_FOR_A_BYTE * ((long) before + entry.body().length()))
                || PaneGroups.firstEndIn(entry.body()) <= watermark) {
            return false;
        }
        entry.write(entries);
        room.addState(entries.size() - before);
        return true;
    }

    void drain(Consumer<PartialEntry> action) {
        ByteReader in = new ByteReader(entries.view());
        room.addState(-entries.size());
        entries = new ByteWriter(0);
        while (in.remaining() > 0) {
            action.accept(PartialEntry.read(in));
        }
    }
}
