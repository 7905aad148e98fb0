package dev.millrace.server.http;

import dev.millrace.cluster.access.Gate;
import dev.millrace.cluster.admission.Callers;
import dev.millrace.server.postgres.PostgresServer;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.ReplyBudget;
import dev.millrace.server.runtime.Sockets;
import dev.millrace.server.security.Tls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The HTTP listener. It binds first and serves later, so that a port in use is found before the node touches its data. */
public final class HttpServer {

    private static final long DISMISSAL_GAP_MS = 5;
    private static final long ALL_DISMISSED_MS = 3000;

    private final BrowserGuard guard;
    private final ProducerThread producers;
    private final HttpLimits limits;
    private final @Nullable Tls tls;
    private final Channel listener;
    private volatile @Nullable Site site;
    private @Nullable PostgresServer postgres;

    /** With TLS, the gate that is served must be one that needs tokens. */
    public HttpServer(
            Address address, EventLoopGroup loops, ProducerThread producers, HttpLimits limits, @Nullable Tls tls) {
        this.tls = tls;
        this.producers = producers;
        InetSocketAddress socket = address.httpSocket();
        this.limits = limits;
        guard = new BrowserGuard(address.host(), socket.getAddress().isLoopbackAddress(), tls != null);
        listener = Sockets.listen(socket, loops, channel -> accept(channel, Objects.requireNonNull(site)));
    }

    public void serve(Gate gate, Callers callers) {
        Connections connections = new Connections(tls != null, limits.connections());
        site = new Site(
                gate,
                guard,
                limits,
                new BodyBudget(limits.memory()),
                new ReplyBudget(limits.memory()),
                connections,
                new ReplyCounts(),
                callers,
                tls == null ? null : tls.expiresAt(),
                () -> postgres(Objects.requireNonNull(site)));
        gate.onRevocation(() -> listener.eventLoop().execute(() -> endRevoked(connections)));
        Sockets.startAccepting(listener);
    }

    /** Takes no more subscriptions, and cuts off those that it has in turn. Other requests go on. */
    public void sendSubscribersAway() {
        List<Channel> subscribers = Objects.requireNonNull(site).connections().refuseSubscribers();
        dismissInTurn(subscribers, channel -> channel.pipeline().fireUserEventTriggered(Connections.UNSUBSCRIBE));
    }

    /**
     * Takes no more requests, and returns once every client has gone. Records that are under way get so long to be answered. Subscribers are then cut off in turn, since all at
     * once would swamp the nodes that they move to.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The process is about to end, and that closes them in any case.
    public void sendClientsAway(long lastRepliesMs) {
        Connections connections = Objects.requireNonNull(site).connections();
        listener.close();
        // Until a connection has heard, it may begin a request that the count does not have yet.
        connections
                .tellAll(Connections.STOP)
                .completeOnTimeout(null, lastRepliesMs, TimeUnit.MILLISECONDS)
                .join();
        for (long waitedMs = 0;
                waitedMs < lastRepliesMs
                        && Objects.requireNonNull(site).callers().served() > 0;
                waitedMs += DISMISSAL_GAP_MS) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(DISMISSAL_GAP_MS));
        }
        dismissInTurn(connections.all(), Channel::close);
    }

    private static void dismissInTurn(List<Channel> channels, Consumer<Channel> dismiss) {
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(ALL_DISMISSED_MS);
        int left = channels.size();
        for (Channel channel : channels) {
            long shareNanos = (endNanos - System.nanoTime()) / left--;
            if (channel.isOpen()) {
                dismiss.accept(channel);
                LockSupport.parkNanos(Math.min(shareNanos, TimeUnit.MILLISECONDS.toNanos(DISMISSAL_GAP_MS)));
            }
        }
    }

    private void accept(Channel channel, Site served) {
        if (!served.connections().accept(channel)) {
            served.gate().noteShutOut();
            return;
        }
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        HttpConnection connection = new HttpConnection(channel, served, producers);
        ChannelPipeline pipeline = channel.pipeline();
        pipeline.addLast(new ProtocolSwitch(() -> postgres(served).accept(channel)));
        if (tls != null) {
            BooleanSupplier isStranger = () -> served.connections().isStranger(channel);
            Sockets.limitReadsWhile(isStranger, HttpLimits.STRANGERS_READ_BYTES, channel);
            pipeline.addFirst(Tls.BEFORE, new Turnstile(isStranger)).addLast(new TlsOnly(tls));
        }
        pipeline.addLast(connection.decoder(), new HttpResponseEncoder(), connection);
    }

    private synchronized void endRevoked(Connections connections) {
        connections.onRevocation();
        if (postgres != null) {
            postgres.endRevokedSessions();
        }
    }

    /** Made on first use, so that a node with no such client loads none of it. */
    private synchronized PostgresServer postgres(Site served) {
        if (postgres == null) {
            postgres = new PostgresServer(
                    served.gate(), tls, limits.memory(), served.readers(), served.connections()::identify);
        }
        return postgres;
    }
}
