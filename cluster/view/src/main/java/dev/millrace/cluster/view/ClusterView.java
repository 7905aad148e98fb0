package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.engine.time.rules.NewRule;
import dev.millrace.records.Invariants;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster as of one tick. It is the same on every node that has applied that tick. */
public final class ClusterView {
    public static final int PARTITIONS = 8;

    /** How many nodes hold each batch and each shard, where there are that many. */
    public static final int COPIES = 3;

    private static final long OVERLOADED_MS = 1200;

    /** The changes that raise {@link #layoutVersion}. */
    private static final List<Class<? extends Change>> LAYOUT = List.of(
            Change.MemberChanged.class,
            Change.DeclaredLost.class,
            Change.VotersChanged.class,
            Change.ReturningChanged.class,
            Change.SlowChanged.class,
            Change.ReplicasChanged.class,
            Change.ShardSplit.class,
            Change.ForkStaged.class);

    /** The whole view, for a node that cannot get there tick by tick. The offsets are in the order of its streams. */
    public record Snapshot(long tickIndex, long time, long[] nextOffsets, List<Change> changes) {}

    private final LogPart log = new LogPart();
    private final PacePart pace = new PacePart();
    private final PointsPart points = new PointsPart();
    private final LossPart losses = new LossPart(this);
    private final MemberPart members = new MemberPart(this);
    private final DefinitionPart definitions = new DefinitionPart(this);
    private final ShardPart shards = new ShardPart(this);
    private final TimePart times = new TimePart(this);
    private final Shortfalls shortfalls = new Shortfalls(this);
    private final SourceLosses sourceLosses = new SourceLosses();
    private final RoutePlans routes = new RoutePlans(this);
    private final EarlierReducers earlierReducers = new EarlierReducers();
    private final Backdated backdated = new Backdated(this);
    private final Sinks sinks = new Sinks(this);
    private final Owners owners = new Owners(() -> follows(Level7.OWNERS_ARE_IN_THE_VIEW));
    private final Retentions retentions = new Retentions(this);
    private final ResultRetentions resultRetentions = new ResultRetentions(this);
    private final Backfills backfills = new Backfills(this);

    /**
     * Changes are applied, and snapshots are written, in this order. So a part may read those before it, and a snapshot's accepted
     * loss does not touch the tables that were dropped since.
     */
    private final List<ViewPart> parts = List.of(
            log,
            backfills,
            pace,
            points,
            losses,
            members,
            definitions,
            shards,
            times,
            shortfalls,
            sourceLosses,
            routes,
            earlierReducers,
            backdated,
            sinks,
            owners,
            retentions,
            resultRetentions);

    private final Cases<Change> changes = Cases.of(Change.class, cases -> {
        LAYOUT.forEach(kind -> cases.on(kind, change -> onLayoutChanged()));
        parts.forEach(part -> part.declare(cases));
    });

    private final Int2LongOpenHashMap nextOffsets = new Int2LongOpenHashMap();
    private final Topology topology = new Topology(this);
    private boolean isRestoring;
    private long tickIndex;
    private long time;
    private long layoutVersion;
    private long noticesVersion;
    private long noticesChangedAt;

    /** 0 before the first tick. */
    public long tickIndex() {
        return tickIndex;
    }

    public long time() {
        return time;
    }

    public RunningTime running() {
        return definitions.catalog.running();
    }

    /** What was stored at or before this time has outlived the retention. */
    public long expiredThrough(long retentionMs) {
        return running().before(time, retentionMs);
    }

    public Catalog catalog() {
        return definitions.catalog;
    }

    public TwinRetentions twinRetentions() {
        return definitions.twinRetentions;
    }

    public DerivedStreams derived() {
        return definitions.derived;
    }

    public Purges purges() {
        return definitions.purges;
    }

    /** See {@link Change.SendersChanged}. */
    public Set<Stranded.Sender> sendersOf(Member member) {
        return Collections.unmodifiableSet(members.senders.getOrDefault(member.id(), Set.of()));
    }

    /** For one of the member's senders. */
    public Expectation expectationOf(Member member, Stranded.Sender sender) {
        Expectation logged =
                members.expectations.getOrDefault(member.id(), Map.of()).get(sender);
        return logged == null ? Expectation.usualOf(sender) : logged;
    }

    /** Whether any member has a sender for it. */
    public boolean isServed(int streamId) {
        return members.senderCounts.containsKey(streamId);
    }

    /** The live streams for which the member has senders, in order of id. */
    public List<StreamInfo> streamsServedBy(Member member) {
        return members.streamIdsOf(member.id())
                .filter(catalog()::isLive)
                .mapToObj(catalog()::stream)
                .toList();
    }

    /** Whether the leader takes a {@link Submission.Follower}. */
    public boolean ordersFollowers() {
        return follows(Level9.THE_LEADER_ORDERS_FOLLOWERS);
    }

