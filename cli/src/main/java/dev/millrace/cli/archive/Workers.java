package dev.millrace.cli.archive;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Does a few jobs at a time, each of which mostly waits for a disk or a server. After one has failed, every call but {@link #close} fails. */
final class Workers implements AutoCloseable {
    static final int AT_ONCE = 8;

    private final Semaphore places = new Semaphore(AT_ONCE);
    private final ExecutorService threads =
            Executors.newFixedThreadPool(AT_ONCE, new DefaultThreadFactory("archive", true));
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    /** Waits until there is room for the job. */
    void begin(Runnable job) {
        throwIfFailed();
        places.acquireUninterruptibly();
        if (failure.get() != null) {
            places.release();
            throwIfFailed();
        }
        threads.execute(() -> {
            try {
                job.run();
            } catch (RuntimeException | Error e) {
                failure.compareAndSet(
                        null, e instanceof RuntimeException expected ? expected : new IllegalStateException(e));
            } finally {
                places.release();
            }
        });
    }

    /** Waits for the jobs so far. */
    void finish() {
        awaitAll();
        throwIfFailed();
    }

    @Override
    public void close() {
        awaitAll();
        threads.shutdown();
    }

    private void awaitAll() {
        places.acquireUninterruptibly(AT_ONCE);
        places.release(AT_ONCE);
    }

    private void throwIfFailed() {
        RuntimeException first = failure.get();
        if (first != null) {
            throw first;
        }
    }
}
