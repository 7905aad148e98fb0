package dev.millrace.bench.driver;

import dev.millrace.bench.LoadClock;
import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.client.Producer;
import dev.millrace.client.ProducerOptions;
import dev.millrace.records.Ack;
import dev.millrace.records.Limits;
import dev.millrace.records.text.RecordFormat;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Offers the load, open loop: a request falls due whatever became of those before it. While a producer has too much
 * unanswered, its due requests wait unmade, and keep their due times.
 */
public final class Producers implements AutoCloseable {
    private static final int MOST_ROWS_IN_FLIGHT = 1 << 20;
    private static final long WARM_UP_MS = 500;

    private final Session session;
    private final Schedule schedule;
    private final RecordFormat format;
    private final ScheduledExecutorService threads;
    private final List<Source> sources = new ArrayList<>();
    private final Histogram lagMs = new ConcurrentHistogram(Delays.NEVER_MS, 2);

    @SuppressWarnings("ThreadLocalUsage") // The threads end with this object.
    private final ThreadLocal<BodyEncoder> encoders;

    public Producers(Session session, RecordFormat format, int threadCount) {
        this.session = session;
        this.format = format;
        schedule = session.workload.schedule();
        threads = Executors.newScheduledThreadPool(threadCount);
        encoders = ThreadLocal.withInitial(() -> new BodyEncoder(session.workload.generator(), format));
    }

    /** Has the code for large and small requests compiled, so that the storm's onset does not time the driver's JIT. */
    public void warmUp() {
        BodyEncoder encoder = new BodyEncoder(session.workload.generator(), format);
        long until = System.currentTimeMillis() + WARM_UP_MS;
        for (int number = 0; System.currentTimeMillis() < until; number++) {
            encoder.encode(new Request(number % Grid.REGIONS, number, 0, 1 + number % 50, number % 4 == 0 ? 5000 : 0));
        }
    }

    public void start(List<URI> entryNodes, LoadClock clock) {
        // Room is counted here, so that sending never blocks a thread that other producers share.
        ProducerOptions options =
                ProducerOptions.DEFAULTS.withEntryNodes(entryNodes).withMaxBufferedBytes(Long.MAX_VALUE);
        // The client deals out threads and nodes in turn. Going region by region spreads each region over them.
        IntStream.range(0, schedule.load().producers())
                .boxed()
                .sorted(Comparator.comparingInt(Schedule::regionOf))
                .forEach(index ->
                        sources.add(new Source(index, session.client.producer(session.stream(), options), clock)));
        sources.forEach(Source::awaitNextBeat);
    }

    /** The due time of the earliest request that is unanswered or yet to be sent, if there is one. */
    public OptionalLong earliestOutstandingMs() {
        return sources.stream().flatMapToLong(Source::outstandingDueTimes).min();
    }

    /** From when a request could be sent to when the client had it. */
    public Percentiles lag() {
        return Percentiles.of(lagMs.copy());
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private final class Source {
        private final int index;
        private final Producer producer;
        private final LoadClock clock;
        private final Deque<Request> waiting = new ArrayDeque<>();
        private final Deque<Request> inFlight = new ArrayDeque<>();
        private int rowsInFlight;
        private long nextBeat;

        Source(int index, Producer producer, LoadClock clock) {
            this.index = index;
            this.producer = producer;
            this.clock = clock;
        }

        @SuppressWarnings("FutureReturnValueIgnored") // A lost beat stays outstanding, which fails the run.
        synchronized void awaitNextBeat() {
            if (nextBeat < schedule.beats(index)) {
                threads.schedule(this::onBeat, schedule.dueMs(index, nextBeat) - clock.nowMs(), TimeUnit.MILLISECONDS);
            }
        }

        private synchronized void onBeat() {
            waiting.addAll(schedule.requests(index, nextBeat));
            sendWhatFits(schedule.dueMs(index, nextBeat++));
            awaitNextBeat();
        }

        private void sendWhatFits(long readyMs) {
            while (!waiting.isEmpty()
                    && inFlight.size() < Limits.REMEMBERED_SEQUENCES
                    && rowsInFlight < MOST_ROWS_IN_FLIGHT) {
                Request request = waiting.remove();
                inFlight.add(request);
                rowsInFlight += request.rows();
                session.watch(
                        "a request",
                        CompletableFuture.completedFuture(request)
                                .thenComposeAsync(due -> send(due, readyMs), threads)
                                .thenAccept(ack -> onAck(request, ack)));
            }
        }

        private CompletableFuture<Ack> send(Request request, long readyMs) {
            CompletableFuture<Ack> ack = producer.send(encoders.get().encode(request), format);
            if (request.dueMs() >= schedule.load().warmupMs()) {
                lagMs.recordValue(Math.max(0, Math.min(Delays.NEVER_MS, clock.nowMs() - readyMs)));
            }
            return ack;
        }

        private void onAck(Request request, Ack ack) {
            session.ledger.addAck(request, ack, System.currentTimeMillis());
            synchronized (this) {
                inFlight.remove(request);
                rowsInFlight -= request.rows();
                sendWhatFits(clock.nowMs());
            }
        }

        synchronized LongStream outstandingDueTimes() {
            Request earliest = inFlight.isEmpty() ? waiting.peek() : inFlight.peek();
            if (earliest != null) {
                return LongStream.of(earliest.dueMs());
            }
            return nextBeat < schedule.beats(index)
                    ? LongStream.of(schedule.dueMs(index, nextBeat))
                    : LongStream.empty();
        }
    }
}
