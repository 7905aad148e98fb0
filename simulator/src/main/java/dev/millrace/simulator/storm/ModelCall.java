package dev.millrace.simulator.storm;

import dev.millrace.cluster.admission.Client;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Pursues one request as the Java client does, with retries and hedges, until some node accepts it. */
final class ModelCall {
    private static final int MOST_AT_ONCE = 3;
    private static final int HEAD_BYTES = 300;
    private static final int BYTES_PER_MS = 10_000;
    private static final long ATTEMPT_TIMEOUT_MS = 10_000;
    private static final long LEAST_RECHECK_MS = 20;
    private static final long LOOK_GAP_MS = 4;

    private static final Client PATIENT = new Client("", true);

    private record Attempt(ModelClient.Contact contact, long sentAtMs) {}

    private final ModelClient client;
    private final World world;
    private final ModelClient.Route route;
    private final ProducerNumber number;
    private final Consumer<Ack> then;
    private final long allowanceMs;
    private final List<Attempt> open = new ArrayList<>(2);
    private final Set<ModelClient.Contact> tried = new HashSet<>(4);
    private Bytes body;
    private boolean done;
    private boolean hasTurn;
    private int failures;
    private long hedgeAtMs;
    private int timersSet;

    ModelCall(ModelClient client, ModelClient.Route route, ProducerNumber number, Bytes body, Consumer<Ack> then) {
        this.client = client;
        this.route = route;
        this.number = number;
        this.body = body;
        this.then = then;
        world = client.world;
        allowanceMs = body.length() / BYTES_PER_MS;
    }

    boolean isDone() {
        return done;
    }

    void pursue() {
        if (done) {
            endTurn();
        } else if (open.isEmpty() && !hasTurn) {
            route.turns.await(() -> {
                hasTurn = true;
                pursue();
            });
        } else if (open.isEmpty()) {
            sendTo(route.next(tried));
        } else {
            considerCopy();
        }
    }

    private void considerCopy() {
        open.forEach(attempt -> attempt.contact().lookForStall());
        boolean allStand = failures == 0
                && open.size() < MOST_AT_ONCE
                && open.stream().allMatch(attempt -> attempt.contact().stalls.isStandingStill());
        ModelClient.Contact rival = allStand ? route.rival(this::isOpenAt) : null;
        if (rival != null && client.raceBudget.tryToSpend(1, body.length())) {
            client.countHedge();
            sendTo(rival);
        } else if (world.nowMs() >= hedgeAtMs || failures > 0) {
            considerHedge();
        } else {
            wakeIn(Math.min(LOOK_GAP_MS, hedgeAtMs - world.nowMs()));
        }
    }

    private void considerHedge() {
        open.forEach(attempt -> attempt.contact().onOverdue());
        long live =
                open.stream().filter(attempt -> !attempt.contact().isSilent()).count();
        ModelClient.Contact other =
                live < MOST_AT_ONCE ? route.bestSince(open.get(0).sentAtMs(), this::isOpenAt) : null;
        if (other != null && !other.isSilent() && (live == 0 || (!other.waitsOnOthers() && mayCopyTo(other)))) {
            client.countHedge();
            sendTo(other);
        } else {
            long gapMs = Math.max(LEAST_RECHECK_MS, (world.nowMs() - open.get(0).sentAtMs()) / 4);
            hedgeAtMs = world.nowMs() + gapMs;
            wakeIn(gapMs == LEAST_RECHECK_MS ? LOOK_GAP_MS : gapMs);
        }
    }

    private boolean mayCopyTo(ModelClient.Contact other) {
        Attempt latest = open.get(open.size() - 1);
        return client.hedging.mayCopy(
                latest.sentAtMs() + allowanceMs, body.length(), latest.contact().service, other.service, world.nowMs());
    }

    private boolean isOpenAt(ModelClient.Contact contact) {
        return open.stream().anyMatch(attempt -> attempt.contact().equals(contact));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The reply is handled in a step of its own, where errors surface.
    private void sendTo(ModelClient.Contact contact) {
        Attempt attempt = new Attempt(contact, world.nowMs());
        StormNode node = contact.node;
        Bytes rows = body;
        open.add(attempt);
        hedgeAtMs = world.nowMs() + client.hedging.delayMs() + allowanceMs;
        wakeIn(client.hedging.doubtMs() + allowanceMs / 4);
        world.after(node.machine().refusesConnections() ? 1 : ATTEMPT_TIMEOUT_MS, () -> onNoReply(attempt));
        node.request(
                HEAD_BYTES + rows.length(),
                api -> api.ingest(SimulatedStorm.STREAM, RecordFormat.BINARY, rows, number, PATIENT)
                        .whenComplete((ack, failure) -> {
                            String next = api.nextNode(number, true);
                            long backlogMs = api.backlogMs();
                            node.reply(() -> {
                                contact.backlogMs = backlogMs;
                                onReply(attempt, ack, next, (MillraceException) failure);
                            });
                        }));
    }

    private void onNoReply(Attempt attempt) {
        if (open.remove(attempt) && !done) {
            attempt.contact().onSilent();
            wakeIn(client.backoffMs(failures++));
        }
    }

    private void onReply(Attempt attempt, Ack ack, @Nullable String next, @Nullable MillraceException error) {
        if (!open.remove(attempt)) {
            return;
        }
        attempt.contact().onHeard();
        if (error == null) {
            attempt.contact().onServed(attempt.sentAtMs());
        }
        if (done) {
            return;
        }
        if (error == null) {
            accept(attempt, ack, next);
        } else if (error.code() == ErrorCode.OVERLOADED) {
            client.countRefusal();
            if (open.isEmpty() && route.turns.onRefused()) {
                endTurn();
            }
            wakeIn(error.retryAfterMs() + client.backoffMs(failures++));
        } else {
            attempt.contact().onFailedToServe();
            wakeIn(client.backoffMs(failures++));
        }
    }

    private void accept(Attempt attempt, Ack ack, @Nullable String next) {
        done = true;
        client.hedging.onReply(Math.max(0, world.nowMs() - attempt.sentAtMs() - allowanceMs), body.length());
        client.raceBudget.onServed(body.length(), attempt.contact().backlogMs);
        body = Bytes.EMPTY;
        if (open.stream().anyMatch(overtaken -> overtaken.contact().isSilent())) {
            client.hedging.onNodeLost(world.nowMs());
        }
        if (next != null) {
            route.follow(next);
        }
        open.stream()
                .filter(overtaken -> overtaken.sentAtMs() < attempt.sentAtMs())
                .forEach(overtaken -> overtaken.contact().onFailedToServe());
        route.turns.onServed();
        endTurn();
        then.accept(ack);
    }

    private void endTurn() {
        if (hasTurn) {
            hasTurn = false;
            route.turns.giveBack();
        }
    }

    private void wakeIn(long delayMs) {
        int timer = ++timersSet;
        world.after(delayMs, () -> {
            if (timer == timersSet) {
                pursue();
            }
        });
    }
}
