package dev.millrace.cli.local;

import static dev.millrace.cli.local.WarmUpQueries.AREAS;
import static dev.millrace.cli.local.WarmUpQueries.SITES;
import static dev.millrace.cli.local.WarmUpQueries.ZONES;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.client.ProducerOptions;
import dev.millrace.client.Subscription;
import dev.millrace.records.Schema;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Made-up producers and subscribers for {@link WarmUpQueries}. The compiler goes by how often code runs, so requests are many and small, and the
 * load is light enough to leave it most of the CPU.
 */
final class WarmUpLoad {
    private static final List<String> COLUMNS = List.of("id", "site", "area", "zone", "amount", "level", "name");
    private static final int IDS = 50_000;
    private static final int PRODUCERS = 96;
    private static final int GATEWAY_CONNECTIONS = 4;
    private static final int NEW_GATEWAYS_IN_ROUND = 2;
    private static final int SUBSCRIBERS = 24;
    private static final int MOST_ROWS = 200;
    /** Without bursts of large requests, the first real one would throw away the compiled code of the whole way in. */
    private static final int BURST_PRODUCERS = 4;

    private static final int BURST_ROWS = 16_000;
    private static final int ROUNDS_BETWEEN_BURSTS = 50;
    private static final long ROUND_MS = 20;
    private static final int SENDS_IN_ROUND = 64;
    private static final int ROUNDS_BETWEEN_SUBSCRIPTIONS = 3;
    private static final int ROUNDS_BETWEEN_CHANGES = 5;

    /** Code that was compiled without them would be thrown away at the first real fault, just when it is needed most. */
    private static final int ROUNDS_BETWEEN_FAULTS = 80;

    private record Body(Bytes bytes, RecordFormat format) {}

    private static final class Sender {
        final Producer producer;
        final Body body;
        CompletableFuture<?> last = CompletableFuture.completedFuture(null);

        Sender(Producer producer, Body body) {
            this.producer = producer;
            this.body = body;
        }

        void sendIfIdle() {
            if (last.isDone()) {
                last = producer.send(body.bytes(), body.format());
            }
        }
    }

    private final MillraceClient client;
    private final Runnable fault;
    private final SplittableRandom random = new SplittableRandom(1);
    private final WarmUpQueries queries = new WarmUpQueries();

    WarmUpLoad(MillraceClient client, Runnable fault) {
        this.client = client;
        this.fault = fault;
    }

    void runWhile(BooleanSupplier goesOn) {
        queries.first().forEach(client::sql);
        int standing = queries.count();
        Deque<Subscription> subscriptions = new ArrayDeque<>();
        Schema schema = client.schema("s");
        List<Sender> senders = new ArrayList<>();
        while (senders.size() < PRODUCERS) {
            int rows = 1 + (int) (MOST_ROWS * Math.pow(random.nextDouble(), 6));
            senders.add(newGateway(body(senders.size(), rows, schema)));
        }
        Producer timed = client.producer("timed");
        CompletableFuture<?> lastTimed = CompletableFuture.completedFuture(null);
        List<Sender> bursters = new ArrayList<>();
        for (int round = 0, turn = 0; goesOn.getAsBoolean(); round++) {
            if (bursters.size() < BURST_PRODUCERS) {
                bursters.add(new Sender(client.producer("s"), body(bursters.size(), BURST_ROWS, schema)));
            } else if (round % ROUNDS_BETWEEN_BURSTS == 0) {
                bursters.forEach(Sender::sendIfIdle);
            }
            if (lastTimed.isDone()) {
                lastTimed = timed.send(timedRows(), RecordFormat.CSV);
            }
            random.ints(NEW_GATEWAYS_IN_ROUND, 0, senders.size()).forEach(index -> replaceIfIdle(senders, index));
            for (int send = 0; send < SENDS_IN_ROUND; send++) {
                senders.get(random.nextInt(senders.size())).sendIfIdle();
            }
            if (round % ROUNDS_BETWEEN_SUBSCRIPTIONS == 0 || round < SUBSCRIBERS) {
                // A subscription's first windows take paths of their own, and a new cluster has all its first windows
                // at once.
                subscriptions.add(subscribe(turn++ % SUBSCRIBERS, standing - 1));
                if (subscriptions.size() > SUBSCRIBERS) {
                    subscriptions.remove().close();
                }
            }
            if (round % ROUNDS_BETWEEN_CHANGES == 0) {
                client.sql(queries.replaceLast());
            }
            if (round % ROUNDS_BETWEEN_FAULTS == ROUNDS_BETWEEN_FAULTS / 2) {
                fault.run();
            }
            Machine.pause(ROUND_MS);
        }
    }

    private Subscription subscribe(int first, int queries) {
        List<Cursor> cursors = IntStream.iterate(first, query -> query < queries, query -> query + SUBSCRIBERS)
                .mapToObj(query -> Cursor.fromNow("q" + query))
                .toList();
        return client.subscribe(cursors, window -> {});
    }

    /** A row for each area, measured just now. */
    private Bytes timedRows() {
        StringBuilder csv = new StringBuilder("id,site,area,zone,amount,level,ts\n");
        long nowMs = System.currentTimeMillis();
        for (int area = 0; area < AREAS; area++) {
            csv.append(random.nextInt(IDS) + "," + random.nextInt(4) + "," + area + ",1,1.5," + random.nextInt(1000)
                    + "," + nowMs + "\n");
        }
        return Bytes.of(csv.toString().getBytes(UTF_8));
    }

    /** Real gateways each have connections of their own, and all open them in the first second. */
    private Sender newGateway(Body body) {
        return new Sender(client.producer("s", ProducerOptions.DEFAULTS.withOwnConnections(GATEWAY_CONNECTIONS)), body);
    }

    private void replaceIfIdle(List<Sender> senders, int index) {
        Sender old = senders.get(index);
        if (old.last.isDone()) {
            old.producer.close();
            senders.set(index, newGateway(old.body));
        }
    }

    /** Most producers send binary rows of one zone. The others send text, or rows of any zone. */
    private Body body(int producer, int rows, Schema schema) {
        StringBuilder csv = new StringBuilder(String.join(",", COLUMNS)).append('\n');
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
        Bytes text = Bytes.of(csv.toString().getBytes(UTF_8));
        return switch (producer % 5) {
            case 0 -> new Body(text, RecordFormat.CSV);
            case 1 -> new Body(Bytes.of(json.toString().getBytes(UTF_8)), RecordFormat.NDJSON);
            default -> new Body(RecordFormat.CSV.parse(schema, text).bytes(), RecordFormat.BINARY);
        };
    }
}
