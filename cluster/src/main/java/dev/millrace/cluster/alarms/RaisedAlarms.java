package dev.millrace.cluster.alarms;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.Delivery;
import dev.millrace.cluster.delivery.Namesakes;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.LayerWait;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.Lookup;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers what is raised now, and begins subscriptions with it. Every method is called on the loop. */
public final class RaisedAlarms {
    /** One alarm that is held up must not hide for long what all the others have raised. */
    private static final long PATIENCE_FOR_ALL_MS = 1_000;

    private final Environment environment;
    private final Messenger messenger;
    private final Ticks ticks;
    private final Delivery delivery;
    private final ReadPlaces places;

    public RaisedAlarms(Environment environment, Messenger messenger, Ticks ticks, Delivery delivery) {
        this.environment = environment;
        this.messenger = messenger;
        this.ticks = ticks;
        this.delivery = delivery;
        places = new ReadPlaces(environment.loop());
    }

    /**
     * Gives a {@link ResultLine.Raised} for each name, or with no names for every live alarm. An alarm that has outgrown a limit
     * gives its {@link ResultLine.Stopped} instead.
     */
    public void read(List<String> names, CompletableFuture<List<ResultLine>> reply) {
        read(names, null, reply::complete, reply::completeExceptionally);
    }

    /** As {@link #read}, where the line has some of a query's latest rows, or some of an alarm's keys. */
    public void lookUp(String name, Lookup lookup, CompletableFuture<List<ResultLine>> reply) {
        read(List.of(name), lookup, reply::complete, reply::completeExceptionally);
    }

    /** For a sink or a request with orders, which has only a few under way. No crowd of users keeps it out. With no lookup, it gives all that is raised. */
    public void readForCluster(String name, @Nullable Lookup lookup, CompletableFuture<List<ResultLine>> reply) {
        readForCluster(List.of(name), lookup, reply);
    }

    /** The same, with a line for each of one or more names. */
    public void readForCluster(List<String> names, @Nullable Lookup lookup, CompletableFuture<List<ResultLine>> reply) {
        begin(names, lookup, null, reply::complete, reply::completeExceptionally);
    }

    /** As {@link Delivery#subscribe}, where a cursor may ask to begin with what is raised. */
    public void subscribe(List<Cursor> cursors, Subscriber subscriber, CompletableFuture<Subscription> reply) {
        List<String> names =
                cursors.stream().filter(Cursor::raised).map(Cursor::name).toList();
        if (names.isEmpty()) {
            delivery.subscribe(cursors, subscriber, reply);
        } else {
            read(names, null, lines -> follow(cursors, lines, subscriber, reply), reply::completeExceptionally);
        }
    }

    /** A stopped alarm is followed from now, where its subscription tells of the stop. */
    private void follow(
            List<Cursor> cursors,
            List<ResultLine> lines,
            Subscriber subscriber,
            CompletableFuture<Subscription> reply) {
        List<Cursor> placed = new ArrayList<>();
        List<ResultLine> opening = new ArrayList<>();
        Namesakes namesakes = new Namesakes(cursors);
        Iterator<ResultLine> next = lines.iterator();
        for (Cursor cursor : cursors) {
            if (cursor.raised() && next.next() instanceof ResultLine.Raised raised) {
                opening.add(new ResultLine.Raised(
                        namesakes.spell(raised.query(), cursor.name()), raised.asOf(), raised.keys()));
                placed.add(new Cursor(cursor.name(), raised.asOf(), true)
                        .withNoticesAfter(cursor.noticesAfter())
                        .withLife(raised.query().startsAt()));
            } else {
                placed.add(new Cursor(
                        cursor.name(), cursor.after(), false, cursor.ended(), cursor.noticesAfter(), cursor.life()));
            }
        }
        delivery.subscribe(placed, new OpenedWith(opening, subscriber), reply);
    }

    /** Puts the opening before a user's first lines, unless they only end a subscription that was held for doubt. */
    private record OpenedWith(List<ResultLine> opening, Subscriber subscriber) implements Subscriber {
        @Override
        public void deliver(List<ResultLine> lines, Runnable sent) {
            if (opening.isEmpty() || (lines.get(0) instanceof ResultLine.Failed && isInDoubt())) {
                subscriber.deliver(lines, sent);
                return;
            }
            List<ResultLine> all = new ArrayList<>(opening);
            all.addAll(lines);
            opening.clear();
            subscriber.deliver(all, sent);
        }

        @Override
        public boolean holdsLinesUp() {
            return subscriber.holdsLinesUp();
        }

        @Override
        public boolean isInDoubt() {
            return subscriber.isInDoubt();
        }
    }

