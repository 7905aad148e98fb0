package dev.millrace.client.transport;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One producer's or subscription's choice of node: its home while that is well, and otherwise a steady stand-in. */
public final class Route {
    private static final long LEAST_TOLD_AGE_MS = 500;

    /** A mark lasts for longer than this, and a node reads a head that has an age more slowly. */
    private static final long AGE_TOLD_EVERY_MS = 1000;

    private static final long FIRST_HOME_WITHIN_MS = 2000;

    /** A subscription waits for the answer, where a producer does not. */
    private static final long SUBSCRIBERS_HOME_WITHIN_MS = 1000;

    private static final int MOST_SENT_ON = 6;

    /** A request of this size, and so many times the usual one, is a surge. */
    private static final int LEAST_SURGE_BYTES = 32 << 10;

    private static final long SURGE = 8;
    private static final int REQUESTS_REMEMBERED = 8;

    private final Dispatcher dispatcher;
    private final List<Node> nodes;
    private final int standIn;
    private final Turns turns = new Turns();
    private final Stripes stripes;
    private Node home;
    /** Where it goes while its home is unfit. */
    private @Nullable Node refuge;

    /** It has moved, and its home has yet to serve a request. */
    private boolean isHomeNew;

    /** Where it moves if it surges. Its home named it, and it was made the refuge too, but a refuge may be any node that happened to serve. */
    private @Nullable Node second;

    private int usualBytes;
    private boolean hasSent;
    private boolean knowsNamedNodes = true;
    private long ageToldAtMs = Long.MIN_VALUE / 2;

    Route(Dispatcher dispatcher, List<Node> nodes, int turn, int standInTurn) {
        this.dispatcher = dispatcher;
        this.nodes = nodes;
        stripes = new Stripes(nodes.size());
        home = nodes.get(Math.floorMod(turn, nodes.size()));
        standIn = Math.floorMod(standInTurn, nodes.size());
    }

    /** The thread on which this route is used. */
    public Dispatcher dispatcher() {
        return dispatcher;
    }

    /** Safe from any thread. A lone address may be a balancer's, which connects to a node only for each request. */
    public void connect(boolean followsAdvice) {
        if (hasChoice()) {
            dispatcher.execute(followsAdvice ? this::askForFirstHome : () -> dispatcher.connectTo(home));
        }
    }

    /** Otherwise many producers' first requests would have most of a large cluster fold, each node with cold code and new connections. */
    private void askForFirstHome() {
        HomeQuestion.ofProducer(home, address -> {
                    Node named = nodeAt(address);
                    if (named != null && !hasSent && isSteady(named)) {
                        home = named;
                    }
                    dispatcher.connectTo(home);
                })
                .startAtOnce(dispatcher, FIRST_HOME_WITHIN_MS);
    }

    /** Makes its home the node that the cluster would have a new subscription use. A client of few nodes does not ask. */
    void settleSubscriber(Runnable then) {
        if (nodes.size() <= Transport.MOST_HOMES) {
            then.run();
            return;
        }
        askForSubscribersHome(home, home, 0, found -> {
            home = found;
            then.run();
        });
    }

    private void askForSubscribersHome(Node asked, Node lastHeard, int sentOn, Consumer<Node> then) {
        HomeQuestion.ofSubscriber(asked, sentOn, address -> {
                    Node named = nodeAt(address);
                    if (address == null) {
                        then.accept(lastHeard);
                    } else if (named == null || named == asked || !isSteady(named) || sentOn == MOST_SENT_ON) {
                        then.accept(asked);
                    } else {
                        askForSubscribersHome(named, asked, sentOn + 1, then);
                    }
                })
                .startAtOnce(dispatcher, SUBSCRIBERS_HOME_WITHIN_MS);
    }

    /** For a request that leaves now. It is 0 if there is nothing to tell. */
    long ageToTell(long givenAtMs, long nowMs) {
        if (nowMs - givenAtMs < LEAST_TOLD_AGE_MS || nowMs - ageToldAtMs < AGE_TOLD_EVERY_MS) {
            return 0;
        }
        ageToldAtMs = nowMs;
        return nowMs - givenAtMs;
    }

    Stripes stripes() {
        return stripes;
    }

    /** The further home whose turn it is, or null if it is the first's. */
    @Nullable
    Node nextStripe() {
        return stripes.deal(node -> node != home && isSteady(node), isTaken -> withTime(isTaken.or(home::equals)));
    }

    Turns turns() {
        return turns;
    }

    /** The healthiest node that is not excluded, or null if all are. One that keeps stalling is left if another has time. */
    @Nullable
    Node best(Predicate<Node> excluded) {
        Node best = healthiest(excluded);
        return best == null || !best.stalls().isAvoided() ? best : Objects.requireNonNullElse(rival(excluded), best);
    }

    /** A steady node that has time, for what another is too slow to take. It becomes the refuge. */
    @Nullable
    Node rival(Predicate<Node> excluded) {
        if (isSteady(home) && !excluded.test(home)) {
            return home;
        }
        if (refuge != null
                && isSteady(refuge)
                && refuge.backlogMs() <= RaceBudget.MOST_BACKLOG_OF_A_REFUGE_MS
                && !excluded.test(refuge)) {
            return refuge;
        }
        Node rival = withTime(excluded);
        refuge = rival == null ? refuge : rival;
        return rival;
    }

