package dev.millrace.cluster.sequencer.watermarks;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Footing;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.Measured;
import dev.millrace.cluster.view.MissedRows;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.Lane;
import dev.millrace.engine.time.DataClock;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.StampSummary;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level4;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.engine.time.rules.Level6;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Watermark;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The streams' watermarks, as the voters work them out from what the entry nodes say of each request. */
public final class Watermarks {
    public record Saved(int streamId, DataClock.Saved clock) {}

    public record Learnt(int streamId, DataClock.Learnt clock) {}

    /** A producer that has been silent for longer than this when a hold begins is taken to have finished. */
    private static final long SHARED_FOR_MS = 60_000;

    /** A hold keeps up to this much more of the data's windows open. */
    private static final long LONGEST_UPLOAD_MS = 20 * 60_000;

    private final ClusterView view;
    private final StatedSources sources;
    private final Recovery recovery;
    private final Map<Integer, Sharing> sharing = new TreeMap<>();
    private final Map<Integer, CurrentProducers> current = new TreeMap<>();
    private final Map<Integer, DataClock> clocks = new TreeMap<>();

    /** The streams whose watermarks the next tick may move. */
    private final Set<Integer> restless = new TreeSet<>();

    /** Those whose clocks are still under the rules before {@link Edition#THIRD}. */
    private final Set<Integer> outdated = new TreeSet<>();

    /** By stream, the runs of the tick that is being made that were not believed as they came. */
    private final Map<Integer, List<StampSummary.Run>> ahead = new TreeMap<>();

    /** Of the tick that is being made. See {@link Decision.ClocksAhead}. */
    private long clocksAheadMs;

    public Watermarks(ClusterView view) {
        this.view = view;
        sources = new StatedSources(view);
        recovery = new Recovery(view, this);
    }

    public void beginTick(List<Decision> decisions) {
        clocksAheadMs = Decision.ClocksAhead.in(decisions);
    }

    public Recovery recovery() {
        return recovery;
    }

    public StatedSources sources() {
        return sources;
    }

    /** Where a watermark that follows the data would be if it waited for nothing. */
    public long reachOfData(int streamId) {
        DataClock clock = clocks.get(streamId);
        return clock == null ? 0 : Math.max(0, clock.unheldAt(view.time()));
    }

    public @Nullable SourceWait sourceWaitOf(int streamId) {
        DataClock clock = clocks.get(streamId);
        return clock == null
                ? null
                : sources.waitOf(
                        streamId,
                        through -> clock.unheldAt(view.time()) - Math.max(clock.watermark(), clock.unheldAt(through)));
    }

    /** For the cluster's status. */
    public List<String> problems(LongFunction<Optional<String>> idOf) {
        List<String> problems = new ArrayList<>(recovery.problems(idOf));
        problems.addAll(sources.problems(streamId ->
                clocks.containsKey(streamId) && clockOf(streamId).believes(sources.leastThrough(streamId) + 1)));
        return problems;
    }

    /** What the rows of the tick that is being made are judged by. It is 0 for a stream with no watermark. */
    public long inForce(int streamId, long acceptedAt) {
        Watermark rule = ruleOf(streamId);
        if (rule == null) {
            return 0;
        }
        if (rule.isDerived()) {
            return view.watermarks(streamId).at(view.time());
        }
        return rule.followsData() ? clockOf(streamId).watermark() : rule.behind(clockAt(streamId, acceptedAt));
    }

    /** Where the stream's watermark would be at this time with no hold. */
    long unheld(int streamId, long time) {
        Watermark rule = Objects.requireNonNull(ruleOf(streamId));
        return rule.followsData()
                ? clockOf(streamId).unheldAt(Math.min(time, sources.leastThrough(streamId)))
                : rule.behind(time);
    }

