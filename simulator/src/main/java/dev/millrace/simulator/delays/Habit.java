package dev.millrace.simulator.delays;

import dev.millrace.simulator.fleet.Dice;
import java.util.List;

/**
 * How a producer behaves.
 *
 * @param timeoutMs after which it sends a request again
 * @param newestFirst it works off a backlog beside its live rows
 * @param blocks it takes no reading while it waits for a reply
 */
record Habit(
        Route route,
        Ids ids,
        int inFlight,
        long periodMs,
        long timeoutMs,
        boolean newestFirst,
        boolean tellsAge,
        boolean blocks) {
    /** A producer must stay within 63 of its lowest unanswered number. */
    static final int MOST_AHEAD = 60;

    /** Longer than a node serves after a first request. */
    static final long RARE_MS = 310_000;

    enum Route {
        STAYS,
        FAILS_OVER,

        /** It fails over, and tries its first node again after a while. */
        FAILS_BACK,
        IN_TURN,
        AT_RANDOM,

        /** In turn, but it leaves out for a while a node that has failed it. */
        RESTS
    }

    enum Ids {
        ONE,

        /** One id, whose numbers come from the clock and so have gaps. */
        BY_CLOCK,

        /** Another for each request. */
        NEW,
        NONE
    }

    static Habit draw(Dice dice, boolean mayBeRare) {
        Route route = dice.chance(0.3) ? Route.FAILS_OVER : dice.oneOf(List.of(Route.values()));
        Ids ids = dice.chance(0.4) ? Ids.ONE : dice.oneOf(List.of(Ids.values()));
        long periodMs = mayBeRare && dice.chance(0.8)
                ? RARE_MS
                : dice.chance(0.4) ? dice.anyScale(1000, 15_000) : dice.between(150, 500);
        // With no id, a request that may have been applied cannot be sent again.
        long timeoutMs = ids == Ids.NONE ? 120_000 : dice.anyScale(500, 30_000);
        int inFlight = dice.chance(0.4) ? MOST_AHEAD : 1;
        boolean newestFirst = inFlight == 1 && dice.chance(0.25);
        boolean blocks = inFlight == 1 && !newestFirst && dice.chance(0.25);
        return new Habit(route, ids, inFlight, periodMs, timeoutMs, newestFirst, dice.chance(0.3), blocks);
    }

    boolean staysWhileServed() {
        return route == Route.STAYS || failsOver();
    }

    boolean failsOver() {
        return route == Route.FAILS_OVER || route == Route.FAILS_BACK;
    }
}
