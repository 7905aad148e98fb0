package dev.millrace.cluster.sequencer.watermarks;

import dev.millrace.cluster.sequencer.clock.SteadiedClock;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.commands.Decision.StreamsHeldUp.Severity;
import dev.millrace.cluster.sequencer.commands.Proposal;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Lateness;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Spells;
import dev.millrace.cluster.view.Stranded;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.Lane;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.Landed;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.engine.time.rules.NewRule;
import dev.millrace.records.Condition;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.Watermark;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the cluster's own delays from making rows late. Each sign that rows are held up stops their stream's clock until
 * retries have had time to land, and so does each producer that is still {@linkplain SteadyProducers awaited}. A spell that outlasts the bound, or the room for its windows, lets the clock go, and marks the windows instead. Windows on
 * {@code accepted_at} have no clock to stop, so a stall marks them, back to the last that was sealed and for as long again.
 */
public final class HoldRule {
    /** At level 7, a stream that has had no record is spared a stall this short. Replays depend on it. */
    private static final long SPARED_AT_SEVENTH_MS = 700;

    /** A spell that is this old is marked, and a hold that has run this long is not lengthened. */
    public static final long BOUND_MS = 20_000;

    /** How long after the last sign, and after any wait that a refusal asked for, a retry still counts. */
    public static final long GRACE_MS = 2_500;

    private static final long LONGEST_ASKED_WAIT_MS = 5_000;

    private final ClusterView view;
    private final Watermarks watermarks;
    private final Recovery recovery;
    private final ToLongFunction<ProducerNumber> acceptedAt;
    private final Consumer<Change> make;

    /** Of the tick that is being made. See {@link Decision.KeepingUp}. */
    private final Set<Integer> keepingUp = new HashSet<>();

    /** The last tick that excused no hold. The next then has none to begin again. It only saves work, so no snapshot has it. */
    private long allHeldAt;

    /** @param acceptedAt gives {@link Long#MAX_VALUE} for a request that is not known to be in the log */
    public HoldRule(
            ClusterView view, Watermarks watermarks, ToLongFunction<ProducerNumber> acceptedAt, Consumer<Change> make) {
        this.acceptedAt = acceptedAt;
        this.watermarks = watermarks;
        recovery = watermarks.recovery();
        this.view = view;
        this.make = make;
    }

