package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.placement.SplitRule;
import dev.millrace.cluster.sequencer.history.TickKeeper;
import dev.millrace.cluster.sequencer.watermarks.Watermarks;
import dev.millrace.cluster.view.ApplyPlan;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Charges;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.HeavyLane;
import dev.millrace.cluster.view.MeasuredMove;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Owners;
import dev.millrace.cluster.view.Premise;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Spells;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.engine.time.rules.Level2;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Invariants;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.sql.Inquiry;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What only voters keep of the catalog: the text of each definition, and which lanes each stream feeds. */
public final class Registry {
    record QueryText(long queryId, String text) {}

    /** Only releases before 0.4.0 saved these here. */
    record Ownership(String queryKey, String user) {}

    public record Saved(
            long nextQueryId,
            List<Watermarks.Saved> watermarks,
            List<String> streamTexts,
            List<QueryText> queryTexts,
            List<Ownership> owners) {}

    private final ClusterView view;
    private final TickKeeper keeper;

    /** Of the live streams. Never iterated, like the lanes. */
    private final Map<Integer, String> streamTexts = new HashMap<>();

    private final Map<Long, QueryText> queryTexts = new LinkedHashMap<>();
    private final Map<Integer, Map<Lane, Integer>> liveQueriesByLane = new HashMap<>();
    private final HeavyQueries heavy = new HeavyQueries();

    private final Successions successions = new Successions();

    private final Watermarks watermarks;
    private long nextQueryId;
    private long textBytes;

    /** When an APPLY or an instalment last changed anything. A plan from before then may rest on half of a request. */
    private long settledAt;

    public Registry(ClusterView view, TickKeeper keeper) {
        this.keeper = keeper;
        this.view = view;
        watermarks = new Watermarks(view);
    }

    public int laneMask(int streamId) {
        Map<Lane, Integer> counts = liveQueriesByLane.getOrDefault(streamId, Map.of());
        int mask = 0;
        for (Lane lane : Lane.values()) {
            mask |= counts.getOrDefault(lane, 0) > 0 ? TickBatch.bitOf(lane) : 0;
        }
        return mask;
    }

    /**
     * Applies all the statements or none. {@code make} applies a change to the view and puts it in the tick.
     *
     * @param isInstalment if so, the whole request has been checked against the limits, which a part may pass for a moment
     */
    public Outcome define(
            Caller caller,
            List<Definition> statements,
            long time,
            long roomBytes,
            boolean isInstalment,
            Consumer<Change> make) {
        Draft draft = new Draft(view, this, time);
        Rights rights;
        try {
            rights = judge(caller, statements, draft, roomBytes, isInstalment);
        } catch (MillraceException refusal) {
            Outcome refused = new Outcome.Refused(refusal.code(), refusal.getMessage());
            return refused.equals(ApplyPlan.DRY_RUN_PASSED) && view.follows(Level8.DRY_RUNS_GIVE_THEIR_RESULTS)
                    ? new Outcome.Defined(draft.results())
                    : refused;
        }
        draft.steps().forEach(step -> enact(step.change(), step.text(), make));
        draft.lastChanges().forEach(change -> enact(change, "", make));
        // Earlier ticks named no owners, and must be made again as they were.
        rights.consequences().forEach(view.follows(Level7.OWNERS_ARE_IN_THE_VIEW) ? make : view::apply);
        if ((isInstalment || draft.isOfApply()) && !draft.steps().isEmpty()) {
            settledAt = time;
        }
        return new Outcome.Defined(draft.results());
    }

    /** Null if {@link #define} would apply a {@link DropList} for its caller. */
    public Outcome.@Nullable Refused checkDrops(Submission.Definitions request, long time) {
        Chores chores = new Chores();
        List<Definition> doubtful = DropList.doubtful(request, view, name -> mayChange(request.caller(), name), chores);
        chores.doAll();
        return check(request.caller(), doubtful, time, CatalogRoom.UNLIMITED);
    }

    /** The {@link MixedList#plan}, or null if the request must be applied, or refused, in one tick. */
    public long @Nullable [] planOf(Submission.Definitions request, long time, long roomBytes) {
        MixedList list = MixedList.of(request, view, name -> mayChange(request.caller(), name));
        if (list == null) {
            return null;
        }
        Chores chores = new Chores();
        List<Definition> doubtful = list.doubtful(chores);
        chores.doAll();
        return check(request.caller(), doubtful, time, roomBytes) == null ? list.plan() : null;
    }

