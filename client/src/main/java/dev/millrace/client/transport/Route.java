package dev.millrace.client.transport;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One producer's or subscription's choice of node: its home while that is well, and otherwise a steady stand-in. */
public final class Route {
    private static final long MOVE_GAP_MS = 250;
    private static final long LEAST_GAIN_MS = 10;

    /** Only this share of a busy node's producers leave at a time, so that they do not flood another together. */
    private static final double MOVE_CHANCE = 0.125;

    /** Routes go back to a node over this time, few at first, so that its code is compiled before it has much to do. */
    private static final long RETURN_OVER_MS = 20_000;

    private final Dispatcher dispatcher;
    private final List<Node> nodes;
    private final int standIn;
    private final long returnDelayMs;
    private Node home;
    private long nextMoveAtMs = Dispatcher.nowMs();

    Route(Dispatcher dispatcher, List<Node> nodes, int turn, int standInTurn) {
        this.dispatcher = dispatcher;
        this.nodes = nodes;
        home = nodes.get(Math.floorMod(turn, nodes.size()));
        standIn = Math.floorMod(standInTurn, nodes.size());
        returnDelayMs =
                (long) (RETURN_OVER_MS * Math.sqrt(ThreadLocalRandom.current().nextDouble()));
    }

    /** The thread on which this route is used. */
    public Dispatcher dispatcher() {
        return dispatcher;
    }

    /** The healthiest node that is not excluded, or null if all are. Unwell nodes that it passes get probed. */
    @Nullable
    Node best(Predicate<Node> excluded) {
        Node best = null;
        for (int step = -1; step < nodes.size(); step++) {
            Node node = step < 0 ? home : nodes.get((standIn + step) % nodes.size());
            dispatcher.probeIfDue(node);
            if (excluded.test(node)) {
                continue;
            }
            if (healthOf(node) == Node.Health.WELL) {
                return node;
            }
            if (best == null || healthOf(node).compareTo(healthOf(best)) < 0) {
                best = node;
            }
        }
        return best;
    }

    /** The best node not yet in {@code tried}, which it joins. Once all have been tried, a new round begins. */
    Node next(Set<Node> tried) {
        Node node = best(tried::contains);
        if (node == null) {
            tried.clear();
            node = Objects.requireNonNull(best(tried::contains));
        }
        tried.add(node);
        return node;
    }

    /** Whether the URLs are likelier wrong than the cluster briefly down: all were tried, and none ever answered. */
    boolean leadsNowhere(Set<Node> tried) {
        return tried.size() == nodes.size() && nodes.stream().noneMatch(Node::everAnswered);
    }

    /** Now and then compares the home with one other node, and moves if that has under half its backlog. */
    void spreadByBacklog() {
        long nowMs = Dispatcher.nowMs();
        if (nowMs < nextMoveAtMs) {
            return;
        }
        nextMoveAtMs = nowMs + MOVE_GAP_MS;
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Node other = nodes.get(random.nextInt(nodes.size()));
        if (healthOf(other) == Node.Health.WELL
                && home.backlogMs() > 2 * other.backlogMs() + LEAST_GAIN_MS
                && random.nextDouble() < MOVE_CHANCE) {
            home = other;
        }
    }

    private Node.Health healthOf(Node node) {
        return node.health(returnDelayMs);
    }
}
