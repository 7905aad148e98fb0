package dev.millrace.cluster.reduce;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.fold.ShardMail;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.engine.Lane;
import java.util.List;

/**
 * Answers the nodes of release 0.5.0, which send partials up a tree of combiners, or through the reducers that their leader chose. This
 * node is neither, so that all partials end up going directly until level 9 begins.
 */
public final class EarlierRoutes {
    record EarlierHand(Lane lane, long epochEnd, int index, int count) {}

    record PartialToCombine(LanePartial partial) {}

    record DealtHand(EarlierHand hand, LanePartial partial) {}

    record ReducedHand(EarlierHand hand, long[] origins, LanePartial partial) {}

    record AskReducer(EarlierHand hand, long time, List<Integer> resent) {}

    private EarlierRoutes() {}

    /** A replica that lacks a hand's batches asks their folders, which have kept the partials. */
    public static void serve(Messenger messenger, ShardMail mail) {
        messenger.on(PartialToCombine.class, (from, message) -> mail.send(message.partial()));
        messenger.on(DealtHand.class, (from, ignored) -> {});
        messenger.on(ReducedHand.class, (from, ignored) -> {});
        messenger.answer(
                AskReducer.class,
                Hand.Progress.class,
                (from, ask, reply) -> reply.accept(new Hand.Progress(Hand.State.UNABLE, new long[0])));
    }
}
