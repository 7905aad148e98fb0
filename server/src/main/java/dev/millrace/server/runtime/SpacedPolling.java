package dev.millrace.server.runtime;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Leaves a gap between two polls that find something, so that a stream of small requests wakes a thread once for several. Going to
 * sleep and being woken costs about as much as serving a request. A task ends the gap at once, and a thread that is busy has none.
 */
final class SpacedPolling implements IoHandler {
    private static final long GAP_NANOS = 1_000_000;

    private final IoHandler sockets;
    private volatile @Nullable Thread resting;
    private long nextPollAtNanos = System.nanoTime();

    SpacedPolling(IoHandler sockets) {
        this.sockets = sockets;
    }

    @Override
    public int run(IoHandlerContext context) {
        long nowNanos = System.nanoTime();
        if (nextPollAtNanos - nowNanos > 0) {
            resting = Thread.currentThread();
            if (context.canBlock()) {
                LockSupport.parkNanos(nextPollAtNanos - nowNanos);
            }
            resting = null;
        }
        int events = sockets.run(context);
        nextPollAtNanos = System.nanoTime() + (events > 0 ? GAP_NANOS : 0);
        return events;
    }

    @Override
    public void wakeup() {
        LockSupport.unpark(resting);
        sockets.wakeup();
    }

    @Override
    public void initialize() {
        sockets.initialize();
    }

    @Override
    public void prepareToDestroy() {
        sockets.prepareToDestroy();
    }

    @Override
    public void destroy() {
        sockets.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return sockets.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return sockets.isCompatible(type);
    }
}
