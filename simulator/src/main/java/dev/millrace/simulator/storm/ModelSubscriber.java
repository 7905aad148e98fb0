package dev.millrace.simulator.storm;

import dev.millrace.bench.check.Ledger;
import dev.millrace.bench.check.SubscriptionCheck;
import dev.millrace.bench.reference.WindowDigest;
import dev.millrace.bench.workload.Query;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.records.Notice;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.World;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Follows some queries from their start, enters their windows in the ledger, and moves on from a node that falls silent. */
final class ModelSubscriber {
    private static final long CHECK_MS = 25;
    private static final long SILENCE_MS = 175;
    private static final long FIRST_LINE_MS = 1000;
    private static final long FORGIVEN_AFTER_MS = 5000;
    private static final int MOST_DOUBLINGS = 5;

    /** About what a line of JSON takes beside its rows. */
    private static final int LINE_BYTES = 80;

    private final ModelClient client;
    private final World world;
    private final ModelClient.Route route;
    private final Ledger ledger;
    private final UnaryOperator<ResultLine> onTheWay;
    private final SubscriptionCheck check;
    private final Map<String, SubscriptionCheck.Position> positions = new LinkedHashMap<>();
    private final Map<String, Long> lastEnds = new HashMap<>();
    private final Set<ModelClient.Contact> tried = new HashSet<>();
    private final WindowDigest digest = new WindowDigest();
    private @Nullable Feed feed;
    private int doublings;
    private int failures;

    ModelSubscriber(ModelClient client, List<Query> queries, Ledger ledger, UnaryOperator<ResultLine> onTheWay) {
        this.client = client;
        this.ledger = ledger;
        this.onTheWay = onTheWay;
        world = client.world;
        route = client.newRoute();
        check = new SubscriptionCheck(ledger.findings());
        queries.forEach(query -> positions.put(SimulatedStorm.nameOf(query), new SubscriptionCheck.Position(query)));
    }

    void start() {
        connect();
        world.every(CHECK_MS, () -> {
            if (feed != null) {
                feed.review();
            }
        });
    }

    long progress() {
        return check.progress();
    }

    private void connect() {
        feed = new Feed(route.next(tried));
        feed.open(positions.keySet().stream()
                .map(name -> new Cursor(name, Math.max(progress(), lastEnds.getOrDefault(name, 0L))))
                .toList());
    }

    private void take(ResultLine.Window window, Bytes rows) {
        String name = window.query().name().written();
        SubscriptionCheck.Position position = Objects.requireNonNull(positions.get(name));
        check.onWindow(position, window.end());
        lastEnds.put(name, window.end());
        digest.begin(window.start(), window.isPartial());
        for (ByteReader in = new ByteReader(rows); in.remaining() > 0; ) {
            digest.addValue(ResultValues.read(in));
        }
        ledger.addWindow(
                position.query(), window.end(), digest.hash(), window.rowCount(), window.gap(), world.wallMs());
        if (window.gap()) {
            ledger.marks().add("gap", name, window.start(), window.end());
        }
    }

    /** One connection. Its lines come in order, however the machine's threads and card mix them. */
    private final class Feed implements Subscriber {
        private record Delivery(List<ResultLine> lines, Runnable sent) {}

        private final ModelClient.Contact contact;
        private final long openedAtMs = world.nowMs();
        private final ArrayDeque<Delivery> unsent = new ArrayDeque<>();
        private final ArrayDeque<Delivery> onTheWire = new ArrayDeque<>();
        private long heardAtMs = openedAtMs + FIRST_LINE_MS - SILENCE_MS;
        private @Nullable Subscription subscription;
        private ResultLine.@Nullable Window unfinished;
        private ByteWriter pieces = new ByteWriter(0);
        private boolean abandoned;

        Feed(ModelClient.Contact contact) {
            this.contact = contact;
        }

