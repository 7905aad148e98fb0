package dev.millrace.cli.local;

import static dev.millrace.cli.local.WarmUpQueries.AREAS;
import static dev.millrace.cli.local.WarmUpQueries.SITES;
import static dev.millrace.cli.local.WarmUpQueries.ZONES;
import static java.nio.charset.StandardCharsets.UTF_8;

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

/** Made-up producers. The compiler goes by how often code runs, so their requests are many and mostly small. */
final class WarmUpSenders {
    private static final List<String> COLUMNS = List.of("id", "site", "area", "zone", "amount", "level", "name");
    private static final int IDS = 50_000;
    private static final int GATEWAYS = 96;
    private static final int GATEWAY_CONNECTIONS = 4;
    private static final int NEW_GATEWAYS_IN_ROUND = 3;
    private static final int SENDS_IN_ROUND = 160;
    private static final int MOST_IN_FLIGHT = 8;
    private static final int MOST_ROWS = 200;
    /** Without bursts of large requests, the first real one would throw away the compiled code of the whole way in. */
    private static final int BURSTERS = 4;

    private static final int BURST_ROWS = 2000;
    private static final int BURST_REPEATS = 8;
    private static final int ROUNDS_BETWEEN_BURSTS = 50;

    private record Body(Bytes bytes, RecordFormat format) {}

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

        void sendIfUnder(int most) {
            if (unanswered() < most) {
                inFlight.add(producer.send(body.bytes(), body.format()));
            }
        }
    }

    private final MillraceClient client;
    private final Schema schema;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Sender> gateways = new ArrayList<>();
    private final List<Sender> bursters = new ArrayList<>();
    private final Producer timed;
    private CompletableFuture<?> lastTimed = CompletableFuture.completedFuture(null);

    WarmUpSenders(MillraceClient client) {
        this.client = client;
        schema = client.schema(WarmUpQueries.STREAM);
        timed = client.producer("timed");
    }

    /** Some new gateways send to the newest stream. */
    void sendRound(int round, String newestStream) {
        if (round % ROUNDS_BETWEEN_BURSTS == ROUNDS_BETWEEN_BURSTS - 1) {
            if (bursters.size() < BURSTERS) {
                Body body = body(BURSTERS - 1 - bursters.size(), BURST_ROWS, BURST_REPEATS);
                bursters.add(new Sender(WarmUpQueries.STREAM, client.producer(WarmUpQueries.STREAM), body));
            }
            bursters.forEach(burster -> burster.sendIfUnder(1));
        }
        if (lastTimed.isDone()) {
            lastTimed = timed.send(timedRows(), RecordFormat.CSV);
        }
        for (int made = 0; made < NEW_GATEWAYS_IN_ROUND; made++) {
            renewAGateway(made == 0 ? newestStream : WarmUpQueries.STREAM);
        }
        for (int send = 0; send < SENDS_IN_ROUND; send++) {
            Sender gateway = gateways.get(random.nextInt(gateways.size()));
            if (gateway.stream().equals(WarmUpQueries.STREAM)
                    || gateway.stream().equals(newestStream)) {
                gateway.sendIfUnder(MOST_IN_FLIGHT);
            }
        }
    }

    /** Real gateways each have connections of their own, and all open them in the first second. The first half last, as most real ones do. */
    private void renewAGateway(String stream) {
        int index = random.nextInt(GATEWAYS / 2, GATEWAYS);
        if (gateways.size() < GATEWAYS) {
            int rows = 1 + (int) (MOST_ROWS * Math.pow(random.nextDouble(), 12));
            gateways.add(newGateway(WarmUpQueries.STREAM, body(gateways.size(), rows, 1)));
        } else if (gateways.get(index).unanswered() == 0) {
            gateways.set(index, newGateway(stream, gateways.get(index).body())).close();
        }
    }

    private Sender newGateway(String stream, Body body) {
        return new Sender(
                stream,
                client.producer(stream, ProducerOptions.DEFAULTS.withOwnConnections(GATEWAY_CONNECTIONS)),
                body);
    }

    /** Rows of every area, measured at any time in about the last second. */
    private Bytes timedRows() {
        StringBuilder csv = new StringBuilder("id,site,area,zone,amount,level,ts\n");
        long nowMs = System.currentTimeMillis();
        for (int row = 0; row < 2 * AREAS; row++) {
            int id = random.nextInt(20 * AREAS);
            csv.append(id + "," + id / AREAS % 4 + "," + id % AREAS + ",1,1.5," + random.nextInt(1000) + ","
                    + (nowMs - random.nextInt(1000)) + "\n");
        }
        return Bytes.of(csv.toString().getBytes(UTF_8));
    }

    /** Most producers send binary rows of one zone. The others send text, or rows of any zone. */
    private Body body(int producer, int rows, int repeats) {
        StringBuilder csv = new StringBuilder();
        StringBuilder json = new StringBuilder();
        int zone = producer % ZONES;
        for (int row = 0; row < rows; row++) {
            int id = producer % 7 == 0 ? random.nextInt(IDS) : zone * (IDS / ZONES) + random.nextInt(IDS / ZONES);
            int site = id / (IDS / SITES);
            int area = id / (IDS / AREAS);
            List<Object> values = List.of(
                    id,
                    site,
                    area,
                    id / (IDS / ZONES),
                    random.nextInt(100_000) / 1000.0,
                    random.nextInt(10_000) / 10.0,
                    "area/" + area + "/" + site);
            for (int column = 0; column < values.size(); column++) {
                Object value = values.get(column);
                String quote = value instanceof String ? "\"" : "";
                csv.append(value).append(column == values.size() - 1 ? '\n' : ',');
                json.append(column == 0 ? "{\"" : ",\"")
                        .append(COLUMNS.get(column))
                        .append("\":");
                json.append(quote).append(value).append(quote);
            }
            json.append("}\n");
        }
        Bytes text = Bytes.of((String.join(",", COLUMNS) + "\n" + csv.toString().repeat(repeats)).getBytes(UTF_8));
        return switch (producer % 5) {
            case 0 -> new Body(text, RecordFormat.CSV);
            case 1 -> new Body(Bytes.of(json.toString().repeat(repeats).getBytes(UTF_8)), RecordFormat.NDJSON);
            default -> new Body(RecordFormat.CSV.parse(schema, text).bytes(), RecordFormat.BINARY);
        };
    }
}
