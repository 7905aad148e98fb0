package dev.millrace.client;

import dev.millrace.client.transport.CallPolicy;
import dev.millrace.client.transport.Json;
import dev.millrace.client.transport.NumberedSender;
import dev.millrace.client.transport.Request;
import dev.millrace.client.transport.Route;
import dev.millrace.client.transport.Transport;
import dev.millrace.records.Condition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Futures;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster. It is thread-safe, and one serves any number of producers and subscriptions. Methods that wait
 * for a reply retry on other nodes, and throw {@link MillraceException} when refused or out of time.
 */
public final class MillraceClient implements AutoCloseable {
    private static final int ASKED_AT_ONCE = 32;

    private static final int COMPILED_BYTES_PER_MS = 1000;

    private final Transport transport;
    private final ClientOptions options;
    private final Route route;
    private final CallPolicy policy;
    private @Nullable NumberedSender statements;

    private MillraceClient(List<URI> nodes, ClientOptions options) {
        this.options = options;
        transport = new Transport(nodes, options.threads(), options.connections(), options.credentials());
        route = transport.requestRoute(List.of());
        policy = new CallPolicy(options.timeout().toMillis(), COMPILED_BYTES_PER_MS, true, false);
    }

    /** Takes the URLs of some or all nodes. Connections are made when they are first needed. */
    public static MillraceClient connect(List<URI> nodes) {
        return connect(nodes, ClientOptions.DEFAULTS);
    }

    public static MillraceClient connect(List<URI> nodes, ClientOptions options) {
        return new MillraceClient(nodes, options);
    }

    /** Applies statements separated by semicolons, all or none, exactly once. */
    public List<StatementResult> sql(String text) {
        Bytes reply = write(Request.post("/v1/sql", "text/plain", Bytes.of(text.getBytes(StandardCharsets.UTF_8))));
        // The statements may have changed a stream.
        return Json.objects(Json.parseObject(reply), "results", StatementResult::of);
    }

    /** The cluster's status as a tree of Map, List, String, Long, Double and Boolean. Null fields are left out. */
    public Map<String, Object> status() {
        return Json.parseObject(read("/v1/status"));
    }

    public String statusJson() {
        return get("/v1/status");
    }

    public Schema schema(String stream) {
        return describe(stream).schema();
    }

    public StreamDescription describe(String stream) {
        return StreamDescription.parse(read(Request.streamPath(stream)));
    }

    /** The stream for rows that could not be read into this one. It is created if need be. */
    public StreamDescription rejectedOf(String stream) {
        return StreamDescription.parse(
                write(Request.post(Request.streamPath(stream) + "/rejected", "application/json", Bytes.EMPTY)));
    }

    /** Tells the stream's subscribers that rows were lost which would have been sent since this time, and marks its open windows. */
    public void reportLoss(String stream, long sinceEpochMs) {
        var unused = write(Request.post(
                Request.streamPath(stream) + "/losses?since=" + sinceEpochMs, "application/json", Bytes.EMPTY));
    }

    /** How far a source has been read into a stream, as the last {@link Condition.Move} put it. At first it is empty. */
    public CompletableFuture<String> position(String stream, String source) {
        Request request = Request.get(Request.streamPath(stream) + "/sources/" + Request.pathPart(source));
        return Transport.read(route, request, policy)
                .thenApply(reply -> Json.field(Json.parseObject(reply), "position", String.class));
    }

    /** The least name after this one that has a {@link #position} in the stream. It is empty if none has. */
    public CompletableFuture<String> nextSource(String stream, String after) {
        Request request = Request.get(Request.streamPath(stream) + "/next-source?after=" + Request.pathPart(after));
        return Transport.read(route, request, policy)
                .thenApply(reply -> Json.field(Json.parseObject(reply), "source", String.class));
    }

    public Producer producer(String stream) {
        return producer(stream, ProducerOptions.DEFAULTS);
    }

    /** Returns at once. An unknown stream is reported by the first records sent to it. */
    public Producer producer(String stream, ProducerOptions producerOptions) {
        Route sending = transport.requestRoute(producerOptions.entryNodes, producerOptions.ownConnections);
        sending.connect(producerOptions.spreads);
        Route describing = producerOptions.ownConnections > 0 ? sending : route;
        return new Producer(
                stream,
                producerOptions,
                () -> Transport.read(describing, Request.get(Request.streamPath(stream)), policy)
                        .thenApply(reply -> StreamDescription.parse(reply).schema()),
                sending);
    }

