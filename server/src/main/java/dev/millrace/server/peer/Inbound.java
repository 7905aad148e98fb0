package dev.millrace.server.peer;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.NettyLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/** A connection from a peer. It begins on the node's loop, and moves to the bulk thread if its greeting says so. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel, and that is handled.
final class Inbound extends ChannelInboundHandlerAdapter {
    /** More than a sender needs to close an idle link, so that the receiver closes only dead ones. */
    private static final int SILENT_SWEEPS = 4;

    /** With this much waiting for the loop, the socket is left unread. */
    private static final int MOST_HANDED_BYTES = 1 << 20;

    /** A connection that was meant for another address is closed after this, so that its sender looks the name up again. */
    private static final long STRAY_LIFE_MS = 500;

    /** Roughly what the objects around a frame take. */
    private static final int OVERHEAD_BYTES = 128;

    /** What all of a node's inbound connections share. The receivers are called on the loop. */
    record Host(
            String address,
            NettyLoop loop,
            NettyLoop bulkLoop,
            MemoryAccount.Share memory,
            IntFunction<BiConsumer<String, Bytes>> receiverByLevel,
            BiConsumer<String, Bytes> strayReceiver,
            BiConsumer<Channel, Throwable> onBadProtocol) {}

    private final Host host;
    private final Channel channel;
    private final FrameReader reader = new FrameReader(this::deliver);
    private final AtomicInteger silentSweeps = new AtomicInteger();
    private final AtomicInteger handedBytes = new AtomicInteger();
    private boolean moved;
    private boolean isEnding;

    Inbound(Host host, Channel channel) {
        this.host = host;
        this.channel = channel;
        moved = host.bulkLoop().thread().equals(host.loop().thread());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws ProtocolException {
        ByteBuf bytes = (ByteBuf) message;
        silentSweeps.lazySet(0);
        try {
            reader.read(bytes);
        } finally {
            bytes.release();
        }
        if (isStray()) {
            endSoon();
        } else if (!moved && reader.isBulk()) {
            moved = true;
            channel.deregister().addListener(done -> host.bulkLoop().thread().register(channel));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            host.loop().fail(cause);
        } else if (cause instanceof ProtocolException) {
            host.onBadProtocol().accept(channel, cause);
        }
        channel.close();
    }

    /** Safe from any thread. */
    void closeIfSilent() {
        if (silentSweeps.incrementAndGet() > SILENT_SWEEPS) {
            channel.close();
        }
    }

    private boolean isStray() {
        String addressee = reader.addressee();
        return addressee != null && !addressee.equals(host.address());
    }

    private void endSoon() {
        if (!isEnding) {
            isEnding = true;
            host.loop().schedule(STRAY_LIFE_MS, () -> {
                host.onBadProtocol()
                        .accept(
                                channel,
                                new ProtocolException("it was meant for " + reader.addressee() + ", and this node is "
                                        + host.address()));
                channel.close();
            });
        }
    }

    private void deliver(String from, Bytes frame) {
        BiConsumer<String, Bytes> receiver =
                isStray() ? host.strayReceiver() : host.receiverByLevel().apply(reader.level());
        if (host.loop().thread().inEventLoop()) {
            host.loop().runNow(() -> receiver.accept(from, frame));
            return;
        }
        int bytes = frame.length() + OVERHEAD_BYTES;
        host.memory().take(bytes);
        if (handedBytes.addAndGet(bytes) > MOST_HANDED_BYTES) {
            paceReading();
        }
        host.loop().execute(() -> {
            host.memory().giveBack(bytes);
            int before = handedBytes.getAndAdd(-bytes);
            if (before > MOST_HANDED_BYTES && before - bytes <= MOST_HANDED_BYTES) {
                host.bulkLoop().execute(this::paceReading);
            }
            receiver.accept(from, frame);
        });
    }

    private void paceReading() {
        channel.config().setAutoRead(handedBytes.get() <= MOST_HANDED_BYTES);
    }
}
