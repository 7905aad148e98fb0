package dev.millrace.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.millrace.cluster.NodeApi;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The HTTP listener. It binds first and serves later, so that a port in use is found before the node touches its data. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
public final class HttpServer {
    /** Fewer connections than this fit under any limit on open files, so most nodes never load the classes that ask. */
    private static final int FEW_CONNECTIONS = 256;

    private static final int CONTENT_PIECE_BYTES = 1 << 20;

    private final BrowserGuard guard;
    private final HttpLimits limits;
    private final BodyBudget budget;
    private final Channel listener;
    private final AtomicInteger connections = new AtomicInteger();
    private volatile @Nullable NodeApi node;

    public HttpServer(Address address, EventLoopGroup loops, HttpLimits limits) {
        InetSocketAddress socket = address.httpSocket();
        this.limits = limits;
        guard = new BrowserGuard(address.host(), socket.getAddress().isLoopbackAddress());
        budget = new BodyBudget(limits.bodyBytes());
        listener = Sockets.listen(socket, loops, this::accept);
    }

    public void serve(NodeApi api) {
        node = api;
        Sockets.startAccepting(listener);
    }

    private void accept(Channel channel) {
        channel.closeFuture().addListener(closed -> connections.decrementAndGet());
        int count = connections.incrementAndGet();
        if (count > FEW_CONNECTIONS && count > OpenFiles.FOR_CLIENTS) {
            channel.close();
            return;
        }
        HttpDecoderConfig decoding = new HttpDecoderConfig()
                .setMaxInitialLineLength(HttpLimits.REQUEST_LINE_BYTES)
                .setMaxHeaderSize(HttpLimits.HEADER_BYTES)
                .setMaxChunkSize(CONTENT_PIECE_BYTES);
        Endpoints endpoints = new Endpoints(Objects.requireNonNull(node), channel.eventLoop());
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.pipeline()
                .addLast(
                        new HttpRequestDecoder(decoding),
                        new HttpResponseEncoder(),
                        new HttpConnection(channel, endpoints, guard, budget, limits));
    }

    /** Clients get half of the process's open files. A node that could not open a data file would have to stop. */
    private static final class OpenFiles {
        static final long FOR_CLIENTS =
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                        ? unix.getMaxFileDescriptorCount() / 2
                        : Integer.MAX_VALUE;
    }
}
