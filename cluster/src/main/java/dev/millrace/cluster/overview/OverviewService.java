package dev.millrace.cluster.overview;

import dev.millrace.cluster.control.Reports;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.sequencer.Sequencer;
import dev.millrace.cluster.shards.QueryTally;
import dev.millrace.cluster.status.StatusService;
import dev.millrace.cluster.ticks.Ticks;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives any node's clients the leader's {@link Overview}. Every method is called on the loop. */
public final class OverviewService {
    private final Messenger messenger;
    private final Clock clock;
    private final Ticks ticks;
    private final Reports reports;
    private final StatusService status;
    private @Nullable Survey survey;

    record AskOverview(String askedOf) {}

    public OverviewService(
            Messenger messenger,
            Clock clock,
            Ticks ticks,
            Sequencer sequencer,
            Reports reports,
            StatusService status,
            Supplier<List<QueryTally.Summary>> takeTallies) {
        this.messenger = messenger;
        this.clock = clock;
        this.ticks = ticks;
        this.status = status;
        this.reports = reports;
        messenger.answer(AskOverview.class, Overview.Relayed.class, (from, request, reply) -> {
            if (messenger.address().equals(sequencer.leader())) {
                reply.accept(
                        new Overview.Relayed(request.askedOf(), ticks.view().time() + ticks.silenceMs(), current()));
            }
        });
        messenger.answer(
                Rankings.AskTallies.class,
                Rankings.Tallies.class,
                (from, request, reply) -> reply.accept(new Rankings.Tallies(takeTallies.get())));
    }

    public void overview(CompletableFuture<Overview.Relayed> reply) {
        status.askLeader(new AskOverview(messenger.address()), Overview.Relayed.class, reply);
    }

    private Overview current() {
        if (survey == null || survey.hasLapsed()) {
            survey = new Survey(messenger, clock, ticks, reports, () -> status.describe(messenger.address()));
        }
        return survey.current();
    }
}