    /** For each request that the tick takes in, in order. */
    public void observe(int streamId, long producer, @Nullable StampSummary request) {
        if (request != null) {
            clockOf(streamId).skipIntervalOver(recovery.stalledAt(streamId), view.time());
            CurrentProducers others = current.getOrDefault(streamId, CurrentProducers.none(streamId));
            boolean isContradicted = others.contradict(producer, view.time());
            clockOf(streamId)
                    .observe(request, view.time(), view.follows(Level6.JUMPS_OF_TIME_CAN_BE_CHAINED), isContradicted);
            if (view.follows(Level10.CURRENT_PRODUCERS_CONTRADICT_A_JUMP) && request.tailRows() > 0) {
                noteTail(others, producer, request.tailMedian(), isContradicted);
            }
            restless.add(streamId);
            for (StampSummary.Run run : request.runs()) {
                if (!clockOf(streamId).believes(run.to()) && view.follows(Level4.UNBELIEVED_STAMPS_ARE_LOGGED)) {
                    ahead.computeIfAbsent(streamId, id -> new ArrayList<>()).add(run);
                }
            }
        }
    }

    private void noteTail(CurrentProducers known, long producer, long median, boolean isContradicted) {
        DataClock clock = clockOf(known.streamId());
        if (!clock.believes(median)) {
            current.put(known.streamId(), (isContradicted ? known.withJumpOf(producer) : known).without(producer));
        } else if (median >= clock.watermark()) {
            current.put(known.streamId(), known.withCurrent(producer, view.time()));
        }
    }

    /** For a producer that says it has nothing more to send. */
    public void noteEnd(int streamId, long producer) {
        recovery.noteEnd(streamId, producer);
        current.computeIfPresent(streamId, (id, known) -> known.without(producer));
    }

    /** Returns whether a jump is still contradicted. No lull counts meanwhile. */
    private boolean reviewJump(int streamId, long time) {
        CurrentProducers known = current.get(streamId);
        if (known == null || !known.hasJump()) {
            return false;
        } else if (!clockOf(streamId).hasJump()) {
            current.put(streamId, known.withNoJump());
            return false;
        } else if (known.contradict(known.jumper(), time) || mayDelayARequest(streamId, time)) {
            clockOf(streamId).noteDelay(time);
            return true;
        }
        clockOf(streamId).believeBacked();
        current.put(streamId, known.withNoJump());
        return false;
    }

    /** For each batch once it has been observed, with the submission that brought it. Only requests that added rows count. */
    public void noteProducers(Submission.DurableBatch batch, Submission submission, TickBatch logged, long time) {
        int streamId = batch.streamId();
        if (!view.follows(Level6.A_STREAMS_PRODUCERS_ARE_TRACKED)
                || ruleOf(streamId) == null
                || view.derived().get(streamId) != null) {
            return;
        }
        BitSet skipped = new BitSet();
        for (int pair = 0; pair < logged.skipped().length; pair += 2) {
            skipped.set(logged.skipped()[pair], logged.skipped()[pair + 1]);
        }
        int end = 0;
        for (int index = 0; index < batch.requests().size(); index++) {
            Submission.Request request = batch.requests().get(index);
            int first = end;
            end += request.rowCount();
            if (skipped.nextClearBit(first) < end) {
                noteSharing(streamId, request, batch.id().incarnation(), time);
                if (submission instanceof Submission.StampedBatch stamped) {
                    boolean isAddress =
                            request.number() == null || !request.number().goesByNumber();
                    recovery.noteRequest(streamId, stamped.senders()[index], isAddress, stamped.medians()[index], time);
                }
            }
        }
    }

    /** The node is the one that took the request. */
    private void noteSharing(int streamId, Submission.Request request, int node, long time) {
        StampSummary stamps = request.stamps();
        if (stamps != null) {
            boolean isOlder =
                    stamps.runs().stream().allMatch(run -> clockOf(streamId).believes(run.to() + 1));
            Sharing before = sharing.getOrDefault(streamId, new Sharing(streamId, node, 0, 0));
            sharing.put(
                    streamId,
                    before.and(
                            request.number(),
                            view.follows(Level7.PRODUCERS_ARE_HASHED_AS_SENDERS),
                            node,
                            isOlder,
                            time));
        }
    }