    /** Null if {@link #define} would apply them. */
    public Outcome.@Nullable Refused check(Caller caller, List<Definition> statements, long time, long roomBytes) {
        try {
            judge(caller, statements, new Draft(view, this, time), roomBytes, false);
            return null;
        } catch (MillraceException refusal) {
            return new Outcome.Refused(refusal.code(), refusal.getMessage());
        }
    }

    private Rights judge(
            Caller caller, List<Definition> statements, Draft draft, long roomBytes, boolean isInstalment) {
        statements.forEach(draft::add);
        if (!isInstalment && roomBytes != CatalogRoom.UNLIMITED) {
            CatalogRoom room = new CatalogRoom(view, this);
            room.add(draft.steps());
            room.require(roomBytes);
        }
        Rights rights = new Rights(caller, view);
        rights.admit(draft.steps().stream().map(Draft.Step::change).toList());
        if (!isInstalment) {
            draft.conclude(rights);
        }
        return rights;
    }

    boolean mayChange(Caller caller, Name query) {
        return view.owners().actsFor(caller, view.owners().of(query.key()));
    }

    /** Any other change since the plan was made is to something that it leaves alone, and so may as well have followed it. */
    void requireStillSo(ApplyPlan plan) {
        if (settledAt > plan.readAt()
                || plan.items().stream()
                        .anyMatch(item -> item.found() != null && !item.found().equals(found(item.name())))) {
            throw ApplyPlan.OUTDATED.toException();
        }
    }

    void requireStillSo(Premise premise) {
        if (!premise.holdsIn(view)) {
            throw ApplyPlan.OUTDATED.toException();
        }
    }

    private ApplyPlan.Found found(Name name) {
        return newestDefinition(name)
                .map(query -> ApplyPlan.Found.of(query, queryText(query.id()), view.owners()))
                .orElse(ApplyPlan.Found.NOTHING);
    }

    public long settledAt() {
        return settledAt;
    }

    public void restoreSettledAt(long time) {
        settledAt = time;
    }

    /** Moves a query from its fork back to a founding shard. */
    public void beginRejoin(long queryId, Consumer<Change> make) {
        beginMove(queryId, this::foundingShardOf, make);
    }

    /** Registers an understudy for the query in its next shard, unless it has one or has been dropped meanwhile. */
    public void beginMove(long queryId, Function<RegisteredQuery, ShardId> destination, Consumer<Change> make) {
        QueryInfo query = view.catalog().query(queryId);
        if (query == null
                || query.isDropped()
                || isStopped(queryId)
                || view.catalog().understudy(query.name()) != null) {
            return;
        }
        OptionalLong completeFrom =
                query.measured() == null ? OptionalLong.of(view.time()) : MeasuredMove.completeFrom(query, view);
        if (completeFrom.isEmpty() && view.follows(Level10.MEASURED_AND_LATE_QUERIES_REJOIN)) {
            return;
        }
        ShardId to = destination.apply(query.registration());
        if (to.lane().isHeavy() && view.heavyLane(to.lane()) == null) {
            make.accept(new Change.HeavyLaneChanged(new HeavyLane(to.lane(), view.time(), view.tickIndex(), 0)));
        }
        QueryInfo understudy = query.understudy(nextQueryId, to, view.time());
        enact(
                new Change.QueryCreated(understudy.completeFrom(completeFrom.orElse(query.completeFrom()))),
                queryText(query.id()),
                make);
    }

    /** Drops a move's understudy, unless it has taken over or gone meanwhile. */
    public void withdrawMove(long understudyId, Consumer<Change> make) {
        QueryInfo understudy = view.catalog().query(understudyId);
        if (understudy != null && understudy.isMove() && !understudy.isDropped()) {
            enact(new Change.QueryDropped(understudy.id(), understudy.shard(), view.time()), "", make);
        }
    }

    /** Stops the query by the present tick, unless it is gone or has stopped as early already. */
    public void stop(QueryStop stop, Consumer<Change> make) {
        QueryInfo query = view.catalog().query(stop.queryId());
        Change.QueryStopped before = view.catalog().stop(stop.queryId());
        if (query == null
                || view.catalog().hasExpired(query)
                || (before != null && before.stop().at() <= stop.at())
                || stop.at() > query.endsAt()) {
            return;
        }
        long time = view.time();
        QueryStop due = stop.orEarlier(new QueryStop(query.id(), time + 1, stop.message()));
        make.accept(new Change.QueryStopped(due, query.shard(), time));
        if (!query.isDropped() && before == null) {
            release(query.id());
        }
        // A move must not bring it back to life in another shard, with windows missing.
        QueryInfo understudy = view.catalog().understudy(query.name());
        if (!query.isDropped() && understudy != null) {
            withdrawMove(understudy.id(), make);
        } else if (query.ending() == QueryInfo.Ending.MOVED) {
            List.copyOf(view.catalog().lives(query.name())).stream()
                    .filter(life -> life.id() > query.id() && life.startsAt() == query.startsAt())
                    .findFirst()
                    .ifPresent(heir ->
                            stop(new QueryStop(heir.id(), Math.min(time + 1, heir.endsAt()), stop.message()), make));
        }
    }

