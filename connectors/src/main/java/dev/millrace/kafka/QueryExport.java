package dev.millrace.kafka;

import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.connector.Attempts;
import dev.millrace.connector.ConnectorFailure;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * Writes queries' results to a topic, exactly once for consumers that read only what is committed. Each transaction holds
 * whole windows and the cursors after them. A topic has one writer: a new one fences off the last, which then stands by.
 */
public final class QueryExport {
    private static final long SIGN_OF_LIFE_MS = 1000;
    private static final long TAKE_OVER_AFTER_MS = 5000;
    private static final long RECHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final MillraceClient client;
    private final Brokers brokers;
    private final String topic;
    private final List<String> queries;
    private final Consumer<String> log;

    private boolean hasWritten;
    private boolean hasStoredCursors;

    /** The log gets sentences for an operator. */
    public QueryExport(
            MillraceClient client, Brokers brokers, String topic, List<String> queries, Consumer<String> log) {
        this.client = client;
        this.brokers = brokers;
        this.topic = topic;
        this.queries = List.copyOf(queries);
        this.log = log;
        if (queries.stream().map(CursorTopic::keyOf).distinct().count() < queries.size()) {
            throw new ConnectorFailure("two of the queries have the same name, apart from case");
        }
    }

    /**
     * Runs until every query has been dropped, or until a failure that waiting cannot mend.
     *
     * @param fromStart whether a query that has no cursor yet begins with what is kept, and not now
     */
    public void run(boolean fromStart) {
        // An unknown query is found here, before a writer that works is fenced off.
        List<Cursor> now = cursorsOfKnown();
        asWriter((cursors, producer) -> {
            boolean hasMore = true;
            while (hasMore) {
                hasMore = export(now, fromStart, cursors, producer);
            }
        });
    }

    /** Goes on from the stored cursors. Returns whether to do so again, since a name that was left out has a query once more. */
    private boolean export(
            List<Cursor> now, boolean fromStart, CursorTopic cursors, KafkaProducer<byte[], byte[]> producer) {
        Map<String, Place> resumed = resume(now, recoverCursors(cursors, producer, fromStart), fromStart);
        if (cursors.lacksProofOfStart()) {
            // In this order, a start that is cut short never looks like one whose cursors were deleted.
            cursors.begin(producer).commitWith(Stream.of(cursors.anchor()));
            cursors.begin(producer).abortWith(Stream.of(cursors.proofOfStart()));
        }
        cursors.begin(producer)
                .commitWith(Stream.concat(
                        Stream.of(cursors.anchor(), cursors.endsAfter(List.of())), cursors.entries(resumed)));
        hasStoredCursors = true;
        log.accept("Writing to " + topic);
        Set<String> leftOut = queries.stream()
                .filter(query -> cursors.hasEnded(query) && isUnknown(query))
                .collect(Collectors.toSet());
        BooleanSupplier anyIsBack = () -> !leftOut.stream().allMatch(this::isUnknown);
        leftOut.forEach(query ->
                checkNoneWasMissed(Objects.requireNonNull(resumed.remove(query)).cursorOf(query)));
        if (!resumed.isEmpty()) {
            follow(resumed, anyIsBack, cursors, producer);
        }
        return anyIsBack.getAsBoolean();
    }

    /** Drops the queries' cursors, so that each begins anew on the next run. */
    public void forget() {
        asWriter((cursors, producer) -> cursors.begin(producer)
                .commitWith(Stream.concat(
                        Stream.of(cursors.anchor(), cursors.endsAfter(List.of()), cursors.forgetLosses()),
                        queries.stream().flatMap(cursors::forget))));
    }

    private void asWriter(BiConsumer<CursorTopic, KafkaProducer<byte[], byte[]>> work) {
        KafkaAttempts.untilDone(
                () -> {
                    try (Admin admin = brokers.admin()) {
                        CursorTopic cursors = new CursorTopic(admin, topic);
                        if (hasWritten) {
                            standBy(cursors);
                        }
                        KafkaProducer<byte[], byte[]> producer = brokers.producer(transactionalId());
                        try {
                            producer.initTransactions();
                            hasWritten = true;
                            cursors.awaitEarlierTransactions(2 * brokers.transactionTimeoutMs());
                            work.accept(cursors, producer);
                        } finally {
                            producer.close(Duration.ofSeconds(1));
                        }
                    }
                },
                log);
    }

    private String transactionalId() {
        return "millrace-" + topic;
    }

    /** Kafka's errors do not always tell a newer writer from a timeout, so this looks for one after any failure. */
    private void standBy(CursorTopic cursors) {
        log.accept("Standing by, until nothing else writes to " + topic);
        long seen = -1;
        for (long quietMs = 0; quietMs < TAKE_OVER_AFTER_MS; ) {
            long end = cursors.endOffset();
            quietMs = end == seen ? quietMs + SIGN_OF_LIFE_MS / 2 : 0;
            seen = end;
            Attempts.sleep(SIGN_OF_LIFE_MS / 2);
        }
    }