    /** After the tick's batches, and before its definitions. */
    public void move(long lastTime, long time, Consumer<Change> make) {
        if (view.follows(Level3.WATERMARKS_LEARN_THEIR_STREAMS_HABITS)) {
            outdated.forEach(streamId -> renew(streamId, time, make));
            outdated.clear();
        }
        Map<Integer, Footing> footings = footingsOf(restless);
        Map<Integer, Long> givenUp = sources.giveUpSilent(lastTime, time, id -> recovery.isStalled(id, time));
        for (Iterator<Integer> streamIds = restless.iterator(); streamIds.hasNext(); ) {
            int streamId = streamIds.next();
            DataClock clock = clockOf(streamId);
            if (mayDelayARequest(streamId, time)) {
                clock.noteDelay(time);
            }
            boolean awaitsOthers = reviewJump(streamId, time);
            long clockTime = clockAt(streamId, time - 1);
            boolean isHeld = isHeld(streamId, time - 1);
            boolean isReplay = isReplay(streamId, clockTime);
            long stated = sources.leastThrough(streamId);
            if (isHeld
                    ? clock.tickHeld(clockTime, time - 1 + uploadMs(streamId, clockTime), stated)
                    : clock.tick(clockTime, stated)) {
                if ((isHeld && isShared(streamId, clockTime))
                        || (isReplay && isOwedAWait(streamId, time))
                        || clock.watermark() > givenUp.getOrDefault(streamId, Long.MAX_VALUE)) {
                    markOvertaken(streamId, lastTime, time, make);
                } else if (!isHeld) {
                    sharing.computeIfPresent(streamId, (id, known) -> known.movedAt(time));
                }
                make.accept(new Change.WatermarkMoved(streamId, time, clock.watermark()));
                sources.onMoved(streamId, clock.watermark(), time);
            }
            long unheld = clock.unheldAt(Math.min(time - 1, stated));
            if ((view.follows(Level8.UNHELD_WATERMARKS_ARE_LOGGED_AGAIN)
                            || (view.follows(Level6.UNHELD_WATERMARKS_ARE_LOGGED)
                                    && !view.follows(Level7.UNHELD_WATERMARKS_ARE_NOT_LOGGED)))
                    && isHeld
                    && unheld
                            > Math.max(clock.watermark(), view.spells(streamId).unheldBy(time))) {
                make.accept(new Change.MoveHeldBack(streamId, time, unheld));
            }
            if (!clock.awaitsClock() && !awaitsOthers) {
                streamIds.remove();
            }
        }
        ahead.forEach((streamId, runs) -> tellOfUnbelieved(streamId, runs, time, make));
        ahead.clear();
        tellOfMoves(footings, make);
    }

    /** The view has had no word of the footings under earlier rules. */
    public void onNewRules(Consumer<Change> make) {
        tellOfMoves(footingsOf(clocks.keySet()), make);
    }

    private Map<Integer, Footing> footingsOf(Set<Integer> streamIds) {
        Map<Integer, Footing> footings = new TreeMap<>();
        if (view.follows(Level7.RECORDS_CAN_BE_BACKFILLED)) {
            streamIds.forEach(id -> footings.put(id, view.footingOf(id)));
        }
        return footings;
    }

    private void tellOfMoves(Map<Integer, Footing> earlier, Consumer<Change> make) {
        earlier.forEach((streamId, before) -> {
            long completeFrom = clockOf(streamId).completeFrom();
            if (completeFrom != before.completeFrom()
                    || !view.footingOf(streamId).equals(before)) {
                make.accept(new Change.FootingMoved(streamId, before, completeFrom));
            }
        });
    }

    /** Marks outlast a stall, for the sake of its backlog. No request is held up meanwhile. */
    private boolean mayDelayARequest(int streamId, long time) {
        return view.follows(Level7.RECOVERY_FROM_A_STALL_IS_TRACKED)
                ? recovery.isStalled(streamId, time)
                : view.spells(streamId).delayedBefore() > time;
    }

