package dev.millrace.simulator.storm;

import dev.millrace.client.transport.Hedging;
import dev.millrace.client.transport.RaceBudget;
import dev.millrace.client.transport.Service;
import dev.millrace.client.transport.Stalls;
import dev.millrace.client.transport.Turns;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The Java client's choice of nodes, on the simulator's clock. The real one is bound to sockets and threads, so only its hedging, stalls,
 * budget and turns are used as they are.
 */
final class ModelClient {
    private static final int MOST_HOMES = 32;
    private static final long PROBE_GAP_MS = 200;
    private static final long PROBE_TIMEOUT_MS = 2000;
    private static final long AILING_MS = 1000;
    private static final long LONG_AGO_MS = Long.MIN_VALUE / 2;

    /** Best first. */
    enum Health {
        WELL,
        AILING,
        SILENT
    }

    /** What the client knows of a node. */
    final class Contact {
        final StormNode node;
        final Service service = new Service();
        final Stalls stalls = new Stalls();
        long backlogMs;
        private Health health = Health.WELL;
        private long heardAtMs = LONG_AGO_MS;
        private long nextProbeAtMs = LONG_AGO_MS;
        private @Nullable CompletableFuture<Health> probe;

        Contact(StormNode node) {
            this.node = node;
        }

        boolean isSilent() {
            return health == Health.SILENT;
        }

        /** It has just answered a probe, and served nothing since. */
        boolean waitsOnOthers() {
            return health == Health.WELL && world.nowMs() < nextProbeAtMs;
        }

        void onHeard() {
            heardAtMs = world.nowMs();
            stalls.onHeard();
        }

        private boolean isSteady() {
            return health == Health.WELL && !stalls.isAvoided();
        }

        void lookForStall() {
            if (health == Health.WELL
                    && world.nowMs() - heardAtMs >= Stalls.PROBE_GAP_MS
                    && stalls.claimProbe(world.nowMs())) {
                countOverdue(probe(found -> {
                    stalls.onProbed(world.nowMs());
                    if (found == Health.SILENT) {
                        onSilent();
                    }
                }));
            }
        }

        private void countOverdue(CompletableFuture<Health> awaited) {
            long stepMs = stalls.stepMs();
            world.after(stepMs, () -> {
                if (!awaited.isDone() && (world.nowMs() - heardAtMs < stepMs || stalls.onOverdue(world.nowMs()))) {
                    countOverdue(awaited);
                }
            });
        }

        void onServed(long sentAtMs) {
            service.onServed(sentAtMs, world.nowMs());
            nextProbeAtMs = LONG_AGO_MS;
            health = Health.WELL;
        }

        void onFailedToServe() {
            if (health == Health.WELL) {
                health = Health.AILING;
                nextProbeAtMs = world.nowMs() + AILING_MS;
            }
        }

        void onSilent() {
            nextProbeAtMs = health == Health.WELL ? world.nowMs() : nextProbeAtMs;
            health = Health.SILENT;
        }

        void onOverdue() {
            if (world.nowMs() - heardAtMs > hedging.delayMs() / 2 && !waitsOnOthers()) {
                onSilent();
                probeIfDue();
            }
        }

        private void probeIfDue() {
            if (health != Health.WELL && world.nowMs() >= nextProbeAtMs && (probe == null || probe.isDone())) {
                probe = probe(found -> {
                    health = found;
                    nextProbeAtMs = world.nowMs() + PROBE_GAP_MS;
                });
            } else if (stalls.isWatched()) {
                lookForStall();
            }
        }

        @SuppressWarnings("FutureReturnValueIgnored") // The timeout completes the probe if nothing else does.
        private CompletableFuture<Health> probe(Consumer<Health> then) {
            CompletableFuture<Health> found = new CompletableFuture<>();
            found.thenAccept(then);
            world.after(
                    node.machine().refusesConnections() ? 1 : PROBE_TIMEOUT_MS, () -> found.complete(Health.SILENT));
            node.request(
                    0,
                    api -> api.isReady()
                            .whenComplete((ready, failure) -> node.reply(() -> {
                                onHeard();
                                found.complete(failure == null && ready ? Health.WELL : Health.AILING);
                            })));
            return found;
        }
    }

