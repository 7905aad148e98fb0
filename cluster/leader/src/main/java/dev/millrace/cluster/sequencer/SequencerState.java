package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.placement.FloorRule;
import dev.millrace.cluster.placement.Lookalikes;
import dev.millrace.cluster.placement.SplitRule;
import dev.millrace.cluster.sequencer.batches.BatchJudge;
import dev.millrace.cluster.sequencer.batches.Conditions;
import dev.millrace.cluster.sequencer.batches.DerivedRule;
import dev.millrace.cluster.sequencer.batches.LongReplies;
import dev.millrace.cluster.sequencer.batches.ProducerTable;
import dev.millrace.cluster.sequencer.batches.RecentPoints;
import dev.millrace.cluster.sequencer.batches.RejectionRule;
import dev.millrace.cluster.sequencer.batches.SeriesRule;
import dev.millrace.cluster.sequencer.clock.SteadiedClock;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.commands.Proposal;
import dev.millrace.cluster.sequencer.history.AuditEntry;
import dev.millrace.cluster.sequencer.history.AuditLog;
import dev.millrace.cluster.sequencer.history.FiledPages;
import dev.millrace.cluster.sequencer.history.TickKeeper;
import dev.millrace.cluster.sequencer.statements.Gathering;
import dev.millrace.cluster.sequencer.statements.Instalments;
import dev.millrace.cluster.sequencer.statements.Registry;
import dev.millrace.cluster.sequencer.watermarks.CurrentProducers;
import dev.millrace.cluster.sequencer.watermarks.DelayedJoins;
import dev.millrace.cluster.sequencer.watermarks.HoldRule;
import dev.millrace.cluster.sequencer.watermarks.Recovery;
import dev.millrace.cluster.sequencer.watermarks.Sharing;
import dev.millrace.cluster.sequencer.watermarks.SourceWait;
import dev.millrace.cluster.sequencer.watermarks.StatedSources;
import dev.millrace.cluster.sequencer.watermarks.Watermarks;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Cases;
import dev.millrace.cluster.view.Chain;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.LikeSpells;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.wire.Appended;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.Inquiry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The voters' replicated state. It turns each proposal into a tick, and is a pure function of the proposals. */
public final class SequencerState implements AgreedState {
    record Saved(
            ClusterView.Snapshot view,
            Origins.Saved origins,
            List<ProducerTable.Saved> producers,
            Conditions.Saved conditions,
            Registry.Saved registry,
            TickKeeper.Saved ticks,
            List<AuditEntry> audit,
            @Appended List<RecentPoints.SavedBlock> points,
            @Appended List<Instalments.Saved> instalments,
            @Appended List<Watermarks.Learnt> learnt,
            @Appended List<LongReplies.Saved> replies,
            @Appended boolean hasLostEnd,
            @Appended List<Sharing> sharing,
            @Appended List<StatedSources.Saved> sources,
            @Appended Recovery.@Nullable Saved recovery,
            @Appended SeriesRule.@Nullable Saved series,
            @Appended List<FiledPages.Place> filedAudit,
            @Appended long committedTime,
            @Appended Gathering.@Nullable Saved gathering,
            @Appended long settledAt,
            @Appended(omitsEmpty = true) List<CurrentProducers> currentProducers) {
        static final Codec<Saved> CODEC = Codec.of(Saved.class);
    }

    private final ClusterView view = new ClusterView();
    private final Origins origins = new Origins();
    private final ProducerTable producers = new ProducerTable();
    private final RecentPoints points = new RecentPoints();
    private final Conditions conditions = new Conditions(points);
    private final TickKeeper keeper = new TickKeeper();
    private final Registry registry = new Registry(view, keeper);
    private final Repeats repeats = new Repeats(view, producers);
    private final StatementRule statements = new StatementRule(view, registry, repeats, this::audited, this::make);
    private final AuditLog audit = new AuditLog();
    private final DerivedRule derived = new DerivedRule(view, registry, this::make);
    private final BatchJudge judge = new BatchJudge(view, registry, producers, conditions, derived);
    private final HoldRule holdRule = new HoldRule(view, registry.watermarks(), producers::acceptedAt, this::make);
    private final DelayedJoins delayedJoins = new DelayedJoins(view, registry.watermarks(), this::make);
    private final RejectionRule rejections = new RejectionRule(view, registry.watermarks(), this::make);
    private final LossRule lossRule = new LossRule(view, origins, registry, audit, this::make);
    private final Membership membership = new Membership(view, origins, this::make);
    private final Cases<Decision> decisions = Cases.of(Decision.class, this::declare);