    /** Before this, a stream waits for every node. */
    public boolean waitsOnlyForServingNodes() {
        return follows(Level9.STREAMS_WAIT_ONLY_FOR_SERVING_NODES);
    }

    /** Whether any stream would wait for the member if it fell silent. */
    public boolean mayHoldRows(Member member) {
        return !waitsOnlyForServingNodes() || !sendersOf(member).isEmpty();
    }

    /** For replays. At level 7 an idle node vouched only while there was an alarm. */
    public boolean doubtsEverySilence() {
        return follows(Level8.EVERY_SILENCE_IS_DOUBTED) || catalog().hasAlarms();
    }

    /** Those whose {@link Change.HoldOwed} has yet to run out, in order. */
    public List<Integer> streamsOwedAHold() {
        return times.owedAHold();
    }

    public MissedRows missedRows() {
        return times.missedRows;
    }

    public Sinks sinks() {
        return sinks;
    }

    public Owners owners() {
        return owners;
    }

    public ResultRetentions resultRetentions() {
        return resultRetentions;
    }

    public Retentions retentions() {
        return retentions;
    }

    public Backfills backfills() {
        return backfills;
    }

    public Tokens tokens() {
        return definitions.tokens;
    }

    public long nextOffset(int streamId) {
        return nextOffsets.get(streamId);
    }

    /** For a stream whose watermark follows its data. */
    public WatermarkTrail watermarks(int streamId) {
        return Objects.requireNonNullElseGet(times.trails.get(streamId), WatermarkTrail::new);
    }

    /** As of this tick. Only the log knows the earlier ones, by {@link Change.FootingMoved}. */
    public Footing footingOf(int streamId) {
        return times.footingOf(streamId);
    }

    /** Whether the tick with this time has the {@link #recallsFor} its changes. Until then each founding shard follows every stream. */
    public boolean recallsStreamsAt(long tickTime) {
        return follows(Level9.SHARDS_RECALL_STREAMS) && tickTime > rulesChangedAt(Level9.SHARDS_RECALL_STREAMS);
    }

    /** For the sequencer, once this tick's other changes have been made. */
    public List<Change.StreamRecalled> recallsFor(List<Change> made) {
        if (made.isEmpty() || !recallsStreamsAt(time)) {
            return List.of();
        }
        return made.stream()
                .flatMap(change -> change instanceof Change.QueryCreated created
                        ? Stream.of(created.query().registration().streamId())
                        : Stream.empty())
                .distinct()
                .flatMap(streamId -> Stream.ofNullable(times.recall(streamId)))
                .toList();
    }

    public Spells spells(int streamId) {
        return Objects.requireNonNullElseGet(times.spells.get(streamId), Spells::new);
    }

    /** By id, from 0. A member is never removed. */
    public List<Member> members() {
        return Collections.unmodifiableList(members.byId);
    }

    public Member member(int id) {
        return members.byId.get(id);
    }

    public @Nullable Member member(String address) {
        return members.byAddress.get(address);
    }

    /** The ids of the members that compute a partition's windows. A newly added one is last, and may be catching up. */
    public List<Integer> replicas(int partition) {
        return shards.replicas.getOrDefault(partition, List.of());
    }

    public List<Member> replicaMembers(int partition) {
        return replicas(partition).stream().map(members.byId::get).toList();
    }

    /** The founding shards, with those of each lane that was opened later, and the forks that are not retired. */
    public List<ShardId> shards() {
        return Stream.of(
                        ShardId.ORDINARY.stream(),
                        shards.heavyLanes.keySet().stream().flatMap(ShardId::allOf),
                        shards.map.forks().stream().map(Fork::shard))
                .flatMap(kind -> kind)
                .toList();
    }

    /** The lanes that have founding shards. */
    public List<Lane> lanes() {
        return Lane.ORDINARY.stream()
                .filter(lane -> !lane.opensOnDemand() || heavyLane(lane) != null)
                .toList();
    }

    public RoutePlans routes() {
        return routes;
    }

    public Backdated backdated() {
        return backdated;
    }

    public EarlierReducers earlierReducers() {
        return earlierReducers;
    }

    public ShardMap shardMap() {
        return shards.map;
    }

    /** Null for a lane that was there from the start, or one that has never had a query. */
    public @Nullable HeavyLane heavyLane(Lane lane) {
        return shards.heavyLanes.get(lane);
    }

    /** See {@link Change.ReturningChanged}. */
    public List<Integer> returning() {
        return members.returning;
    }

    /** See {@link Change.SlowChanged}. */
    public List<Integer> slow() {
        return members.slow;
    }

    /** The leader's verdict that others should do whatever they can in its place. */
    public boolean isDegraded(Member member) {
        return members.slow.contains(member.id()) || members.returning.contains(member.id());
    }

