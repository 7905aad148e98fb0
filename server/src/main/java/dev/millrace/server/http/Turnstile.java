package dev.millrace.server.http;

import dev.millrace.server.runtime.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The first handler of a connection that needs a token. Until it has shown one, its bytes are taken a few kB at a time, in turns
 * with all other strangers. So whatever they send, handshakes included, the thread soon gets back to those who have tokens.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
final class Turnstile extends ChannelDuplexHandler {
    /** Once a client has closed its side, Netty reads all that the kernel holds. */
    private static final int MOST_WAITING_BYTES = 256 << 10;

    private final BooleanSupplier isStranger;
    private final ArrayDeque<Object> waiting = new ArrayDeque<>(2);
    private int waitingBytes;
    private boolean passing;
    private ThreadTurns.@Nullable Taker turn;

    Turnstile(BooleanSupplier isStranger) {
        this.isStranger = isStranger;
    }

    /** Whether any wait for a turn on its thread. */
    static boolean holdsBytesOf(Channel channel) {
        Turnstile turnstile = channel.pipeline().get(Turnstile.class);
        return turnstile != null && !turnstile.waiting.isEmpty();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        turn = new ThreadTurns.Taker(() -> pass(context));
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        waiting.forEach(ReferenceCountUtil::release);
        waiting.clear();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (passing || (waiting.isEmpty() && !isStranger.getAsBoolean())) {
            context.fireChannelRead(message);
            return;
        }
        waitingBytes += ((ByteBuf) message).readableBytes();
        waiting.add(message);
        Sockets.setReading(context.channel(), false);
        if (waitingBytes > MOST_WAITING_BYTES) {
            context.close();
        } else if (waiting.size() == 1) {
            awaitTurn(context);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (waiting.isEmpty()) {
            context.fireChannelReadComplete();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent && !waiting.isEmpty()) {
            waiting.add(event);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    /** A decoder that lacks bytes asks for more, though the client may have closed its side while these waited. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (Sockets.mayRead(context.channel())) {
            context.read();
        }
    }

    private void awaitTurn(ChannelHandlerContext context) {
        ThreadTurns.forReading(context.channel().eventLoop()).await(Objects.requireNonNull(turn));
    }

    private void pass(ChannelHandlerContext context) {
        if (!context.channel().isActive()) {
            return;
        }
        Object next = waiting.remove();
        if (!waiting.isEmpty()) {
            awaitTurn(context);
        }
        if (!(next instanceof ByteBuf bytes)) {
            context.fireUserEventTriggered(next);
            return;
        }
        waitingBytes -= bytes.readableBytes();
        Sockets.setReading(context.channel(), waiting.isEmpty());
        // A handler that has put others in front of itself sends the bytes through here again.
        passing = true;
        context.fireChannelRead(bytes);
        passing = false;
        context.fireChannelReadComplete();
    }
}
