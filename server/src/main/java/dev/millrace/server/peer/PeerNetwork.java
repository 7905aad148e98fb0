package dev.millrace.server.peer;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Network;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.NettyLoop;
import dev.millrace.server.runtime.Pools;
import dev.millrace.server.runtime.Sockets;
import dev.millrace.server.security.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's {@link Network}: a listener on the port after its HTTP port, and a link to each peer in use. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and that is handled.
public final class PeerNetwork implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);

    /** Short, because TCP's own retries spread out to minutes and would outlast a partition by as long. */
    private static final int PATIENCE_MS = 2_500;

    private static final long SWEEP_GAP_MS = 30_000;

    /** More than a sender needs to close an idle link, so that the receiver closes only dead ones. */
    private static final int SILENT_SWEEPS = 4;

    private static final WriteBufferWaterMark SOCKET_FEED = new WriteBufferWaterMark(128 << 10, 512 << 10);

    private final Address self;
    private final NettyLoop loop;
    private final @Nullable Tls tls;
    private final SendBudget budget;
    private final Executor nameLookups;
    private final Channel listener;
    private final Map<String, Link> links = new HashMap<>();
    private final Set<Inbound> inbound = new HashSet<>();
    private BiConsumer<String, Bytes> receiver = (from, frame) -> {};
    private boolean warnedLately;

    /** Binds the port, so it must not be called on the loop. */
    public PeerNetwork(Address self, NettyLoop loop, MemoryAccount memory, @Nullable Tls tls) {
        this.tls = tls;
        this.self = self;
        this.loop = loop;
        budget = new SendBudget(memory.share(MemoryUse.FRAMES));
        nameLookups = Pools.newPool("names", 4, loop::fail);
        listener = Sockets.listen(self.peerSocket(), loop.thread(), this::accept);
    }

    @Override
    public void listen(BiConsumer<String, Bytes> newReceiver) {
        receiver = newReceiver;
        loop.every(SWEEP_GAP_MS, this::sweep);
        Sockets.startAccepting(listener);
    }

    @Override
    public void send(String to, Bytes frame) {
        Invariants.check(loop.thread().inEventLoop(), "frames are sent from the loop");
        Invariants.check(frame.length() <= MAX_FRAME_BYTES, "a frame is within the limit");
        Link link = links.get(to);
        if (link == null) {
            Address peer = Address.parse(to);
            link = new Link(loop, (handler, then) -> dial(peer, handler, then), budget);
            links.put(to, link);
        }
        link.send(frame);
    }

    /** Closes connections that have fallen out of use. */
    void sweep() {
        links.values().removeIf(Link::closeIfIdle);
        List.copyOf(inbound).forEach(Inbound::closeIfSilent);
        warnedLately = false;
    }

    private void accept(Channel channel) {
        channel.pipeline().addLast(new Inbound(channel));
        if (tls != null) {
            tls.acceptPeer(channel);
        }
    }

    private void dial(Address peer, ChannelHandler handler, Consumer<@Nullable Channel> then) {
        Executor lookups = peer.isNumeric() ? loop : nameLookups;
        lookups.execute(() -> {
            InetSocketAddress socket = peer.peerSocket();
            loop.execute(() -> connect(socket, tls == null ? handler : tls.dialling(peer, handler), then));
        });
    }

    private void connect(InetSocketAddress socket, ChannelHandler handler, Consumer<@Nullable Channel> then) {
        ChannelFuture attempt = Sockets.dialer(loop.thread(), PATIENCE_MS)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, SOCKET_FEED)
                .handler(handler)
                .connect(socket);
        attempt.addListener(done -> loop.execute(() -> {
            if (attempt.isSuccess()) {
                attempt.channel().write(Wire.greeting(self));
                then.accept(attempt.channel());
            } else {
                then.accept(null);
            }
        }));
    }

    private final class Inbound extends ChannelInboundHandlerAdapter {
        private final Channel channel;
        private final FrameReader reader =
                new FrameReader((from, frame) -> loop.runNow(() -> receiver.accept(from, frame)));
        private int silentSweeps;

        Inbound(Channel channel) {
            this.channel = channel;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            inbound.add(this);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            inbound.remove(this);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) throws ProtocolException {
            ByteBuf bytes = (ByteBuf) message;
            silentSweeps = 0;
            try {
                reader.read(bytes);
            } finally {
                bytes.release();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException)) {
                loop.fail(cause);
            } else if (cause instanceof ProtocolException && !warnedLately) {
                warnedLately = true;
                LOG.warn("Closed a connection from {}: {}", channel.remoteAddress(), cause.getMessage());
            }
            channel.close();
        }

        void closeIfSilent() {
            if (++silentSweeps > SILENT_SWEEPS) {
                channel.close();
            }
        }
    }
}