        @SuppressWarnings(
                "FutureReturnValueIgnored") // The reply is handled in a step of its own, where errors surface.
        void open(List<Cursor> cursors) {
            contact.node.request(
                    LINE_BYTES * cursors.size(),
                    api -> api.subscribe(cursors, this)
                            .whenComplete((opened, failure) -> contact.node.reply(() -> {
                                subscription = opened;
                                if (failure == null && !abandoned) {
                                    opened.start();
                                } else {
                                    moveOn();
                                }
                            })));
        }

        @Override
        public void deliver(List<ResultLine> lines, Runnable sent) {
            unsent.add(new Delivery(List.copyOf(lines), sent));
            if (unsent.size() == 1) {
                sendFirst();
            }
        }

        private void sendFirst() {
            long bytes = unsent.element().lines().stream()
                    .mapToLong(line -> LINE_BYTES + 2 * line.rowBytes())
                    .sum();
            contact.node.sendResults(Math.toIntExact(bytes), () -> {
                Delivery left = unsent.remove();
                onTheWire.add(left);
                world.network().afterDelay(() -> onTheWire.remove().lines().forEach(this::hear));
                if (!unsent.isEmpty()) {
                    sendFirst();
                }
                left.sent().run();
            });
        }

        void review() {
            doublings = world.nowMs() - openedAtMs > FORGIVEN_AFTER_MS << doublings ? 0 : doublings;
            if (contact.node.machine().refusesConnections()) {
                contact.onSilent();
                moveOn();
            } else if (world.nowMs() - heardAtMs > SILENCE_MS << doublings) {
                doublings = Math.min(MOST_DOUBLINGS, doublings + 1);
                contact.onSilent();
                moveOn();
            }
        }

        private void moveOn() {
            if (subscription != null) {
                subscription.cancel();
                subscription = null;
            }
            if (!abandoned) {
                abandoned = true;
                feed = null;
                world.after(client.backoffMs(failures++), ModelSubscriber.this::connect);
            }
        }

        private void hear(ResultLine sentLine) {
            if (abandoned) {
                return;
            }
            heardAtMs = world.nowMs();
            contact.onHeard();
            ResultLine line = onTheWay.apply(sentLine);
            if (line instanceof ResultLine.Window window && window.moreBytes() == 0) {
                take(window, window.rows());
            } else if (line instanceof ResultLine.Window window) {
                unfinished = window;
                pieces = new ByteWriter().putRaw(window.rows());
            } else if (line instanceof ResultLine.MoreRows more) {
                ResultLine.Window window = Objects.requireNonNull(unfinished);
                Bytes rows = pieces.putRaw(more.rows()).view();
                if (rows.length() == window.rows().length() + window.moreBytes()) {
                    take(window, rows);
                }
            } else if (line instanceof ResultLine.Progress progress) {
                // A node that has just been moved to may begin behind the last.
                check.onProgress(Math.max(progress.time(), failures > 0 ? progress() : 0));
                failures = 0;
                tried.clear();
            } else if (line instanceof ResultLine.Failed) {
                contact.onFailedToServe();
                moveOn();
            } else {
                hearOfTrouble(line);
            }
        }

        private void hearOfTrouble(ResultLine line) {
            if (line instanceof ResultLine.StreamNotice told) {
                Notice notice = told.notice();
                ledger.marks().add(notice.cause().word() + "_notice", told.stream(), notice.from(), notice.to());
            } else if (line instanceof ResultLine.Lost lost) {
                ledger.marks().add("lost", lost.query().name().written(), lost.from(), lost.to());
            } else if (line instanceof ResultLine.Stopped stopped) {
                SubscriptionCheck.Position position = Objects.requireNonNull(
                        positions.remove(stopped.query().name().written()));
                ledger.addStop(position.query(), check.onStop(position));
            } else {
                ledger.findings().addWrong("no query of the storm gives the line " + line);
            }
        }
    }
}