    /** Lets each understudy take over whose {@link Succession} is due, unless it has stopped or is still being backfilled. If more are due than one tick can take, the rest wait for a later one in which they are. */
    public void finishMoves(long lastTime, Consumer<Change> make) {
        long time = view.time();
        int room = view.follows(Level7.HANDOVERS_IN_A_TICK_ARE_LIMITED) ? Cascade.QUERIES : Integer.MAX_VALUE;
        for (LongIterator ids = successions.worthALookAt(time).iterator(); ids.hasNext() && room > 0; ) {
            QueryInfo understudy = Objects.requireNonNull(view.catalog().query(ids.nextLong()));
            Succession succession = successions.of(understudy);
            successions.leaveUntil(understudy.id(), succession.notDueBefore(view));
            OptionalLong overshot = view.follows(Level3.HANDOVERS_CAN_BE_BACKDATED)
                    ? succession.overshotEnd(lastTime, view)
                    : OptionalLong.empty();
            if ((overshot.isPresent() || succession.isDue(view))
                    && !isStopped(understudy.id())
                    && view.backfills().of(understudy.shard()) == null) {
                QueryInfo query = newestLife(understudy.name());
                successions.remove(understudy.id());
                room--;
                long at = overshot.isPresent() ? succession.handoverTime(overshot.getAsLong(), lastTime, view) : time;
                make.accept(new Change.QueryHandedOver(query.id(), understudy.id(), at));
                overshot.ifPresent(end -> make.accept(new Change.HandoverBackdated(
                        query.id(), understudy.id(), end, query.measured() == null ? end : lastTime)));
                enact(new Change.QueryDropped(query.id(), query.shard(), at), "", make);
            }
        }
    }

    /** Call it in each tick. It looks once a second. */
    public void expireStagedTables(long lastTime, Consumer<Change> make) {
        if (view.time() / 1000 != lastTime / 1000) {
            StagingDrafts.expire(view, change -> enact(change, "", make));
        }
    }

    TickKeeper keeper() {
        return keeper;
    }

    public Watermarks watermarks() {
        return watermarks;
    }

    boolean startsHeavy(RegisteredQuery query) {
        return !view.follows(Level2.HEAVY_QUERIES_FORK) && heavy.suspects(query);
    }

    public HeavyQueries heavy() {
        return heavy;
    }

    long nextQueryId() {
        return nextQueryId;
    }

    /** The {@link Charges} for the texts. */
    public long textBytes() {
        return textBytes;
    }

    String streamText(int streamId) {
        return streamTexts.getOrDefault(streamId, "");
    }

    String queryText(long queryId) {
        return Objects.requireNonNull(queryTexts.get(queryId)).text();
    }

    /** The newest statement that defines the subject, which has a kind, or "" if it is not live. */
    public String textOf(Inquiry.Subject subject) {
        if (subject.kind() == Inquiry.Kind.STREAM) {
            StreamInfo stream = view.catalog().stream(subject.name());
            return stream == null ? "" : streamText(stream.id());
        }
        return newestDefinition(subject.name())
                .map(query -> queryText(query.id()))
                .orElse("");
    }

    private Optional<QueryInfo> newestDefinition(Name name) {
        return Optional.ofNullable(view.catalog().newestDefinition(name));
    }

    public Saved snapshot() {
        return new Saved(
                nextQueryId,
                watermarks.snapshot(),
                view.catalog().streams().stream()
                        .map(stream -> streamText(stream.id()))
                        .toList(),
                List.copyOf(queryTexts.values()),
                List.of());
    }

