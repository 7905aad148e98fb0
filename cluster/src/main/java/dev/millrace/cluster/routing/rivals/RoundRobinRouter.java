package dev.millrace.cluster.routing.rivals;

import dev.millrace.cluster.routing.Neighbour;
import dev.millrace.cluster.routing.Router;
import java.util.List;

/** Deals jobs out to this node and its neighbours in turn, whatever their backlogs. */
public final class RoundRobinRouter implements Router {
    private int turn;

    @Override
    public Choice choose(Job job, List<Neighbour> neighbours) {
        turn = (turn + 1) % (neighbours.size() + 1);
        return turn == neighbours.size() ? Choice.HERE : new Choice.SendTo(neighbours.get(turn));
    }

    /** A hedge is a reaction to backlog. */
    @Override
    public boolean hedges() {
        return false;
    }
}
