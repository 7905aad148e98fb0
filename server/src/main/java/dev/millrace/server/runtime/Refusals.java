package dev.millrace.server.runtime;

import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Errors;
import java.net.ConnectException;
import org.jspecify.annotations.Nullable;

/** Tells a refused connection, which shows that nothing listens at an address, from other failures of {@link Sockets#dialer}. */
public final class Refusals {
    private Refusals() {}

    /**
     * With epoll many errors are a {@link ConnectException}, and Netty puts the error's number before its text, which may be in any
     * language. With NIO the only other one is the kernel's timeout, and the dialer's comes long before.
     */
    public static boolean isRefusal(@Nullable Throwable failure) {
        return failure instanceof ConnectException
                && !(failure instanceof ConnectTimeoutException)
                && (!Epoll.isAvailable()
                        || String.valueOf(failure.getMessage())
                                .contains("error(" + Errors.ERROR_ECONNREFUSED_NEGATIVE + ")"));
    }
}
