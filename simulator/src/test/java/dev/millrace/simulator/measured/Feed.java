package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Ack;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.measured.SerialRun.Reading;
import dev.millrace.simulator.measured.SerialRun.Sent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stream and its producer, whose clocks are often a little off and sometimes absurd. It retries and repeats. */
final class Feed {
    private static final long YEAR_MS = 365L * 86_400_000;
    private static final int MOST_UNANSWERED = 8;

    /** A request that is acknowledged this soon after its first sending is on time. */
    private static final long PROMPT_MS = 150;

    /** The least time for which it must have got through elsewhere, to have left a node. */
    private static final long LEFT_AFTER_MS = 2_000;

    /** @param layUnread whether each attempt that could have been in time went to a node that was cut off, and that this producer had left */
    record Span(long sentAt, long heardAt, boolean layUnread) {}

    /** When a node that others could hear last had a request, and the longest pause between two such. */
    private record Use(long at, long longestPauseMs) {}

    final String name;
    final boolean followsData;
    final List<Sent> sent = new ArrayList<>();
    /** For each of those, when it was first sent and when its reply came. */
    final Map<Sent, Span> spans = new LinkedHashMap<>();

    private final Map<Long, Long> firstSentAt = new TreeMap<>();
    private final Fleet fleet;
    private final Dice dice;
    private final Set<Long> unanswered = new TreeSet<>();
    private final Map<String, Use> uses = new TreeMap<>();
    private final Map<Long, Boolean> layUnread = new TreeMap<>();

    /** When it sent the last request that was acknowledged promptly, while no earlier one was missing. */
    private long unbrokenAt;

    private LongSupplier values;
    private int straysMs;
    private long nextNumber;
    private long replayedTo = ReportedTimeFaultsTest.HISTORY;

    Feed(Fleet fleet, String name, boolean followsData) {
        this.fleet = fleet;
        this.name = name;
        this.followsData = followsData;
        dice = fleet.dice();
        values = () -> dice.between(-1_000, 1_000);
    }

    /** Each row's {@code v} is then its own. */
    Feed numberingRows() {
        values = new AtomicLong()::getAndIncrement;
        return this;
    }

    /** Its clocks that are ahead are then so by up to this much, and none by years. */
    Feed strayingBy(int ms) {
        straysMs = ms;
        return this;
    }

    String sql() {
        return sql("");
    }

    /** The options are for a stream on the clock. */
    String sql(String options) {
        return "CREATE STREAM %s (ts TIMESTAMP, k BIGINT, v BIGINT, WATERMARK FOR ts AS %s - INTERVAL '%d ms')%s;"
                .formatted(
                        name,
                        followsData ? "ts" : "accepted_at",
                        SerialRun.DELAY_MS,
                        followsData ? " WITH (max_jump = '" + SerialRun.JUMP_MS + " ms')" : options);
    }

    boolean isAnswered() {
        return unanswered.isEmpty();
    }

    void sendSome() {
        if (unanswered.isEmpty() || nextNumber - Collections.min(unanswered) < MOST_UNANSWERED) {
            replayedTo += dice.chance(0.01) ? 10 * SerialRun.JUMP_MS : dice.between(0, 600);
            send(Stream.generate(this::reading).limit(dice.between(1, 25)).toList());
        }
    }

    /** Ends a replay with enough rows of this key to be believed, which are later than all that count. */
    void jumpToTheEnd(long key) {
        replayedTo += 2 * YEAR_MS;
        send(Collections.nCopies(100, new Reading(replayedTo, key, -1)));
    }

    private void send(List<Reading> rows) {
        unanswered.add(nextNumber);
        firstSentAt.put(nextNumber, fleet.world().wallMs());
        send(nextNumber++, rows, null);
    }

    private Reading reading() {
        long now = followsData ? replayedTo : fleet.world().wallMs();
        Long ts = switch (dice.between(0, 60)) {
            case 0 -> null;
            case 1 -> now + (straysMs > 0 ? dice.between(0, straysMs) : YEAR_MS);
            case 2 -> now + (straysMs > 0 ? straysMs : 100 * YEAR_MS);
            case 3 -> now - YEAR_MS;
            default -> now + dice.between(-1_000, 300);
        };
        return new Reading(ts, dice.between(0, 4), values.getAsLong());
    }

    private void send(long number, List<Reading> rows, @Nullable Ack first) {
        String text = rows.stream()
                .map(row -> "{\"ts\":%s,\"k\":%d,\"v\":%d}\n".formatted(row.ts(), row.key(), row.value()))
                .collect(Collectors.joining());
        Bytes body = Bytes.of(text.getBytes(StandardCharsets.UTF_8));
        Host host = fleet.anyHost();
        long sentAt = fleet.world().wallMs();
        long sinceFirstMs = sentAt - firstSentAt.getOrDefault(number, 0L);
        boolean isUnserved = isCutOff(host) && hasLeft(host);
        fleet.call(
                "ingest",
                host,
                node -> node.ingest(name, RecordFormat.NDJSON, body, new ProducerNumber(name, number)),
                ack -> {
                    noteUse(host);
                    long tookMs = sinceFirstMs + fleet.world().wallMs() - sentAt;
                    if (first == null && number == Collections.min(unanswered) && tookMs <= PROMPT_MS) {
                        unbrokenAt = sentAt;
                    }
                    noteAttempt(number, sinceFirstMs, false);
                    onAck(number, rows, ack, first);
                },
                error -> {
                    if (!isCutOff(host)) {
                        noteUse(host);
                    }
                    noteAttempt(number, sinceFirstMs, isUnserved && isCutOff(host));
                    fleet.world().after(100, () -> send(number, rows, first));
                });
    }

    private boolean isCutOff(Host host) {
        return fleet.world().network().isDeaf(host.address())
                && fleet.world().network().isMute(host.address());
    }

    private boolean hasLeft(Host host) {
        Use use = uses.get(host.address());
        return use == null || unbrokenAt - use.at > Math.max(LEFT_AFTER_MS, 2 * use.longestPauseMs);
    }

    private void noteUse(Host host) {
        long now = fleet.world().wallMs();
        uses.merge(
                host.address(),
                new Use(now, 0),
                (last, unused) -> new Use(now, Math.max(last.longestPauseMs, now - last.at)));
    }

    private void noteAttempt(long number, long sinceFirstMs, boolean wasUnserved) {
        if (sinceFirstMs <= SerialRun.DELAY_MS) {
            layUnread.merge(number, wasUnserved, Boolean::logicalAnd);
        }
    }

    private void onAck(long number, List<Reading> rows, Ack ack, @Nullable Ack first) {
        if (first != null) {
            assertThat(ack)
                    .isEqualTo(new Ack(rows.size(), first.acceptedAt(), first.firstOffset(), true, first.late()));
            unanswered.remove(number);
            return;
        }
        sent.add(new Sent(rows, ack));
        spans.put(
                new Sent(rows, ack),
                new Span(
                        firstSentAt.getOrDefault(number, 0L),
                        fleet.world().wallMs(),
                        layUnread.getOrDefault(number, false)));
        if (dice.chance(0.1)) {
            fleet.world().after(dice.between(0, 400), () -> send(number, rows, ack));
        } else {
            unanswered.remove(number);
        }
    }
}