    /** One producer's or subscriber's choice: its home while that is well, and otherwise a steady stand-in. */
    final class Route {
        final Turns turns = new Turns();
        private final int standIn = world.random().nextInt(homeCount());
        private Contact home = contacts.get((firstHome + routesMade++ % MOST_HOMES) % contacts.size());

        private @Nullable Contact refuge;

        /** The healthiest that is not excluded, unless that keeps stalling and another has time. */
        @Nullable
        Contact best(Predicate<Contact> excluded) {
            Contact best = healthiest(excluded);
            return best == null || !best.stalls.isAvoided() ? best : Objects.requireNonNullElse(rival(excluded), best);
        }

        @Nullable
        Contact rival(Predicate<Contact> excluded) {
            if (home.isSteady() && !excluded.test(home)) {
                return home;
            }
            if (refuge == null
                    || !refuge.isSteady()
                    || refuge.backlogMs > RaceBudget.MOST_BACKLOG_OF_A_REFUGE_MS
                    || excluded.test(refuge)) {
                List<Contact> suiting = contacts.stream()
                        .filter(each -> each.isSteady()
                                && !each.stalls.isWatched()
                                && each.backlogMs <= RaceBudget.MOST_BACKLOG_MS
                                && each.service.hasServedSince(world.nowMs() - 2 * hedging.delayMs())
                                && !excluded.test(each))
                        .toList();
                refuge = suiting.isEmpty() ? null : suiting.get(standIn % suiting.size());
            }
            return refuge;
        }

        private @Nullable Contact healthiest(Predicate<Contact> excluded) {
            Contact best = null;
            for (int step = -1; step < contacts.size() && (best == null || best.health != Health.WELL); step++) {
                Contact contact = step < 0 ? home : contacts.get((firstHome + standIn + step) % contacts.size());
                contact.probeIfDue();
                if (!excluded.test(contact) && (best == null || contact.health.compareTo(best.health) < 0)) {
                    best = contact;
                }
            }
            return best;
        }

        /** The same for a copy. One that has served a request since this time goes first. */
        @Nullable
        Contact bestSince(long sentAtMs, Predicate<Contact> excluded) {
            Contact proven = best(excluded.or(contact -> !contact.service.hasServedSince(sentAtMs)));
            return proven != null && proven.health == Health.WELL ? proven : best(excluded);
        }

        /** The best that is not in {@code tried}, which it joins. Once all are, a new round begins. */
        Contact next(Set<Contact> tried) {
            if (tried.size() == contacts.size()) {
                tried.clear();
            }
            Contact contact = Objects.requireNonNull(best(tried::contains));
            tried.add(contact);
            return contact;
        }

        void follow(String address) {
            Contact named = Objects.requireNonNull(byAddress.get(address));
            named.probeIfDue();
            home = named.isSteady() ? named : home;
        }
    }

    final World world;
    final Hedging hedging = new Hedging();
    final RaceBudget raceBudget = new RaceBudget();
    private final List<Contact> contacts = new ArrayList<>();
    private final Map<String, Contact> byAddress = new HashMap<>();
    private final int firstHome;
    private int routesMade;
    private long refusals;
    private long hedges;

    ModelClient(World world, List<StormNode> nodes) {
        this.world = world;
        nodes.forEach(node -> contacts.add(new Contact(node)));
        contacts.forEach(contact -> byAddress.put(contact.node.address(), contact));
        firstHome = world.random().nextInt(nodes.size());
    }

    Route newRoute() {
        return new Route();
    }

    long backoffMs(int failures) {
        return world.random().nextLong(Math.min(500, 5L << Math.min(failures, 10)));
    }

    void countRefusal() {
        refusals++;
    }

    void countHedge() {
        hedges++;
    }

    /** Replies of 429. */
    long refusals() {
        return refusals;
    }

    /** Copies of requests that were still unanswered. */
    long hedges() {
        return hedges;
    }

    private int homeCount() {
        return Math.min(MOST_HOMES, contacts.size());
    }
}
