package dev.millrace.rivals;

import dev.millrace.cluster.routing.Router;
import dev.millrace.cluster.view.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deals requests out to all nodes in turn. */
final class RoundRobinRouter implements Router {
    private final Context node;
    private int turn;

    RoundRobinRouter(Context node) {
        this.node = node;
    }

    @Override
    public @Nullable Member choose(Job job) {
        List<Member> sound = node.homes().sound();
        if (job.hops() > 0 || sound.isEmpty()) {
            return null;
        }
        turn = (turn + 1) % sound.size();
        Member next = sound.get(turn);
        return next.address().equals(node.environment().address()) ? null : next;
    }
}
