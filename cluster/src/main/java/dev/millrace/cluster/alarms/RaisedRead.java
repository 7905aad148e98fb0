package dev.millrace.cluster.alarms;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.results.ReplicaRead;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.GatheredReply;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.shards.AskRaised;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Stay;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RaisedNow;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One reading of some alarms. It asks each shard's replicas in turn, until one has got as far as this node's view had. */
final class RaisedRead {
    private static final long RETRY_MS = 10;
    private static final long FIRST_TIMEOUT_MS = 250;
    private static final long PATIENCE_MS = 3_000;

    private final Loop loop;
    private final GatheredReply held;
    private final Messenger messenger;
    private final ClusterView view;
    private final List<QueryInfo> alarms;
    private final @Nullable Lookup lookup;
    /** It waits for no order that is known only later. */
    private final long ordersKnownFrom;
    /** If so, one that is being backfilled gives what it has so far, marked, and does not hide the others. */
    private final boolean isOfAll;

    private final boolean isForUser;

    private final Consumer<List<ResultLine>> then;
    private final Consumer<MillraceException> otherwise;
    private final Map<Long, ResultLine> linesById = new HashMap<>();
    private final long askedAt;
    private int shardsLeft;
    private boolean failed;

    RaisedRead(
            Environment environment,
            Messenger messenger,
            ClusterView view,
            List<QueryInfo> alarms,
            @Nullable Lookup lookup,
            long ordersKnownFrom,
            boolean isOfAll,
            boolean isForUser,
            Consumer<List<ResultLine>> then,
            Consumer<MillraceException> otherwise) {
        loop = environment.loop();
        held = new GatheredReply(environment.memory());
        this.messenger = messenger;
        this.view = view;
        askedAt = view.time();
        this.alarms = alarms;
        this.lookup = lookup;
        this.ordersKnownFrom = ordersKnownFrom;
        this.isOfAll = isOfAll;
        this.isForUser = isForUser;
        this.then = then;
        this.otherwise = otherwise;
    }

    void start() {
        loop.contain(() -> route(alarms, 0), this::fail);
    }

    private void route(List<QueryInfo> unread, long waitedMs) {
        Map<ShardId, List<QueryInfo>> byShard = new LinkedHashMap<>();
        for (QueryInfo asked : unread) {
            QueryInfo alarm = Objects.requireNonNullElse(view.catalog().query(asked.id()), asked);
            // An alarm is never split by key, so one shard has all that it has raised.
            Stay stay = view.shardMap().at(alarm, view.time() + 1).get(0);
            Change.QueryStopped stopped = view.catalog().stop(alarm.id());
            if (stopped != null && !alarm.isDropped()) {
                linesById.put(
                        alarm.id(), new ResultLine.Stopped(alarm, stopped.stop().message()));
            } else if (alarm.isDropped()) {
                linesById.put(
                        alarm.id(),
                        new ResultLine.Raised(alarm, asOf(alarm, view.time(), RaisedNow.NONE), RaisedNow.NONE));
            } else {
                byShard.computeIfAbsent(stay.shard(), shard -> new ArrayList<>())
                        .add(alarm);
            }
        }
        shardsLeft += byShard.size();
        byShard.forEach((shard, members) -> new ShardRead(shard, members, waitedMs).start());
        finishIfDone();
    }

    private void finishIfDone() {
        if (shardsLeft == 0 && !failed) {
            held.release();
            then.accept(alarms.stream()
                    .map(alarm -> Objects.requireNonNull(linesById.get(alarm.id())))
                    .toList());
        }
    }

    private void fail(ErrorCode code, String message) {
        fail(new MillraceException(code, message));
    }

    private void fail(MillraceException error) {
        held.release();
        linesById.clear();
        if (!failed) {
            failed = true;
            otherwise.accept(error);
        }
    }

    private static long bytesOf(AskRaised.Answer answer) {
        return answer.alarms().stream()
                .mapToLong(alarm -> (long) alarm.raised().rows().length()
                        + alarm.raised().handling().length())
                .sum();
    }

    private final class ShardRead {
        private final List<QueryInfo> members;
        private final long dueAt;
        private AskRaised request;
        private int turn;
        private long timeoutMs = FIRST_TIMEOUT_MS;
        private long waitedMs;

