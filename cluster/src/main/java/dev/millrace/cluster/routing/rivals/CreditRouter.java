package dev.millrace.cluster.routing.rivals;

import dev.millrace.cluster.routing.Load;
import dev.millrace.cluster.routing.Neighbour;
import dev.millrace.cluster.routing.Router;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Each link may have a window of jobs out, which widens while its far end keeps up and narrows when it does not. */
public final class CreditRouter implements Router {
    private static final double KEEP_UNDER_MS = 10;
    private static final double KEEPING_UP_MS = 10;
    private static final int NARROWEST = 2;
    private static final int WIDEST = 128;
    private static final int MOST_UNUSED = 8;

    private final Map<Integer, Integer> windowsByMember = new HashMap<>();

    @Override
    public Choice choose(Job job, List<Neighbour> neighbours) {
        if (job.own().backlogMs() <= KEEP_UNDER_MS) {
            return Choice.HERE;
        }
        return neighbours.stream()
                .filter(neighbour -> creditAt(neighbour) > 0)
                .max(Comparator.comparingInt(this::creditAt))
                .<Choice>map(Choice.SendTo::new)
                .orElse(Choice.LATER);
    }

    @Override
    public void onAck(Neighbour neighbour, Load load) {
        int window = windowAt(neighbour) + (load.backlogMs() < KEEPING_UP_MS ? 1 : -1);
        int widest = Math.min(WIDEST, neighbour.unackedJobs() + MOST_UNUSED);
        windowsByMember.put(neighbour.memberId(), Math.max(NARROWEST, Math.min(widest, window)));
    }

    private int creditAt(Neighbour neighbour) {
        return windowAt(neighbour) - neighbour.unackedJobs();
    }

    private int windowAt(Neighbour neighbour) {
        return windowsByMember.getOrDefault(neighbour.memberId(), NARROWEST);
    }
}