    private void read(
            List<String> names,
            @Nullable Lookup lookup,
            Consumer<List<ResultLine>> then,
            Consumer<MillraceException> otherwise) {
        ReadPlaces.Place place = places.take();
        if (place == null) {
            otherwise.accept(ReadPlaces.noneFree());
            return;
        }
        Consumer<List<ResultLine>> succeed =
                leaving(place, lines -> environment.loop().contain(() -> then.accept(lines), otherwise));
        begin(names, lookup, place, succeed, leaving(place, otherwise));
    }

    /** Only a user's read has a place. */
    private void begin(
            List<String> names,
            @Nullable Lookup lookup,
            ReadPlaces.@Nullable Place place,
            Consumer<List<ResultLine>> succeed,
            Consumer<MillraceException> fail) {
        ticks.answerAfterFreshTick(
                () -> {
                    List<QueryInfo> alarms;
                    try {
                        alarms = find(names, lookup instanceof Lookup.Keys || lookup instanceof Lookup.Parts);
                    } catch (MillraceException refusal) {
                        fail.accept(refusal);
                        return;
                    }
                    // A shard acts on an order only as its epoch closes. Sinks know that, and must not wait.
                    long ordersKnownFrom = place == null || lookup != null
                            ? 0
                            : alarms.stream()
                                    .mapToLong(ticks.view()::ordersKnownFrom)
                                    .reduce(0, Math::max);
                    Consumer<List<QueryInfo>> read = behind -> {
                        RaisedRead reading = new RaisedRead(
                                environment,
                                messenger,
                                ticks.view(),
                                alarms,
                                lookup,
                                ordersKnownFrom,
                                names.isEmpty(),
                                place != null,
                                lines -> succeed.accept(marking(behind, lines)),
                                fail);
                        if (place == null || ordersKnownFrom <= ticks.view().time()) {
                            reading.start();
                        } else if (!place.standAside(reading::start)) {
                            fail.accept(ReadPlaces.noneFree());
                        }
                    };
                    if (names.isEmpty()) {
                        new LayerWait(ticks, alarms, PATIENCE_FOR_ALL_MS).await(read, fail);
                    } else {
                        new LayerWait(ticks, alarms).orFail(() -> read.accept(List.of()), fail);
                    }
                },
                fail);
    }

    /**
     * The alarms that have yet to get some results may lack keys, as after a gap. So may those that lost records, however long ago, since a key
     * that one raised or cleared may have sent none since.
     */
    private List<ResultLine> marking(List<QueryInfo> behind, List<ResultLine> lines) {
        Set<Long> ids = behind.stream().map(QueryInfo::id).collect(Collectors.toSet());
        Predicate<QueryInfo> lackRecords = ticks.view().shortfalls().lackRecords();
        Predicate<QueryInfo> lackRows = ticks.view().sourceLosses().lackRows(ticks.view());
        return lines.stream()
                .map(line -> line instanceof ResultLine.Raised raised
                                && (ids.contains(raised.query().id())
                                        || lackRows.test(raised.query())
                                        || (raised.query().registration().isAlarm()
                                                && lackRecords.test(raised.query())))
                        ? new ResultLine.Raised(
                                raised.query(), raised.asOf(), raised.keys().withGap())
                        : line)
                .toList();
    }

    private static <T> Consumer<T> leaving(ReadPlaces.Place place, Consumer<T> outcome) {
        return value -> {
            place.leave();
            outcome.accept(value);
        };
    }

    private List<QueryInfo> find(List<String> names, boolean forLatestRows) {
        Catalog catalog = ticks.view().catalog();
        if (names.isEmpty()) {
            return catalog.queries().stream()
                    .filter(query -> !query.isDropped() && query.registration().isAlarm())
                    .toList();
        }
        return names.stream()
                .map(name -> newest(catalog.findLives(name), name, forLatestRows))
                .toList();
    }

    private static QueryInfo newest(List<QueryInfo> lives, String name, boolean forLatestRows) {
        if (lives.isEmpty()) {
            throw new MillraceException(ErrorCode.UNKNOWN_QUERY, "there is no query named " + name);
        }
        QueryInfo newest = lives.get(lives.size() - 1);
        if (forLatestRows && (!newest.registration().keepsLatestRows() || newest.isDropped())) {
            throw new MillraceException(ErrorCode.UNKNOWN_QUERY, "query " + name + " was dropped, with its rows");
        } else if (!forLatestRows && !newest.registration().isAlarm()) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST, "query " + name + " is not an alarm, so it has nothing raised");
        }
        return newest;
    }
}
