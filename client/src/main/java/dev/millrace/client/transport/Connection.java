package dev.millrace.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.net.ConnectException;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection, carrying one exchange at a time. Used only on its dispatcher's thread. */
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
    private final ChannelFuture connected;
    private @Nullable Receiver receiver;
    private boolean reusable;
    private boolean closed;
    private long idleSinceMs;

    Connection(Dispatcher dispatcher, Node node, ConnectionPool pool) {
        this.dispatcher = dispatcher;
        this.node = node;
        this.pool = pool;
        int port = node.url().getPort();
        connected = dispatcher
                .newBootstrap()
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new HttpClientCodec(4096, 8192, 1 << 16), Connection.this);
                    }
                })
                .connect(node.url().getHost(), port < 0 ? 80 : port);
        afterConnecting(pool::onConnectEnded);
    }

    /** The receiver is never called before this returns. */
    void send(Request request, Receiver replyReceiver) {
        receiver = replyReceiver;
        if (connected.isSuccess()) {
            write(request);
        } else {
            afterConnecting(() -> write(request));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
    private void write(Request request) {
        if (!connected.isSuccess()) {
            fail(connected.cause());
        } else if (!closed) {
            connected
                    .channel()
                    .writeAndFlush(request.toHttp(node), connected.channel().voidPromise());
        }
    }

    /** If no socket could even be opened, Netty calls back on a thread of its own. */
    private void afterConnecting(Runnable task) {
        connected.addListener(done -> dispatcher.execute(task));
    }

    static String describe(Node node, Throwable cause) {
        String what = cause instanceof ConnectException ? "could not connect" : cause.getMessage();
        return node.url() + ": " + (what != null ? what : cause.getClass().getSimpleName());
    }

    long idleForMs() {
        return Dispatcher.nowMs() - idleSinceMs;
    }

    /** Its receiver hears nothing more. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on how the closing goes.
    void close() {
        receiver = null;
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
        if (receiver != null && message instanceof HttpResponse head) {
            node.onHeard();
            reusable = HttpUtil.isKeepAlive(head);
            receiver.onHead(head);
        }
        if (receiver != null && message instanceof HttpContent content) {
            receiver.onContent(content.content());
        }
        if (receiver != null && message instanceof LastHttpContent) {
            Receiver finished = receiver;
            receiver = null;
            if (reusable) {
                idleSinceMs = Dispatcher.nowMs();
                pool.onIdle(this);
            } else {
                close();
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

    private void fail(Throwable cause) {
        Receiver failed = receiver;
        close();
        if (failed != null) {
            failed.onFailure(cause);
        }
    }
}