    /** Comes before the tick with this time judges any row, while the view still has the time of the one before. */
    public void apply(Proposal proposal, long time) {
        boolean marksStalls = follows(Level3.STALLS_ARE_MARKED, proposal);
        keepingUp.clear();
        for (Decision decision : proposal.decisions()) {
            if (decision instanceof Decision.CutHold cut && isLive(cut.streamId())) {
                cut(view.catalog().stream(cut.streamId()));
            } else if (decision instanceof Decision.KeepingUp evidence) {
                Arrays.stream(evidence.streamIds()).forEach(keepingUp::add);
            }
        }
        boolean isNewSecond = Lane.WHOLE_SECONDS.epochEnd(time) > Lane.WHOLE_SECONDS.epochEnd(view.time());
        if (view.waitsOnlyForServingNodes() && (isNewSecond || allHeldAt != view.time())) {
            liveAmong(view.streamsOwedAHold().stream()).forEach(stream -> holdOn(stream, time));
        } else if (isNewSecond) {
            view.catalog().liveStreams().forEach(stream -> holdOn(stream, time));
        }
        allHeldAt = keepingUp.isEmpty() ? time : allHeldAt;
        for (Decision decision : proposal.decisions()) {
            if (decision instanceof Decision.AllHeldUp all) {
                streamsInUse()
                        .filter(stream -> all.pastBound() || all.overdueMs() > Patience.of(stream))
                        .forEach(stream -> cover(stream, time, until(time, 0), all.pastBound(), marksStalls));
                if (marksStalls && isStall(all)) {
                    boolean sparesUnused = !view.doubtsEverySilence()
                            && !all.pastBound()
                            && all.overdueMs() <= SPARED_AT_SEVENTH_MS
                            && view.follows(Level7.SHORT_STALLS_SPARE_UNUSED_STREAMS);
                    streamsInUse()
                            .filter(stream -> !sparesUnused || view.nextOffset(stream.id()) > 0)
                            .forEach(stream -> {
                                if (isShortStop(all, time) && hasHadNoSender(stream)) {
                                    recovery.endStall(stream.id());
                                }
                                noteStall(stream, proposal, time, 0);
                            });
                }
            } else if (decision instanceof Decision.StreamsHeldUp some) {
                liveAmong(Arrays.stream(some.streamIds()).boxed())
                        .forEach(stream -> noteSign(stream, some.severity(), proposal, time));
            } else if (decision instanceof Decision.ClocksSeemFast fast) {
                liveAmong(Stream.of(fast.streamId()))
                        .forEach(stream -> mark(
                                stream, view.spells(stream.id()).holds().clockAt(view.time()), until(time, 0), true));
            } else if (decision instanceof Decision.OutOfStep off
                    && off.distortsStamps()
                    && (!marksStalls || jumps(off, time))) {
                streamsInUse().forEach(stream -> markForClock(stream, time, marksStalls));
            }
        }
        SignsOfATick signs = new SignsOfATick();
        for (Envelope envelope : proposal.envelopes()) {
            if (signs.isRepeat(envelope.submission()) && view.follows(Level10.LIKE_SPELLS_ARE_LOGGED_ONCE)) {
                continue;
            }
            if (envelope.submission() instanceof Submission.HeldUp sign) {
                for (StreamInfo stream : streamsOf(sign)) {
                    cover(stream, time, until(time, sign.retryAfterMs()), false, marksStalls);
                    lengthenDelay(stream, time);
                }
            } else if (envelope.submission() instanceof Submission.Stalled stalled) {
                for (StreamInfo stream : streamsOf(stalled.sign())) {
                    cover(stream, time, until(time, stalled.sign().retryAfterMs()), false, marksStalls);
                    noteStall(stream, proposal, time, stalled.sign().retryAfterMs());
                }
            } else if (envelope.submission() instanceof Submission.NodeHeldUp sign) {
                Severity severity = sign.isStall() ? Severity.STALLED : Severity.OVERDUE;
                view.streamsServedBy(view.member(sign.memberId()))
                        .forEach(stream -> noteSign(stream, severity, proposal, time));
            } else if (envelope.submission() instanceof Submission.LandingLate rows && isLive(rows.streamId())) {
                noteLateLanding(view.catalog().stream(rows.streamId()), rows, time);
            } else if (envelope.submission() instanceof Submission.Expects word) {
                make.accept(new Change.ExpectationsChanged(word.memberId(), word.expectations()));
            } else if (envelope.submission() instanceof Submission.StampsOnArrival rows && isLive(rows.streamId())) {
                noteArrivalStamps(view.catalog().stream(rows.streamId()), time);
            } else if (envelope.submission() instanceof Submission.LateAsUsual usual) {
                noteLateness(usual, time);
            } else if (envelope.submission() instanceof Submission.Behind behind && isLive(behind.streamId())) {
                make.accept(new Change.ProducersBehind(behind.streamId(), time, behind.producers()));
            } else if (batchIn(envelope.submission()) instanceof Submission.DurableBatch batch) {
                for (Submission.Request request : batch.requests()) {
                    if (request.number() != null && request.number().condition() != null && isLive(batch.streamId())) {
                        noteWord(view.catalog().stream(batch.streamId()), request.number(), time);
                    }
                }
            }
        }
        waitForProducers(time);
        if (marksStalls
                && proposal.decisions().stream()
                        .anyMatch(each -> each instanceof Decision.OutOfStep off && off.distortsStamps())) {
            // A lead closes no window early while the watermark is held. The voters' clocks may only seem to lag, as
            // just after a pause.
            streamsInUse()
                    .filter(stream -> view.spells(stream.id()).holds().lastUntil() <= time)
                    .forEach(stream -> markForClock(stream, time, true));
        }
        // Each mark ends at a whole second, so one tick in each is enough.
        if (until(time, 0) > until(view.time(), 0)) {
            view.stranded().forEach(stranded -> markStranded(stranded, time));
            recovery.stillLanding().forEach(stream -> lengthenDelay(stream, time));
            recovery.forgetLapsed();
        }
        for (Decision decision : proposal.decisions()) {
            if (decision instanceof Decision.Doubt doubt && hasUnmarkedStreamAt(time)) {
                make.accept(new Change.Unsealed(time, Math.max(view.sealedThrough(), time - doubt.ms())));
            }
        }
    }