    /** The changes of the tick that is being made. */
    private List<Change> changes = new ArrayList<>();

    private boolean hasLostEnd;

    @Override
    public ClusterView view() {
        return view;
    }

    @Override
    public ProducerProgress producerProgress() {
        return new ProducerProgress(producers, registry.watermarks());
    }

    @Override
    public AuditLog.Page auditFrom(long from) {
        return audit.page(from);
    }

    @Override
    public String textOf(Inquiry.Subject subject) {
        return registry.textOf(subject);
    }

    @Override
    public long ownBytes() {
        return registry.textBytes() + producers.longReplies().bytes();
    }

    @Override
    public long reachOfData(int streamId) {
        return registry.watermarks().reachOfData(streamId);
    }

    @Override
    public @Nullable SourceWait sourceWaitOf(int streamId) {
        return registry.watermarks().sourceWaitOf(streamId);
    }

    @Override
    public List<String> awaitedSources() {
        return registry.watermarks().problems(producerProgress()::idOf);
    }

    @Override
    public long pointBytes() {
        return conditions.pointBytes();
    }

    @Override
    public long producerBytes() {
        return producers.bytes();
    }

    @Override
    public boolean hasLongRequest() {
        return statements.hasLongRequest();
    }

    List<Definition> requestUnderWay() {
        return statements.requestUnderWay();
    }

    @Override
    public boolean holdsUp(Submission submission) {
        return statements.holdUp(submission);
    }

    @Override
    public Optional<Decision> vet(LongSupplier catalogBytes) {
        return statements.vet(catalogBytes);
    }

    @Override
    public boolean hasLostEnd() {
        return hasLostEnd;
    }

    void onEndLost() {
        hasLostEnd = true;
    }

    @Override
    public boolean isPast(String producerId, long sequence) {
        return producers.isPast(producerId, sequence);
    }

    @Override
    public boolean isNew(Envelope envelope) {
        return origins.isNew(envelope);
    }

    @Override
    public @Nullable Tick unarchived(long index) {
        return keeper.unarchived(index);
    }

    /** What a voter would have that started from a snapshot taken now. It must make the same ticks as this one. */
    public SequencerState restoredCopy() {
        return decode(encoded());
    }

    /** Every voter has the same bytes after the same tick. */
    public Bytes encoded() {
        return Saved.CODEC.encode(snapshot());
    }

    public static SequencerState decode(Bytes encoded) {
        SequencerState copy = new SequencerState();
        copy.restore(Saved.CODEC.decode(encoded));
        return copy;
    }

    /** Applies one command of the Raft log. */
    public Tick apply(Bytes command) {
        return apply(Proposal.CODEC.decode(command));
    }

    /** Whether a leader of release 0.6.0 may have made another tick of the command than this would. See {@link RecordedTicks}. */
    boolean mayDifferFromLeader(Bytes command) {
        return producers.hasTrimmed()
                && !view.follows(Level10.READING_SPARES_NO_PRODUCER)
                && Proposal.CODEC.decode(command).envelopes().stream()
                        .flatMap(envelope ->
                                ifStillSynced(envelope.submission()) instanceof Submission.DurableBatch batch
                                        ? batch.requests().stream()
                                        : Stream.empty())
                        .anyMatch(request -> request.number() != null && producers.dependsOnTrim(request.number()));
    }

    Tick apply(Proposal proposal) {
        return apply(proposal, null);
    }

