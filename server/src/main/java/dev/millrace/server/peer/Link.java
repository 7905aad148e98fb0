package dev.millrace.server.peer;

import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.NettyLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The way to one peer. It dials when it has something to send. A failed connection takes the waiting frames with it,
 * and later ones wait for the next try, so a peer that has just come back misses nothing sent since.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and that is handled.
final class Link {
    private static final long FIRST_PAUSE_MS = 10;
    private static final long LONGEST_PAUSE_MS = 200;

    interface Dialer {
        /** Calls {@code then} on the loop, with a channel that has been greeted, or with null. */
        void dial(ChannelHandler handler, Consumer<@Nullable Channel> then);
    }

    private final NettyLoop loop;
    private final Dialer dialer;
    private final FrameQueue queue;
    private @Nullable Channel channel;
    private boolean dialling;
    private boolean flushComing;
    private boolean usedLately;
    private long pauseMs;

    Link(NettyLoop loop, Dialer dialer, SendBudget budget) {
        this.loop = loop;
        this.dialer = dialer;
        queue = new FrameQueue(budget);
    }

    /** An urgent frame does not wait for the rest of the turn, which may be long: a tick is passed on before it is acted on. */
    void send(Bytes frame, boolean isUrgent) {
        usedLately = true;
        queue.offer(frame);
        if (channel != null && isUrgent) {
            flush();
        } else if (channel != null) {
            flushSoon();
        } else if (!dialling) {
            dialling = true;
            loop.schedule(pauseMs, () -> dialer.dial(new Events(), this::onDialled));
        }
    }

    /** Closes the link if nothing has been sent since the last call. */
    boolean closeIfIdle() {
        boolean idle = !usedLately && !dialling && queue.isEmpty();
        usedLately = false;
        if (idle && channel != null) {
            channel.close();
        }
        return idle;
    }

    private void onDialled(@Nullable Channel connected) {
        dialling = false;
        if (connected == null) {
            onLost();
            return;
        }
        channel = connected;
        connected.closeFuture().addListener(closed -> onLost());
        loop.schedule(LONGEST_PAUSE_MS, () -> forgetFailuresIfOpen(connected));
        flushSoon();
    }

    /** A peer that accepts and then hangs up, as one of another version does, is not dialled in a tight loop. */
    private void forgetFailuresIfOpen(Channel connected) {
        if (connected.isActive()) {
            pauseMs = 0;
        }
    }

    private void onLost() {
        channel = null;
        queue.clear();
        pauseMs = Math.min(Math.max(FIRST_PAUSE_MS, 2 * pauseMs), LONGEST_PAUSE_MS);
    }

    /** Waits for the end of the loop's turn, so that all of the turn's frames share one system call. */
    private void flushSoon() {
        if (!flushComing) {
            flushComing = true;
            loop.thread().execute(() -> loop.runNow(this::flush));
        }
    }

    private void flush() {
        flushComing = false;
        Channel open = channel;
        if (open != null) {
            while (!queue.isEmpty() && open.isWritable()) {
                open.write(queue.takeChunk(open.alloc()));
            }
            open.flush();
        }
    }

    private final class Events extends ChannelInboundHandlerAdapter {
        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable() && !queue.isEmpty()) {
                flushSoon();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
            if (!(cause instanceof IOException)) {
                loop.fail(cause);
            }
        }
    }
}
