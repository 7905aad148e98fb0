package dev.millrace.client;

import dev.millrace.records.Limits;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link Producer}. Immutable: start from {@link #DEFAULTS}, and each method gives a changed copy. */
public final class ProducerOptions {
    public static final ProducerOptions DEFAULTS = new ProducerOptions();

    @Nullable
    String id;

    List<URI> entryNodes = List.of();
    boolean spreads = true;
    boolean retriesRefusals = true;

    /** 0 if it shares the client's. */
    int ownConnections;

    Duration linger = Duration.ofMillis(5);

    /** Null leaves it to how many requests may be in flight. */
    @Nullable
    Integer batchRows;

    boolean keepsOrder = true;
    int maxInFlight = Limits.REMEMBERED_SEQUENCES;
    long maxBufferedBytes = 32 << 20;
    Duration timeout = Duration.ofMinutes(2);

    private ProducerOptions() {}

    /**
     * The {@code Producer-Id}, by default a random one. Numbers start at 0, so a later producer with the same id must
     * send the same requests, and is told that they are duplicates.
     */
    public ProducerOptions withId(String producerId) {
        require(producerId.matches("[!-~]+"), "a producer id is printable ASCII with no spaces");
        return with(copy -> copy.id = producerId);
    }

    /** The only nodes to send to. By default, all of the client's. */
    public ProducerOptions withEntryNodes(List<URI> urls) {
        return with(copy -> copy.entryNodes = List.copyOf(urls));
    }

    /** Whether to send straight to the node that the cluster names, as by default. A failed node is left either way. */
    public ProducerOptions withSpreading(boolean on) {
        return with(copy -> copy.spreads = on);
    }

    /**
     * Whether to wait and try again after a 429, as by default. If not, the request fails with that error, unless an
     * earlier attempt may have been applied.
     */
    public ProducerOptions withRetryOnRefusal(boolean on) {
        return with(copy -> copy.retriesRefusals = on);
    }

    /**
     * Gives it about this many connections of its own, half of which may go to one node. It then never waits for one that another producer
     * holds. By default it has none, because shared connections are fewer. Use it where one process stands for many. See
     * journal/storm-driver.md.
     */
    public ProducerOptions withOwnConnections(int count) {
        require(count >= 1, "a producer needs a connection");
        return with(copy -> copy.ownConnections = count);
    }

    /** How long an appended row may wait for others. 5 ms by default. */
    public ProducerOptions withLinger(Duration duration) {
        return with(copy -> copy.linger = duration);
    }

    /** How many appended rows are sent without waiting any longer. By default 8,192, or with one request in flight, all that fit in 1 MiB. */
    public ProducerOptions withBatchRows(int rows) {
        require(rows >= 1, "a batch has at least one row");
        return with(copy -> copy.batchRows = rows);
    }

    /** How many requests may be out at once, by default the most, which is 64. */
    public ProducerOptions withMaxInFlight(int requests) {
        require(requests >= 1 && requests <= Limits.REMEMBERED_SEQUENCES, "1 to 64 requests may be in flight");
        return with(copy -> copy.maxInFlight = requests);
    }

    /**
     * Whether requests that are out together enter the log in the order in which they were sent. By default they do. Without order,
     * each takes a connection of its own, and one that is refused delays no other.
     */
    public ProducerOptions withOrder(boolean on) {
        return with(copy -> copy.keepsOrder = on);
    }

    /** How much may be unacknowledged before sending waits. 32 MiB by default. */
    public ProducerOptions withMaxBufferedBytes(long bytes) {
        require(bytes >= 1, "the buffer needs some room");
        return with(copy -> copy.maxBufferedBytes = bytes);
    }

    /** How long a request is retried, from its first attempt. 2 minutes by default. */
    public ProducerOptions withTimeout(Duration duration) {
        return with(copy -> copy.timeout = duration);
    }

    private ProducerOptions with(Consumer<ProducerOptions> change) {
        ProducerOptions copy = new ProducerOptions();
        copy.id = id;
        copy.entryNodes = entryNodes;
        copy.spreads = spreads;
        copy.retriesRefusals = retriesRefusals;
        copy.ownConnections = ownConnections;
        copy.linger = linger;
        copy.batchRows = batchRows;
        copy.maxInFlight = maxInFlight;
        copy.keepsOrder = keepsOrder;
        copy.maxBufferedBytes = maxBufferedBytes;
        copy.timeout = timeout;
        change.accept(copy);
        return copy;
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new IllegalArgumentException(rule);
        }
    }
}