    /** Comes once the view has the tick's time. */
    public void apply(Decision.Landing landing) {
        if (isLive(landing.streamId())) {
            Landed delays = new Landed(view.time(), landing.since(), landing.spans());
            make.accept(new Change.DelaysLanded(landing.streamId(), delays));
        }
    }

    /** A stream that no node serves and no query reads has neither rows to wait for nor windows to mark. */
    private Stream<StreamInfo> streamsInUse() {
        return view.catalog().liveStreams().stream()
                .filter(stream -> !view.waitsOnlyForServingNodes()
                        || view.isServed(stream.id())
                        || view.catalog().queriesOn(stream.id()).findAny().isPresent());
    }

    private Stream<StreamInfo> liveAmong(Stream<Integer> streamIds) {
        return streamIds.filter(this::isLive).map(view.catalog()::stream);
    }

    private void noteSign(StreamInfo stream, Severity severity, Proposal proposal, long time) {
        cover(stream, time, until(time, 0), severity == Severity.PAST_BOUND, true);
        if (severity != Severity.OVERDUE) {
            noteStall(stream, proposal, time, 0);
        }
    }

    /** The windows that lacked the rows have closed, so only a notice reaches back to them. Those that get the rows are marked. */
    private void noteLateLanding(StreamInfo stream, Submission.LandingLate rows, long time) {
        Set<ProducerNumber> requests = Set.copyOf(rows.requests());
        if (!requests.isEmpty()
                && requests.stream().noneMatch(number -> mayHaveWaited(number, requests, rows.waited()))) {
            return;
        }
        markDelay(stream, until(time, 0));
        long from = Math.max(rows.waited().from(), stream.createdAt());
        // A node that has just woken has yet to hear that its stall was marked.
        boolean isTold = recovery.isStalledSince(stream.id(), from + Patience.STALL_MS, time);
        if (takesRecords(stream) && from < view.sealedThrough() && !isTold) {
            make.accept(new Change.EarlierDelay(stream.id(), new Gap(from, view.sealedThrough())));
            if (view.follows(Level10.ALL_THAT_A_DELAY_MAY_CHANGE_IS_TOLD)) {
                // Nothing says whether a table changed meanwhile.
                Gap waited = new Gap(from, Lane.WHOLE_SECONDS.epochEnd(time));
                view.catalog().tables().stream()
                        .filter(table -> isLive(table.id())
                                && (table.id() == stream.id()
                                        || table.joinedBy().contains(stream.id())))
                        .forEach(table -> make.accept(new Change.JoinsDelayed(table.id(), waited)));
            }
        }
    }

    /** Not if it is a copy of one in the log, or follows one that has only just got there. If it follows one of the others, that decides. */
    private boolean mayHaveWaited(ProducerNumber number, Set<ProducerNumber> others, Gap span) {
        if (acceptedAt.applyAsLong(number) < span.to()) {
            return false;
        }
        ProducerNumber previous = new ProducerNumber(number.producerId(), number.sequence() - 1);
        long previousAt = acceptedAt.applyAsLong(previous);
        if (others.contains(previous) && view.follows(Level10.REQUESTS_BEHIND_A_COPY_HAVE_WAITED)) {
            // One that was sent again elsewhere has lain here, and so has whatever came behind it.
            return previousAt < span.to();
        }
        return previousAt == Long.MAX_VALUE ? !others.contains(previous) : previousAt < span.to() - Patience.STALL_MS;
    }

    private boolean isStall(Decision.AllHeldUp all) {
        return all.pastBound() || (all.overdueMs() > Patience.MOST_MS && !Patience.excuses(view, all.overdueMs()));
    }

    /** Whether the sign tells only that the ticks stopped, and not for long enough that a request would have failed. */
    private boolean isShortStop(Decision.AllHeldUp all, long time) {
        long stoppedMs = time - view.time();
        return view.follows(Level10.STOPS_BEFORE_ANY_SENDER_DO_NOT_ADD_UP)
                && !all.pastBound()
                && stoppedMs <= GRACE_MS
                && all.overdueMs() <= Math.max(stoppedMs, Patience.MOST_MS + 1);
    }

