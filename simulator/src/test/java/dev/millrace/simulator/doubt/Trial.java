package dev.millrace.simulator.doubt;

import dev.millrace.client.transport.Json;
import dev.millrace.cluster.access.Backend;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.Condition;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.backup.MemoryStore;
import dev.millrace.simulator.backup.Site;
import dev.millrace.simulator.doubt.Comparison.Life;
import dev.millrace.simulator.doubt.RandomStack.Kind;
import dev.millrace.simulator.doubt.RandomStack.Layer;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** A simulated cluster that runs a {@link RandomStack} through some troubles. Rows are sent as their time comes, in requests of any length. */
final class Trial {
    private static final long RUN_MS = 60_000;
    private static final long QUIET_MS = 45_000;

    enum Trouble {
        LATE_START,
        BACKFILL,
        RECREATION,
        REUSED_NAMES,
        REPLACEMENT,
        COUNTER_FALLS,
        LATE_ROWS,
        PAUSE,
        RESTART,
        LOSS,
        RESTORE,
        /** Rows never come, and their source says so only after any other trouble. */
        SOURCE_LOSS
    }

    /** What the stack's windows go by. */
    enum Time {
        DATA("ts", "ts"),
        CLOCK("ts", "accepted_at"),
        ARRIVAL("accepted_at", "");

        private final String column;
        private final String followed;

        Time(String column, String followed) {
            this.column = column;
            this.followed = followed;
        }

        String streamSql() {
            return "CREATE STREAM s (ts TIMESTAMP, k BIGINT, v BIGINT, wh BIGINT"
                    + (this == ARRIVAL
                            ? ");"
                            : ", WATERMARK FOR ts AS " + followed
                                    + " - INTERVAL '2' SECOND) WITH (max_ahead = '1 second');");
        }

        String sqlOf(List<Layer> layers) {
            return layers.stream()
                    .map(layer -> layer.sql().replace("@", "s").replace("$", column) + ";\n")
                    .collect(Collectors.joining());
        }
    }

    private record Reading(long ts, int k, int v, long wh) {
        String json() {
            return "{\"ts\":%d,\"k\":%d,\"v\":%d,\"wh\":%d}\n".formatted(ts, k, v, wh);
        }
    }

    final World world;
    /** The lives of each stack that has had the names, in the order of its layers. */
    final List<List<Life>> stacks = new ArrayList<>();
    /** Every row, with sound counters, and stamped as if nothing had held it up. */
    final StringBuilder idealRows = new StringBuilder();
    /** The rows that were acknowledged, each with its {@code accepted_at}. */
    final StringBuilder log = new StringBuilder();
    /** By name, the lines that its sink has posted. */
    final Map<String, List<Map<?, ?>>> posted = new TreeMap<>();

    final long start;

    private final Random random;
    private final Time time;
    private final List<Reading> unsent = new ArrayList<>();
    private Site site;
    private List<Layer> layers;
    private int created;
    private boolean keepsPosts = true;
    private long requests;
    private long fall;
    private long lostSince;
    /** On arrival, the rows that were due between these times have been held up. */
    private long heldFrom;

    private long heldBefore;

    private long lastIdeal;

    Trial(Random random, Time time, List<Trouble> troubles) {
        this.random = random;
        this.time = time;
        world = new World(random.nextLong());
        layers = new RandomStack(random, time == Time.ARRIVAL, List.of()).layers;
        site = emptyNodes(troubles.contains(Trouble.LOSS) ? 3 : 1);
        site.ask(NodeApi::init);
        site.awaitReady();
        sql(time.streamSql());
        create(troubles.contains(Trouble.LATE_START) ? random.nextInt(6) : layers.size(), "");
        if (time != Time.DATA) {
            // A run over the log begins with its first record.
            log.append(logged(new Reading(world.wallMs(), -1, 0, 0).json(), world.wallMs()));
            idealRows.append(time == Time.ARRIVAL ? log : "");
        }
        world.runFor(time == Time.DATA ? RandomStack.LONGEST_SILENCE_MS : QUIET_MS);
        start = world.wallMs();
        makeReadings();
        for (Trouble trouble : troubles) {
            sendFor(random.nextInt(20_000));
            make(trouble);
        }
        if (lostSince > 0) {
            sendFor(random.nextInt(10_000));
            ProducerNumber report = new ProducerNumber("source", 0, new Condition.Lost(lostSince));
            site.ask(node -> node.ingest("s", RecordFormat.BINARY, Bytes.EMPTY, report));
        }
        sendFor(start + RUN_MS - world.wallMs());
        world.runFor(QUIET_MS);
        // It closes the last windows, and its own are not compared.
        long last = world.wallMs();
        send(List.of(new Reading(last, -2, 0, 0)));
        world.runFor(5_000);
        stacks.add(layers.stream()
                .map(layer -> new Life(
                        layer,
                        firstOf(layer),
                        last - 3_000,
                        layer.kind() == Kind.ALARM_ON_RECORDS ? Long.MAX_VALUE : last - 3_000))
                .toList());
    }