        ShardRead(ShardId shard, List<QueryInfo> members, long waitedMs) {
            this.waitedMs = waitedMs;
            this.members = members;
            long[] ids = members.stream().mapToLong(QueryInfo::id).distinct().toArray();
            dueAt = members.stream()
                    .mapToLong(alarm -> alarm.lastClosing(askedAt))
                    .max()
                    .orElseThrow();
            long knownFrom = members.stream().mapToLong(view::ordersKnownFrom).reduce(0, Math::max);
            long notBefore = Math.max(dueAt, Math.min(knownFrom, ordersKnownFrom));
            request = new AskRaised(shard, ids, notBefore, lookup);
            turn = Math.max(0, ReplicaRead.replicasOf(shard, view).indexOf(messenger.address()));
        }

        void start() {
            if (request.notBefore() > view.time()) {
                loop.schedule(request.notBefore() - view.time(), this::ask);
            } else {
                ask();
            }
        }

        private void ask() {
            List<String> replicas = ReplicaRead.replicasOf(request.shard(), view);
            boolean isBackfilling = view.backfills().of(request.shard()) != null;
            if (isBackfilling && isOfAll && waitedMs >= FIRST_TIMEOUT_MS) {
                request = new AskRaised(request.shard(), request.queryIds(), 0, lookup);
            }
            if (failed || waitedMs >= PATIENCE_MS || replicas.isEmpty()) {
                String name = members.get(0).name().written();
                fail(
                        ErrorCode.UNAVAILABLE,
                        isBackfilling
                                ? name + " is still being backfilled; the status shows how far it is"
                                : "no replica of " + name + " is up to date");
                return;
            }
            messenger.ask(
                    replicas.get(turn++ % replicas.size()),
                    request,
                    AskRaised.Reply.class,
                    timeoutMs,
                    reply -> loop.contain(() -> onReply(reply), RaisedRead.this::fail),
                    this::onSilence);
        }

        /** The replica may be writing out millions of keys, so the next gets longer. */
        private void onSilence() {
            waitedMs += timeoutMs;
            timeoutMs *= 2;
            ask();
        }

        private void onReply(AskRaised.Reply reply) {
            if (reply instanceof AskRaised.Answer answer && (failed || (!held.tryAdd(bytesOf(answer)) && isForUser))) {
                fail(GatheredReply.noRoom());
            } else if (reply instanceof AskRaised.Answer answer) {
                List<QueryInfo> unread = take(answer);
                if (unread.isEmpty()) {
                    shardsLeft--;
                    finishIfDone();
                } else {
                    loop.schedule(RETRY_MS, () -> {
                        shardsLeft--;
                        route(unread, waitedMs + RETRY_MS);
                    });
                }
            } else if (reply instanceof AskRaised.TooLarge) {
                fail(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the raised rows of one shard are over the limit of " + Limits.ALARM_RESULT_BYTES
                                + " bytes; ask about fewer alarms");
            } else {
                waitedMs += RETRY_MS;
                loop.schedule(RETRY_MS, this::ask);
            }
        }

        /** Returns the alarms that the shard should be running and is not. The view will soon show where they went. */
        private List<QueryInfo> take(AskRaised.Answer answer) {
            List<QueryInfo> unread = new ArrayList<>();
            Map<Long, RaisedNow> raised = new HashMap<>();
            answer.alarms().forEach(alarm -> raised.put(alarm.queryId(), alarm.raised()));
            Map<Long, QueryStop> stops = new HashMap<>();
            answer.stops().forEach(stop -> stops.put(stop.queryId(), stop));
            for (QueryInfo alarm : members) {
                QueryStop stop = stops.get(alarm.id());
                RaisedNow soFar = raised.getOrDefault(alarm.id(), RaisedNow.NONE);
                RaisedNow rows = answer.asOf() < dueAt ? soFar.withGap() : soFar;
                if (stop != null) {
                    linesById.put(alarm.id(), new ResultLine.Stopped(alarm, stop.message()));
                } else if (raised.containsKey(alarm.id())
                        || answer.asOf() <= alarm.registration().startsAt()) {
                    linesById.put(alarm.id(), new ResultLine.Raised(alarm, asOf(alarm, answer.asOf(), rows), rows));
                } else {
                    unread.add(alarm);
                }
            }
            return unread;
        }
    }

    /** The cursor that follows on from the rows, on the alarm's own clock. */
    private long asOf(QueryInfo alarm, long place, RaisedNow rows) {
        if (alarm.measured() == null) {
            return Math.max(place, alarm.isDropped() ? alarm.endsAt() : alarm.startsAt());
        }
        return Math.max(
                alarm.givesEndsAfter(), alarm.isDropped() ? alarm.clock().endAt(view.time(), view) : rows.watermark());
    }
}
