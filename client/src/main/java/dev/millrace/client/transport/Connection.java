package dev.millrace.client.transport;

import dev.millrace.records.Consent;
import dev.millrace.records.Pipelining;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ConnectException;
import java.security.cert.CertificateException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection. Replies come in the order of their requests. Used only on its dispatcher's thread. */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    /** Gets a reply's head, content and end in that order, unless a failure cuts them short. */
    interface Receiver {
        void onHead(HttpResponse head);

        void onContent(ByteBuf content);

        void onEnd();

        void onFailure(Throwable cause);
    }

    private final Dispatcher dispatcher;
    private final Node node;
    private final ConnectionPool pool;
    private final @Nullable SslHandler tls;
    private final ChannelFuture connected;
    private final Deque<Receiver> receivers = new ArrayDeque<>(2);

    /** Null once the connection is open. */
    private @Nullable List<Request> unsent = new ArrayList<>(1);

    private boolean reusable;
    private boolean closed;
    private long idleSinceMs;

    Connection(Dispatcher dispatcher, Node node, ConnectionPool pool) {
        this.dispatcher = dispatcher;
        this.node = node;
        this.pool = pool;
        tls = node.security().newHandler(node.url());
        connected = dispatcher
                .newBootstrap()
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls);
                        }
                        channel.pipeline().addLast(new HttpClientCodec(4096, 8192, 1 << 16), Connection.this);
                    }
                })
                .connect(node.url().getHost(), Security.portOf(node.url()));
        afterConnecting(this::onOpeningEnded);
    }

    /** The receiver is never called before this returns. */
    void send(Request request, Receiver replyReceiver) {
        receivers.add(replyReceiver);
        if (unsent == null) {
            write(request);
        } else {
            unsent.add(request);
        }
    }

    boolean isLastInLine(Receiver receiver) {
        return receiver.equals(receivers.peekLast());
    }

    private void onOpeningEnded() {
        List<Request> due = Objects.requireNonNull(unsent);
        unsent = null;
        if (opening().isSuccess()) {
            due.forEach(this::write);
        } else {
            fail(opening().cause());
        }
        pool.onConnectEnded();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
    private void write(Request request) {
        if (!closed) {
            Channel channel = connected.channel();
            channel.writeAndFlush(request.toHttp(node), channel.voidPromise());
        }
    }

    /** If no socket could even be opened, Netty calls back on a thread of its own. */
    private void afterConnecting(Runnable task) {
        connected.addListener(done -> opening().addListener(opened -> dispatcher.execute(task)));
    }

    /** The step that must end before a request is sent: connecting, and then any handshake. */
    private Future<?> opening() {
        return tls != null && connected.isSuccess() ? tls.handshakeFuture() : connected;
    }

    static String describe(Node node, Throwable cause) {
        return node.url() + ": " + reason(cause);
    }

    private static String reason(Throwable failure) {
        if (failure instanceof ConnectException) {
            return "could not connect";
        } else if (failure instanceof NotSslRecordException) {
            return "it does not speak TLS";
        } else if (failure instanceof CertificateException) {
            return "its certificate is not trusted: " + failure.getMessage();
        } else if (failure.getCause() != null
                && (failure instanceof SSLException || failure instanceof DecoderException)) {
            return reason(failure.getCause());
        }
        return Objects.requireNonNullElse(
                failure.getMessage(), failure.getClass().getSimpleName());
    }

    boolean isConnected() {
        return connected.isSuccess();
    }

    long idleForMs() {
        return Dispatcher.nowMs() - idleSinceMs;
    }

    /** Its receivers hear nothing more. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on how the closing goes.
    void close() {
        receivers.clear();
        if (!closed) {
            closed = true;
            pool.onClosed(this);
            if (connected.channel().isRegistered()) {
                connected.channel().close();
            }
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            fail(message.decoderResult().cause());
        }
        if (!receivers.isEmpty() && message instanceof HttpResponse head) {
            node.onHeard();
            if (!node.runsPipelines()
                    && head.headers().containsValue(HttpHeaderNames.CONNECTION, Pipelining.TOKEN, true)) {
                node.onRunsPipelines();
            }
            String time = head.headers().get(Consent.NODE_TIME);
            if (time != null && time.matches("\\d{1,18}")) {
                node.onTime(Long.parseLong(time));
            }
            reusable = HttpUtil.isKeepAlive(head);
            receivers.element().onHead(head);
        }
        if (!receivers.isEmpty() && message instanceof HttpContent content) {
            receivers.element().onContent(content.content());
        }
        if (!receivers.isEmpty() && message instanceof LastHttpContent) {
            Receiver finished = receivers.remove();
            if (!reusable) {
                fail(new IOException("the connection was closed"));
            } else if (receivers.isEmpty()) {
                idleSinceMs = Dispatcher.nowMs();
                pool.onIdle(this);
            }
            finished.onEnd();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(new IOException("the connection was closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
    }

    /** Closes it, and tells all who wait for a reply. */
    void fail(Throwable cause) {
        List<Receiver> failed = List.copyOf(receivers);
        close();
        failed.forEach(receiver -> receiver.onFailure(cause));
    }
}