    /** Gives the cursors by their keys, having moved them past any rows that were committed without them. */
    private Map<String, Place> recoverCursors(
            CursorTopic cursors, KafkaProducer<byte[], byte[]> producer, boolean fromStart) {
        try (KafkaConsumer<byte[], byte[]> consumer = brokers.consumer(1)) {
            Map<String, Place> stored = cursors.read(consumer, fromStart);
            List<WindowMessages> remainders = cursors.readUncounted(consumer, stored).stream()
                    .flatMap(rows -> rows.remainders(client, log).stream())
                    .toList();
            if (!remainders.isEmpty()) {
                write(remainders, cursors, producer);
                remainders.forEach(window -> stored.put(CursorTopic.keyOf(window.query()), window.place()));
            }
            return stored;
        }
    }

    private Map<String, Place> resume(List<Cursor> now, Map<String, Place> stored, boolean fromStart) {
        if (hasStoredCursors && !queries.stream().map(CursorTopic::keyOf).allMatch(stored::containsKey)) {
            throw new ConnectorFailure(
                    "a cursor for " + topic
                            + " was removed while this was running, so what has been written is unknown. Start again to treat that query as new");
        }
        List<Cursor> fresh = now.stream()
                .filter(at -> !stored.containsKey(CursorTopic.keyOf(at.query())))
                .toList();
        Map<String, Place> all = new HashMap<>(stored);
        for (Cursor first : fromStart
                ? client.cursorsOfKept(fresh.stream().map(Cursor::query).toList())
                : fresh) {
            all.put(CursorTopic.keyOf(first.query()), Place.of(first, Told.NOTHING));
        }
        Map<String, Place> byName = new LinkedHashMap<>();
        queries.forEach(query -> byName.put(query, Objects.requireNonNull(all.get(CursorTopic.keyOf(query)))));
        return byName;
    }

    /** A query that was written to its end may have expired since. Any other unknown one is a failure. */
    private List<Cursor> cursorsOfKnown() {
        try {
            return cursorsOfNow(queries);
        } catch (MillraceException failure) {
            if (failure.code() != ErrorCode.UNKNOWN_QUERY) {
                throw failure;
            }
        }
        List<String> open = new ArrayList<>(queries);
        Set<String> stored = new HashSet<>();
        KafkaAttempts.untilDone(
                () -> {
                    try (Admin admin = brokers.admin();
                            KafkaConsumer<byte[], byte[]> consumer = brokers.consumer(1)) {
                        if (CursorTopic.existsFor(admin, topic)) {
                            CursorTopic cursors = new CursorTopic(admin, topic);
                            stored.addAll(cursors.read(consumer, true).keySet());
                            open.removeIf(
                                    query -> cursors.hasEnded(query) && stored.contains(CursorTopic.keyOf(query)));
                        }
                    }
                },
                log);
        for (String query : open) {
            if (stored.contains(CursorTopic.keyOf(query)) && isUnknown(query)) {
                throw new ConnectorFailure(
                        "there is no query named " + query + " any more, and its cursor does not show its end."
                                + " Its last results may not all have reached Kafka before they expired. To go on, leave it out");
            }
        }
        return open.isEmpty() ? List.of() : cursorsOfNow(open);
    }

    /** A query that has been dropped has no present, so it gets the end of its results. */
    private List<Cursor> cursorsOfNow(List<String> names) {
        return begin(names.stream().map(Cursor::fromNow).toList(), Set.of());
    }

    /** Throws if the name has had another query since the one that was written to its end. */
    private void checkNoneWasMissed(Cursor ended) {
        try {
            begin(List.of(ended), Set.of(ended.query()));
        } catch (MillraceException failure) {
            if (failure.code() != ErrorCode.UNKNOWN_QUERY) {
                throw explained(failure);
            }
        }
    }

    /** Subscribes only until the first progress, and gives the cursors as of then. */
    private List<Cursor> begin(List<Cursor> from, Set<String> ended) {
        CompletableFuture<Long> progress = new CompletableFuture<>();
        SubscriptionListener listener = new SubscriptionListener() {
            @Override
            public void onWindow(Window window) {}

            @Override
            public void onProgress(long time) {
                progress.complete(time);
            }

            @Override
            public void onLoss(String query, long from, long to) {
                // It comes again from the stored cursor.
            }

            @Override
            public void onQueryError(String query, MillraceException error) {
                // It is reported after the windows that came before it have been written.
            }

            @Override
            public void onStale(String reason) {
                log.accept("Waiting for the cluster: " + reason);
            }
        };
        try (Subscription now = client.subscribe(from, ended, listener)) {
            Brokers.await(CompletableFuture.anyOf(progress, now.done()));
            Map<String, Cursor> live = now.cursors().stream().collect(Collectors.toMap(Cursor::query, at -> at));
            return from.stream()
                    .map(Cursor::query)
                    .map(query -> live.getOrDefault(query, Cursor.after(query, progress.getNow(0L))))
                    .toList();
        }
    }

