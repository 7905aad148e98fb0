package dev.millrace.client.transport;

import dev.millrace.records.FadingSum;
import dev.millrace.records.Pipelining;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deals a heavy producer's large requests over further homes, since one node and its links take only so much. The leader puts them back in
 * order. It belongs to the route's thread.
 */
final class Stripes {
    /** A home is given about this much in {@link #WEIGHED_OVER_MS}, which it copies and folds within a tick or two. */
    static final long BYTES_FOR_A_HOME = 1_250_000;

    private static final double WEIGHED_OVER_MS = 100;

    /** The number of homes follows the heaviest moment of about this time, so it does not swing between a producer's bursts. */
    private static final double PEAK_MEMORY_MS = 2000;

    /** A producer that is refused keeps to one home for this long, where its followers are refused before they are stored. */
    static final long REST_MS = 3000;

    private static final int MOST_HOMES = 8;
    private static final int NODES_FOR_EACH_HOME = 3;

    private final int mostHomes;
    private final List<Node> further = new ArrayList<>();
    private final FadingSum recentBytes = new FadingSum(WEIGHED_OVER_MS);
    private final FadingSum peakBytes = new FadingSum(PEAK_MEMORY_MS);
    private long weighedAtMs;
    private long restsUntilMs = Long.MIN_VALUE;
    private int turn;

    Stripes(int nodes) {
        mostHomes = Math.min(MOST_HOMES, nodes / NODES_FOR_EACH_HOME);
    }

    /** Returns whether the request is to be dealt. */
    boolean weigh(int bytes, long nowMs) {
        if (bytes < Pipelining.LEAST_STRIPED_BYTES || mostHomes < 2) {
            return false;
        }
        weighedAtMs = nowMs;
        // One request alone, however large, has nothing to be dealt beside.
        peakBytes.raiseTo(recentBytes.at(nowMs), nowMs);
        recentBytes.add(bytes, nowMs);
        return nowMs >= restsUntilMs && homeCount() > 1;
    }

    private int homeCount() {
        return (int) Math.min(mostHomes, 1 + peakBytes.at(weighedAtMs) / (double) BYTES_FOR_A_HOME);
    }

    /**
     * Gives the next of the further homes, or null at the first home's turn.
     *
     * @param find gives a node with time that the test does not exclude, if there is one
     */
    @Nullable
    Node deal(Predicate<Node> isFit, Function<Predicate<Node>, @Nullable Node> find) {
        further.removeIf(isFit.negate());
        turn = (turn + 1) % homeCount();
        if (turn > further.size()) {
            Node added = find.apply(further::contains);
            if (added != null) {
                further.add(added);
            }
            return added;
        }
        if (turn == 0) {
            return null;
        }
        Node relief = further.get(turn - 1).backlogMs() > RaceBudget.MOST_BACKLOG_OF_A_REFUGE_MS
                ? find.apply(further::contains)
                : null;
        if (relief != null) {
            further.set(turn - 1, relief);
        }
        return further.get(turn - 1);
    }

    /** Whether requests are still being dealt to it. */
    boolean has(Node node, long nowMs) {
        return nowMs - weighedAtMs < PEAK_MEMORY_MS && homeCount() > 1 && further.contains(node);
    }

    /** Follows a home's advice, unless that would put two stripes on one node. */
    void move(Node from, Node to) {
        if (further.contains(from) && !further.contains(to)) {
            further.set(further.indexOf(from), to);
        }
    }

    void onRefused(long nowMs) {
        restsUntilMs = nowMs + REST_MS;
    }
}
