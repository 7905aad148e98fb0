package dev.millrace.cluster.routing;

import dev.millrace.cluster.routing.Router.Motive;
import dev.millrace.cluster.routing.Router.Move;
import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Topology;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a producer the first of its tag's homes that has room, and answers others' searches. The home itself decides, and counts the
 * producer from then on, so any number of nodes can search at once without crowding it.
 */
final class HomeSearch {
    private static final long ANSWER_WITHIN_MS = 100;
    private static final long ANSWER_HOLDS_MS = 1000;

    /** After a search for a way out has failed, the others are probably as crowded. */
    private static final long REST_MS = 250;

    /** Where no node is roomy, a producer leaves only for one that would then have this part of what it left. */
    private static final double RELIEF = 0.75;

    /** And it joins its key's others at their first home if that would then have no more than this. */
    private static final double REUNION = 1.1;

    /** Such a home has room for a producer of any size. With more, it might at once send a large one away again for relief. */
    private static final double NEARLY_IDLE = (1 - RELIEF) * Occupancy.ROOMY;

    /** A robbed host's producers go to a home that they would leave just short of crowded. */
    private static final double MOST_SHARE_OF_A_HAVEN = 0.9 * Occupancy.CROWDED;

    private static final double NO_ROOM = Double.MAX_VALUE;

    /**
     * @param cores what the producer takes
     * @param mostShare how occupied the home may be with it
     * @param mostDelayMs how slow the home may be now
     */
    record AskForRoom(double cores, double mostShare, double mostDelayMs) {}

    /** @param share how occupied the home now is */
    record RoomAnswer(boolean isGranted, double share) {}

    private record Heard(double share, long atMs) {}

    private final Router.Context node;
    private final Occupancy occupancy;

    /** By address. Never iterated. */
    private final Map<String, Heard> heard = new HashMap<>();

    /** Of the producers whose searches are under way. */
    private double leavingCores;

    private long restsUntilMs = Long.MIN_VALUE;

    HomeSearch(Router.Context node) {
        this.node = node;
        occupancy = node.occupancy();
        node.messenger().answer(AskForRoom.class, RoomAnswer.class, (from, ask, reply) -> reply.accept(answer(ask)));
    }

    boolean isCrowded() {
        return shareWith(-leavingCores) > Occupancy.CROWDED;
    }

    boolean isResting() {
        return nowMs() < restsUntilMs;
    }

    boolean isRobbed() {
        return node.homes().isRobbed(node.environment().address());
    }

    void find(Move move, Consumer<@Nullable Member> then) {
        Search search = new Search(move, then);
        leavingCores += move.cores();
        search.askFrom(0, 1);
    }

    private RoomAnswer answer(AskForRoom ask) {
        if (node.ownDelayMs().getAsDouble() > ask.mostDelayMs()) {
            return new RoomAnswer(false, NO_ROOM);
        }
        boolean isGranted = shareWith(ask.cores()) <= ask.mostShare();
        if (isGranted) {
            occupancy.expect(ask.cores());
        }
        return new RoomAnswer(isGranted, shareWith(0));
    }

    private double shareWith(double moreCores) {
        boolean isSpared = node.homes().isSpared(node.environment().address());
        return occupancy.share() + occupancy.shareOf(moreCores) + (isSpared ? Occupancy.ROOMY : 0);
    }

    private long nowMs() {
        return node.environment().clock().steadyMs();
    }

    private final class Search {
        private final Move move;
        private final Consumer<@Nullable Member> then;
        private final Homes.Place place;
        private final double ownShare = shareWith(-leavingCores);

        private final double mostDelayMs;

        Search(Move move, Consumer<@Nullable Member> then) {
            this.move = move;
            this.then = then;
            place = node.homes().placeIn(move.tag());
            mostDelayMs = mostDelayMs();
        }

        /**
         * A producer that only joins its key's others is not kept from them by a hiccup, which would not make it leave them either.
         * Where all are slow, it is often because all are folding, so a home that is no slower than this node will do. But within the
         * first pool there is little to gain, and nodes that are stuck, as cold ones are, must not be gathered on.
         */
        private double mostDelayMs() {
            double ownMs = Math.max(
                    move.motive() == Motive.RELIEF ? SpillRule.QUICK_MS : PeerHealth.STUCK_MS,
                    node.ownDelayMs().getAsDouble());
            return place.rank() < Topology.FIRST_POOL ? Math.min(PeerHealth.STUCK_MS, ownMs) : ownMs;
        }

        /** Each refusal doubles the stride, so a few questions get past any number of full homes. Searches that began together part by chance. */
        void askFrom(int first, int stride) {
            int end = move.motive() == Motive.RELIEF ? place.ranked().size() : place.rank();
            for (int rank = first; rank < end; rank++) {
                if (rank != place.rank() && mayHaveRoom(rank)) {
                    ask(rank, stride);
                    return;
                }
            }
            restsUntilMs = move.motive() == Motive.GATHERING ? restsUntilMs : nowMs() + REST_MS;
            finish(null);
        }

        private boolean mayHaveRoom(int rank) {
            String address = place.ranked().get(rank).address();
            if (move.motive() == Motive.ESCAPE && node.homes().isRobbed(address)) {
                return false;
            }
            Heard last = heard.get(address);
            double share = last == null || nowMs() - last.atMs() > ANSWER_HOLDS_MS ? 0 : last.share();
            return share + occupancy.shareOf(move.cores()) <= mostShareAt(rank)
                    && node.peerDelayMs().applyAsDouble(address) <= mostDelayMs;
        }

        private double mostShareAt(int rank) {
            if (move.motive() == Motive.ESCAPE) {
                return MOST_SHARE_OF_A_HAVEN;
            } else if (move.motive() == Motive.RELIEF) {
                return Math.max(isRobbed() ? MOST_SHARE_OF_A_HAVEN : Occupancy.ROOMY, RELIEF * ownShare);
            }
            double roomy = Math.max(Occupancy.ROOMY, NEARLY_IDLE + occupancy.shareOf(move.cores()));
            return rank == 0 ? Math.max(roomy, REUNION * ownShare) : roomy;
        }

        private void ask(int rank, int stride) {
            Member home = place.ranked().get(rank);
            Consumer<RoomAnswer> onAnswer = answer -> {
                heard.put(home.address(), new Heard(answer.share(), nowMs()));
                if (answer.isGranted()) {
                    occupancy.expect(-move.cores());
                    finish(home);
                } else {
                    askFrom(rank + 1 + node.environment().random().nextInt(stride), 2 * stride);
                }
            };
            node.messenger()
                    .ask(
                            home.address(),
                            new AskForRoom(move.cores(), mostShareAt(rank), mostDelayMs),
                            RoomAnswer.class,
                            ANSWER_WITHIN_MS,
                            onAnswer,
                            () -> onAnswer.accept(new RoomAnswer(false, NO_ROOM)));
        }

        private void finish(@Nullable Member home) {
            leavingCores -= move.cores();
            then.accept(home);
        }
    }
}
