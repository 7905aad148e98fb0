package dev.millrace.cluster.view;

import java.util.List;

/** The losses that the log has gone on without. */
final class LossPart implements ViewPart {
    private final ClusterView view;
    NamedLosses named = new NamedLosses();
    long acceptedThrough;

    LossPart(ClusterView view) {
        this.view = view;
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.LossAccepted.class, accepted -> acceptedThrough = accepted.throughTick());
        changes.on(Change.LossAcceptedAt.class, accepted -> named.accept(accepted));
        changes.on(Change.ConsentEnded.class, ended -> named.endConsent());
        changes.on(Change.StuckForkAccepted.class, fork -> named.add(fork));
        changes.on(Change.ShardRestarted.class, restarted -> named.add(restarted));
        changes.on(Change.LossNamed.class, loss -> named.add(loss));
        changes.on(Change.LogResumed.class, resumed -> named.add(resumed));
        changes.on(Change.LossWitnessed.class, loss -> named.add(loss));
        changes.on(Change.LossToldFrom.class, told -> named.add(told));
        changes.on(
                Change.Cut.class,
                cut -> named.forgetBatchesNamedBy(view.backfills().earliestCut()));
        changes.ignore(Change.WindowsLost.class);
        changes.ignore(Change.WindowsDoubted.class);
        changes.ignore(Change.TailLost.class);
    }

    @Override
    public void snapshot(List<Change> changes) {
        changes.add(new Change.LossAccepted(acceptedThrough));
        changes.addAll(named.toChanges());
    }

    @Override
    public void clear() {
        named = new NamedLosses();
        acceptedThrough = 0;
    }
}