    /** The watermark passes rows that may be waiting: fast data has overtaken a hold, or a silent source was given up. */
    private void markOvertaken(int streamId, long lastTime, long time, Consumer<Change> make) {
        make.accept(new Change.WindowsLost(streamId, lastTime, clockOf(streamId).watermark()));
        if (time > view.spells(streamId).timersMarkedBefore()) {
            make.accept(new Change.TimersMarked(streamId, new Holds.Hold(lastTime, Lane.WHOLE_SECONDS.epochEnd(time))));
        }
    }

    /** Live data that comes in batches gains, in one upload, all the time since the last. Other producers' may be waiting. */
    private long uploadMs(int streamId, long heldFrom) {
        Sharing known = sharing.get(streamId);
        return known == null || known.movedAt() == 0 || !isShared(streamId, heldFrom)
                ? 0
                : Math.max(0, Math.min(LONGEST_UPLOAD_MS, heldFrom - known.movedAt()));
    }

    private boolean isShared(int streamId, long heldFrom) {
        Sharing known = sharing.get(streamId);
        return known != null && heldFrom - known.sharedAt() <= SHARED_FOR_MS;
    }

    /** Live data may run well behind the clock, so to stop the clock is not enough. */
    private boolean isHeld(int streamId, long time) {
        long clock = clockAt(streamId, time);
        return clock < time
                && view.follows(Level5.HOLDS_STOP_WATERMARKS_ON_DATA)
                && (!isReplay(streamId, clock) || holdsReplay(streamId, clock));
    }

    private boolean isReplay(int streamId, long clock) {
        return Objects.requireNonNull(ruleOf(streamId))
                .isReplay(clockOf(streamId).watermark(), clock);
    }

    /** A lone producer's replay waits for its requests by itself. Among several, the first to catch up would make the others late. */
    boolean holdsReplay(int streamId, long heldFrom) {
        CurrentProducers known = current.get(streamId);
        return view.follows(Level10.SHARED_REPLAYS_ARE_HELD)
                && known != null
                && (known.areUnnamed()
                        ? isShared(streamId, heldFrom)
                        : known.areSharingSince(heldFrom - SHARED_FOR_MS));
    }

    /** For a replay. No mark by the clock reaches its windows, so each move is marked that a hold past its bound no longer stops. */
    private boolean isOwedAWait(int streamId, long time) {
        return holdsReplay(streamId, recovery.stalledFrom(streamId, time))
                && (recovery.isStalled(streamId, time) || recovery.awaitsAny(streamId));
    }

    private void tellOfUnbelieved(int streamId, List<StampSummary.Run> runs, long time, Consumer<Change> make) {
        long lastOnTime = time - 1 + Objects.requireNonNull(ruleOf(streamId)).maxAheadMs();
        List<MissedRows.Stretch> news = runs.stream()
                .filter(run -> run.from() <= lastOnTime && !clockOf(streamId).believes(run.to()))
                .map(run -> new MissedRows.Stretch(run.from(), Math.min(run.to(), lastOnTime)))
                .filter(stamps -> !view.missedRows().isKnown(streamId, stamps))
                .toList();
        if (!news.isEmpty()) {
            make.accept(new Change.StampsUnbelieved(streamId, news));
        }
    }

    /**
     * Places a query that is created now on the stream's measured time.
     *
     * @param previous the name's last life, if the catalog still has one
     * @return null if its windows could end before some that the name has given, or that progress has passed
     */
    @Nullable
    public Measured start(StreamInfo stream, @Nullable QueryInfo previous) {
        Watermark rule = Objects.requireNonNull(stream.schema().watermark());
        WindowClock clock = WindowClock.of(stream.id(), rule);
        long givesAfter = clock.on(stream.id()).endAt(view.time(), view);
        if (previous != null) {
            if (!clock.mayFollow(previous.clock())) {
                return null;
            }
            givesAfter = Math.max(givesAfter, Lives.takenThrough(previous, view));
        }
        return new Measured(clock, givesAfter);
    }