    /** One that has just served this client goes first, since it is warm. */
    private @Nullable Node withTime(Predicate<Node> excluded) {
        Predicate<Node> suits = node -> isSteady(node)
                && !node.stalls().isWatched()
                && node.backlogMs() <= RaceBudget.MOST_BACKLOG_MS
                && !excluded.test(node);
        long sinceMs = Dispatcher.nowMs() - 2 * dispatcher.hedging().delayMs();
        Node warm = dispatcher
                .servers()
                .find(standIn, suits.and(node -> node.service().hasServedSince(sinceMs) && nodes.contains(node)));
        return warm != null ? warm : healthiest(suits.negate());
    }

    private static boolean isSteady(Node node) {
        return node.health() == Node.Health.WELL && !node.stalls().isAvoided();
    }

    /** Whether there is anywhere else to send to. */
    boolean hasChoice() {
        return nodes.size() > 1;
    }

    /** Unwell nodes that it passes get probed. */
    private @Nullable Node healthiest(Predicate<Node> excluded) {
        Node best = null;
        for (int step = -2; step < nodes.size(); step++) {
            Node node = step == -1 && refuge != null
                    ? refuge
                    : step < 0 ? home : nodes.get((standIn + step) % nodes.size());
            dispatcher.probeIfDue(node);
            if (excluded.test(node)) {
                continue;
            }
            if (node.standing() == Node.Health.WELL) {
                return node;
            }
            if (best == null || node.health().compareTo(best.health()) < 0) {
                best = node;
            }
        }
        return best;
    }

    /** The same for a copy of a request that was sent at this time. A node that is known to have worked since then goes first. */
    @Nullable
    Node bestSince(long sentAtMs, Predicate<Node> excluded) {
        Node best = best(excluded);
        if (best == null || best.service().hasServedSince(sentAtMs)) {
            return best;
        }
        Node proven = dispatcher
                .servers()
                .find(
                        standIn,
                        node -> node.service().hasServedSince(sentAtMs)
                                && node.health() == Node.Health.WELL
                                && !excluded.test(node)
                                && nodes.contains(node));
        return proven == null ? best : proven;
    }

    boolean isMovingTo(Node node) {
        return isHomeNew && node == home;
    }

    /** For each request that may move. From the first on, only replies choose the home. */
    void beforeRequest(int bytes) {
        hasSent = true;
        leaveIfSurging(bytes);
    }

    /**
     * A key's producers share a home, and turn heavy together. Were they to wait for its replies to send them apart, it would get all that they
     * send meanwhile.
     */
    private void leaveIfSurging(int bytes) {
        boolean surges = bytes >= LEAST_SURGE_BYTES && bytes >= SURGE * usualBytes;
        usualBytes = surges ? bytes : usualBytes + (bytes - usualBytes) / REQUESTS_REMEMBERED;
        if (surges && second != null && isSteady(second)) {
            moveTo(second);
        }
    }

    void onServedBy(Node node, @Nullable String secondAddress) {
        if (secondAddress != null && node == home) {
            second = nodeAt(secondAddress);
            refuge = second == null ? refuge : second;
        }
        isHomeNew &= node != home;
        dispatcher.servers().add(node);
        refuge = node == home || (refuge != null && isSteady(refuge)) ? refuge : node;
    }

    /** The best node not yet in {@code tried}, which it joins. Once all have been tried, a new round begins. */
    Node next(Set<Node> tried) {
        Predicate<Node> excluded = each -> tried.contains(each) || isSpared(each);
        Node node = best(excluded);
        if (node == null) {
            tried.clear();
            node = Objects.requireNonNullElse(best(excluded), home);
        }
        tried.add(node);
        return node;
    }

    /** A returning node is left alone while another may serve. */
    boolean isSpared(Node node) {
        return node.isReturning()
                && nodes.stream()
                        .anyMatch(other ->
                                other.everAnswered() && !other.isReturning() && other.health() != Node.Health.AILING);
    }

    /** Whether the URLs are likelier wrong than the cluster briefly down: all were tried, and none ever answered. */
    boolean leadsNowhere(Set<Node> tried) {
        return tried.size() == nodes.size() && nodes.stream().noneMatch(Node::everAnswered);
    }

    /** False while the cluster names nodes that this route has no URL for. Its requests are then passed on for it. */
    boolean canFollow() {
        return knowsNamedNodes;
    }

    /**
     * Makes the node that a reply named the home. Only a node that the user gave is ever sent anything.
     *
     * @param stripe the further home that it is to replace, or null for the first
     */
    void follow(String address, @Nullable Node stripe) {
        if (address.equals(home.address())) {
            return;
        }
        Node named = nodeAt(address);
        knowsNamedNodes = named != null;
        if (named == null) {
            return;
        }
        dispatcher.probeIfDue(named);
        if (isSteady(named) && stripe != null) {
            stripes.move(stripe, named);
        } else if (isSteady(named) && !stripes.has(named, Dispatcher.nowMs())) {
            moveTo(named);
        }
    }

    private @Nullable Node nodeAt(@Nullable String address) {
        return nodes.stream()
                .filter(node -> node.address().equals(address))
                .findFirst()
                .orElse(null);
    }

    private void moveTo(Node node) {
        refuge = refuge == node ? home : refuge;
        second = second == node ? null : second;
        home = node;
        isHomeNew = true;
    }
}
