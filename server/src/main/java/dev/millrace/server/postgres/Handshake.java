package dev.millrace.server.postgres;

import dev.millrace.cluster.access.Gate;
import dev.millrace.cluster.access.Session;
import dev.millrace.server.postgres.read.Interruption;
import dev.millrace.server.postgres.wire.Framer;
import dev.millrace.server.postgres.wire.Opening;
import dev.millrace.server.postgres.wire.PgException;
import dev.millrace.server.postgres.wire.Replies;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.server.security.Tls;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection until the gate admits it: TLS, the startup message, and a token as the password. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Handshake extends SimpleChannelInboundHandler<Framer.Frame> {
    private static final long PATIENCE_S = 20;
    private static final String EXTENSION_PREFIX = "_pq_.";

    /** In order. A node without tokens skips the password. */
    private enum Awaiting {
        STARTUP,
        PASSWORD,
        GATE,
        CLOSE
    }

    private final Channel channel;
    private final PostgresServer server;
    private final Gate gate;
    private final @Nullable Tls tls;
    private final Replies replies = new Replies();
    private final Future<?> deadline;
    private final Set<Opening.Encrypt> asked = new HashSet<>();
    private final Map<String, String> parameters = new LinkedHashMap<>();
    private Awaiting awaiting = Awaiting.STARTUP;
    private boolean encrypted;

    Handshake(Channel channel, PostgresServer server, Gate gate, @Nullable Tls tls) {
        this.channel = channel;
        this.server = server;
        this.gate = gate;
        this.tls = tls;
        deadline = channel.eventLoop().schedule(() -> channel.close(), PATIENCE_S, TimeUnit.SECONDS);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        deadline.cancel(false);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Framer.Frame frame) {
        Opening message = Opening.parse(frame);
        if (awaiting == Awaiting.STARTUP && message instanceof Opening.Cancel key) {
            server.cancel(key);
            channel.close();
        } else if (awaiting == Awaiting.STARTUP && message instanceof Opening.Encrypt request && asked.add(request)) {
            answer(request);
        } else if (awaiting == Awaiting.STARTUP && message instanceof Opening.Startup startup) {
            start(startup);
        } else if (awaiting == Awaiting.PASSWORD && message instanceof Opening.Password password) {
            admit(password.secret());
        } else {
            throw SqlState.PROTOCOL_VIOLATION.because("a message came out of turn");
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        PgException refusal = Link.refusalIn(failure);
        if (refusal == null) {
            Link.reportBug(channel, failure);
        } else if (awaiting != Awaiting.CLOSE) {
            replies.fatal(refusal);
            channel.writeAndFlush(replies.take()).addListener(ChannelFutureListener.CLOSE);
        }
        awaiting = Awaiting.CLOSE;
    }

    private void answer(Opening.Encrypt request) {
        boolean agreed = request.tls() && tls != null;
        channel.writeAndFlush(Unpooled.buffer(1).writeByte(agreed ? 'S' : 'N'));
        if (request.tls() && tls != null) {
            tls.acceptClient(channel);
            encrypted = true;
        }
    }

    /** The password travels as it is, so a client with no TLS is refused before it is asked for one. */
    private void start(Opening.Startup startup) {
        if (tls != null && !encrypted) {
            throw SqlState.INVALID_AUTHORIZATION_SPECIFICATION.because("this node needs TLS; use sslmode=verify-full");
        }
        parameters.putAll(startup.parameters());
        List<String> extensions = parameters.keySet().stream()
                .filter(name -> name.startsWith(EXTENSION_PREFIX))
                .toList();
        extensions.forEach(parameters::remove);
        if (startup.minorVersion() > 0 || !extensions.isEmpty()) {
            replies.negotiateVersion(extensions);
        }
        if (tls != null) {
            replies.askForPassword();
            awaiting = Awaiting.PASSWORD;
        }
        channel.writeAndFlush(replies.take());
        if (tls == null) {
            admit(null);
        }
    }

    private void admit(@Nullable String secret) {
        awaiting = Awaiting.GATE;
        CompletableFuture<Session> admission = gate.admit(secret);
        if (admission.isDone()) {
            begin(Interruption.outcomeOf(admission));
        } else {
            admission
                    .thenAcceptAsync(this::begin, channel.eventLoop())
                    .exceptionallyAsync(
                            failure -> {
                                if (channel.isActive()) {
                                    channel.pipeline().fireExceptionCaught(failure);
                                }
                                return null;
                            },
                            channel.eventLoop());
        }
    }

    private void begin(Session node) {
        if (awaiting == Awaiting.GATE && channel.isActive()) {
            Link link = server.begin(channel, node, parameters);
            channel.pipeline().get(Framer.class).trustClient();
            channel.pipeline().replace(this, null, link);
        }
    }
}