    /** Waits for the table's columns, so an unknown table is reported here. */
    public TableWriter tableWriter(String table) {
        Schema schema = schema(table);
        if (!schema.isTable()) {
            throw new MillraceException(ErrorCode.UNKNOWN_STREAM, table + " is a stream, and not a table");
        }
        return new TableWriter(
                schema,
                new Producer(
                        table,
                        ProducerOptions.DEFAULTS,
                        () -> CompletableFuture.completedFuture(schema),
                        transport.requestRoute(List.of())));
    }

    /** Reads a table as it is now, and waits until that is done. The consumer gets each row as a JSON object, on one of the client's threads. */
    public void readTable(String table, Consumer<String> rows) {
        new TableReader(transport.feedRoute(), table, rows, options.timeout()).readToEnd();
    }

    /** Returns at once. An unknown query fails {@link Subscription#done}. */
    public Subscription subscribe(List<Cursor> cursors, SubscriptionListener listener) {
        return subscribe(cursors, Set.of(), listener);
    }

    /** The same, where an earlier process has heard that these names' queries ended. They are awaited if the cluster has forgotten them. */
    public Subscription subscribe(List<Cursor> cursors, Set<String> ended, SubscriptionListener listener) {
        return new Subscription(transport.feedRoute(), cursors, ended, listener);
    }

    /** Where each query's kept results begin. {@link Cursor#fromStart} fails once any have expired or been purged. */
    public List<Cursor> cursorsOfKept(List<String> queries) {
        List<Cursor> cursors = new ArrayList<>();
        for (int from = 0; from < queries.size(); from += ASKED_AT_ONCE) {
            queries.subList(from, Math.min(queries.size(), from + ASKED_AT_ONCE)).stream()
                    .map(this::cursorOfKept)
                    .toList()
                    .forEach(cursor -> cursors.add(Futures.join(cursor)));
        }
        return cursors;
    }

    private CompletableFuture<Cursor> cursorOfKept(String query) {
        return Transport.read(route, Request.get("/v1/queries/" + Request.pathPart(query) + "/kept"), policy)
                .thenApply(reply -> Cursor.after(query, Json.field(Json.parseObject(reply), "after", Long.class)));
    }

    /** What these alarms have raised now. With no names, it tells of every alarm. One that has stopped fails it, so that it is not taken for quiet. */
    public List<Raised> raised(List<String> alarms) {
        return raised(alarms, stop -> {
            throw stop;
        });
    }

    /** The same, but an alarm that has stopped hides no other. It is left out, and the consumer gets its error. */
    public List<Raised> raised(List<String> alarms, Consumer<MillraceException> onStopped) {
        QueryStringEncoder url = new QueryStringEncoder("/v1/alarms");
        alarms.forEach(alarm -> url.addParam("query", alarm));
        return Raised.parseAll(read(url.toString()), onStopped);
    }

    /**
     * Reads a stream's log from an offset to its present end, and waits until that is done. The consumer gets each record
     * as a JSON object with {@code _offset} and {@code accepted_at}, on one of the client's threads.
     *
     * @return the offset to go on from
     */
    public long readLog(String stream, long fromOffset, Consumer<String> records) {
        return new LogReader(transport.feedRoute(), stream, fromOffset, records, options.timeout()).readToEnd();
    }

    /** The reply to a GET of any path of the HTTP API. */
    public String get(String path) {
        return text(read(path));
    }

    /** The reply to a POST of JSON to any path of the HTTP API. It may be sent again, under one producer number. */
    public String post(String path, String json) {
        return text(write(Request.post(path, "application/json", Bytes.of(json.getBytes(StandardCharsets.UTF_8)))));
    }

    /** Fails whatever is unanswered, subscriptions included. Close producers first, which waits for their records. */
    @Override
    public void close() {
        transport.close();
    }

    private Bytes read(String path) {
        route.dispatcher().checkMayBlock();
        return Transport.await(Transport.read(route, Request.get(path), policy));
    }

    private Bytes write(Request request) {
        route.dispatcher().checkMayBlock();
        try {
            return Transport.await(statements().send(request));
        } catch (MillraceException refusal) {
            if (!statements().foundNoRoom(refusal)) {
                throw refusal;
            }
            // Without a number it needs no room, and is sent at most once.
            return Transport.await(Transport.read(route, request, policy));
        }
    }

    /** Made on first use, since drawing a random id slows the start of a command that only reads. */
    private synchronized NumberedSender statements() {
        if (statements == null) {
            statements =
                    new NumberedSender(route, policy, UUID.randomUUID().toString(), Limits.REMEMBERED_SEQUENCES, false);
        }
        return statements;
    }

    private static String text(Bytes bytes) {
        return new String(bytes.array(), bytes.offset(), bytes.length(), StandardCharsets.UTF_8);
    }
}