    /** Call after the view has been restored. */
    public void restore(Saved saved) {
        streamTexts.clear();
        queryTexts.clear();
        textBytes = 0;
        heavy.clear();
        successions.restore(view.catalog());
        liveQueriesByLane.clear();
        Iterator<String> texts = saved.streamTexts().iterator();
        view.catalog().streams().forEach(stream -> putStreamText(stream.id(), texts.next()));
        saved.queryTexts().forEach(this::addQuery);
        saved.owners()
                .forEach(old -> view.apply(
                        new Change.OwnerChanged(new Owners.Owner(old.user(), false), List.of(old.queryKey()))));
        nextQueryId = saved.nextQueryId();
        watermarks.restore(saved.watermarks());
    }

    public void enact(Change change, String text, Consumer<Change> make) {
        if (change instanceof Change.QueryCreated created) {
            openIfNeeded(created.query().shard().lane(), make);
        }
        make.accept(change);
        if (change instanceof Change.QueryCreated created) {
            addQuery(new QueryText(nextQueryId++, text));
            if (created.query().isUnderstudy()) {
                successions.add(created.query(), view.catalog());
            }
            Invariants.check(created.query().id() == nextQueryId - 1, "queries are numbered in order");
        } else if (change instanceof Change.RuleReplaced rule) {
            putText(new QueryText(rule.queryId(), text));
        } else if (change instanceof Change.QueryDropped dropped) {
            textBytes -= chargeOf(queryTexts.remove(dropped.queryId()));
            successions.remove(dropped.queryId());
            if (!isStopped(dropped.queryId())) {
                release(dropped.queryId());
            }
        } else if (change instanceof Change.BackfillBegun begun) {
            make.accept(SplitRule.seat(begun.backfill().shard(), view));
        } else if (change instanceof Change.StreamDropped dropped) {
            putStreamText(dropped.streamId(), "");
        } else if (change instanceof Change.StreamCreated created) {
            putStreamText(created.stream().id(), text);
        }
    }

    /** Its shards read the log from the present tick on, so that tick tells again of each delay that reaches into their time. */
    private void openIfNeeded(Lane lane, Consumer<Change> make) {
        if (!lane.opensOnDemand() || view.heavyLane(lane) != null) {
            return;
        }
        long opensAt = lane.epochStart(view.time() - 1);
        make.accept(new Change.HeavyLaneChanged(new HeavyLane(lane, opensAt, view.tickIndex() - 1, 0)));
        for (StreamInfo stream : view.catalog().liveStreams()) {
            Spells spells = view.spells(stream.id());
            if (spells.delayedBefore() > view.time()) {
                make.accept(new Change.RowsDelayed(stream.id(), new Gap(spells.stalledFrom(), spells.delayedBefore())));
            }
        }
    }

    /** Where the query would be if it were created now. */
    private ShardId foundingShardOf(RegisteredQuery query) {
        return view.follows(Level7.QUERIES_REJOIN_THE_LANE_OF_THEIR_PLAN)
                ? new ShardId(Lane.of(query.wholePlan()), Engine.partitionOf(query.plan(), ClusterView.PARTITIONS))
                : HeavyQueries.foundingShardOf(query);
    }

    private QueryInfo newestLife(Name name) {
        List<QueryInfo> lives = view.catalog().lives(name);
        return lives.get(lives.size() - 1);
    }

    private void putStreamText(int streamId, String text) {
        textBytes += Charges.ofText(text) - Charges.ofText(streamText(streamId));
        streamTexts.compute(streamId, (id, before) -> text.isEmpty() ? null : text);
    }

    private void putText(QueryText text) {
        textBytes += chargeOf(text) - chargeOf(queryTexts.put(text.queryId(), text));
    }

    private static long chargeOf(@Nullable QueryText text) {
        return text == null ? 0 : Charges.ofText(text.text());
    }

    private void addQuery(QueryText text) {
        putText(text);
        if (!isStopped(text.queryId())) {
            count(text.queryId(), 1);
            heavy.addIfHeavy(
                    Objects.requireNonNull(view.catalog().query(text.queryId())).registration());
        }
    }

    private boolean isStopped(long queryId) {
        return view.catalog().stop(queryId) != null;
    }

    /** No later batch is folded for the registration. */
    private void release(long queryId) {
        heavy.remove(queryId);
        count(queryId, -1);
    }

    private void count(long queryId, int step) {
        RegisteredQuery query =
                Objects.requireNonNull(view.catalog().query(queryId)).registration();
        Map<Lane, Integer> counts =
                liveQueriesByLane.computeIfAbsent(query.streamId(), id -> new EnumMap<>(Lane.class));
        counts.merge(query.lane(), step, (held, more) -> held + more == 0 ? null : held + more);
        if (counts.isEmpty()) {
            liveQueriesByLane.remove(query.streamId());
        }
    }
}
