package dev.millrace.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Made-up queries and records of the commonest kinds. The compiler goes by how often code runs, so requests are many and small, and the
 * load is light enough to leave it most of the CPU.
 */
final class WarmUpLoad {
    private static final List<String> COLUMNS = List.of("id", "site", "area", "zone", "amount", "level", "name");
    private static final String STREAM = """
            CREATE STREAM s (id BIGINT, site INT, area INT, zone INT, amount DOUBLE, level DOUBLE, name VARCHAR)
            WITH (retention = '2 seconds')""";

    private static final int ZONES = 8;
    private static final int AREAS = 100;
    private static final int SITES = 500;
    private static final int IDS = 50_000;
    private static final int PRODUCERS = 96;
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

    /** Each has a key of its own in place of the #, and a bound in place of the ?. */
    private record Kind(int count, int keys, String sql) {}

    private static final List<Kind> KINDS = List.of(
            new Kind(400, SITES, "AVG(amount) AS a FROM " + hop("1", "3") + " WHERE site = # GROUP BY window_end"),
            new Kind(200, SITES, "AVG(level) AS a FROM " + hop("0.2", "1") + " WHERE site = # GROUP BY window_end"),
            new Kind(300, SITES, "id, level FROM s WHERE site = # AND level < ?"),
            new Kind(
                    100,
                    AREAS,
                    "site, SUM(amount) AS a FROM " + hop("1", "1") + " WHERE area = # GROUP BY window_end, site"),
            new Kind(
                    100,
                    AREAS,
                    "AVG(level) AS a FROM " + hop("0.2", "2")
                            + " WHERE area = # GROUP BY window_end HAVING AVG(level) < ? + 490"),
            new Kind(
                    20,
                    ZONES,
                    "site, COUNT(*) AS n, MAX(amount) AS a FROM " + hop("1", "2")
                            + " WHERE zone = # AND amount > ? GROUP BY window_end, site"),
            new Kind(
                    2,
                    ZONES,
                    "id, SUM(amount) AS a FROM " + hop("1", "1")
                            + " WHERE zone = # GROUP BY window_end, id HAVING SUM(amount) > 300"),
            new Kind(
                    20,
                    AREAS,
                    "name, MIN(level) AS a FROM " + hop("0.4", "2")
                            + " WHERE name LIKE 'area/#/%' GROUP BY window_end, name"),
            new Kind(
                    20,
                    AREAS,
                    "id, name, amount / level AS a FROM s WHERE amount BETWEEN # AND #.1 AND ABS(level - 500) < ?"),
            new Kind(50, AREAS, "id FROM s WHERE POWER(amount - #, 2) + (level - ?) * 0.5 < 0.1"),
            new Kind(50, SITES, "id FROM s WHERE id BETWEEN #00 AND #99 AND level + amount < ?"),
            new Kind(
                    20,
                    SITES,
                    "id FROM s WHERE (name LIKE '%/#' OR name LIKE '%/#/%' OR area IN (#, -1)) AND level < ?"));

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
    private int queryCount;

    WarmUpLoad(MillraceClient client, Runnable fault) {
        this.client = client;
        this.fault = fault;
    }

    void runWhile(BooleanSupplier goesOn) {
        client.sql(STREAM);
        client.sql(KINDS.stream()
                .flatMap(kind -> IntStream.range(0, kind.count()).mapToObj(unused -> create(kind)))
                .collect(Collectors.joining(";")));
        int standing = queryCount;
        Deque<Subscription> subscriptions = new ArrayDeque<>();
        Schema schema = client.schema("s");
        List<Sender> senders = new ArrayList<>();
        while (senders.size() < PRODUCERS) {
            int rows = 1 + (int) (MOST_ROWS * Math.pow(random.nextDouble(), 6));
            senders.add(new Sender(client.producer("s"), body(senders.size(), rows, schema)));
        }
        List<Sender> bursters = new ArrayList<>();
        for (int round = 0, turn = 0; goesOn.getAsBoolean(); round++) {
            if (bursters.size() < BURST_PRODUCERS) {
                bursters.add(new Sender(client.producer("s"), body(bursters.size(), BURST_ROWS, schema)));
            } else if (round % ROUNDS_BETWEEN_BURSTS == 0) {
                bursters.forEach(Sender::sendIfIdle);
            }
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
                client.sql("DROP QUERY q" + (queryCount - 1) + ";" + create(KINDS.get(random.nextInt(KINDS.size()))));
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

    private static String hop(String slideS, String sizeS) {
        return "HOP(s, accepted_at, INTERVAL '" + slideS + "' SECOND, INTERVAL '" + sizeS + "' SECOND)";
    }

    private String create(Kind kind) {
        return "CREATE QUERY q" + queryCount++ + " AS SELECT "
                + kind.sql()
                        .replace("#", Integer.toString(random.nextInt(kind.keys())))
                        .replace("?", Double.toString(random.nextInt(200) / 10.0));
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
