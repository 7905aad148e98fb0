package dev.millrace.simulator.storm;

import dev.millrace.bench.check.Ledger;
import dev.millrace.bench.driver.BodyEncoder;
import dev.millrace.bench.driver.InFlight;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.subject.StormSubject;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.World;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Offers the benchmark's load, open loop, and enters the acks in its ledger. */
final class ModelProducers {
    /** A producer has only so many consecutive numbers out at once. */
    private static final class Sender {
        final ModelClient.Route route;
        final ArrayDeque<ModelCall> waiting = new ArrayDeque<>();
        final ArrayDeque<ModelCall> sent = new ArrayDeque<>();
        long nextSequence;

        Sender(ModelClient.Route route) {
            this.route = route;
        }

        void advance() {
            while (!sent.isEmpty() && sent.element().isDone()) {
                sent.remove();
            }
            while (!waiting.isEmpty() && sent.size() < Limits.REMEMBERED_SEQUENCES) {
                sent.add(waiting.remove());
                sent.getLast().pursue();
            }
        }
    }

    private final ModelClient client;
    private final World world;
    private final Schedule schedule;
    private final Ledger ledger;
    private final long startedAt;
    private final InFlight inFlight;
    private final Sender[] senders;
    private final Histogram lagMs = new Histogram(2);

    /** A body depends only on its request, so other threads make it a beat ahead, and the run still replays. */
    private final Map<Request, CompletableFuture<Bytes>> madeAhead = new HashMap<>();

    @SuppressWarnings("ThreadLocalUsage") // An encoder is small, and goes once this object has.
    private final ThreadLocal<BodyEncoder> encoders;

    ModelProducers(ModelClient client, StormSubject subject, Ledger ledger, long startedAt) {
        this.client = client;
        this.ledger = ledger;
        this.startedAt = startedAt;
        world = client.world;
        schedule = subject.workload().schedule();
        inFlight = new InFlight(schedule);
        encoders = ThreadLocal.withInitial(
                () -> new BodyEncoder(subject.workload().generator(), subject, RecordFormat.BINARY));
        senders = new Sender[schedule.load().producers()];
        IntStream.range(0, senders.length)
                .boxed()
                .sorted(Comparator.comparingInt(Schedule::regionOf))
                .forEach(producer -> senders[producer] = new Sender(client.newRoute()));
    }

    void start() {
        IntStream.range(0, senders.length).forEach(producer -> awaitBeat(producer, 0));
    }

    /** After the load's end, the time before which every request that was due has been answered. */
    long answeredBefore() {
        return inFlight.unansweredDueTimes()
                .map(dueMs -> startedAt + dueMs)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** How long requests waited because too many were unanswered. */
    Percentiles lag() {
        return Percentiles.of(lagMs);
    }

    private void awaitBeat(int producer, long beat) {
        if (beat >= schedule.beats(producer)) {
            return;
        }
        List<Request> requests = schedule.requests(producer, beat);
        requests.forEach(request -> madeAhead.put(request, CompletableFuture.supplyAsync(() -> bodyOf(request))));
        world.after(startedAt + schedule.dueMs(producer, beat) - world.wallMs(), () -> {
            inFlight.onDue(requests).forEach(this::send);
            requests.forEach(madeAhead::remove);
            awaitBeat(producer, beat + 1);
        });
    }

    private Bytes bodyOf(Request request) {
        return encoders.get().encode(request, startedAt);
    }

    private void send(Request request) {
        Sender sender = senders[request.producer()];
        CompletableFuture<Bytes> ahead = madeAhead.get(request);
        lagMs.recordValue(world.wallMs() - startedAt - request.dueMs());
        ProducerNumber number = new ProducerNumber("p" + request.producer(), sender.nextSequence++);
        sender.waiting.add(
                new ModelCall(client, sender.route, number, ahead == null ? bodyOf(request) : ahead.join(), ack -> {
                    ledger.addAck(request, ack, world.wallMs());
                    sender.advance();
                    inFlight.onAnswered(request).forEach(this::send);
                }));
        sender.advance();
    }
}
