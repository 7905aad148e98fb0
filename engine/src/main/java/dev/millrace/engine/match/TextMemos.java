package dev.millrace.engine.match;

import java.util.ArrayList;
import java.util.List;

/** The room that one thread's {@link TextMemo}s share. Each may want as much as its pool of texts, and there may be thousands. */
public final class TextMemos {
    private static final long LEAST_ROOM_BYTES = 16 << 20;
    /** After so many blocks with no room, all start again, so that those which are in use now get it. */
    private static final int BLOCKS_WHILE_FULL = 1024;

    private final List<TextMemo> grown = new ArrayList<>();
    private long bytes;
    private long roomBytes = LEAST_ROOM_BYTES;
    /** Since one was first refused, or 0. */
    private int blocksWhileFull;

    public void allow(long mostBytes) {
        roomBytes = Math.max(LEAST_ROOM_BYTES, mostBytes);
    }

    public long retainedBytes() {
        return bytes;
    }

    /** Only between blocks. */
    public void release() {
        grown.forEach(TextMemo::release);
        grown.clear();
        bytes = 0;
        blocksWhileFull = 0;
    }

    void beginBlock() {
        if (bytes > roomBytes + LEAST_ROOM_BYTES || (blocksWhileFull > 0 && ++blocksWhileFull > BLOCKS_WHILE_FULL)) {
            release();
        }
    }

    boolean hasRoomFor(long more) {
        boolean hasRoom = bytes + more <= roomBytes;
        blocksWhileFull = Math.max(blocksWhileFull, hasRoom ? 0 : 1);
        return hasRoom;
    }

    void onResized(TextMemo memo, long before, long after) {
        if (before == 0) {
            grown.add(memo);
        }
        bytes += after - before;
    }
}