    /** On arrival, a record that was held up only makes its change later. */
    boolean hasIdeal(Layer layer) {
        return layer.kind() != Kind.ALARM_ON_RECORDS || time != Time.ARRIVAL || heldBefore == 0;
    }

    List<String> names() {
        return layers.stream().map(Trial::nameOf).toList();
    }

    static String nameOf(Layer layer) {
        return layer.name().replace("@", "s");
    }

    Backend node() {
        return site.ask(node -> node.time().thenApply(now -> (Backend) node));
    }

    private void make(Trouble trouble) {
        long began = world.wallMs();
        switch (trouble) {
            case LATE_START -> {
                create(random.nextInt(created, layers.size() + 1), "");
                sendFor(random.nextInt(5_000));
                create(layers.size(), "");
            }
            case BACKFILL -> recreate(layers, " WITH (backfill = '4 seconds')");
            case RECREATION -> recreate(layers, "");
            case REUSED_NAMES -> {
                // A name cannot move to a watermark that follows the data.
                List<Layer> kept = layers.subList(0, time == Time.DATA ? RandomStack.ON_STREAM : 0);
                recreate(new RandomStack(random, time == Time.ARRIVAL, kept).layers, "");
            }
            case REPLACEMENT ->
                time.sqlOf(layers.subList(0, created))
                        .lines()
                        .filter(sql -> sql.matches(
                                ".* AS SELECT k, \\w+\\(\\w+\\) AS v FROM (TUMBLE|HOP|CUMULATE)\\(s.*|CREATE ALARM.*"))
                        .forEach(sql -> sql(sql.replace("CREATE", "CREATE OR REPLACE")
                                .replace(") AS v", ") + 0 AS v")
                                .replace(" FOR ", " + 0 FOR ")));
            case COUNTER_FALLS -> fall += 40_000;
            case LATE_ROWS -> sendLate();
            case PAUSE -> {
                site.machines().forEach(Machine::pause);
                world.runFor(2_000 + random.nextInt(28_000));
                site.machines().forEach(Machine::resume);
                awaitAnswer(began);
            }
            case RESTART -> {
                site.machines().forEach(Machine::kill);
                awaitAnswer(began);
            }
            case LOSS -> {
                site.machines().forEach(Machine::cutPower);
                site.machines().get(1).disk().wipe();
                awaitAnswer(began);
            }
            case RESTORE -> restore();
            case SOURCE_LOSS -> loseAtSource();
        }
    }

    /** In one request, or after a while. */
    private void recreate(List<Layer> next, String options) {
        List<Life> old = layers.subList(0, created).stream()
                .map(layer -> new Life(layer, firstOf(layer), firstOf(layer).passedEnd(site.view()), 0))
                .toList();
        String drops = old.stream()
                .filter(life -> !life.layer().sql().matches(".* @\\d+ .*@\\d.*"))
                .map(life -> "DROP QUERY " + nameOf(life.layer()) + " CASCADE;")
                .collect(Collectors.joining());
        // A row that comes after the DROP is not the old query's to tell of.
        long unsentFrom = time == Time.ARRIVAL || unsent.isEmpty() ? Long.MAX_VALUE : unsent.get(0).ts - 1;
        if (random.nextBoolean()) {
            sql(drops);
            drops = "";
            sendFor(random.nextInt(6_000));
        }
        layers = next;
        created = 0;
        create(drops, layers.size(), options);
        stacks.add(old.stream()
                .map(life -> new Life(
                        life.layer(),
                        life.query(),
                        Math.min(unsentFrom, life.owedThrough()),
                        Math.min(unsentFrom, firstOf(life.layer()).givesEndsAfter())))
                .toList());
    }

    private void create(int count, String options) {
        create("", count, options);
    }

    /** The options are for the plain windows on the stream, and its alarm on records. */
    private void create(String first, int count, String options) {
        List<Layer> added = layers.subList(created, count);
        created = count;
        sql(first
                + time.sqlOf(added)
                        .replaceAll(
                                "(s\\d+)( AS SELECT k, SUM\\(v\\) AS v FROM (TUMBLE|HOP|CUMULATE)\\(s,| ON s )",
                                "$1" + options + "$2")
                + added.stream()
                        .map(layer ->
                                "CREATE SINK IF NOT EXISTS to_@ FROM @ WITH (connector = 'http', url = 'http://127.0.0.1/@', format = 'json');"
                                        .replace("@", nameOf(layer)))
                        .collect(Collectors.joining()));
    }

