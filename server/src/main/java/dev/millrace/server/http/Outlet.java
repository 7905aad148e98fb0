package dev.millrace.server.http;

import dev.millrace.server.runtime.ReplyBudget;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.function.LongSupplier;

/** A connection's way out. One batch of bytes is on its way at a time, and is in the account while the socket will not take it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and that is handled.
final class Outlet {
    private final Channel channel;
    private final ReplyBudget budget;
    private final ReplyBudget.Reader reader;
    private final ReplyBudget.Part held;
    private final LongSupplier heldByReplies;
    private long unsentBytes;

    Outlet(Channel channel, ReplyBudget budget, LongSupplier heldByReplies) {
        this.channel = channel;
        this.budget = budget;
        this.heldByReplies = heldByReplies;
        reader = budget.newReader(channel::close);
        held = reader.newPart();
        channel.closeFuture().addListener(closed -> reader.close());
    }

    Channel channel() {
        return channel;
    }

    ReplyBudget.Reader reader() {
        return reader;
    }

    boolean isBlocked() {
        return unsentBytes > 0;
    }

    /** About how much to put in a batch. */
    int batchBytes() {
        return budget.isShort() ? LineStream.CHUNK_BYTES / 8 : LineStream.CHUNK_BYTES;
    }

    /** Sends the batch that ends with this write. True if the socket took it. If not, {@code onceTaken} runs when it has. */
    boolean flush(ChannelFuture last, long bytes, Runnable onceTaken) {
        channel.flush();
        if (last.isSuccess()) {
            reader.onTaken(bytes);
            return true;
        }
        unsentBytes = Math.max(1, bytes);
        reader.awaitClient();
        account();
        last.addListener(write -> {
            if (write.isSuccess()) {
                unsentBytes = 0;
                reader.onTaken(bytes);
                onceTaken.run();
            }
        });
        return false;
    }

    /** Call it when what the replies hold may have changed. */
    void account() {
        held.resize(unsentBytes + heldByReplies.getAsLong());
    }
}
