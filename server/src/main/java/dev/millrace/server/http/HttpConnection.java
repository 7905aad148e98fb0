package dev.millrace.server.http;

import dev.millrace.records.MillraceException;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection. Its requests run at the same time, and their replies go out in the order they came. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and that is handled.
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    private final Channel channel;
    private final Site site;
    private final Reception reception;
    private final HttpLimits limits;

    /** The requests whose replies have not been written in full, oldest first. */
    private final ArrayDeque<Exchange> unanswered = new ArrayDeque<>();

    /** The request whose body is coming. */
    private @Nullable Exchange receiving;

    private boolean owesContinue;
    private boolean inputEnded;
    private boolean streaming;
    private boolean takesRequests = true;
    private long deadlineMs;
    private @Nullable ScheduledFuture<?> timer;

    HttpConnection(Channel channel, Site site) {
        this.channel = channel;
        this.site = site;
        reception = new Reception(site, channel);
        limits = site.limits();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        // The handshake and the first head get no longer than a body would.
        allow(limits.bodyMs());
        long gapMs = limits.bodyMs() / 4;
        timer = channel.eventLoop().scheduleWithFixedDelay(this::checkDeadline, gapMs, gapMs, TimeUnit.MILLISECONDS);
    }

    /** The connection has closed, or speaks another protocol. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (timer != null) {
            timer.cancel(false);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (message instanceof HttpRequest head && takesRequests) {
                begin(head);
            }
            if (receiving != null) {
                receive(receiving, (HttpObject) message);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        writeReplies();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        paceReading();
    }

    /**
     * A client may close its side once it has sent everything, and still wait for the replies. Netty's epoll transport
     * can then watch the socket no more, so a reply that outgrows the socket's buffer is cut off.
     */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            stopReceiving("the connection closed before the body was whole");
            writeReplies();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (receiving != null) {
            receiving.releaseBody();
        }
        unanswered.forEach(exchange -> abandon(exchange.reply()));
        unanswered.clear();
    }

    /** None of the node's state lives here, so even a bug costs only this connection. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.error("Closed the connection from {} because of a bug", channel.remoteAddress(), cause);
        }
        channel.close();
    }

    private void begin(HttpRequest head) {
        Exchange exchange = new Exchange(head);
        unanswered.add(exchange);
        receiving = exchange;
        allow(limits.bodyMs());
        paceReading();
        if (head.decoderResult().isFailure()) {
            return;
        }
        owesContinue = HttpUtil.is100ContinueExpected(head);
        try {
            exchange.admit(reception.route(head, refusal -> refuseIfReceiving(exchange, refusal)), site.budget());
        } catch (MillraceException refusal) {
            exchange.answer(Reply.error(refusal));
            if (owesContinue) {
                // The client may or may not send the body now, so there is no telling where a next request begins.
                exchange.closeAfterwards();
            }
        }
    }

    private void refuseIfReceiving(Exchange exchange, MillraceException refusal) {
        if (exchange.equals(receiving) && exchange.reply() == null) {
            exchange.answer(Reply.error(refusal));
            writeReplies();
        }
    }

    private void receive(Exchange exchange, HttpObject part) {
        if (part.decoderResult().isFailure()) {
            stopReceiving("the request is not valid HTTP: "
                    + part.decoderResult().cause().getMessage());
            return;
        }
        try {
            if (part instanceof HttpContent content) {
                deadlineMs += content.content().readableBytes() / HttpLimits.BYTES_PER_EXTRA_MS;
                exchange.receive(content.content());
            }
        } catch (MillraceException refusal) {
            exchange.answer(Reply.error(refusal));
        }
        if (part instanceof LastHttpContent) {
            receiving = null;
            takesRequests = exchange.keepsConnection();
            allow(limits.idleMs());
            if (exchange.reply() == null) {
                run(exchange);
            }
        }
    }

    private void run(Exchange exchange) {
        try {
            exchange.run().whenComplete((reply, failure) -> {
                if (channel.eventLoop().inEventLoop()) {
                    complete(exchange, reply, failure);
                } else {
                    channel.eventLoop().execute(() -> complete(exchange, reply, failure));
                }
            });
        } catch (MillraceException refusal) {
            exchange.answer(Reply.error(refusal));
        } catch (RuntimeException bug) {
            exchange.releaseBody();
            throw bug;
        }
    }

    private void complete(Exchange exchange, Reply reply, @Nullable Throwable failure) {
        exchange.releaseBody();
        if (failure == null) {
            exchange.answer(reply);
        } else {
            Reply.refusalIn(failure)
                    .map(Reply::error)
                    .ifPresentOrElse(exchange::answer, () -> channel.pipeline().fireExceptionCaught(failure));
        }
        if (channel.isActive()) {
            writeReplies();
        } else {
            abandon(exchange.reply());
        }
    }

    /** Takes nothing more from the client. A request that was half sent is refused for this reason. */
    private void stopReceiving(String reason) {
        takesRequests = false;
        if (receiving != null) {
            receiving.closeAfterwards();
            if (receiving.reply() == null) {
                receiving.answer(Reply.error(Requests.bad(reason)));
            }
            receiving = null;
        }
    }

    private void writeReplies() {
        while (!streaming && !unanswered.isEmpty()) {
            Exchange first = unanswered.element();
            if (first.reply() instanceof Reply.Whole whole) {
                site.replies().count(whole.status());
                channel.write(unanswered.remove().response(whole));
            } else if (first.reply() instanceof Reply.Streamed streamed) {
                site.replies().count(HttpResponseStatus.OK.code());
                startStream(first, streamed);
            } else {
                if (first.equals(receiving) && owesContinue) {
                    owesContinue = false;
                    channel.write(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
                }
                break;
            }
        }
        // Closing while a refused body still comes would reset the connection, and the client would lose the refusal.
        if (!takesRequests && unanswered.isEmpty() && receiving == null) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        } else {
            channel.flush();
            paceReading();
        }
    }

    private void startStream(Exchange exchange, Reply.Streamed reply) {
        streaming = true;
        channel.write(exchange.streamHead(reply.contentType()));
        takesRequests &= exchange.keepsConnection();
        try {
            reply.start(new LineStream(channel, this::endStream));
        } catch (IOException | RuntimeException bug) {
            channel.pipeline().fireExceptionCaught(bug);
        }
    }

    private void endStream() {
        streaming = false;
        unanswered.poll();
        allow(limits.idleMs());
        channel.write(LastHttpContent.EMPTY_LAST_CONTENT);
        writeReplies();
    }

    /** A client that sends faster than it reads its replies is made to wait. */
    private void paceReading() {
        if (!inputEnded) {
            channel.config().setAutoRead(unanswered.size() < HttpLimits.PIPELINED_REQUESTS && channel.isWritable());
        }
    }

    private void allow(long spanMs) {
        deadlineMs = steadyMs() + spanMs;
    }

    private void checkDeadline() {
        boolean waitsForNode = !unanswered.isEmpty() && !unanswered.element().equals(receiving);
        if (waitsForNode && (receiving == null || !channel.config().isAutoRead())) {
            allow(receiving == null ? limits.idleMs() : limits.bodyMs());
        } else if (steadyMs() > deadlineMs) {
            if (receiving == null) {
                channel.close();
            } else {
                stopReceiving("the body came too slowly");
                writeReplies();
            }
        }
    }

    private static void abandon(@Nullable Reply reply) {
        if (reply instanceof Reply.Streamed streamed) {
            streamed.cancel();
        }
    }

    private static long steadyMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
