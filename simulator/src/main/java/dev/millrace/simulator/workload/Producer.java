package dev.millrace.simulator.workload;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Request;
import dev.millrace.simulator.history.Row;
import dev.millrace.simulator.history.StreamSpec;
import dev.millrace.simulator.history.Tries;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends records to one stream. With numbers it sends each request until it is acknowledged, elsewhere too if it loses
 * patience, and now and then again afterwards. Without, it sends again only when told that nothing was applied.
 */
final class Producer {
    private static final int MOST_UNANSWERED = 12;

    private final Fleet fleet;
    private final Dice dice;
    private final History history;
    private final RowCodec codec;
    private final StreamSpec stream;
    private final @Nullable String id;
    private final long patienceMs;
    private final List<Request> sent = new ArrayList<>();

    /** By place in {@code sent}, which is also the sequence number. */
    private final TreeSet<Integer> unsettled = new TreeSet<>();

    private Host favourite;

    Producer(Fleet fleet, History history, RowCodec codec, StreamSpec stream, @Nullable String id) {
        this.fleet = fleet;
        this.history = history;
        this.codec = codec;
        this.stream = stream;
        this.id = id;
        dice = fleet.dice();
        patienceMs = dice.anyScale(30, 3000);
        favourite = fleet.anyHost();
    }

    boolean isSettled() {
        return unsettled.isEmpty();
    }

    void sendMore() {
        boolean tooFarAhead = !unsettled.isEmpty() && sent.size() - unsettled.first() >= Limits.REMEMBERED_SEQUENCES;
        if (tooFarAhead || unsettled.size() >= MOST_UNANSWERED) {
            return;
        }
        int sequence = sent.size();
        ProducerNumber number = id == null ? null : new ProducerNumber(id, sequence);
        Request request = new Request(stream, drawRows(), number, fleet.world().wallMs());
        history.requests.add(request);
        sent.add(request);
        unsettled.add(sequence);
        sendUntilSettled(sequence, patienceMs);
        if (id != null && dice.chance(0.05)) {
            attempt(Math.max(0, sequence - dice.between(0, 70)), fleet.anyHost(), () -> {});
        }
    }

    private List<Row> drawRows() {
        long firstId = history.requests.size() * 1000L;
        return LongStream.range(
                        0,
                        stream.equals(StreamSpec.GREEDY)
                                ? Gluttons.drawRowCount(dice)
                                : dice.anyScale(1, dice.chance(0.02) ? 200 : 6))
                .mapToObj(i -> new Row(
                        firstId + i,
                        dice.between(0, Row.KEYS - 1),
                        dice.chance(0.7)
                                ? Row.MOST_UNITS - dice.anyScale(1, Row.MOST_UNITS)
                                : -dice.anyScale(1, Row.MOST_UNITS),
                        dice.chance(0.2) ? null : dice.oneOf(Row.TAGS)))
                .toList();
    }

    private void sendUntilSettled(int sequence, long waitMs) {
        if (!unsettled.contains(sequence)) {
            return;
        }
        Runnable again = new Once(() -> sendUntilSettled(sequence, Math.min(2 * waitMs, 3000)));
        attempt(sequence, dice.chance(0.8) ? favourite : fleet.anyHost(), () -> {
            favourite = fleet.anyHost();
            fleet.world().after(dice.anyScale(20, 1000), again);
        });
        if (id != null) {
            fleet.world().after(waitMs, again);
        }
    }

    private Bytes bodyOf(Request request, RecordFormat format) {
        Bytes body = codec.encode(request.rows, format);
        history.largestRequestBytes = Math.max(history.largestRequestBytes, body.length());
        return body;
    }

    private void attempt(int sequence, Host host, Runnable retry) {
        Request request = sent.get(sequence);
        // A repeat must be the same body, so the format goes with the request.
        RecordFormat format = sequence % 8 == 0 ? RecordFormat.NDJSON : RecordFormat.BINARY;
        long sentAt = fleet.world().wallMs();
        request.possiblyApplied++;
        Tries.Open open = request.tries.begin(host, sentAt);
        fleet.call(
                "ingest",
                host,
                node -> node.ingest(stream.name(), format, bodyOf(request, format), request.number),
                ack -> {
                    open.acknowledge(ack, fleet.world().wallMs());
                    request.replies.add(new Request.Reply(
                            host.address(), ack, sentAt, fleet.world().wallMs()));
                    unsettled.remove(sequence);
                },
                error -> {
                    open.fail(error, fleet.world().wallMs());
                    boolean stale = sent.size() - 1 - sequence >= Limits.REMEMBERED_SEQUENCES;
                    history.noteFailure(
                            host.address(),
                            new History.Asked.Ingest(request, stale),
                            error,
                            fleet.world().wallMs());
                    if (saysNothingApplied(error)) {
                        request.possiblyApplied--;
                    }
                    if (id != null || saysNothingApplied(error)) {
                        retry.run();
                    } else {
                        unsettled.remove(sequence);
                    }
                });
    }

    private boolean saysNothingApplied(@Nullable MillraceException error) {
        return error != null && error.code().retryable() && (id == null || error.code() != ErrorCode.UNAVAILABLE);
    }
}
