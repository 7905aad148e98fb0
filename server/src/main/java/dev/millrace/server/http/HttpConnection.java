package dev.millrace.server.http;

import dev.millrace.cluster.access.Session;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Futures;
import dev.millrace.records.MillraceException;
import dev.millrace.server.runtime.HeapFailures;
import dev.millrace.server.runtime.Sockets;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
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
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. Requests that bring records run at the same time, any other runs by itself, and replies go out in the order
 * of their requests. A request that could not be taken up yet stays undecoded.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and that is handled.
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    /** The request whose head the decoder expects to see again. */
    private record Model(ReplyForm form, Reception.Admitted admitted) {}

    private final Channel channel;
    private final ProducerThread producers;
    private final Site site;
    private final Reception reception;
    private final HttpLimits limits;

    private final RequestDecoder decoder = new RequestDecoder(this::wantsMore);
    private final ThreadTurns.Taker resuming = new ThreadTurns.Taker(this::resume);
    private final ReplyQueue replies;

    /** The request whose body is coming. */
    private @Nullable Exchange receiving;

    private @Nullable Model model;
    private boolean wasLastRepeated;
    private boolean isMoving;
    private boolean owesContinue;
    private boolean resumeComing;
    private boolean proceeding;
    private boolean hasNews;
    private boolean takesRequests = true;
    private int recordsUnderWay;
    private long deadlineMs;
    private @Nullable ScheduledFuture<?> timer;

    HttpConnection(Channel channel, Site site, ProducerThread producers) {
        this.producers = producers;
        this.channel = channel;
        this.site = site;
        reception = new Reception(site, channel);
        limits = site.limits();
        replies = new ReplyQueue(channel, site, decoder::heldBytes, this::onSent);
    }

    /** It goes before this in the pipeline. */
    RequestDecoder decoder() {
        return decoder;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        // The handshake and the first head get no longer than a body would.
        allow(limits.bodyMs());
        startTimer();
    }

    private void startTimer() {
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
            } else if (message instanceof HeadPattern.Match head && takesRequests) {
                beginLike(Objects.requireNonNull(model), head);
            }
            if (receiving != null && message instanceof HttpObject part) {
                receive(receiving, part);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        proceed();
    }

    /**
     * A client may close its side once it has sent everything, and still wait for the replies. Netty's epoll transport
     * can then watch the socket no more, so a reply that outgrows the socket's buffer is cut off.
     */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            stopReceiving(unfinished("the connection closed before the body was whole"));
            proceed();
        } else if (event.equals(Connections.STOP)) {
            stopReceiving(unfinished("this node is stopping"));
            proceed();
        } else if (event.equals(Connections.UNSUBSCRIBE)) {
            if (replies.all().stream().anyMatch(exchange -> exchange.reply() instanceof SubscriptionReply)) {
                channel.close();
            }
        } else if (event.equals(Connections.REVOCATION)) {
            onRevocation();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        takesRequests = false;
        receiving = null;
        replies.abandon();
    }

    /** None of the node's state lives here, so even a bug costs only this connection. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        HeapFailures.endNodeIfBehind(cause);
        if (!(cause instanceof IOException)) {
            LOG.error("Closed the connection from {} because of a bug", channel.remoteAddress(), cause);
        }
        channel.close();
    }

    private boolean wantsMore() {
        if (isMoving) {
            return false;
        }
        if (receiving != null) {
            return !receiving.awaitsAdmission();
        }
        return !takesRequests
                || replies.hasRoom(site.connections().isStranger(channel) ? 1 : HttpLimits.PIPELINED_REQUESTS);
    }

    private Exchange open(ReplyForm form, boolean isRepeated) {
        Exchange exchange = new Exchange(form);
        replies.add(exchange);
        receiving = exchange;
        wasLastRepeated = isRepeated;
        owesContinue = false;
        allow(limits.bodyMs());
        return exchange;
    }

    private void beginLike(Model earlier, HeadPattern.Match head) {
        Exchange exchange = open(earlier.form(), true);
        Reception.Admitted admitted = earlier.admitted().again(head.number());
        try {
            exchange.admit(admitted, new Body(head.bodyBytes(), false, admitted.call(), site.budget()));
        } catch (MillraceException refusal) {
            refuse(exchange, refusal);
        }
    }

    private void begin(HttpRequest head) {
        Exchange exchange = open(ReplyForm.of(head), false);
        if (head.decoderResult().isFailure()) {
            return;
        }
        owesContinue = HttpUtil.is100ContinueExpected(head);
        try {
            CompletableFuture<Reception.Admitted> admission = reception.route(head);
            if (admission.isDone()) {
                admit(exchange, head, admission);
            } else {
                admission.whenComplete((admitted, failure) -> {
                    admit(exchange, head, admission);
                    proceed();
                });
            }
        } catch (MillraceException refusal) {
            refuse(exchange, refusal);
        }
    }

    private void admit(Exchange exchange, HttpRequest head, CompletableFuture<Reception.Admitted> admission) {
        try {
            if (exchange.reply() == null && channel.isActive()) {
                Reception.Admitted admitted = Futures.join(admission);
                exchange.admit(admitted, Body.of(head, admitted.call(), site.budget()));
                if (admitted.call().again() != null && decoder.expectMoreLike(head)) {
                    model = new Model(exchange.form(), admitted);
                }
            }
        } catch (MillraceException refusal) {
            refuse(exchange, refusal);
        } catch (RuntimeException bug) {
            channel.pipeline().fireExceptionCaught(bug);
        }
    }

    private void refuse(Exchange exchange, MillraceException refusal) {
        exchange.answer(Reply.error(refusal));
        if (owesContinue && exchange.equals(receiving)) {
            // The client may or may not send the body now, so there is no telling where a next request begins.
            exchange.closeAfterwards();
        }
    }

    /** A connection may carry several tokens. It stays open for a 401, unless a reply is cut off. */
    private void onRevocation() {
        decoder.decodeEveryHead();
        for (Exchange exchange : replies.all()) {
            Session session = exchange.session();
            if (session != null && session.isRevoked() && exchange.reply() == null && !exchange.hasRun()) {
                refuse(exchange, Session.revoked(session.caller().token()));
            }
        }
        replies.cutIfRevoked();
        proceed();
    }

    private void receive(Exchange exchange, HttpObject part) {
        if (part.decoderResult().isFailure()) {
            stopReceiving(Requests.bad("the request is not valid HTTP: "
                    + part.decoderResult().cause().getMessage()));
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
            exchange.onWhole();
            if (exchange.isReadyToRun() && exchange.bringsRecords()) {
                run(exchange);
            }
        }
    }

    private void run(Exchange exchange) {
        try {
            CompletableFuture<? extends Reply> answer = exchange.run();
            if (exchange.bringsRecords() && recordsUnderWay++ == 0) {
                site.callers().countServed(1);
            }
            answer.whenComplete((reply, failure) -> {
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
        if (exchange.bringsRecords() && --recordsUnderWay == 0) {
            site.callers().countServed(-1);
        }
        exchange.releaseBody();
        if (failure == null) {
            answer(exchange, reply);
        } else {
            Reply.refusalIn(failure)
                    .map(Reply::error)
                    .ifPresentOrElse(exchange::answer, () -> channel.pipeline().fireExceptionCaught(failure));
        }
        if (channel.isActive()) {
            proceed();
        } else {
            exchange.abandon();
        }
    }

    private void answer(Exchange exchange, Reply reply) {
        exchange.answer(reply);
        try {
            replies.checkRoomFor(reply);
            if (reply instanceof SubscriptionReply) {
                site.connections().noteSubscriber(channel);
            }
        } catch (MillraceException refusal) {
            exchange.abandon();
            exchange.answer(Reply.error(refusal));
        }
    }

    /** Takes nothing more from the client. A request that was half sent is refused for this reason. */
    private void stopReceiving(MillraceException reason) {
        takesRequests = false;
        if (receiving != null) {
            receiving.closeAfterwards();
            if (receiving.reply() == null) {
                receiving.answer(Reply.error(reason));
            }
            receiving = null;
        }
    }

    /** The fault is the network's and not the request's. Many clients drop their records on any status below 429, even on 408. */
    private static MillraceException unfinished(String reason) {
        return new MillraceException(ErrorCode.UNAVAILABLE, reason + "; nothing was applied");
    }

    private void onSent() {
        if (receiving == null) {
            allow(limits.idleMs());
        }
        proceed();
    }

    /** Does all that can be done now. A request that is answered at once calls it again, from within. */
    private void proceed() {
        hasNews = true;
        if (proceeding) {
            return;
        }
        proceeding = true;
        try {
            while (hasNews && !isMoving && channel.isActive()) {
                hasNews = false;
                advance();
            }
        } catch (RuntimeException bug) {
            channel.pipeline().fireExceptionCaught(bug);
        } finally {
            proceeding = false;
        }
    }

    private void advance() {
        Exchange first = replies.all().peek();
        replies.write();
        // The head of a stream may have said that the connection ends with it.
        takesRequests &= first == null || first.equals(receiving) || first.keepsConnection();
        Exchange next = replies.next();
        if (next != null && next.isReadyToRun()) {
            run(next);
            hasNews = true;
        } else if (next != null && next.equals(receiving) && owesContinue) {
            owesContinue = false;
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        // Closing while a refused body still comes would reset the connection, and the client would lose the refusal.
        if (!takesRequests && replies.all().isEmpty() && receiving == null) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        } else if (decoder.isHolding() && !resumeComing && wantsMore()) {
            resumeComing = true;
            ThreadTurns.forReading(channel.eventLoop()).await(resuming);
        }
        Sockets.setReading(channel, !decoder.isHolding());
        if (wasLastRepeated && takesRequests && replies.isIdle() && decoder.isIdle()) {
            wasLastRepeated = false;
            moveTo(producers.placeFor(channel.eventLoop()));
        }
    }

    /** Nothing of the connection's may be left to run on the old thread, and nothing begins until it is on the new one. */
    private void moveTo(EventLoop thread) {
        if (thread.equals(channel.eventLoop()) || Turnstile.holdsBytesOf(channel)) {
            return;
        }
        isMoving = true;
        Objects.requireNonNull(timer).cancel(false);
        Sockets.setReading(channel, false);
        channel.deregister().addListener(left -> {
            if (channel.isActive()) {
                thread.register(channel).addListener(arrived -> onMoved());
            }
        });
    }

    private void onMoved() {
        if (channel.isActive()) {
            isMoving = false;
            startTimer();
            proceed();
        }
    }

    private void resume() {
        resumeComing = false;
        decoder.resume();
    }

    private void allow(long spanMs) {
        deadlineMs = steadyMs() + spanMs;
    }

    private void checkDeadline() {
        if (replies.stalledMs() > limits.idleMs()) {
            channel.close();
        } else if (receiving == null && !replies.all().isEmpty()) {
            allow(limits.idleMs());
        } else if (steadyMs() > deadlineMs) {
            if (receiving == null) {
                channel.close();
            } else {
                stopReceiving(unfinished("the body came too slowly"));
                proceed();
            }
        }
    }

    private static long steadyMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
