package dev.millrace.server.postgres;

import dev.millrace.records.MillraceException;
import dev.millrace.server.postgres.read.Interruption;
import dev.millrace.server.postgres.wire.Framer;
import dev.millrace.server.postgres.wire.PgException;
import dev.millrace.server.postgres.wire.Replies;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.server.runtime.HeapFailures;
import dev.millrace.server.runtime.ReplyBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a session's thread to its socket. In each direction, the faster side is made to wait. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Link extends SimpleChannelInboundHandler<Framer.Frame> {
    private static final Logger LOG = LoggerFactory.getLogger(Link.class);
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int BYTES_PER_FRAME = 64;
    private static final long WRITE_PATIENCE_MINUTES = 5;
    private static final long LAST_WORDS_MS = 1000;
    private static final Framer.Frame TERMINATE = new Framer.Frame('X', new byte[0]);

    private final Channel channel;
    private final Replies replies;
    private final Interruption interruption;
    private final BlockingQueue<Framer.Frame> frames = new LinkedBlockingQueue<>();
    private final AtomicLong waitingBytes = new AtomicLong();
    private volatile @Nullable PgException fault;
    private volatile @Nullable PgException ended;
    private final ReplyBudget.Reader reader;
    private final ReplyBudget.Part unsent;
    private ChannelFuture lastWrite;
    private int lastBytes;

    Link(Channel channel, Replies replies, Interruption interruption, ReplyBudget.Reader reader) {
        this.reader = reader;
        unsent = reader.newPart();
        this.channel = channel;
        this.replies = replies;
        this.interruption = interruption;
        lastWrite = channel.newSucceededFuture();
    }

    /** The error for the client in a failure, which Netty or a future may have wrapped. */
    static @Nullable PgException refusalIn(@Nullable Throwable failure) {
        if (failure instanceof MillraceException refusal) {
            return PgException.of(refusal);
        } else if (failure instanceof PgException refusal) {
            return refusal;
        }
        return failure == null ? null : refusalIn(failure.getCause());
    }

    /** None of the node's state lives here, so even a bug costs only this connection. */
    static void reportBug(Channel channel, Throwable failure) {
        HeapFailures.endNodeIfBehind(failure);
        if (!(failure instanceof IOException)) {
            LOG.error("Closed the connection from {} because of a bug", channel.remoteAddress(), failure);
        }
        channel.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Framer.Frame frame) {
        waitingBytes.addAndGet(bytesOf(frame));
        frames.add(frame);
        paceReading();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        interruption.disconnect();
        frames.add(TERMINATE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        fault = refusalIn(failure);
        if (fault == null) {
            reportBug(channel, failure);
        }
        frames.add(TERMINATE);
    }

    /** Ends the session with an error that is fatal, or by closing its socket if that does not get through. Safe from any thread. */
    void end(PgException reason) {
        ended = reason;
        interruption.disconnect();
        frames.add(TERMINATE);
        channel.eventLoop().schedule(() -> channel.close(), LAST_WORDS_MS, TimeUnit.MILLISECONDS);
    }

    void checkNotEnded() {
        PgException reason = ended;
        if (reason != null) {
            throw reason;
        }
    }

    /**
     * Waits for the client's next frame. What this throws ends the session.
     *
     * @param hasRowsToRead if so, a client that is slow to ask for them is a reader that stalls
     */
    Framer.Frame receive(long patienceMinutes, boolean hasRowsToRead) {
        if (hasRowsToRead || !lastWrite.isDone()) {
            reader.awaitClient();
        }
        Framer.Frame frame;
        try {
            frame = frames.poll(patienceMinutes, TimeUnit.MINUTES);
        } catch (InterruptedException e) {
            throw new IllegalStateException("nothing interrupts a session's thread", e);
        }
        reader.onTaken(hasRowsToRead ? 0 : Integer.MAX_VALUE);
        checkNotEnded();
        PgException unreadable = fault;
        if (frame == null) {
            throw SqlState.IDLE_SESSION_TIMEOUT.because("the session was idle for " + patienceMinutes + " minutes");
        } else if (unreadable != null && frame.equals(TERMINATE)) {
            throw unreadable;
        }
        long before = waitingBytes.getAndAdd(-bytesOf(frame));
        if (before >= CHUNK_BYTES && before - bytesOf(frame) < CHUNK_BYTES) {
            channel.eventLoop().execute(this::paceReading);
        }
        return frame;
    }

    void flushIfFull() {
        if (replies.size() >= CHUNK_BYTES) {
            flush();
        }
    }

    /** One chunk is on its way while the next is made. */
    void flush() {
        awaitWritten();
        ByteBuf chunk = replies.take();
        lastBytes = chunk.readableBytes();
        // The next is gathered meanwhile.
        unsent.resize(2L * lastBytes);
        lastWrite = channel.writeAndFlush(chunk);
        if (channel.isActive()) {
            lastWrite.addListener(write -> unsent.resize(0));
        }
    }

    void awaitWritten() {
        reader.awaitClient();
        if (!lastWrite.awaitUninterruptibly(WRITE_PATIENCE_MINUTES, TimeUnit.MINUTES)) {
            channel.close();
        }
        reader.onTaken(lastBytes);
        lastBytes = 0;
    }

    private void paceReading() {
        channel.config().setAutoRead(waitingBytes.get() < CHUNK_BYTES);
    }

    private static int bytesOf(Framer.Frame frame) {
        return BYTES_PER_FRAME + frame.body().length;
    }
}