    /** A node would serve any that had come between two stops of the ticks. So none has a backlog from the earlier one. */
    private boolean hasHadNoSender(StreamInfo stream) {
        return view.nextOffset(stream.id()) == 0 && !view.isServed(stream.id());
    }

    /** The stall of an upgrade ends with the tick that begins the new rules. */
    private boolean follows(NewRule rule, Proposal proposal) {
        return view.follows(rule)
                || (view.time() > 0 && proposal.decisions().contains(new Decision.BeginEdition(rule.edition())));
    }

    /**
     * A source that is behind by its own word has no part in the cluster's delays, so it marks no window on {@code accepted_at}. Nor does it
     * need time for retries, since its next statement says that they have landed.
     */
    private void waitForProducers(long time) {
        watermarks
                .sources()
                .awaitedAt(time)
                .forEach(stream -> waitFor(stream, time, Lane.WHOLE_SECONDS.epochEnd(time)));
        for (StreamInfo stream : recovery.awaitedAt(time)) {
            waitFor(stream, time, until(time, 0));
            lengthenDelay(stream, time);
        }
    }

    /** The producer that is behind need not be among those that the leader found to be keeping up. */
    private void waitFor(StreamInfo stream, long time, long until) {
        if (keepingUp.remove(stream.id())) {
            holdOn(stream, time);
        }
        cover(stream, time, until, false, true);
    }

    private void noteStall(StreamInfo stream, Proposal proposal, long time, long waitMs) {
        markDelay(stream, until(time, waitMs));
        if (follows(Level7.RECOVERY_FROM_A_STALL_IS_TRACKED, proposal) && takesRecords(stream)) {
            recovery.noteStall(
                    stream.id(),
                    stalledSince(proposal, time),
                    time,
                    until(time, waitMs),
                    OptionalLong.of(time + Math.min(waitMs, LONGEST_ASKED_WAIT_MS)));
        }
    }

    private static Submission batchIn(Submission submission) {
        Submission bare = submission instanceof Submission.StampedBatch stamped ? stamped.synced() : submission;
        return bare instanceof Submission.SyncedBatch synced ? synced.batch() : bare;
    }

    /** A repeat of an end may be a stray copy, from before its producer began again. */
    private void noteWord(StreamInfo stream, ProducerNumber number, long time) {
        if (number.condition() instanceof Condition.Lost lost) {
            noteLoss(stream, lost.since(), time);
        } else if (number.statesEnd()
                && view.follows(Level10.EXPECTED_SENDERS_ARE_LOGGED)
                && (!number.goesByNumber() || acceptedAt.applyAsLong(number) == Long.MAX_VALUE)) {
            make.accept(new Change.SenderFinished(
                    new Stranded.Sender(stream.id(), ProducerNumber.hashOf(number.producerId()))));
        }
    }

    /** It reaches over a second ahead, so that a source which goes on losing rows need say so only once a second. */
    private void noteLoss(StreamInfo stream, long since, long time) {
        Gap last = view.sourceLosses().lastOf(stream.id());
        Gap span = new Gap(Math.min(Math.max(since, stream.createdAt()), view.time()), until(time, 0));
        if (takesRecords(stream) && (span.to() > last.to() || span.from() < last.from())) {
            make.accept(new Change.SourceLost(stream.id(), new Gap(span.from(), Math.max(span.to(), last.to() + 1))));
            markDelay(stream, span.to());
            mark(stream, view.spells(stream.id()).holds().clockAt(view.time()), span.to(), true);
        }
    }

    /** No backlog builds up in the time that a step of the clocks skips. */
    private long stalledSince(Proposal proposal, long time) {
        for (Decision decision : proposal.decisions()) {
            if (decision instanceof Decision.OutOfStep off
                    && off.kind() == Decision.OutOfStep.Kind.BENT
                    && jumps(off, time)) {
                return time - off.ranMs();
            }
        }
        return view.sealedThrough();
    }

