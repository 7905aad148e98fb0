package dev.millrace.server.runtime;

import io.netty.util.internal.logging.InternalLogger;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.Slf4JLoggerFactory;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/**
 * Ends the node when it runs out of heap where a failure would only be logged. The JVM's flag for that cannot be used, since it would also
 * end the work that {@link dev.millrace.cluster.runtime.LargeArrays} lets try again.
 */
public final class HeapFailures {
    private HeapFailures() {}

    /** Netty logs what its tasks, listeners and loops throw, and offers no other way to hear of it. Call this before Netty is used. */
    public static void watchNetty() {
        InternalLoggerFactory.setDefaultFactory(new InternalLoggerFactory() {
            @Override
            protected InternalLogger newInstance(String name) {
                return watched(((Slf4JLoggerFactory) Slf4JLoggerFactory.INSTANCE).newInstance(name));
            }
        });
    }

    /** A lack of memory for sockets' buffers costs only a connection. */
    public static void endNodeIfBehind(@Nullable Throwable failure) {
        Thread.UncaughtExceptionHandler end = Thread.getDefaultUncaughtExceptionHandler();
        for (Throwable cause = failure; cause != null && end != null; cause = cause.getCause()) {
            if (cause instanceof OutOfMemoryError
                    && !String.valueOf(cause.getMessage()).contains("direct")) {
                end.uncaughtException(Thread.currentThread(), cause);
            }
        }
    }

    private static InternalLogger watched(InternalLogger logger) {
        return (InternalLogger) Proxy.newProxyInstance(
                InternalLogger.class.getClassLoader(),
                new Class<?>[] {InternalLogger.class},
                (proxy, method, arguments) -> {
                    if (arguments != null) {
                        endNodeIfAmong(arguments);
                    }
                    return method.invoke(logger, arguments);
                });
    }

    private static void endNodeIfAmong(@Nullable Object[] arguments) {
        for (Object argument : arguments) {
            if (argument instanceof Throwable failure) {
                endNodeIfBehind(failure);
            } else if (argument instanceof Object[] more) {
                endNodeIfAmong(more);
            }
        }
    }
}