    /** @param recorded the leader's own tick of this index, if it {@linkplain #mayDifferFromLeader may differ} */
    Tick apply(Proposal proposal, @Nullable Tick recorded) {
        long time = Math.max(proposal.time(), view.time() + 1);
        Map<BatchId, TickBatch> recordedBatches = new HashMap<>();
        if (recorded != null && recorded.time() == time) {
            recorded.batches().forEach(batch -> recordedBatches.put(batch.id(), batch));
        }
        changes = new ArrayList<>();
        hasLostEnd = false;
        statements.beginTick(proposal.decisions());
        registry.watermarks().beginTick(proposal.decisions());
        holdRule.apply(proposal, time);
        List<TickBatch> batches = new ArrayList<>();
        List<Tick.Receipt> receipts = new ArrayList<>();
        List<Envelope> others = new ArrayList<>();
        Map<Integer, Long> nextOffsets = new HashMap<>();
        Envelope inInstalments = null;
        for (Envelope envelope : proposal.envelopes()) {
            // Their senders go on sending those that must wait.
            boolean isLong = statements.isLong(envelope.submission());
            boolean waits = holdsUp(envelope.submission())
                    || (isLong && statements.areInstalmentsUnderWay())
                    || (inInstalments != null && envelope.submission() instanceof Submission.Definitions);
            if (waits || !origins.claim(envelope)) {
                continue;
            }
            if (Gathering.labelOf(envelope.submission()) != null) {
                Optional.ofNullable(statements.takePiece(envelope, time))
                        .ifPresent(outcome -> receipts.add(receipt(envelope, outcome)));
                continue;
            }
            if (isLong) {
                inInstalments = envelope;
                continue;
            }
            if (ifStillSynced(envelope.submission()) instanceof Submission.DurableBatch batch
                    && time <= batch.deadline()
                    && judge.outdated(batch) == null) {
                long firstOffset = nextOffsets.computeIfAbsent(batch.streamId(), view::nextOffset);
                Outcome.Refused noRoom = judge.refusalPast(proposal.decisions(), batch, firstOffset);
                if (noRoom != null) {
                    receipts.add(receipt(envelope, noRoom));
                    continue;
                }
                BatchJudge.Verdict verdict = judge.log(batch, time, firstOffset, recordedBatches.get(batch.id()));
                batches.add(verdict.batch());
                rejections.note(verdict, time);
                registry.watermarks().noteProducers(batch, envelope.submission(), verdict.batch(), time);
                nextOffsets.put(batch.streamId(), firstOffset + verdict.batch().rowCount());
                receipts.add(receipt(envelope, verdict.outcome()));
            } else {
                others.add(envelope);
            }
        }
        long lastTime = view.time();
        Gap gap = Gap.between(lastTime, time);
        view.apply(new Tick(view.tickIndex() + 1, time, batches, List.of(), List.of()));
        if (gap != null) {
            make(new Change.TimeSkipped(gap));
        }
        for (Decision decision : proposal.decisions()) {
            if (decision instanceof Decision.OutOfStep outOfStep && lastTime > 0) {
                noteOutOfStep(outOfStep, new Gap(lastTime, time));
            }
        }
        rejections.finishTick();
        registry.watermarks().move(lastTime, time, this::make);
        derived.move(changes, lastTime);
        others.forEach(envelope -> receipts.add(receipt(envelope, carryOut(ifStillSynced(envelope.submission())))));
        statements.goOn(
                inInstalments,
                !batches.isEmpty(),
                proposal.decisions(),
                (envelope, outcome) -> receipts.add(receipt(envelope, outcome)));
        delayedJoins.finishTick(batches, changes);
        Lookalikes.splitOff(changes, view, this::split);
        lossRule.nameLostEnd(proposal);
        proposal.decisions().forEach(decisions::accept);
        registry.finishMoves(lastTime, this::make);
        derived.dropUnread(changes);
        registry.expireStagedTables(lastTime, this::make);
        if (view.follows(Level9.IDLE_PRODUCERS_ARE_RETIRED)) {
            producers.retireIdle(time, view.running());
        } else {
            producers.forgetIdle(time, view.running());
        }
        conditions.forgetOld(SeriesRule.Moment.at(time, view));
        audit.makeRoom(view, this::make);
        view.recallsFor(changes).forEach(this::make);
        Tick tick = new Tick(
                view.tickIndex(),
                time,
                batches,
                view.follows(Level10.LIKE_SPELLS_ARE_LOGGED_ONCE) ? LikeSpells.pack(changes) : changes,
                receipts);
        view.apply(new Change.Chained(Chain.next(view.checksum(), tick)));
        keeper.add(tick);
        return tick;
    }

