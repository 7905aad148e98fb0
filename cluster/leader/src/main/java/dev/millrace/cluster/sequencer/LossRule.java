package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.commands.Proposal;
import dev.millrace.cluster.sequencer.history.AuditLog;
import dev.millrace.cluster.sequencer.statements.Registry;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Staging;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.engine.time.rules.Level6;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.time.rules.NewRule;
import java.util.List;
import java.util.function.Consumer;

/** Records an accepted loss, and names what the log goes on without, so that every replica goes on without the same. */
final class LossRule {
    private final ClusterView view;
    private final Origins origins;
    private final Registry registry;
    private final AuditLog audit;
    private final Consumer<Change> make;

    /** The time of the last tick that a leader is known to have seen commit, or 0. */
    private long committedTime;

    LossRule(ClusterView view, Origins origins, Registry registry, AuditLog audit, Consumer<Change> make) {
        this.view = view;
        this.origins = origins;
        this.registry = registry;
        this.audit = audit;
        this.make = make;
    }

    void accept() {
        make.accept(new Change.LossAccepted(view.tickIndex()));
        if (view.follows(Level3.CONSENT_HAS_A_TIME)) {
            make.accept(new Change.LossAcceptedAt(view.time()));
        }
    }

    long committedTime() {
        return committedTime;
    }

    void noteCommitted(long time) {
        committedTime = time;
    }

    /** Comes before the tick admits anyone. The lost ticks may have admitted starts, whose batches are on disks under their ids. */
    void nameLostEnd(Proposal proposal) {
        boolean skipsByTime = followsOrBegins(Level5.LOST_STARTS_ARE_SKIPPED_BY_TIME, proposal);
        for (Decision decision : proposal.decisions()) {
            if (decision instanceof Decision.Make made
                    && made.change() instanceof Change.TailLost lost
                    && (skipsByTime || view.follows(Level3.A_LOST_END_IS_NAMED))) {
                if (skipsByTime) {
                    origins.skipIncarnationsAt(view.time());
                } else {
                    origins.skipIncarnations();
                }
                make.accept(new Change.LossNamed(null, lost.since(), view.time(), view.tickIndex(), new long[0]));
                if (view.follows(Level7.A_LOST_END_IS_TOLD_FROM_THE_LAST_COMMIT)
                        && committedTime > 0
                        && committedTime < lost.since()) {
                    make.accept(new Change.LossToldFrom(view.time(), committedTime));
                }
                if (followsOrBegins(Level6.A_LOST_END_IS_AUDITED, proposal)) {
                    audit.addLostEnd(lost.since(), view.time());
                }
            }
        }
    }

    /** A backup may be older than any of the editions, which then begin later in this tick. */
    private boolean followsOrBegins(NewRule rule, Proposal proposal) {
        return view.follows(rule) || proposal.decisions().contains(new Decision.BeginEdition(rule.edition()));
    }

    /** Passes over any request that is not about a loss. */
    void carryOut(Submission submission) {
        if (submission instanceof Submission.GiveUp giveUp) {
            name(giveUp);
        } else if (submission instanceof Submission.RestartShard restart) {
            restart(restart);
        } else if (submission instanceof Submission.Witness witness) {
            hear(witness);
        }
    }

    /**
     * Any stream may have had records in the lost ticks, also from writers that keep no witness, and also one that has been created again since.
     * The loss is told as reaching to its proof, since only then does it reach past every cursor that was given out before.
     */
    private void hear(Submission.Witness witness) {
        Gap between = view.losses().breakAround(witness.acceptedAt());
        if (between == null || view.losses().isWitnessed(between)) {
            return;
        }
        make.accept(new Change.LossWitnessed(between));
        audit.addLostEnd(between.from(), view.time());
        boolean reachesProof = view.follows(Level10.WITNESSED_LOSSES_REACH_THEIR_PROOF);
        long end = reachesProof ? view.time() + 1 : between.to();
        for (StreamInfo stream : view.catalog().liveStreams()) {
            boolean mayHaveHadRows =
                    stream.createdAt() <= between.from() || (reachesProof && !Staging.isStaged(stream));
            if (!stream.schema().isDerived() && mayHaveHadRows) {
                long to = Math.max(end, view.sourceLosses().lastOf(stream.id()).to() + 1);
                make.accept(new Change.SourceLost(stream.id(), new Gap(between.from(), to)));
            }
        }
    }

    private void name(Submission.GiveUp request) {
        ShardId shard = request.shard();
        if (request.after() >= view.cutOf(shard)
                && !view.losses().hasConsentEnded()
                && request.floor() == view.shardMap().floorOf(shard)
                && view.losses().soundThrough(shard, request.knownAt()) == Long.MAX_VALUE) {
            make.accept(
                    new Change.LossNamed(shard, request.after(), view.time(), view.tickIndex(), request.batchKeys()));
        }
    }

    private void restart(Submission.RestartShard request) {
        ShardId shard = request.shard();
        Change.ShardRestarted earlier = view.losses().restartOf(shard);
        if (request.cutTime() != view.cutOf(shard)
                || !view.losses().isAcceptedSince(view.cut())
                || (earlier != null && earlier.time() >= view.cutOf(shard))
                || !view.shards().contains(shard)) {
            return;
        }
        make.accept(new Change.ShardRestarted(shard, view.time(), view.tickIndex()));
        for (QueryInfo query : List.copyOf(view.shardMap().queriesOf(shard))) {
            if (view.shardMap().foldsUntil(shard, query) > view.time()) {
                registry.stop(
                        new QueryStop(
                                query.id(),
                                view.time() + 1,
                                "every copy of its open windows was lost, and the loss was accepted"),
                        make);
            }
        }
    }
}