    private void follow(
            Map<String, Place> from,
            BooleanSupplier anyIsBack,
            CursorTopic cursors,
            KafkaProducer<byte[], byte[]> producer) {
        try (Outbox outbox = Outbox.open(client, from, log)) {
            Subscription subscription = outbox.subscription();
            boolean ended;
            long checkedAtNanos = System.nanoTime();
            long notedAtNanos = checkedAtNanos;
            do {
                if (System.nanoTime() - checkedAtNanos > RECHECK_NANOS) {
                    cursors.check();
                    cursors.checkEnds();
                    if (anyIsBack.getAsBoolean()) {
                        return;
                    }
                    checkedAtNanos = System.nanoTime();
                }
                ended = subscription.done().isDone();
                Set<String> over = System.nanoTime() - notedAtNanos > RECHECK_NANOS ? finishedIn(subscription) : null;
                List<WindowMessages> windows = outbox.take(SIGN_OF_LIFE_MS);
                // A copy that gets no results shows no sign of life, so that one which may get them takes over.
                if (!windows.isEmpty() || !outbox.isStale()) {
                    write(windows, cursors, producer);
                }
                if (over != null) {
                    noteEnds(over, cursors, producer);
                    notedAtNanos = System.nanoTime();
                }
            } while (!ended);
            subscription.await();
            noteEnds(Set.copyOf(queries), cursors, producer);
        } catch (MillraceException failure) {
            throw explained(failure);
        }
    }

    private static RuntimeException explained(MillraceException failure) {
        if (failure.code() == ErrorCode.PAST_RETENTION) {
            return new ConnectorFailure(failure.getMessage() + ". Results were deleted before they reached Kafka."
                    + " To go on without them, run once with --forget and that query, then start again");
        } else if (failure.code() == ErrorCode.NAME_IN_USE) {
            return new ConnectorFailure(failure.getMessage()
                    + ". To do so, run once with --forget and that query, then start with --from-start");
        }
        return failure;
    }

    private void noteEnds(Set<String> over, CursorTopic cursors, KafkaProducer<byte[], byte[]> producer) {
        List<ProducerRecord<byte[], byte[]>> news = queries.stream()
                .flatMap(query -> cursors.noteEnd(query, over.contains(query)))
                .toList();
        if (!news.isEmpty()) {
            cursors.begin(producer).commitWith(news.stream());
        }
    }

    /** Their last windows have been written, or are in the outbox. */
    private Set<String> finishedIn(Subscription subscription) {
        Set<String> over = new HashSet<>(queries);
        subscription.cursors().forEach(open -> over.remove(open.query()));
        return over;
    }

    /** A dropped query is unknown once its results have expired. Asking for it would then end the export of the others. */
    private boolean isUnknown(String query) {
        try {
            client.cursorsOfKept(List.of(query));
            return false;
        } catch (MillraceException failure) {
            if (failure.code() != ErrorCode.UNKNOWN_QUERY) {
                throw failure;
            }
            return true;
        }
    }

    private void write(List<WindowMessages> windows, CursorTopic cursors, KafkaProducer<byte[], byte[]> producer) {
        if (windows.isEmpty()) {
            cursors.begin(producer).commitWith(Stream.of(cursors.signOfLife()));
            return;
        }
        String losses = windows.stream().anyMatch(WindowMessages::isLoss) ? cursors.lossTopic() : topic;
        Map<String, Place> reached = new LinkedHashMap<>();
        windows.forEach(window -> reached.put(window.query(), window.place()));
        Transaction transaction = cursors.begin(producer);
        List<RecordMetadata> written = transaction.write(windows.stream()
                .filter(window -> !cursors.isWritten(window))
                .flatMap(window -> recordsOf(window, window.isLoss() ? losses : topic, cursors)));
        Stream<ProducerRecord<byte[], byte[]>> ends =
                Stream.concat(Stream.of(cursors.endsAfter(written)), cursors.lossesAfter(windows, written));
        transaction.commitWith(
                Stream.concat(cursors.entries(reached), Stream.concat(cursors.takeNewHomes().stream(), ends)));
    }

    private static Stream<ProducerRecord<byte[], byte[]>> recordsOf(
            WindowMessages window, String topic, CursorTopic cursors) {
        byte[] key = window.query().getBytes(StandardCharsets.UTF_8);
        Integer partition = window.isLoss() ? null : cursors.homeOf(window.query(), key);
        return window.values().stream().map(value -> new ProducerRecord<>(topic, partition, key, value));
    }
}