    /** Only for logs of release 0.3.0, whose ticks must come out the same. */
    private void noteLateness(Submission.LateAsUsual usual, long time) {
        Lateness before = view.spells(usual.streamId()).lateness();
        Lateness after = before.and(time, usual.bands());
        if (!after.equals(before) && isLive(usual.streamId())) {
            make.accept(new Change.LatenessChanged(usual.streamId(), after));
        }
    }

    private boolean isLive(int streamId) {
        return view.catalog().isLive(streamId);
    }

    /** Once a stall has been called, nothing waits for the unused streams that it spared. */
    private boolean hasUnmarkedStreamAt(long time) {
        boolean isAnyMarked = false;
        boolean isAnySpared = false;
        for (StreamInfo stream : view.catalog().liveStreams()) {
            if (view.spells(stream.id()).delayedBefore() >= time) {
                isAnyMarked = true;
            } else if (takesRecords(stream)
                    && (view.nextOffset(stream.id()) > 0 || !view.follows(Level7.SHORT_STALLS_SPARE_UNUSED_STREAMS))) {
                return true;
            } else {
                isAnySpared |= takesRecords(stream);
            }
        }
        return isAnySpared && (!isAnyMarked || view.doubtsEverySilence());
    }

    private boolean jumps(Decision.OutOfStep off, long time) {
        return time - view.time() - off.ranMs() > SteadiedClock.STEP_MS;
    }

    private List<StreamInfo> streamsOf(Submission.HeldUp sign) {
        return (sign.streamId() == null ? streamsInUse() : liveAmong(Stream.of(sign.streamId()))).toList();
    }

    /** When the retries that a sign at this time calls for have landed. */
    private static long until(long time, long waitMs) {
        return Lane.WHOLE_SECONDS.epochEnd(time + Math.min(waitMs, LONGEST_ASKED_WAIT_MS) + GRACE_MS - 1);
    }

    /** A derived stream's watermark waits for its rows by itself. */
    private boolean takesRecords(StreamInfo stream) {
        return view.catalog().isLive(stream) && !stream.schema().isDerived();
    }

    private void markDelay(StreamInfo stream, long until) {
        if (takesRecords(stream) && until > view.spells(stream.id()).delayedBefore()) {
            make.accept(new Change.RowsDelayed(stream.id(), new Gap(view.sealedThrough(), until)));
            markMovedStamps(stream);
        }
    }

    /** It lasts for as long as a node would serve such a sender. */
    private void noteArrivalStamps(StreamInfo stream, long time) {
        Change.StampedOnArrival last = view.spells(stream.id()).stampedOnArrival();
        long pauseMs = last == null || time - last.at() > Patience.LONGEST_PERIOD_MS ? 0 : time - last.at();
        Gap span = new Gap(time, time + 2 * pauseMs + Patience.SERVES_FOR_MS);
        make.accept(new Change.StampedOnArrival(
                stream.id(),
                time,
                pauseMs == 0 || last == null ? span : last.span().joinedWith(span)));
        markMovedStamps(stream);
    }

    /** No hold can help a row whose stamp is its time of arrival. So a delay marks measured time as it does {@code accepted_at}. */
    private void markMovedStamps(StreamInfo stream) {
        Spells spells = view.spells(stream.id());
        if (spells.delayedBefore() > view.time()
                && spells.movesStampsIn(spells.stalledFrom(), spells.delayedBefore())) {
            mark(stream, spells.holds().clockAt(view.time()), spells.delayedBefore(), true);
        }
    }

    /** A lesser sign begins no mark, but shows that the rows of a stall are still landing. */
    private void lengthenDelay(StreamInfo stream, long time) {
        Spells spells = view.spells(stream.id());
        long until = until(time, 0);
        if (view.follows(Level5.LESSER_SIGNS_LENGTHEN_A_DELAY)
                && takesRecords(stream)
                && time < spells.delayedBefore()
                && until > spells.delayedBefore()) {
            make.accept(new Change.RowsDelayed(stream.id(), new Gap(spells.stalledFrom(), until)));
            markMovedStamps(stream);
        }
    }

