package dev.millrace.rivals;

import dev.millrace.cluster.routing.HomeRouter;
import dev.millrace.cluster.routing.Router;
import dev.millrace.cluster.view.Member;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The default rule, handicapped: the delay that a node tells others of is a set time old. */
final class StaleSignals implements Router {
    private final Router rule;
    private final PastDelay past;

    StaleSignals(Context node, long ageMs) {
        rule = new HomeRouter(node);
        past = new PastDelay(node, ageMs);
    }

    @Override
    public @Nullable Member choose(Job job) {
        return rule.choose(job);
    }

    @Override
    public boolean keepsTaker(Job job, double takerDelayMs) {
        return rule.keepsTaker(job, takerDelayMs);
    }

    @Override
    public boolean races() {
        return rule.races();
    }

    @Override
    public @Nullable Motive motiveToSendAway(Job job) {
        return rule.motiveToSendAway(job);
    }

    @Override
    public void findHome(Move move, Consumer<@Nullable Member> then) {
        rule.findHome(move, then);
    }

    @Override
    public boolean isHomeEnough(int tag, boolean sendsLittle) {
        return rule.isHomeEnough(tag, sendsLittle);
    }

    @Override
    public double advertised(double presentMs) {
        return past.ms();
    }
}
