package dev.millrace.server.peer;

import dev.millrace.records.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;

/**
 * The frames that wait for one peer. They stay in their senders' arrays until the socket has room, so a frame for many
 * peers is held once, and is copied once for each.
 */
final class FrameQueue {
    private static final int CHUNK_BYTES = 256 << 10;

    /** Roughly what the objects around a frame take, which is most of the cost of a tiny one. */
    private static final int OVERHEAD_BYTES = 128;

    private final SendBudget budget;
    private final ArrayDeque<Bytes> frames = new ArrayDeque<>();
    private long waitingBytes;

    /** The part of that in frames that a {@linkplain SendBudget#isSmall small} backlog could hold. */
    private long smallBytes;

    /** How much of the first frame has gone. Its header goes with its first byte. */
    private int taken;

    FrameQueue(SendBudget budget) {
        this.budget = budget;
    }

    boolean isEmpty() {
        return frames.isEmpty();
    }

    /** Drops the frame if too much is waiting. One large frame can be too much, and must not cost the small ones behind it a timeout. */
    void offer(Bytes frame) {
        if (budget.admitsMore(waitingBytes) || SendBudget.isSmall(smallBytes + frame.length())) {
            frames.add(frame);
            count(frame, 1);
        }
    }

    /** The next bytes for the socket: many small frames, or a part of a large one. */
    ByteBuf takeChunk(ByteBufAllocator allocator) {
        int size = (int) Math.min(CHUNK_BYTES, waitingBytes);
        ByteBuf chunk = allocator.directBuffer(size, size);
        while (!frames.isEmpty() && chunk.writableBytes() > Wire.HEADER_BYTES) {
            Bytes frame = frames.element();
            if (taken == 0) {
                Wire.writeHeader(frame, chunk);
            }
            int count = Math.min(chunk.writableBytes(), frame.length() - taken);
            chunk.writeBytes(frame.array(), frame.offset() + taken, count);
            taken += count;
            if (taken == frame.length()) {
                frames.remove();
                taken = 0;
                count(frame, -1);
            }
        }
        return chunk;
    }

    void clear() {
        frames.clear();
        taken = 0;
        smallBytes = 0;
        account(-waitingBytes);
    }

    private void count(Bytes frame, int sign) {
        long bytes = sign * (OVERHEAD_BYTES + (long) frame.length());
        smallBytes += SendBudget.isSmall(frame.length()) ? bytes : 0;
        account(bytes);
    }

    private void account(long bytes) {
        waitingBytes += bytes;
        budget.add(bytes);
    }
}