    Saved snapshot() {
        return new Saved(
                view.snapshot(),
                origins.snapshot(),
                producers.snapshot(),
                conditions.snapshot(),
                registry.snapshot(),
                keeper.snapshot(),
                audit.snapshot(),
                points.snapshot(),
                statements.savedInstalments(),
                registry.watermarks().learnt(),
                producers.longReplies().snapshot(),
                hasLostEnd,
                registry.watermarks().sharing(),
                registry.watermarks().sources().snapshot(),
                registry.watermarks().recovery().snapshot(),
                conditions.series().snapshot(),
                audit.filed().snapshot(),
                lossRule.committedTime(),
                statements.savedPieces(),
                registry.settledAt(),
                registry.watermarks().currentProducers());
    }

    void restore(Saved saved) {
        view.restore(saved.view());
        origins.restore(saved.origins());
        producers.restore(saved.producers(), saved.replies());
        conditions.restore(saved.conditions());
        registry.restore(saved.registry());
        registry.restoreSettledAt(saved.settledAt());
        registry.watermarks().restoreLearnt(saved.learnt());
        derived.restore();
        keeper.restore(saved.ticks());
        audit.restore(saved.audit(), saved.filedAudit());
        lossRule.noteCommitted(saved.committedTime());
        conditions.series().limitTo(view.pointHalvings());
        points.restore(saved.points());
        conditions.series().restore(saved.series());
        statements.restore(saved.instalments(), saved.gathering());
        hasLostEnd = saved.hasLostEnd();
        registry.watermarks().restoreSharing(saved.sharing());
        registry.watermarks().restoreCurrentProducers(saved.currentProducers());
        registry.watermarks().sources().restore(saved.sources());
        registry.watermarks().recovery().restore(saved.recovery());
    }

    private void noteOutOfStep(Decision.OutOfStep outOfStep, Gap span) {
        long unexplainedMs = span.to() - span.from() - outOfStep.ranMs();
        if (outOfStep.kind() == Decision.OutOfStep.Kind.BENT
                || outOfStep.kind() == Decision.OutOfStep.Kind.UNTIMED
                || unexplainedMs > SteadiedClock.STEP_MS) {
            make(new Change.TimeBent(span));
        }
        Gap skip = Gap.between(span.from() + outOfStep.ranMs(), span.to());
        if (skip != null) {
            make(new Change.TimeUncounted(skip));
        }
        if ((skip != null || outOfStep.kind() == Decision.OutOfStep.Kind.UNTIMED)
                && view.follows(Level8.THE_LOG_TELLS_WHEN_IT_RESUMES)) {
            make(new Change.LogResumed(span));
        }
    }

    /** Unwraps a batch, unless a holder that synced it has started again, perhaps with another disk. */
    private Submission ifStillSynced(Submission submission) {
        Submission bare = submission instanceof Submission.StampedBatch stamped ? stamped.synced() : submission;
        return bare instanceof Submission.SyncedBatch synced && origins.areCurrent(synced.syncedBy())
                ? synced.batch()
                : bare;
    }