    /**
     * For a query on the stream's measured time that starts now: a window that starts before this may lack rows. One that
     * replaces another must not lose even those of a clock that is a little fast.
     */
    public long completeFrom(StreamInfo stream, boolean replaces) {
        Watermark rule = Objects.requireNonNull(stream.schema().watermark());
        DataClock clock = clocks.get(stream.id());
        long aheadMs = replaces ? 0 : Math.min(clocksAheadMs, rule.maxAheadMs());
        return completeFrom(rule, view.time() + aheadMs, clock == null ? 0 : clock.completeFrom(), replaces);
    }

    /** The same for one that starts at any time, given the answer for a watermark that follows the data. */
    public static long completeFrom(Watermark rule, long startsAt, long byData, boolean replaces) {
        return rule.followsData() ? byData : startsAt + (replaces ? rule.maxAheadMs() : 0);
    }

    /** Nobody is waited for on a dropped stream. */
    public void onDropped(int streamId) {
        sources.forget(streamId);
        recovery.forget(streamId);
    }

    /** For a dropped stream that leaves the view. */
    public void forget(int streamId) {
        clocks.remove(streamId);
        sharing.remove(streamId);
        current.remove(streamId);
        restless.remove(streamId);
        outdated.remove(streamId);
    }

    public List<Saved> snapshot() {
        return clocks.entrySet().stream()
                .map(clock -> new Saved(clock.getKey(), clock.getValue().save()))
                .toList();
    }

    /** Call after the view has been restored. */
    public void restore(List<Saved> all) {
        clocks.clear();
        restless.clear();
        outdated.clear();
        for (Saved saved : all) {
            clocks.put(
                    saved.streamId, new DataClock(Objects.requireNonNull(ruleOf(saved.streamId)), saved.clock, null));
            restless.add(saved.streamId);
            outdated.add(saved.streamId);
        }
    }

    public List<Sharing> sharing() {
        return List.copyOf(sharing.values());
    }

    public void restoreSharing(List<Sharing> all) {
        sharing.clear();
        all.forEach(each -> sharing.put(each.streamId(), each));
    }

    public List<CurrentProducers> currentProducers() {
        return List.copyOf(current.values());
    }

    public void restoreCurrentProducers(List<CurrentProducers> all) {
        current.clear();
        all.forEach(each -> current.put(each.streamId(), each));
    }

    public List<Learnt> learnt() {
        List<Learnt> all = new ArrayList<>();
        clocks.forEach((streamId, clock) ->
                Optional.ofNullable(clock.learnt()).ifPresent(learnt -> all.add(new Learnt(streamId, learnt))));
        return all;
    }

    /** Call after {@link #restore}. */
    public void restoreLearnt(List<Learnt> all) {
        for (Learnt learnt : all) {
            int streamId = learnt.streamId;
            clocks.put(
                    streamId,
                    new DataClock(
                            Objects.requireNonNull(ruleOf(streamId)),
                            clockOf(streamId).save(),
                            learnt.clock));
            outdated.remove(streamId);
        }
    }

    /** No earlier checkpoint has the watermark, so the shards are told again where it stands. */
    private void renew(int streamId, long time, Consumer<Change> make) {
        DataClock clock = clockOf(streamId);
        clock.beginToLearn();
        if (clock.watermark() > 0) {
            make.accept(new Change.WatermarkMoved(streamId, time, clock.watermark()));
        }
    }

    private long clockAt(int streamId, long time) {
        return view.spells(streamId).holds().clockAt(time);
    }

    private DataClock clockOf(int streamId) {
        return clocks.computeIfAbsent(streamId, id -> {
            Watermark rule = Objects.requireNonNull(ruleOf(id));
            if (view.follows(Level3.WATERMARKS_LEARN_THEIR_STREAMS_HABITS)) {
                return new DataClock(rule);
            }
            outdated.add(id);
            return DataClock.underOldRules(rule);
        });
    }

    private @Nullable Watermark ruleOf(int streamId) {
        return view.catalog().stream(streamId).schema().watermark();
    }
}
