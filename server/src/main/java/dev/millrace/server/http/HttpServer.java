package dev.millrace.server.http;

import dev.millrace.cluster.access.Gate;
import dev.millrace.server.postgres.PostgresServer;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.Sockets;
import dev.millrace.server.security.Tls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The HTTP listener. It binds first and serves later, so that a port in use is found before the node touches its data. */
public final class HttpServer {
    private static final int CONTENT_PIECE_BYTES = 1 << 20;

    private final BrowserGuard guard;
    private final HttpLimits limits;
    private final @Nullable Tls tls;
    private final Channel listener;
    private volatile @Nullable Site site;
    private @Nullable PostgresServer postgres;

    /** With TLS, the gate that is served must be one that needs tokens. */
    public HttpServer(Address address, EventLoopGroup loops, HttpLimits limits, @Nullable Tls tls) {
        this.tls = tls;
        InetSocketAddress socket = address.httpSocket();
        this.limits = limits;
        guard = new BrowserGuard(address.host(), socket.getAddress().isLoopbackAddress(), tls != null);
        listener = Sockets.listen(socket, loops, channel -> accept(channel, Objects.requireNonNull(site)));
    }

    public void serve(Gate gate) {
        Connections connections = new Connections(tls != null, limits.connections());
        site = new Site(
                gate,
                guard,
                limits,
                new BodyBudget(limits.memory()),
                connections,
                new ReplyCounts(),
                tls == null ? null : tls.expiresAt(),
                () -> postgres(Objects.requireNonNull(site)));
        Sockets.startAccepting(listener);
    }

    private void accept(Channel channel, Site served) {
        if (!served.connections().accept(channel)) {
            return;
        }
        HttpDecoderConfig decoding = new HttpDecoderConfig()
                .setMaxInitialLineLength(HttpLimits.REQUEST_LINE_BYTES)
                .setMaxHeaderSize(HttpLimits.HEADER_BYTES)
                .setMaxChunkSize(CONTENT_PIECE_BYTES);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.pipeline()
                .addLast(
                        new HttpRequestDecoder(decoding),
                        new HttpResponseEncoder(),
                        new HttpConnection(channel, served));
        if (tls != null) {
            channel.pipeline().addFirst(new TlsOnly(tls));
        }
        channel.pipeline().addFirst(new ProtocolSwitch(() -> postgres(served).accept(channel)));
    }

    /** Made on first use, so that a node with no such client loads none of it. */
    private synchronized PostgresServer postgres(Site served) {
        if (postgres == null) {
            postgres = new PostgresServer(served.gate(), tls, limits.memory(), served.connections()::identify);
        }
        return postgres;
    }
}