    /** See {@link Change.RobbedChanged}. */
    public List<Integer> robbed() {
        return members.robbed;
    }

    public boolean isRobbed(Member member) {
        return Collections.binarySearch(members.robbed, member.id()) >= 0;
    }

    /** A small cluster has no node to spare. */
    public boolean avoidsRobbedHosts() {
        return follows(Level9.ROBBED_HOSTS_ARE_AVOIDED) && topology.isSpacious();
    }

    /** Rises whenever the {@linkplain #layoutVersion layout} or the robbed members change. */
    long homesVersion() {
        return layoutVersion + members.robbedVersion;
    }

    /** Whether every node can be asked for ticks by a child of another. */
    public boolean servesSecondParents() {
        return follows(Level9.TICKS_HAVE_SECOND_PARENTS);
    }

    public List<Stranded> stranded() {
        return members.stranded;
    }

    /** No later tick marks a window on {@code accepted_at} that ends by this time. */
    public long sealedThrough() {
        return times.sealedThrough();
    }

    /**
     * Where the last {@link Change.TimeSkipped} or {@link Change.TimeBent} ended. No snapshot from before {@link Edition#FIFTH} tells of one,
     * but the restart that began that edition was the last until then. That is nothing to a later stream, and a later cluster's first tick is no restart.
     */
    public long distortedBefore(int streamId) {
        if (times.lastDistortion != null) {
            return times.lastDistortion.to();
        }
        long restart = log.editionStarts.getOrDefault(Level5.DISTORTIONS_OF_TIME_ARE_KEPT.edition(), 0L);
        return follows(Level8.NEWER_STREAMS_HAVE_NO_DISTORTION)
                        && restart <= catalog().stream(streamId).createdAt()
                ? 0
                : restart;
    }

    public List<Absence> absences() {
        return members.absences;
    }

    public @Nullable Absence absence(Member member) {
        for (Absence absence : members.absences) {
            if (absence.memberId() == member.id()) {
                return absence;
            }
        }
        return null;
    }

    /** See {@link Topology#tickPeriodMs}. */
    public long tickPeriodMs() {
        return pace.tickPeriodMs;
    }

    public boolean isSlow(Member member) {
        return members.slow.contains(member.id());
    }

    public Topology topology() {
        return topology;
    }

    public List<String> voters() {
        return members.voters;
    }

    public Change.Cut cut() {
        return log.cut;
    }

    /** The time of the cut for one shard, which is earlier in a {@link Backfill}. Its replicas can go on from any checkpoint as new. */
    public long cutOf(ShardId shard) {
        Backfill backfill = backfills.of(shard);
        return backfill == null ? log.cut.time() : Math.min(log.cut.time(), backfill.savedThrough());
    }

    /** Whether the shards are so far behind that there is no credit. */
    public boolean isOverloaded() {
        return pace.shardsLateMs >= OVERLOADED_MS;
    }

    /** See {@link Change.PointsLimited}. */
    public int pointHalvings() {
        return points.halvings;
    }

    /** See {@link Change.ShardsLate}. */
    public long shardsLateMs() {
        return pace.shardsLateMs;
    }

    /** See {@link Change.StreamsBounded}. */
    public List<Change.StreamsBounded.Bound> streamBounds() {
        return pace.bounds;
    }

    /** See {@link Change.LossAccepted}. It is 0 once that consent has ended. */
    public long lossAcceptedThrough() {
        return losses.named.hasConsentEnded() ? 0 : losses.acceptedThrough;
    }

    /** By an operator. One that the leader has given up on is lost too, but may well return. */
    public boolean isDeclaredLost(Member member) {
        return members.declarations.containsKey(member.id());
    }

    /** Whether an operator has declared the member lost, and accepted the loss since. Only then does its silence prove that it has nothing. */
    public boolean isWrittenOff(Member member) {
        Change.DeclaredLost declared = members.declarations.get(member.id());
        return declared != null && declared.tickIndex() <= losses.acceptedThrough;
    }

    public Shortfalls shortfalls() {
        return shortfalls;
    }

    public SourceLosses sourceLosses() {
        return sourceLosses;
    }

    /**
     * Whether the stream may lack a row that was sent to it at or after this time, by any kind of loss: one that was accepted, a lost end of the
     * log, a rollback that a witness proved, a source's own, or a rejection. Whatever is about to rely on having all the rows asks this.
     */
    public boolean mayHaveLostRows(int streamId, long since) {
        return losses().latestAt() >= since
                || sourceLosses.lastOf(streamId).to() > since
                || sourceLosses.lastRejectionOf(streamId).to() > since;
    }

    /** A view that has reached this time knows every stall, loss and rejection that this one does. */
    public long noticesChangedAt() {
        return noticesChangedAt;
    }