    private Outcome carryOut(Submission submission) {
        Outcome revoked = repeats.refusalIfRevoked(submission);
        if (revoked != null) {
            return revoked;
        } else if (submission instanceof Submission.Unconfirmed word) {
            audit.add(word, view.time());
        } else if (submission instanceof Submission.Definitions definitions) {
            return statements.carryOut(definitions);
        } else if (submission instanceof Submission.Numbered numbered) {
            return repeats.carryOutOnce(numbered, this::carryOut);
        } else if (submission instanceof Submission.Consent consent) {
            return consent.holdsIn(view) ? carryOut(consent.word()) : Submission.Consent.LAPSED;
        } else if (submission instanceof Submission.SetStanding set) {
            return audited(set.caller(), () -> membership.setStanding(set));
        } else if (submission instanceof Submission.Drain drain) {
            return audited(drain.caller(), () -> membership.drain(drain));
        } else if (submission instanceof Submission.CreateToken create) {
            return audited(create.caller(), () -> view.tokens().create(create.token(), view.time(), this::make));
        } else if (submission instanceof Submission.RevokeToken revoke) {
            return audited(revoke.caller(), () -> view.tokens().revoke(revoke.name(), view.time(), this::make));
        } else if (submission instanceof Submission.AcceptLoss accept) {
            return audited(accept.caller(), () -> {
                lossRule.accept();
                return new Outcome.Done();
            });
        } else if (submission instanceof Submission.FinalizeUpgrade upgrade) {
            return audited(upgrade.caller(), () -> LevelRule.apply(upgrade, view, this::make));
        } else if (submission instanceof Submission.Outgrown outgrown) {
            split(outgrown);
        } else if (submission instanceof Submission.OutOfDisk outOfDisk) {
            SplitRule.apply(outOfDisk, view, this::make, stop -> registry.stop(stop, this::make));
        } else if (submission instanceof Submission.RaiseFloor raise) {
            FloorRule.apply(raise, view.shardMap(), this::make);
        } else if (submission instanceof Submission.LowerFloor lower) {
            FloorRule.apply(lower, view, this::make);
        } else if (submission instanceof Submission.RaiseReaches raise) {
            view.shardMap().raiseReaches(raise.reaches(), this::make);
        } else if (submission instanceof Submission.RenewLease renewal) {
            view.shardMap().leases().renew(renewal, this::make);
        } else if (submission instanceof Submission.Unfoldable unfoldable) {
            SplitRule.stopsFor(unfoldable, view).forEach(stop -> registry.stop(stop, this::make));
        } else if (submission instanceof Submission.MoveSink move) {
            return view.sinks().move(move, this::make);
        } else if (submission instanceof Submission.MoveNotedSink noted) {
            return view.sinks().moveNoted(noted, this::make);
        } else if (submission instanceof Submission.MoveWatch move) {
            return view.sinks().moveWatch(move, this::make);
        } else if (submission instanceof Submission.MoveBranches moves) {
            view.sinks().moveBranches(moves, this::make);
        } else if (submission instanceof Submission.FailSink failure) {
            view.sinks().fail(failure, this::make);
        } else if (submission instanceof Submission.CutTableHistory cut) {
            view.retentions().cutHistory(cut, this::make);
        } else if (submission instanceof Submission.Recall recall) {
            return judge.recall(recall, view.time());
        } else if (submission instanceof Submission.SyncedBatch) {
            return new Outcome.Refused(
                    ErrorCode.UNAVAILABLE, "a node that stored the records has restarted since; nothing was applied");
        } else if (submission instanceof Submission.DurableBatch batch) {
            return Objects.requireNonNullElse(
                    judge.outdated(batch),
                    new Outcome.Refused(
                            ErrorCode.UNAVAILABLE,
                            "the records took too long to reach the leader; nothing was applied"));
        }
        lossRule.carryOut(submission);
        return new Outcome.Done();
    }

    private void split(Submission.Outgrown request) {
        SplitRule.apply(request, view, this::make, stop -> registry.stop(stop, this::make));
    }

    private void giveUp(Decision.GiveUpQuery decision) {
        QueryInfo query = view.catalog().query(decision.queryId());
        if (query != null) {
            view.shardMap()
                    .givenThrough(query)
                    .ifPresent(given ->
                            registry.stop(new QueryStop(query.id(), given + 1, decision.message()), this::make));
        }
    }

    private Outcome audited(Caller caller, Supplier<Outcome> request) {
        int before = changes.size();
        Outcome outcome = request.get();
        audit.add(caller, changes.subList(before, changes.size()), view);
        return outcome;
    }

