package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.engine.time.Edition;
import java.util.function.Consumer;

/** Records an accepted loss, and names what the log goes on without, so that every replica goes on without the same. */
final class LossRule {
    private final ClusterView view;
    private final Origins origins;
    private final Consumer<Change> make;

    LossRule(ClusterView view, Origins origins, Consumer<Change> make) {
        this.view = view;
        this.origins = origins;
        this.make = make;
    }

    void accept() {
        make.accept(new Change.LossAccepted(view.tickIndex()));
    }

    /** Comes before the tick admits anyone. The lost ticks may have admitted starts, whose batches are on disks under their ids. */
    void nameLostEnd(Proposal proposal) {
        for (Decision decision : proposal.decisions()) {
            if (decision instanceof Decision.Make made
                    && made.change() instanceof Change.TailLost lost
                    && view.follows(Edition.THIRD)) {
                origins.skipIncarnations();
                make.accept(new Change.LossNamed(null, lost.since(), view.time(), new long[0]));
            }
        }
    }
}