    /** The wait for the member is over, so nothing is held. */
    private void markStranded(Stranded stranded, long time) {
        Set<Integer> streamIds =
                stranded.senders().stream().map(Stranded.Sender::streamId).collect(Collectors.toSet());
        for (StreamInfo stream : view.catalog().liveStreams()) {
            if (takesRecords(stream) && (time <= stranded.anyStreamUntil() || streamIds.contains(stream.id()))) {
                markDelay(stream, until(time, 0));
                if (view.follows(Level7.RECOVERY_FROM_A_STALL_IS_TRACKED)) {
                    recovery.noteStall(stream.id(), view.time(), time, until(time, 0), OptionalLong.empty());
                }
                mark(stream, view.spells(stream.id()).holds().clockAt(view.time()), until(time, 0), true);
            }
        }
    }

    /** Unless it is a replay by this clock, marks the stream's timers, and its open windows on measured time. */
    private void mark(StreamInfo stream, long clock, long until, boolean tellsOfLoss) {
        Watermark rule = stream.schema().watermark();
        if (until > view.spells(stream.id()).markedBefore()
                && (rule == null || !rule.isReplay(view.watermarks(stream.id()).at(view.time()), clock))) {
            make.accept(new Change.WindowsMarked(stream.id(), view.time(), until));
            if (rule != null && tellsOfLoss) {
                make.accept(new Change.WindowsLost(stream.id(), view.time(), until));
            }
        }
    }

    private void cover(StreamInfo stream, long time, long until, boolean pastBound, boolean marksStalls) {
        if (!takesRecords(stream)) {
            return;
        }
        Spells spells = view.spells(stream.id());
        Holds holds = spells.holds();
        long before = view.time();
        long from = holds.clockAt(before);
        if (stream.schema().watermark() == null) {
            // It has no clock to stop, so its alarms are marked from the first sign.
            mark(stream, from, until, false);
            return;
        }
        boolean holding = holds.lastUntil() > before;
        boolean marking = spells.markedBefore() > before;
        boolean isCut = holding && spells.isHoldCut() && until > spells.heldUntil();
        if (until > spells.heldUntil() && (holding ? before - from <= BOUND_MS && !isCut : !marking)) {
            long step = view.follows(Level8.HOLDS_GROW_A_SECOND_AT_A_TIME)
                    ? Math.min(until, Lane.WHOLE_SECONDS.epochEnd(time))
                    : until;
            if (step > holds.lastUntil() && !keepingUp.contains(stream.id())) {
                make.accept(new Change.WatermarkHeld(stream.id(), new Holds.Hold(from, step)));
            }
            if (step < until) {
                make.accept(new Change.HoldOwed(stream.id(), until, false));
            }
        } else if (marksStalls && time - before > BOUND_MS && time > holds.lastUntil()) {
            // The windows that end in a long stall then close together, and are told as one loss.
            make.accept(new Change.WatermarkHeld(stream.id(), new Holds.Hold(from, Lane.WHOLE_SECONDS.epochEnd(time))));
        }
        if (pastBound || marking || isCut || time - from > BOUND_MS) {
            mark(stream, from, until, marksStalls);
        }
    }

    /** Takes the next step of a hold that has further to go. */
    private void holdOn(StreamInfo stream, long time) {
        Spells spells = view.spells(stream.id());
        long step = Math.min(spells.heldUntil(), Lane.WHOLE_SECONDS.epochEnd(time));
        if (step > spells.holds().lastUntil() && !keepingUp.contains(stream.id())) {
            make.accept(new Change.WatermarkHeld(
                    stream.id(), new Holds.Hold(spells.holds().clockAt(view.time()), step)));
        }
    }

    /** The hold ends with its present step, and the rest of it is marked instead. */
    private void cut(StreamInfo stream) {
        Spells spells = view.spells(stream.id());
        long end = spells.holds().lastUntil();
        if (end > view.time()) {
            if (spells.heldUntil() > end) {
                mark(stream, spells.holds().clockAt(view.time()), spells.heldUntil(), true);
            }
            make.accept(new Change.HoldOwed(stream.id(), end, true));
        }
    }

    /** No hold can help while the log's time is not the senders'. */
    private void markForClock(StreamInfo stream, long time, boolean marksStalls) {
        if (stream.schema().watermark() != null
                && takesRecords(stream)
                && time > view.spells(stream.id()).markedBefore()) {
            mark(stream, view.time(), Lane.WHOLE_SECONDS.epochEnd(time), marksStalls);
        }
    }
}
