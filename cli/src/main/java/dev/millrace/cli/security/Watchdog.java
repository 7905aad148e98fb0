package dev.millrace.cli.security;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Gives a time-out to blocking calls that have none, such as a socket's write or a read from a frozen mount. */
public final class Watchdog {
    private static final ExecutorService THREADS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("watched", true));

    public interface Call<T extends @Nullable Object> {
        T make(Runnable onProgress) throws IOException;
    }

    private Watchdog() {}

    /**
     * Makes the call on another thread, and leaves it there once it has stood still for so long.
     *
     * @param release runs then, also on another thread, to end the call if anything can
     */
    public static <T extends @Nullable Object> T await(long stillMs, Call<T> call, Runnable release)
            throws IOException {
        AtomicLong movedAtNanos = new AtomicLong(System.nanoTime());
        Future<T> result = THREADS.submit(() -> call.make(() -> movedAtNanos.set(System.nanoTime())));
        while (true) {
            long seen = movedAtNanos.get();
            try {
                return result.get(
                        seen + TimeUnit.MILLISECONDS.toNanos(stillMs) - System.nanoTime(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException still) {
                if (movedAtNanos.get() == seen) {
                    THREADS.execute(release);
                    throw new InterruptedIOException("nothing has moved for " + stillMs + " ms");
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted");
            } catch (ExecutionException e) {
                if (e.getCause() instanceof IOException failure) {
                    throw failure;
                }
                throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
            }
        }
    }
}
