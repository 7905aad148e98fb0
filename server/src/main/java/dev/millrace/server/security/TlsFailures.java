package dev.millrace.server.security;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes a connection whose TLS has failed. Anyone can cause that, so it is no bug, and is logged only now and then. */
@ChannelHandler.Sharable
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
final class TlsFailures extends ChannelDuplexHandler {
    private static final Logger LOG = LoggerFactory.getLogger(Tls.class);
    private static final long LOG_GAP_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final String farEnd;
    private final AtomicLong loggedAtNanos = new AtomicLong(System.nanoTime() - LOG_GAP_NANOS);

    TlsFailures(String farEnd) {
        this.farEnd = farEnd;
    }

    /** Once the far end has ended its session, Netty fails each write before the socket sees it, and closes nothing. */
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        context.write(message, promise.unvoid().addListener(ChannelFutureListener.CLOSE_ON_FAILURE));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof DecoderException || cause instanceof SSLException)) {
            context.fireExceptionCaught(cause);
            return;
        }
        long now = System.nanoTime();
        long last = loggedAtNanos.get();
        if (now - last >= LOG_GAP_NANOS && loggedAtNanos.compareAndSet(last, now)) {
            LOG.warn("TLS with {} at {} failed: {}", farEnd, context.channel().remoteAddress(), reason(cause));
        }
        context.close();
    }

    /** Netty's own words for plain text hold the bytes that came, and those may hold a token. */
    private static String reason(Throwable failure) {
        if (failure instanceof NotSslRecordException) {
            return "it does not speak TLS";
        }
        return failure.getCause() == null ? String.valueOf(failure.getMessage()) : reason(failure.getCause());
    }
}
