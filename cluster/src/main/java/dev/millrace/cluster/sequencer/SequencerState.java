package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.access.AuditEntry;
import dev.millrace.cluster.access.AuditLog;
import dev.millrace.cluster.access.Caller;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.Condition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.ProducerNumber;
import dev.millrace.sql.Inquiry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The voters' replicated state. It turns each proposal into a tick, and is a pure function of the proposals. */
final class SequencerState {
    record Saved(
            ClusterView.Snapshot view,
            Origins.Saved origins,
            List<ProducerTable.Saved> producers,
            Conditions.Saved conditions,
            Registry.Saved registry,
            TickKeeper.Saved ticks,
            List<AuditEntry> audit) {}

    private final ClusterView view = new ClusterView();
    private final Origins origins = new Origins();
    private final ProducerTable producers = new ProducerTable();
    private final Conditions conditions = new Conditions();
    private final Registry registry = new Registry(view);
    private final TickKeeper keeper = new TickKeeper();
    private final AuditLog audit = new AuditLog();

    /** The changes of the tick that is being made. */
    private List<Change> changes = new ArrayList<>();

    ClusterView view() {
        return view;
    }

    HeavyQueries heavyQueries() {
        return registry.heavy();
    }

    AuditLog audit() {
        return audit;
    }

    String textOf(Inquiry.Subject subject) {
        return registry.textOf(subject);
    }

    boolean isNew(Envelope envelope) {
        return origins.isNew(envelope);
    }

    @Nullable
    Tick unarchived(long index) {
        return keeper.unarchived(index);
    }

