package dev.millrace.simulator.doubt;

import dev.millrace.cluster.access.Backend;
import dev.millrace.cluster.access.OpenGate;
import dev.millrace.cluster.admission.Callers;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.server.http.HttpLimits;
import dev.millrace.server.http.HttpServer;
import dev.millrace.server.http.ProducerThread;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.server.runtime.Sockets;
import dev.millrace.server.runtime.SystemClock;
import dev.millrace.simulator.world.World;
import io.netty.channel.EventLoopGroup;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A real HTTP server on loopback in front of a simulated node. Each call of the node is made on the world's thread. */
final class Front implements AutoCloseable {
    /** The message of the error that ends a followed subscription. */
    static final String OVER = "that was all";

    private final World world;
    private final long endsAt;
    private final Queue<Runnable> calls = new ConcurrentLinkedQueue<>();
    private final Thread worldsThread = Thread.currentThread();
    private final EventLoopGroup threads = Sockets.newSpacedLoops("http", 1);
    private final Address address = FreePorts.address();

    /** The next subscriptions are cut off after so many lines each. */
    private final Queue<Integer> cuts = new ArrayDeque<>();

    private boolean endsSubscriptions;

    Front(World world, Backend node) {
        this.world = world;
        endsAt = world.wallMs();
        new HttpServer(
                        address,
                        threads,
                        new ProducerThread(threads.next(), threads, new SystemClock()),
                        HttpLimits.within(new MemoryAccount(256 << 20)),
                        null)
                .serve(new OpenGate(inWorld(Backend.class, node)), new Callers());
    }

    /** Runs the world while the consumer works on another thread. */
    <T> T serve(Function<URI, T> consumer) {
        CompletableFuture<T> told = CompletableFuture.supplyAsync(
                () -> consumer.apply(URI.create("http://" + address)), task -> new Thread(task).start());
        while (!told.isDone()) {
            while (!calls.isEmpty()) {
                calls.remove().run();
            }
            world.runFor(1);
            LockSupport.parkNanos(200_000);
        }
        return told.join();
    }

    /** The same, but the first subscriptions are cut off after so many lines, and the last ends with {@link #OVER} once it has had the whole run. */
    <T> T follow(List<Integer> lineCounts, Function<URI, T> consumer) {
        cuts.addAll(lineCounts);
        endsSubscriptions = true;
        T told = serve(consumer);
        endsSubscriptions = false;
        cuts.clear();
        return told;
    }

    @Override
    public void close() {
        serve(url -> threads.shutdownGracefully(0, 0, TimeUnit.SECONDS)
                .syncUninterruptibly()
                .isSuccess());
    }

    private <T> T inWorld(Class<T> type, T target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    FutureTask<@Nullable Object> call = new FutureTask<>(() -> invoke(target, method, arguments));
                    if (Thread.currentThread().equals(worldsThread)) {
                        call.run();
                    } else {
                        calls.add(call);
                    }
                    return call.get();
                }));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The proxy gives it to its caller.
    private @Nullable Object invoke(Object target, Method method, Object[] arguments)
            throws ReflectiveOperationException {
        if (!method.getName().equals("subscribe")) {
            return method.invoke(target, arguments);
        }
        Subscriber real = (Subscriber) arguments[1];
        Subscriber safe = (lines, sent) -> real.deliver(lines, () -> calls.add(sent));
        return ((CompletableFuture<?>) method.invoke(target, arguments[0], endsSubscriptions ? new Ending(safe) : safe))
                .thenApply(opened -> inWorld(Subscription.class, (Subscription) opened));
    }

    private final class Ending implements Subscriber {
        private final Subscriber subscriber;
        private int linesLeft = Objects.requireNonNullElse(cuts.poll(), Integer.MAX_VALUE);

        Ending(Subscriber subscriber) {
            this.subscriber = subscriber;
        }

        @Override
        public void deliver(List<ResultLine> lines, Runnable sent) {
            List<ResultLine> passed = new ArrayList<>();
            for (Iterator<ResultLine> next = lines.iterator(); next.hasNext() && linesLeft > 0; ) {
                ResultLine line = next.next();
                passed.add(line);
                if (line instanceof ResultLine.Progress progress && hasHadAll(progress)) {
                    linesLeft = 0;
                    passed.add(new ResultLine.Failed(new MillraceException(ErrorCode.BAD_REQUEST, OVER)));
                } else if (--linesLeft == 0) {
                    passed.add(new ResultLine.Failed(new MillraceException(ErrorCode.UNAVAILABLE, "cut off")));
                }
            }
            if (!passed.isEmpty()) {
                subscriber.deliver(passed, sent);
            }
        }

        private boolean hasHadAll(ResultLine.Progress progress) {
            return Objects.requireNonNullElse(progress.logTime(), progress.time()) >= endsAt
                    && (progress.notices() == null || progress.notices().time() >= endsAt);
        }
    }
}
