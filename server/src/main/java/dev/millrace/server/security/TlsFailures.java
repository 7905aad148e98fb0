package dev.millrace.server.security;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes a connection whose TLS has failed. Anyone can cause that, so it is no bug, and is logged only now and then. */
@ChannelHandler.Sharable
final class TlsFailures extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Tls.class);
    private static final long LOG_GAP_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final String farEnd;
    private final AtomicLong loggedAtNanos = new AtomicLong(System.nanoTime() - LOG_GAP_NANOS);

    TlsFailures(String farEnd) {
        this.farEnd = farEnd;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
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
