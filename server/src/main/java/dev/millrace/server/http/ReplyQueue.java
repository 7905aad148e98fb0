package dev.millrace.server.http;

import dev.millrace.cluster.admission.Callers;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.ReplyBudget;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One connection's unanswered requests, oldest first. It writes their replies in that order, as the socket takes them. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and that is handled.
final class ReplyQueue {
    /** For a reply's head, and for its request. */
    private static final int BYTES_PER_EXCHANGE = 512;

    private final ArrayDeque<Exchange> unanswered = new ArrayDeque<>();
    private final Channel channel;
    private final ReplyCounts counts;
    private final Callers callers;
    private final Outlet outlet;
    private final LongSupplier undecodedBytes;
    private final Runnable onProgress;
    private @Nullable ChannelHandlerContext encoder;
    private @Nullable LineStream stream;
    private ReplyBudget.@Nullable Pin pin;
    private @Nullable Future<?> hold;

    /** {@code onProgress} is run when a write that had to wait is over. It must call {@link #write}. */
    ReplyQueue(Channel channel, Site site, LongSupplier undecodedBytes, Runnable onProgress) {
        this.channel = channel;
        this.undecodedBytes = undecodedBytes;
        this.onProgress = onProgress;
        counts = site.replies();
        callers = site.callers();
        outlet = new Outlet(channel, site.readers(), this::heldBytes);
    }

    void add(Exchange exchange) {
        unanswered.add(exchange);
        endHold();
    }

    Queue<Exchange> all() {
        return unanswered;
    }

    boolean isIdle() {
        return unanswered.isEmpty() && !outlet.isBlocked();
    }

    /** The request whose reply could be written now. */
    @Nullable
    Exchange next() {
        return stream != null || hold != null || outlet.isBlocked() ? null : unanswered.peek();
    }

    /** Whether another request may be read. None is behind one whose reply could be large. */
    boolean hasRoom(int mostRequests) {
        return !outlet.isBlocked()
                && unanswered.size() < mostRequests
                && (unanswered.isEmpty() || unanswered.getLast().allowsNext());
    }

    /** Throws a {@link MillraceException} if the node has no room for it. */
    void checkRoomFor(Reply reply) {
        if (reply instanceof Reply.Streamed streamed) {
            TableVersion table = streamed.table();
            outlet.reader().checkRoomFor(streamed.heldBytes() + (table == null ? 0 : table.cursorBytes()));
        }
    }

    /** How long a reply that should come to an end has waited for its client. */
    long stalledMs() {
        return !unanswered.isEmpty()
                        && unanswered.element().reply() instanceof Reply.Streamed reply
                        && reply.isEndless()
                ? 0
                : outlet.reader().waitedMs();
    }

    void write() {
        for (Exchange first = next(); first != null && first.reply() != null; first = next()) {
            if (unanswered.size() == 1 && first.reply() instanceof Reply.Whole whole && whole.holdMs() > 0) {
                first.answer(whole.heldFor(0));
                holdFor(whole.holdMs());
            } else if (first.hasSmallReply()) {
                writeSmallReplies();
            } else {
                startStream(first);
            }
        }
        outlet.account();
    }

    /** Ends the reply that is being streamed, if its token has been revoked. */
    void cutIfRevoked() {
        if (stream != null && unanswered.element().isRevoked()) {
            stream.cutShort();
        }
    }

    /** The connection has closed. */
    void abandon() {
        unanswered.forEach(Exchange::abandon);
        unanswered.clear();
        stream = null;
        endHold();
    }

    private void holdFor(long ms) {
        Runnable release = () -> {
            endHold();
            onProgress.run();
        };
        callers.countHeld(1);
        hold = channel.eventLoop().schedule(release, ms, TimeUnit.MILLISECONDS);
    }

    private void endHold() {
        if (hold != null) {
            callers.countHeld(-1);
            hold.cancel(false);
            hold = null;
        }
    }

    private void writeSmallReplies() {
        long bytes = 0;
        ChannelFuture last;
        do {
            Exchange first = unanswered.remove();
            bytes += BYTES_PER_EXCHANGE;
            if (first.reply() instanceof AckReply ack) {
                counts.count(HttpResponseStatus.OK.code());
                last = pastEncoder().write(ack.toBytes(first.connectionHeader(), channel.alloc()));
            } else {
                Reply.Whole whole = (Reply.Whole) Objects.requireNonNull(first.reply());
                counts.count(whole.status());
                last = channel.write(first.response(whole));
                bytes += whole.body().length;
            }
        } while (bytes < outlet.batchBytes()
                && !unanswered.isEmpty()
                && unanswered.element().hasSmallReply());
        var unused = outlet.flush(last, bytes, onProgress);
    }

    private ChannelHandlerContext pastEncoder() {
        if (encoder == null) {
            encoder = channel.pipeline().context(HttpResponseEncoder.class);
        }
        return encoder;
    }

    private void startStream(Exchange exchange) {
        try {
            LineStream out = new LineStream(outlet, this::endStream);
            stream = out;
            if (exchange.reply() instanceof Reply.Streamed reply) {
                counts.count(HttpResponseStatus.OK.code());
                HttpResponse head = exchange.streamHead(reply.contentType());
                if (HttpUtil.isTransferEncodingChunked(head)) {
                    out.frameChunksFor(pastEncoder());
                }
                channel.writeAndFlush(head);
                TableVersion table = reply.table();
                pin = table == null ? null : outlet.reader().pin(table);
                reply.start(out);
            } else if (exchange.reply() instanceof Reply.Whole whole) {
                counts.count(whole.status());
                channel.write(exchange.headOf(whole));
                out.send(new RawText(Bytes.of(whole.body())), out::end);
            }
        } catch (IOException bug) {
            throw new UncheckedIOException(bug);
        }
        cutIfRevoked();
    }

    private void endStream() {
        if (pin != null) {
            pin.release();
            pin = null;
        }
        stream = null;
        unanswered.poll();
        var unused = outlet.flush(channel.write(LastHttpContent.EMPTY_LAST_CONTENT), BYTES_PER_EXCHANGE, onProgress);
        onProgress.run();
    }

    /** While the node is all that they wait for, requests are in its other accounts. */
    private long heldBytes() {
        long bytes = undecodedBytes.getAsLong();
        if (stream != null || outlet.isBlocked()) {
            for (Exchange exchange : unanswered) {
                Reply reply = exchange.reply();
                bytes += (reply == null ? 0 : reply.heldBytes()) + (outlet.isBlocked() ? BYTES_PER_EXCHANGE : 0);
            }
        }
        return bytes;
    }
}