    /** A producer's own delay is no trouble on arrival. */
    private void sendLate() {
        if (time != Time.ARRIVAL && unsent.size() > 3) {
            List<Reading> late = List.of(unsent.remove(0), unsent.remove(2));
            sendFor(late.get(1).ts - world.wallMs() + 3_000 + random.nextInt(12_000));
            send(late);
        }
    }

    private void loseAtSource() {
        lostSince = world.wallMs();
        world.runFor(1_000 + random.nextInt(6_000));
        lastIdeal = world.wallMs();
        while (!unsent.isEmpty() && unsent.get(0).ts <= lastIdeal) {
            String row = unsent.remove(0).json();
            idealRows.append(time == Time.ARRIVAL ? logged(row, lastIdeal) : row);
        }
    }

    /** The rows since the backup are lost. What sinks posted of them is of another history, and is not compared. */
    private void restore() {
        MemoryStore archive = new MemoryStore();
        site.backUp(archive);
        keepsPosts = false;
        sendFor(random.nextInt(6_000));
        site.machines().forEach(Machine::pause);
        long stoppedAt = world.wallMs();
        site = emptyNodes(site.machines().size());
        site.restore(archive, () -> {});
        awaitAnswer(stoppedAt);
        keepsPosts = true;
        names().subList(0, created).forEach(name -> sql("ALTER SINK to_" + name + " RESUME"));
    }

    private Site emptyNodes(int count) {
        return Site.ofEmptyNodes(world, "n" + requests + "-", Shape.ofNodes(count), (target, key, body) -> {
            Map<?, ?> post = Told.parse("{\"lines\":" + new String(body.toArray(), StandardCharsets.UTF_8) + "}");
            if (keepsPosts) {
                posted.computeIfAbsent(target.address().replaceAll(".*/", ""), name -> new ArrayList<>())
                        .addAll(Json.<Map<?, ?>>objects(post, "lines", line -> line));
            }
            return CompletableFuture.completedFuture(Optional.empty());
        });
    }

    /** An outage's first 0.16 s need have no mark. */
    private void awaitAnswer(long stoppedAt) {
        heldFrom = stoppedAt + 160;
        site.ask(NodeApi::time);
        heldBefore = world.wallMs();
    }

    private QueryInfo firstOf(Layer layer) {
        return site.view().catalog().findLives(nameOf(layer)).stream()
                .filter(life -> !life.registration().takesOver())
                .reduce((older, newer) -> newer)
                .orElseThrow();
    }

    /** On measured time, a request's rows are in any order. */
    private void sendFor(long lengthMs) {
        long end = world.wallMs() + lengthMs;
        do {
            world.runFor(100 + random.nextInt(800));
            List<Reading> due = unsent.subList(0, (int)
                    unsent.stream().filter(row -> row.ts <= world.wallMs()).count());
            if (time != Time.ARRIVAL) {
                Collections.shuffle(due, random);
            }
            send(due);
            due.clear();
        } while (world.wallMs() < end);
    }

    private void send(List<Reading> rows) {
        if (rows.isEmpty()) {
            return;
        }
        String body = rows.stream()
                .map(row -> new Reading(row.ts, row.k, row.v, row.wh - (row.k == 1 ? fall : 0)).json())
                .collect(Collectors.joining());
        ProducerNumber number = new ProducerNumber("meters", requests++);
        long acceptedAt = site.ask(node ->
                        node.ingest("s", RecordFormat.NDJSON, Bytes.of(body.getBytes(StandardCharsets.UTF_8)), number))
                .acceptedAt();
        log.append(logged(body, acceptedAt));
        for (Reading row : rows) {
            lastIdeal = Math.max(lastIdeal, row.ts < heldBefore ? Math.max(row.ts, heldFrom) : acceptedAt);
            idealRows.append(time == Time.ARRIVAL ? logged(row.json(), lastIdeal) : row.json());
        }
    }

    private static String logged(String rows, long acceptedAt) {
        return rows.replace("{", "{\"accepted_at\":" + acceptedAt + ",");
    }

    private void sql(String statements) {
        if (!statements.isEmpty()) {
            ProducerNumber number = new ProducerNumber("rules", requests++);
            site.ask(node -> node.sql(statements, number));
        }
    }

    /** Each meter begins at its own time, and is silent now and then. Some stamps are on the edges of windows. */
    private void makeReadings() {
        for (int k = 1; k <= 4; k++) {
            long wh = 100_000L * k;
            for (long ts = start + 1_000 + random.nextInt(1 + 8_000 * (k - 1)); ts < start + RUN_MS; ) {
                int v = 1 + random.nextInt(9);
                wh += v;
                unsent.add(new Reading(ts, k, v, wh));
                ts += 300 + random.nextInt(random.nextInt(10) < k ? 5_000 * k : 1_500);
                ts += random.nextInt(5) == 0 ? Math.floorMod(-ts, 1_000) : 0;
            }
        }
        unsent.sort(Comparator.comparingLong(Reading::ts));
    }
}