    /** Whether every node reads a client's witness. See {@link NamedLosses#breakAround}. */
    public boolean hearsWitnesses() {
        return follows(Level9.WITNESSES_ARE_HEARD);
    }

    public NamedLosses losses() {
        return losses.named;
    }

    /** See {@link Chain}. */
    public long checksum() {
        return log.checksum;
    }

    /** See {@link Change.NewRules}. It is {@link RuleChange#NOT_YET} before that tick. */
    public long rulesChangedAt(NewRule rule) {
        return log.editionStarts.getOrDefault(rule.edition(), RuleChange.NOT_YET);
    }

    /** Whether the log has come to the rule's edition. */
    public boolean follows(NewRule rule) {
        return log.editionStarts.containsKey(rule.edition());
    }

    /** That of the newest edition that the log has come to. */
    public int level() {
        return log.editionStarts.keySet().stream().mapToInt(Edition::level).reduce(1, Math::max);
    }

    /** A copy of {@link #rulesChangedAt} for every edition, in order. */
    public Map<Edition, Long> editions() {
        Map<Edition, Long> all = new EnumMap<>(Edition.class);
        for (Edition edition : Edition.values()) {
            all.put(edition, rulesChangedAt(edition));
        }
        return all;
    }

    /** The same for one shard. A backfill may start before its cluster did, and today's rules hold there too. */
    public Map<Edition, Long> editionsOf(ShardId shard) {
        Map<Edition, Long> all = editions();
        Fork first = shards.map.firstAncestorOf(shard);
        if (first != null && first.isBackfill()) {
            all.values()
                    .removeIf(begunAt ->
                            begunAt <= catalog().stream(first.streamId()).createdAt());
        }
        return all;
    }

    /** Rises whenever members, replicas, voters or the set of shards change, so that what is derived from them can be cached. */
    public long layoutVersion() {
        return layoutVersion;
    }

    /** After this tick no member's standing has changed, and no batch has come that only members who are leaving hold. */
    public long standingsSinceTick() {
        return members.standingsSinceTick;
    }

    /** When this node last saw an operator handle an alarm, or 0. It is only a hint, and no snapshot has it. */
    public long alarmHandledAt() {
        return definitions.alarmHandledAt;
    }

    /** How far the alarm's shard must come to have acted on the orders of the open epoch, or some past time. No snapshot has this either. */
    public long ordersKnownFrom(QueryInfo alarm) {
        return definitions.ordersKnownFrom.get(alarm.id());
    }

    public void apply(Tick tick) {
        Invariants.check(tick.index() == tickIndex + 1 && tick.time() > time, "ticks come in order");
        for (TickBatch batch : tick.batches()) {
            long expected = nextOffsets.addTo(batch.streamId(), batch.rowCount());
            Invariants.check(batch.firstOffset() == expected, "offsets have no gaps");
            if (!members.hasActiveHolder(batch)) {
                members.standingsSinceTick = tick.index();
            }
        }
        tick.changes().forEach(this::apply);
        tickIndex = tick.index();
        reach(tick.time());
    }

    /** For the sequencer alone, which builds a tick change by change and then applies the rest of it. */
    public void apply(Change change) {
        changes.accept(change);
    }

    void onLayoutChanged() {
        layoutVersion++;
    }

    void onStreamForgotten(int streamId) {
        nextOffsets.remove(streamId);
        times.forget(streamId);
        shortfalls.forget(streamId);
        sourceLosses.forget(streamId);
        retentions.forget(streamId);
    }

    public Snapshot snapshot() {
        List<Change> state =
                new DeferredChanges(parts.stream().map(ViewPart::capture).toList());
        long[] offsets = catalog().streams().stream()
                .mapToLong(stream -> nextOffset(stream.id()))
                .toArray();
        return new Snapshot(tickIndex, time, offsets, state);
    }

    public void restore(Snapshot snapshot) {
        parts.forEach(ViewPart::clear);
        isRestoring = true;
        snapshot.changes().forEach(this::apply);
        isRestoring = false;
        definitions.forgetBefore(log.cut);
        nextOffsets.clear();
        int position = 0;
        for (StreamInfo stream : catalog().streams()) {
            nextOffsets.put(stream.id(), snapshot.nextOffsets()[position++]);
        }
        tickIndex = members.standingsSinceTick = snapshot.tickIndex();
        reach(snapshot.time());
    }

    /** A new spell may make old ones before this time be joined or forgotten. A snapshot's spells do not, since the cut was earlier when they came. */
    long spellsNeededFrom() {
        return isRestoring ? Long.MIN_VALUE : backfills().earliestCut();
    }

    private void reach(long newTime) {
        time = newTime;
        long version = shortfalls.version() + sourceLosses.version();
        if (version != noticesVersion) {
            noticesVersion = version;
            noticesChangedAt = newTime;
        }
    }
}