    private void declare(Cases<Decision> cases) {
        cases.on(Decision.Admit.class, membership::admit);
        cases.on(Decision.Presence.class, membership::notePresence);
        cases.on(Decision.GiveUpOn.class, lost -> membership.giveUpOn(lost.memberId()));
        cases.on(Decision.CallUp.class, callUp -> membership.callUp(callUp.memberId()));
        cases.on(Decision.ShardsSaved.class, this::cut);
        cases.on(
                Decision.MoveQuery.class,
                move -> registry.beginMove(move.queryId(), registry.heavy()::destinationOf, this::make));
        cases.on(Decision.Split.class, split -> split(split.request()));
        cases.on(Decision.Rejoin.class, rejoin -> registry.beginRejoin(rejoin.queryId(), this::make));
        cases.on(Decision.WithdrawMove.class, move -> registry.withdrawMove(move.understudyId(), this::make));
        cases.on(Decision.StopQuery.class, stop -> registry.stop(stop.stop(), this::make));
        cases.on(Decision.GiveUpQuery.class, this::giveUp);
        cases.on(
                Decision.SplitOff.class,
                split -> registry.beginMove(
                        split.queryId(), query -> new ShardId(query.lane(), split.partition()), this::make));
        cases.on(Decision.ChangeRules.class, change -> {
            Change.RulesChanged changed = new Change.RulesChanged(view.time());
            if (!view.follows(changed.edition())) {
                make(changed);
            }
        });
        cases.on(Decision.BeginEdition.class, begin -> {
            if (!view.follows(begin.edition())) {
                make(new Change.EditionBegun(begin.edition(), view.time()));
                membership.groupFounders();
            }
        });
        cases.on(Decision.Landing.class, holdRule::apply);
        cases.on(Decision.Learning.class, alreadyHeeded -> {});
        cases.on(Decision.TrimProducers.class, trim -> producers.trimTo(trim.bytes()));
        cases.on(Decision.Room.class, room -> producers.longReplies().trimTo(room.repliesBytes()));
        cases.on(
                Decision.Confirm.class,
                applied -> Optional.ofNullable(keeper.unarchived(applied.tickIndex()))
                        .ifPresent(tick -> lossRule.noteCommitted(tick.time())));
        cases.on(Decision.TicksArchived.class, archived -> keeper.archivedThrough(archived.index()));
        cases.on(Decision.Make.class, made -> {
            if (!(made.change() instanceof Change.QueriesExpired && statements.needEveryName())) {
                make(made.change());
            }
        });

        cases.on(
                Decision.GiveUpSources.class,
                slow -> registry.watermarks().sources().giveUpThrough(slow.streamId(), slow.through()));
        // This is read with the requests.
        cases.ignore(Decision.Vetted.class);
        // The rules of time and loss read these from the proposal, before its requests are judged.
        cases.ignore(Decision.OutOfStep.class);
        cases.ignore(Decision.Doubt.class);
        cases.ignore(Decision.ClocksAhead.class);
        cases.ignore(Decision.ClocksSeemFast.class);
        cases.ignore(Decision.CutHold.class);
        cases.ignore(Decision.RowsAllowed.class);
        cases.ignore(Decision.AllHeldUp.class);
        cases.ignore(Decision.StreamsHeldUp.class);
        cases.ignore(Decision.KeepingUp.class);
    }

    private void cut(Decision.ShardsSaved saved) {
        // A fork that is newer than the decision still needs the log from its parent's checkpoints on.
        long time = Math.min(
                Math.min(saved.time(), view.backfills().allowCutThrough()),
                view.shardMap().newbornsNeedLogFrom(null));
        if (time > view.cut().time()) {
            make(keeper.cutAt(time, audit.filed().expire(view), view));
        }
    }

    private void make(Change change) {
        if (change instanceof Change.StreamDropped dropped) {
            conditions.forget(dropped.streamId());
            registry.watermarks().onDropped(dropped.streamId());
            derived.onDropping(dropped.streamId());
        } else if (change instanceof Change.QueryDropped dropped) {
            derived.onDropping(dropped);
        } else if (change instanceof Change.QueryStopped stopped) {
            derived.onStopping(stopped);
        }
        view.apply(change);
        changes.add(change);
        conditions.series().onChange(change, view);
        if (change instanceof Change.NewRules rules) {
            derived.restore();
            if (rules.edition() == Level7.OWNERS_ARE_IN_THE_VIEW.edition()) {
                // Until now only the voters have known the owners.
                view.owners().toChanges().forEach(this::make);
            }
            registry.watermarks().onNewRules(this::make);
        } else if (change instanceof Change.StreamsForgotten forgotten) {
            Arrays.stream(forgotten.streamIds())
                    .filter(id -> view.catalog().stream(id).schema().watermark() == null)
                    .forEach(registry.watermarks()::forget);
        }
    }

    private static Tick.Receipt receipt(Envelope envelope, Outcome outcome) {
        return new Tick.Receipt(envelope.incarnation(), envelope.number(), outcome);
    }
}