    Tick apply(Proposal proposal) {
        long time = Math.max(proposal.time(), view.time() + 1);
        List<TickBatch> batches = new ArrayList<>();
        List<Tick.Receipt> receipts = new ArrayList<>();
        List<Envelope> others = new ArrayList<>();
        Map<Integer, Long> nextOffsets = new HashMap<>();
        for (Envelope envelope : proposal.envelopes()) {
            if (!origins.claim(envelope)) {
                continue;
            }
            if (envelope.submission() instanceof Submission.DurableBatch batch
                    && time <= batch.deadline()
                    && outdated(batch) == null) {
                long firstOffset = nextOffsets.computeIfAbsent(batch.streamId(), view::nextOffset);
                List<Outcome.LeftOut> exceptions = new ArrayList<>();
                TickBatch logged = log(batch, time, firstOffset, exceptions);
                batches.add(logged);
                nextOffsets.put(batch.streamId(), firstOffset + logged.rowCount());
                receipts.add(
                        receipt(envelope, new Outcome.Logged(time - 1, firstOffset, logged.watermark(), exceptions)));
            } else {
                others.add(envelope);
            }
        }
        Gap gap = Gap.between(view.time(), time);
        view.apply(new Tick(view.tickIndex() + 1, time, batches, List.of(), List.of()));
        changes = new ArrayList<>();
        if (gap != null) {
            make(new Change.TimeSkipped(gap));
        }
        registry.watermarks().move(time, this::make);
        others.forEach(envelope -> receipts.add(receipt(envelope, carryOut(envelope.submission()))));
        proposal.decisions().forEach(this::carryOut);
        registry.finishMoves(this::make);
        producers.forgetIdle(time);
        Tick tick = new Tick(view.tickIndex(), time, batches, changes, receipts);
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
                audit.snapshot());
    }

    void restore(Saved saved) {
        view.restore(saved.view());
        origins.restore(saved.origins());
        producers.restore(saved.producers());
        conditions.restore(saved.conditions());
        registry.restore(saved.registry());
        keeper.restore(saved.ticks());
        audit.restore(saved.audit());
    }

    private TickBatch log(
            Submission.DurableBatch batch, long time, long firstOffset, List<Outcome.LeftOut> exceptions) {
        IntArrayList skipped = new IntArrayList();
        int row = 0;
        int counted = 0;
        long watermark = registry.watermarks().inForce(batch.streamId(), time - 1);
        for (int i = 0; i < batch.requests().size(); i++) {
            Submission.Request request = batch.requests().get(i);
            Outcome.LeftOut exception = check(request, i, batch.streamId(), time, firstOffset + counted, watermark);
            if (exception == null) {
                counted += request.rowCount();
                registry.watermarks().observe(batch.streamId(), request.stamps());
            } else {
                exceptions.add(exception);
                if (request.rowCount() > 0) {
                    skipped.add(row);
                    skipped.add(row + request.rowCount());
                }
            }
            row += request.rowCount();
        }
        int laneMask = counted == 0 ? 0 : registry.laneMask(batch.streamId());
        return new TickBatch(
                batch.id(),
                batch.streamId(),
                batch.holders(),
                firstOffset,
                counted,
                skipped.toIntArray(),
                laneMask,
                watermark);
    }

    private Outcome.@Nullable LeftOut check(
            Submission.Request request, int index, int streamId, long time, long offset, long watermark) {
        ProducerNumber number = request.number();
        if (number == null) {
            return null;
        }
        // The same rows for another stream are other content.
        long digest = request.digest() + streamId;
        Condition condition = number.condition();
        boolean numbered = condition == null || condition instanceof Condition.Move;
        ProducerTable.Lookup lookup = numbered ? producers.lookUp(number, digest, time) : ProducerTable.NEW;
        if (condition != null && lookup instanceof ProducerTable.Lookup.New) {
            lookup = conditions.judge(condition, streamId, time, offset);
        }
        if (lookup instanceof ProducerTable.Lookup.Repeat repeat) {
            return new Outcome.LeftOut(index, repeat.records(), repeat.watermark(), null);
        } else if (lookup instanceof ProducerTable.Lookup.Refusal refusal) {
            return new Outcome.LeftOut(index, null, 0, refusal.refused());
        }
        if (numbered) {
            producers.rememberRecords(number, digest, request.rowCount(), time, offset, watermark);
        }
        return null;
    }

    private Outcome carryOut(Submission submission) {
        if (submission instanceof Submission.Definitions definitions) {
            return audited(definitions.caller(), () -> define(definitions));
        } else if (submission instanceof Submission.SetStanding set) {
            return audited(set.caller(), () -> setStanding(set));
        } else if (submission instanceof Submission.CreateToken create) {
            return audited(create.caller(), () -> view.tokens().create(create.token(), view.time(), this::make));
        } else if (submission instanceof Submission.RevokeToken revoke) {
            return audited(revoke.caller(), () -> view.tokens().revoke(revoke.name(), view.time(), this::make));
        } else if (submission instanceof Submission.AcceptLoss accept) {
            return audited(accept.caller(), () -> {
                make(new Change.LossAccepted(view.tickIndex()));
                return new Outcome.Done();
            });
        } else if (submission instanceof Submission.DurableBatch batch) {
            return Objects.requireNonNullElse(
                    outdated(batch),
                    new Outcome.Refused(
                            ErrorCode.UNAVAILABLE,
                            "the records took too long to reach the leader; nothing was applied"));
        }
        return new Outcome.Done();
    }

    private Outcome audited(Caller caller, Supplier<Outcome> request) {
        int before = changes.size();
        Outcome outcome = request.get();
        audit.add(caller, changes.subList(before, changes.size()), view);
        return outcome;
    }

    /** Why a batch that was read with an earlier view of its stream cannot be taken, if so. */
    private Outcome.@Nullable Refused outdated(Submission.DurableBatch batch) {
        StreamInfo stream = view.catalog().stream(batch.streamId());
        StreamInfo named = view.catalog().stream(stream.name());
        if (named == null) {
            return new Outcome.Refused(
                    ErrorCode.UNKNOWN_STREAM,
                    "there is no stream named " + stream.name().written());
        }
        boolean mayLackValues = stream.schema().ignoresUnknownFields()
                && batch.schemaVersion() < stream.schema().version();
        return named.id() != stream.id() || mayLackValues
                ? new Outcome.Refused(
                        ErrorCode.UNAVAILABLE, stream.name().written() + " changed meanwhile; nothing was applied")
                : null;
    }

    private Outcome define(Submission.Definitions request) {
        ProducerNumber number = request.number();
        if (number != null) {
            ProducerTable.Lookup lookup = producers.lookUp(number, request.digest(), view.time());
            if (lookup instanceof ProducerTable.Lookup.Repeat repeat) {
                return repeat.definitions() != null
                        ? repeat.definitions()
                        : new Outcome.Refused(
                                ErrorCode.SEQUENCE_REUSED, "this Producer-Seq was already used for records");
            } else if (lookup instanceof ProducerTable.Lookup.Refusal refusal) {
                return refusal.refused();
            }
        }
        Outcome outcome = registry.define(request.caller(), request.statements(), view.time(), this::make);

        boolean toBePlannedAgain =
                outcome instanceof Outcome.Refused refused && refused.code().retryable();
        if (number != null && !toBePlannedAgain) {
            producers.rememberDefinitions(number, request.digest(), view.time(), outcome);
        }
        return outcome;
    }

    private Outcome setStanding(Submission.SetStanding set) {
        Member member = view.member(set.address());
        if (member == null) {
            return new Outcome.Refused(ErrorCode.UNKNOWN_NODE, "no such node: " + set.address());
        }
        if (set.standing() != Member.Standing.ACTIVE && view.roles().active().equals(List.of(member))) {
            return new Outcome.Refused(ErrorCode.BAD_REQUEST, set.address() + " is the only active node");
        }
        make(new Change.MemberChanged(
                member.with(set.standing(), member.up() && set.standing() != Member.Standing.LOST)));
        return new Outcome.Done();
    }

    private void carryOut(Decision decision) {
        if (decision instanceof Decision.Admit admit) {
            admit(admit);
        } else if (decision instanceof Decision.Presence presence) {
            Member member = view.member(presence.memberId());
            if (member.standing() != Member.Standing.LOST) {
                make(new Change.MemberChanged(member.with(member.standing(), presence.up())));
            }
        } else if (decision instanceof Decision.GiveUpOn lost) {
            make(new Change.MemberChanged(view.member(lost.memberId()).with(Member.Standing.LOST, false)));
        } else if (decision instanceof Decision.CallUp callUp) {
            Member member = view.member(callUp.memberId());
            if (member.isReserve()) {
                make(new Change.MemberChanged(member.with(Member.Standing.ACTIVE, member.up())));
            }
        } else if (decision instanceof Decision.ShardsSaved saved) {
            if (saved.time() > view.cut().time()) {
                make(keeper.cutAt(saved.time(), view));
            }
        } else if (decision instanceof Decision.MoveQuery move) {
            registry.beginMove(move.queryId(), registry.heavy()::destinationOf, this::make);
        } else if (decision instanceof Decision.SplitOff split) {
            registry.beginMove(split.queryId(), query -> new ShardId(query.lane(), split.partition()), this::make);
        } else if (decision instanceof Decision.TicksArchived archived) {
            keeper.archivedThrough(archived.index());
        } else {
            make(((Decision.Make) decision).change());
        }
    }

    private void admit(Decision.Admit admit) {
        Member previous = view.member(admit.address());
        if (previous != null && previous.startId() == admit.startId()) {
            if (previous.standing() == Member.Standing.LOST) {
                make(new Change.MemberChanged(previous.with(Member.Standing.ACTIVE, true)));
            }
            return;
        }
        int id = previous == null ? view.members().size() : previous.id();
        Member.Standing standing = standingOf(admit, previous);
        make(new Change.MemberChanged(new Member(
                id,
                admit.address(),
                admit.rack(),
                admit.startId(),
                origins.admit(previous),
                standing,
                true,
                admit.reservist())));
    }

    private static Member.Standing standingOf(Decision.Admit admit, @Nullable Member previous) {
        if (previous == null || previous.isReserve()) {
            return admit.reservist() ? Member.Standing.RESERVE : Member.Standing.ACTIVE;
        }
        return previous.standing() == Member.Standing.LOST ? Member.Standing.ACTIVE : previous.standing();
    }

    private void make(Change change) {
        if (change instanceof Change.StreamDropped dropped) {
            conditions.forget(dropped.streamId());
        }
        view.apply(change);
        changes.add(change);
    }

    private static Tick.Receipt receipt(Envelope envelope, Outcome outcome) {
        return new Tick.Receipt(envelope.incarnation(), envelope.number(), outcome);
    }
}
