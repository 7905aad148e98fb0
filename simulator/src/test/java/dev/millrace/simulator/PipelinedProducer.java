package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Ack;
import dev.millrace.records.Condition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps up to 64 requests in flight, each of which follows the nearest unanswered one before it. They pass each other on the way. */
final class PipelinedProducer {
    private static final int BAD_EVERY = 97;
    private static final long PATIENCE_MS = 700;

    final TreeMap<Long, Ack> acks = new TreeMap<>();
    final List<ErrorCode> refusals = new ArrayList<>();

    private final Fleet fleet;
    private final Dice dice;
    private final String id;
    private final Supplier<Host> hosts;
    private final boolean sendsBadBodies;
    private final NavigableSet<Long> unanswered = new TreeSet<>();
    private long next;

    PipelinedProducer(Fleet fleet, String id, Supplier<Host> hosts, boolean sendsBadBodies) {
        this.fleet = fleet;
        this.dice = fleet.dice();
        this.id = id;
        this.hosts = hosts;
        this.sendsBadBodies = sendsBadBodies;
    }

    static ProducerNumber number(String id, long sequence, @Nullable Long after) {
        return new ProducerNumber(id, sequence, after == null ? null : new Condition.After(after, null, null));
    }

    static Bytes body(String id, int rows) {
        return Bytes.of(("{\"id\": " + id + "}\n").repeat(rows).getBytes(StandardCharsets.UTF_8));
    }

    void sendMore() {
        if (unanswered.isEmpty() || next - unanswered.first() < Limits.REMEMBERED_SEQUENCES) {
            unanswered.add(next);
            sendUntilAnswered(next++);
        }
    }

    boolean isSettled() {
        return unanswered.isEmpty();
    }

    /** Gives how many rows that is. */
    long assertEachGoodRequestIsLoggedInOrder() {
        long rows = 0;
        long leastOffset = 0;
        for (long sequence = 0; sequence < next; sequence++) {
            assertThat(acks.containsKey(sequence)).isNotEqualTo(isBad(sequence));
            Ack ack = acks.get(sequence);
            if (ack != null) {
                assertThat(ack.accepted()).isEqualTo(rowsOf(sequence));
                assertThat(ack.firstOffset()).as("%s's %d", id, sequence).isGreaterThanOrEqualTo(leastOffset);
                leastOffset = ack.firstOffset() + ack.accepted();
                rows += ack.accepted();
            }
        }
        return rows;
    }

    /** The larger bodies are parsed off the loop. */
    private static int rowsOf(long sequence) {
        return sequence % 5 == 0 ? 150 : 2;
    }

    private boolean isBad(long sequence) {
        return sendsBadBodies && sequence % BAD_EVERY == BAD_EVERY - 1;
    }

    private void sendUntilAnswered(long sequence) {
        if (unanswered.contains(sequence)) {
            attempt(sequence);
            fleet.world().after(PATIENCE_MS, () -> sendUntilAnswered(sequence));
        }
    }

    private void attempt(long sequence) {
        ProducerNumber number = number(id, sequence, unanswered.lower(sequence));
        Bytes body = body(isBad(sequence) ? "oops" : Long.toString(sequence), rowsOf(sequence));
        Host host = hosts.get();
        fleet.world()
                .after(
                        dice.between(0, 8),
                        () -> fleet.call(
                                "ingest",
                                host,
                                node -> node.ingest("s", RecordFormat.NDJSON, body, number),
                                ack -> onAck(sequence, ack),
                                error -> onFailure(sequence, error)));
    }

    private void onAck(long sequence, Ack ack) {
        unanswered.remove(sequence);
        assertThat(acks.computeIfAbsent(sequence, unused -> ack).firstOffset()).isEqualTo(ack.firstOffset());
    }

    private void onFailure(long sequence, @Nullable MillraceException error) {
        if (error == null || !unanswered.contains(sequence)) {
            return;
        }
        refusals.add(error.code());
        if (error.code() == ErrorCode.BAD_RECORD) {
            unanswered.remove(sequence);
        }
    }
}
