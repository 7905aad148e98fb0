package dev.millrace.cluster.routing.rivals;

import dev.millrace.cluster.routing.Load;
import dev.millrace.cluster.routing.Neighbour;
import dev.millrace.cluster.routing.Router;
import dev.millrace.cluster.view.Member;
import java.util.List;

/** Another rule, handicapped: the load on every ack is a set time old. */
public final class StaleSignals implements Router {
    private final Router rule;
    private final PastLoad past;

    public StaleSignals(Router rule, Context context, long ageMs) {
        this.rule = rule;
        past = new PastLoad(context, ageMs);
    }

    @Override
    public List<Member> favourites() {
        return rule.favourites();
    }

    @Override
    public Choice choose(Job job, List<Neighbour> neighbours) {
        return rule.choose(job, neighbours);
    }

    @Override
    public Load advertised(Load present) {
        return past.get();
    }
}
