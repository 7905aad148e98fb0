package dev.millrace.cli.local;

import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.client.ProducerOptions;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Made-up producers. The compiler goes by how often code runs, so their requests are many and mostly small. */
final class WarmUpSenders {
    static final int SENDS_IN_ROUND = 128;

    private static final int GATEWAYS = 96;
    private static final int GATEWAY_CONNECTIONS = 4;
    private static final int NEW_GATEWAYS_IN_ROUND = 3;
    private static final int MOST_IN_FLIGHT = 3;
    private static final int MOST_ROWS = 200;
    /** Without bursts of large requests, the first real one would throw away the compiled code of the whole way in. */
    private static final int BURSTERS = 4;

    private static final int BURST_ROWS = 6000;
    private static final int ROUNDS_BETWEEN_BURSTS = 30;

    private record Body(Supplier<Bytes> bytes, RecordFormat format) {
        static Body of(Bytes bytes, RecordFormat format) {
            return new Body(() -> bytes, format);
        }
    }

    private record Sender(String stream, Producer producer, Body body, Deque<CompletableFuture<?>> inFlight) {
        Sender(String stream, Producer producer, Body body) {
            this(stream, producer, body, new ArrayDeque<>());
        }

        int unanswered() {
            inFlight.removeIf(CompletableFuture::isDone);
            return inFlight.size();
        }

        void close() {
            try {
                producer.close();
            } catch (MillraceException failure) {
                // A request that a fault held up may have outlasted its stream.
                if (failure.code() != ErrorCode.UNKNOWN_STREAM) {
                    throw failure;
                }
            }
        }

        boolean sendIfUnder(int most) {
            return unanswered() < most
                    && inFlight.add(producer.send(body.bytes().get(), body.format()));
        }
    }

    private final MillraceClient client;
    private final Schema schema;
    private final Schema timedSchema;
    private final Schema stampedSchema;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Sender> gateways = new ArrayList<>();
    private final List<Sender> bursters = new ArrayList<>();
    private final Producer timed;
    private CompletableFuture<?> lastTimed = CompletableFuture.completedFuture(null);

    WarmUpSenders(MillraceClient client) {
        this.client = client;
        schema = client.schema(WarmUpQueries.STREAM);
        timedSchema = client.schema("timed");
        stampedSchema = client.schema(WarmUpQueries.STAMPED);
        timed = client.producer("timed");
        while (gateways.size() < GATEWAYS / 2) {
            renewAGateway(WarmUpQueries.STREAM);
        }
    }

    /** Some new gateways send to the newest stream. */
    void beginRound(int round, String newestStream) {
        if (round % ROUNDS_BETWEEN_BURSTS == ROUNDS_BETWEEN_BURSTS - 1) {
            if (bursters.size() < BURSTERS) {
                int number = bursters.size();
                String stream = isStamped(number) ? WarmUpQueries.STAMPED : WarmUpQueries.STREAM;
                Body body = isStamped(number) ? stampedBody(number, BURST_ROWS) : body(number, BURST_ROWS);
                bursters.add(new Sender(stream, client.producer(stream), body));
            }
            bursters.forEach(burster -> burster.sendIfUnder(1));
        }
        if (lastTimed.isDone()) {
            lastTimed =
                    timed.send(WarmUpRows.timed(timedSchema, random, System.currentTimeMillis()), RecordFormat.BINARY);
        }
        for (int made = 0; made < NEW_GATEWAYS_IN_ROUND; made++) {
            renewAGateway(made == 0 ? newestStream : WarmUpQueries.STREAM);
        }
    }

    /** Gives how many requests it sent, which are few while the cluster is behind. */
    int sendWhatFits(String newestStream) {
        int sent = 0;
        for (int send = 0; send < SENDS_IN_ROUND; send++) {
            Sender gateway = gateways.get(random.nextInt(gateways.size()));
            boolean hasStream = gateway.stream().equals(WarmUpQueries.STREAM)
                    || gateway.stream().equals(WarmUpQueries.STAMPED)
                    || gateway.stream().equals(newestStream);
            sent += hasStream && gateway.sendIfUnder(MOST_IN_FLIGHT) ? 1 : 0;
        }
        return sent;
    }

    /** Real gateways each have connections of their own, and all open them in the first second. The first half last, as most real ones do. */
    private void renewAGateway(String stream) {
        int index = random.nextInt(GATEWAYS / 2, GATEWAYS);
        if (gateways.size() < GATEWAYS) {
            int rows = 1 + (int) (MOST_ROWS * Math.pow(random.nextDouble(), 12));
            int number = gateways.size();
            gateways.add(
                    isStamped(number)
                            ? newGateway(WarmUpQueries.STAMPED, stampedBody(number, rows))
                            : newGateway(WarmUpQueries.STREAM, body(number, rows)));
        } else if (gateways.get(index).unanswered() == 0) {
            String next = isStamped(index) ? WarmUpQueries.STAMPED : stream;
            gateways.set(index, newGateway(next, gateways.get(index).body())).close();
        }
    }

    private static boolean isStamped(int producer) {
        return producer % 3 == 1;
    }

    private Body stampedBody(int producer, int rows) {
        return new Body(
                () -> WarmUpRows.stamped(stampedSchema, random, producer, rows, System.currentTimeMillis()),
                RecordFormat.BINARY);
    }

    private Sender newGateway(String stream, Body body) {
        return new Sender(
                stream,
                client.producer(stream, ProducerOptions.DEFAULTS.withOwnConnections(GATEWAY_CONNECTIONS)),
                body);
    }

    /** Most producers send binary rows. */
    private Body body(int producer, int rows) {
        return switch (producer % 8) {
            case 2 -> Body.of(WarmUpRows.csv(random, producer, rows), RecordFormat.CSV);
            case 3 -> Body.of(WarmUpRows.ndjson(random, producer, rows), RecordFormat.NDJSON);
            default -> Body.of(WarmUpRows.binary(schema, random, producer, rows), RecordFormat.BINARY);
        };
    }
}
