package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.records.Invariants;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster as of one tick. It is the same on every node that has applied that tick. */
public final class ClusterView {
    public static final int PARTITIONS = 8;

    /** How many nodes hold each batch and each shard, where there are that many. */
    public static final int COPIES = 3;

    private static final long OVERLOADED_MS = 1200;

    private static final long FIRST_TICK_PERIOD_MS = 25;

    /** The whole view, for a node that cannot get there tick by tick. The offsets are in the order of its streams. */
    public record Snapshot(long tickIndex, long time, long[] nextOffsets, List<Change> changes) {}

    private long tickIndex;
    private long time;
    private Catalog catalog = new Catalog();
    private Tokens tokens = new Tokens();
    private Purges purges = new Purges();
    private MissedRows missedRows = new MissedRows();
    private DerivedStreams derived = new DerivedStreams();
    private final Int2LongOpenHashMap nextOffsets = new Int2LongOpenHashMap();
    private final List<Member> members = new ArrayList<>();
    private final Map<String, Member> membersByAddress = new HashMap<>();
    private final Map<Integer, List<Integer>> replicas = new TreeMap<>();
    private final ShardMap shardMap = new ShardMap(this);
    private final Map<Lane, HeavyLane> heavyLanes = new EnumMap<>(Lane.class);
    private final Map<Integer, WatermarkTrail> trails = new TreeMap<>();
    private final Map<Integer, Spells> spells = new TreeMap<>();
    private final Map<Integer, Change.DeclaredLost> declarations = new TreeMap<>();
    private final Map<Integer, Set<Stranded.Sender>> senders = new TreeMap<>();
    private NamedLosses losses = new NamedLosses();
    private long checksum;
    private List<String> voters = List.of();
    private List<Integer> returning = List.of();
    private List<Integer> slow = List.of();
    private List<Absence> absences = List.of();
    private List<Stranded> stranded = List.of();
    private Change.@Nullable Unsealed unsealed;
    private long tickPeriodMs = FIRST_TICK_PERIOD_MS;
    private Change.Cut cut = new Change.Cut(0, 1);
    private long shardsLateMs;
    private long lossAcceptedThrough;
    private long alarmHandledAt;
    private @Nullable Gap lastDistortion;
    private final Map<Edition, Long> editionStarts = new EnumMap<>(Edition.class);
    private long layoutVersion;
    private long standingsSinceTick;
    private final Topology topology = new Topology(this);

    /** 0 before the first tick. */
    public long tickIndex() {
        return tickIndex;
    }

    public long time() {
        return time;
    }

    public RunningTime running() {
        return catalog.running();
    }

    /** What was stored at or before this time has outlived the retention. */
    public long expiredThrough(long retentionMs) {
        return running().before(time, retentionMs);
    }

    public Catalog catalog() {
        return catalog;
    }

    public DerivedStreams derived() {
        return derived;
    }

    public Purges purges() {
        return purges;
    }

    /** See {@link Change.SendersChanged}. */
    public Set<Stranded.Sender> sendersOf(Member member) {
        return Collections.unmodifiableSet(senders.getOrDefault(member.id(), Set.of()));
    }

    public MissedRows missedRows() {
        return missedRows;
    }

    public Tokens tokens() {
        return tokens;
    }

    public long nextOffset(int streamId) {
        return nextOffsets.get(streamId);
    }

    /** For a stream whose watermark follows its data. */
    public WatermarkTrail watermarks(int streamId) {
        return Objects.requireNonNullElseGet(trails.get(streamId), WatermarkTrail::new);
    }

    public Spells spells(int streamId) {
        return Objects.requireNonNullElseGet(spells.get(streamId), Spells::new);
    }

    /** By id, from 0. A member is never removed. */
    public List<Member> members() {
        return Collections.unmodifiableList(members);
    }

    public Member member(int id) {
        return members.get(id);
    }

    public @Nullable Member member(String address) {
        return membersByAddress.get(address);
    }

    /** The ids of the members that compute a partition's windows. A newly added one is last, and may be catching up. */
    public List<Integer> replicas(int partition) {
        return replicas.getOrDefault(partition, List.of());
    }

    public List<Member> replicaMembers(int partition) {
        return replicas(partition).stream().map(members::get).toList();
    }

    /** The founding shards, those of each heavy lane that release 0.1.0 opened, and the forks that are not retired. */
    public List<ShardId> shards() {
        return Stream.of(
                        ShardId.ORDINARY.stream(),
                        heavyLanes.keySet().stream().flatMap(ShardId::allOf),
                        shardMap.forks().stream().map(Fork::shard))
                .flatMap(shards -> shards)
                .toList();
    }

    public ShardMap shardMap() {
        return shardMap;
    }

    /** Null for an ordinary lane, or one that has never had a query. */
    public @Nullable HeavyLane heavyLane(Lane lane) {
        return heavyLanes.get(lane);
    }

    /** See {@link Change.ReturningChanged}. */
    public List<Integer> returning() {
        return returning;
    }

    /** See {@link Change.SlowChanged}. */
    public List<Integer> slow() {
        return slow;
    }

    /** The leader's verdict that others should do whatever they can in its place. */
    public boolean isDegraded(Member member) {
        return slow.contains(member.id()) || returning.contains(member.id());
    }

    public List<Stranded> stranded() {
        return stranded;
    }

    /** No later tick marks a window on {@code accepted_at} that ends by this time. */
    public long sealedThrough() {
        return unsealed != null && unsealed.time() == time ? unsealed.sealedThrough() : time;
    }

    /**
     * Where the last {@link Change.TimeSkipped} or {@link Change.TimeBent} ended. No snapshot from before {@link Edition#FIFTH} tells of one,
     * but the restart that began that edition was the last until then.
     */
    public long distortedBefore() {
        return lastDistortion == null ? editionStarts.getOrDefault(Edition.FIFTH, 0L) : lastDistortion.to();
    }

    public List<Absence> absences() {
        return absences;
    }

    public @Nullable Absence absence(Member member) {
        for (Absence absence : absences) {
            if (absence.memberId() == member.id()) {
                return absence;
            }
        }
        return null;
    }

    /** See {@link Topology#tickPeriodMs}. */
    public long tickPeriodMs() {
        return tickPeriodMs;
    }

    public boolean isSlow(Member member) {
        return slow.contains(member.id());
    }

    public Topology topology() {
        return topology;
    }

    public List<String> voters() {
        return voters;
    }

    public Change.Cut cut() {
        return cut;
    }

    /** Whether the shards are so far behind that there is no credit. */
    public boolean isOverloaded() {
        return shardsLateMs >= OVERLOADED_MS;
    }

    /** See {@link Change.ShardsLate}. */
    public long shardsLateMs() {
        return shardsLateMs;
    }

    /** See {@link Change.LossAccepted}. */
    public long lossAcceptedThrough() {
        return lossAcceptedThrough;
    }

    /** By an operator. One that the leader has given up on is lost too, but may well return. */
    public boolean isDeclaredLost(Member member) {
        return declarations.containsKey(member.id());
    }

    /** Whether an operator has declared the member lost, and accepted the loss since. Only then does its silence prove that it has nothing. */
    public boolean isWrittenOff(Member member) {
        Change.DeclaredLost declared = declarations.get(member.id());
        return declared != null && declared.tickIndex() <= lossAcceptedThrough;
    }

    public NamedLosses losses() {
        return losses;
    }

    /** See {@link Chain}. */
    public long checksum() {
        return checksum;
    }

    /** See {@link Change.NewRules}. It is {@link RuleChange#NOT_YET} before that tick. */
    public long rulesChangedAt(Edition edition) {
        return editionStarts.getOrDefault(edition, RuleChange.NOT_YET);
    }

    /** Whether the log has come to the edition's rules. */
    public boolean follows(Edition edition) {
        return editionStarts.containsKey(edition);
    }

    /** A copy of {@link #rulesChangedAt} for every edition, in order. */
    public Map<Edition, Long> editions() {
        Map<Edition, Long> all = new EnumMap<>(Edition.class);
        for (Edition edition : Edition.values()) {
            all.put(edition, rulesChangedAt(edition));
        }
        return all;
    }

    /** Rises whenever members, replicas, voters or the set of shards change, so that what is derived from them can be cached. */
    public long layoutVersion() {
        return layoutVersion;
    }

    /** After this tick no member's standing has changed, and no batch has come that only members who are leaving hold. */
    public long standingsSinceTick() {
        return standingsSinceTick;
    }

    /** When this node last saw an operator handle an alarm, or 0. It is only a hint, and no snapshot has it. */
    public long alarmHandledAt() {
        return alarmHandledAt;
    }

    public void apply(Tick tick) {
        Invariants.check(tick.index() == tickIndex + 1 && tick.time() > time, "ticks come in order");
        for (TickBatch batch : tick.batches()) {
            long expected = nextOffsets.addTo(batch.streamId(), batch.rowCount());
            Invariants.check(batch.firstOffset() == expected, "offsets have no gaps");
            if (!hasActiveHolder(batch)) {
                standingsSinceTick = tick.index();
            }
        }
        tick.changes().forEach(this::apply);
        tickIndex = tick.index();
        time = tick.time();
    }

    private boolean hasActiveHolder(TickBatch batch) {
        for (int id : batch.holders()) {
            if (id < members.size() && members.get(id).isActive()) {
                return true;
            }
        }
        return false;
    }

    /** For the sequencer alone, which builds a tick change by change and then applies the rest of it. */
    public void apply(Change change) {
        if (change instanceof Change.StreamCreated created) {
            catalog.add(created.stream());
        } else if (change instanceof Change.StreamsForgotten forgotten) {
            Arrays.stream(forgotten.streamIds()).filter(catalog::forgetStream).forEach(id -> {
                nextOffsets.remove(id);
                trails.remove(id);
                spells.remove(id);
            });
        } else if (change instanceof Change.TableChanged changed) {
            catalog.put(changed.table());
        } else if (change instanceof Change.StreamAltered altered) {
            catalog.alter(altered);
        } else if (change instanceof Change.StreamDropped dropped) {
            catalog.dropStream(dropped.streamId());
            derived.remove(dropped.streamId());
        } else if (change instanceof Change.StreamDerived created) {
            derived.add(created.stream());
        } else if (change instanceof Change.DerivedMoved moved) {
            derived.put(moved);
        } else if (change instanceof Change.InputsBegun begun) {
            derived.put(begun);
        } else if (change instanceof Change.ReaderEnded ended) {
            catalog.put(ended);
        } else if (change instanceof Change.HandoverBackdated backdated) {
            catalog.put(Objects.requireNonNull(catalog.query(backdated.heirId()))
                    .givingAfter(backdated.place(), backdated.end()));
        } else if (change instanceof Change.QueryCreated created) {
            catalog.put(created.query());
            missedRows.onCreated(created.query());
        } else if (change instanceof Change.StampsUnbelieved news) {
            missedRows.add(news);
        } else if (change instanceof Change.RowsMissed missed) {
            missedRows.add(missed);
        } else if (change instanceof Change.QueryDropped dropped) {
            catalog.put(Objects.requireNonNull(catalog.query(dropped.queryId())).endingAt(dropped.endsAt()));
        } else if (change instanceof Change.QueryStopped stopped) {
            catalog.put(stopped);
            shardMap.noteChange(stopped.time());
        } else if (change instanceof Change.RuleReplaced rule) {
            catalog.put(rule);
        } else if (change instanceof Change.AlarmHandled handled) {
            alarmHandledAt = handled.time();
        } else if (change instanceof Change.FloorRaised raised) {
            shardMap.raiseFloor(raised.shard(), raised.time());
        } else if (change instanceof Change.ReachesRaised raised) {
            raised.reaches().forEach(shardMap::raise);
        } else if (change instanceof Change.QueryHandedOver handover) {
            catalog.handOver(handover, this);
        } else if (change instanceof Change.WatermarkMoved moved) {
            trails.computeIfAbsent(moved.streamId(), id -> new WatermarkTrail()).add(moved.time(), moved.watermark());
            missedRows.onMoved(moved);
        } else if (change instanceof Change.WatermarkHeld held) {
            spells.computeIfAbsent(held.streamId(), id -> new Spells()).apply(held, cut.time());
        } else if (change instanceof Change.WindowsMarked marked) {
            spells.computeIfAbsent(marked.streamId(), id -> new Spells()).apply(marked, cut.time());
        } else if (change instanceof Change.LivesForgotten forgotten) {
            catalog.forgotten().restore(forgotten);
        } else if (change instanceof Change.HeavyLaneChanged changed) {
            layoutVersion += heavyLanes.put(changed.lane().lane(), changed.lane()) == null ? 1 : 0;
        } else if (change instanceof Change.Cut newCut) {
            cut = newCut;
            forgetBeforeCut();
            shardMap.forgetRetired();
            purges.forgetOthers(catalog);
            missedRows.forgetOthers(catalog);
            losses.forgetBatchesNamedBy(cut.time());
            catalog.replacedRules().forgetBefore(cut.time(), catalog);
        } else if (change instanceof Change.QueriesExpired expired) {
            catalog.expire(expired.queryIds());
        } else if (change instanceof Change.ResultsPurged purged) {
            purges.add(purged);
        } else if (change instanceof Change.PurgedEnds purged) {
            purges.add(purged);
        } else if (change instanceof Change.LastWindowsFound found) {
            catalog.lastEnds().add(found);
        } else if (change instanceof Change.TimeUncounted uncounted) {
            catalog.leaveUncounted(uncounted.skip());
        } else if (change instanceof Change.TokenChanged changed) {
            tokens.put(changed.token());
        } else if (change instanceof Change.ShardsLate late) {
            shardsLateMs = late.ms();
        } else if (change instanceof Change.PaceChanged changed) {
            tickPeriodMs = changed.periodMs();
        } else if (change instanceof Change.AbsencesChanged changed) {
            absences = changed.absences();
        } else if (change instanceof Change.StrandedChanged changed) {
            stranded = changed.stranded();
        } else if (change instanceof Change.Unsealed latest) {
            unsealed = latest;
        } else if (change instanceof Change.RowOnTime row) {
            spells.computeIfAbsent(row.streamId(), id -> new Spells()).apply(row);
        } else if (change instanceof Change.LatenessChanged changed) {
            spells.computeIfAbsent(changed.streamId(), id -> new Spells()).apply(changed);
        } else if (change instanceof Change.MoveHeldBack move) {
            spells.computeIfAbsent(move.streamId(), id -> new Spells()).apply(move);
        } else if (change instanceof Change.ProducersBehind behind) {
            spells.computeIfAbsent(behind.streamId(), id -> new Spells()).apply(behind);
        } else if (change instanceof Change.TimersMarked marked) {
            spells.computeIfAbsent(marked.streamId(), id -> new Spells()).apply(marked, cut.time());
        } else if (change instanceof Change.StreamsServed streams) {
            senders.put(
                    streams.memberId(),
                    new LinkedHashSet<>(streams.streamIds().stream()
                            .map(Stranded.Sender::anyOf)
                            .toList()));
        } else if (change instanceof Change.SendersChanged changed) {
            Set<Stranded.Sender> own = senders.computeIfAbsent(changed.memberId(), id -> new LinkedHashSet<>());
            changed.removed().forEach(own::remove);
            own.addAll(changed.added());
        } else if (change instanceof Change.RowsDelayed delayed) {
            spells.computeIfAbsent(delayed.streamId(), id -> new Spells()).apply(delayed);
        } else if (change instanceof Change.NewRules changed) {
            if (changed.time() != RuleChange.NOT_YET) {
                editionStarts.put(changed.edition(), changed.time());
            }
        } else if (change instanceof Change.Chained chained) {
            checksum = chained.checksum();
        } else if (change instanceof Change.LossAcceptedAt accepted) {
            losses.accept(accepted);
        } else if (change instanceof Change.ShardRestarted restarted) {
            losses.add(restarted);
        } else if (change instanceof Change.LossNamed named) {
            losses.add(named);
        } else if (change instanceof Change.LossAccepted accepted) {
            lossAcceptedThrough = accepted.throughTick();
            catalog.giveUpDroppedTables();
        } else if (change instanceof Change.TimeSkipped skipped) {
            noteDistortion(skipped.gap());
        } else if (change instanceof Change.TimeBent bent) {
            noteDistortion(bent.span());
        } else if (!(change instanceof Change.WindowsLost
                || change instanceof Change.TailLost
                || change instanceof Change.RowsWritten)) {
            applyToLayout(change);
        }
    }

    private void noteDistortion(Gap span) {
        if (follows(Edition.FIFTH)) {
            lastDistortion = span;
        }
    }

    /** In the log of release 0.1.0 it is the cut that expires queries, and no change names them. */
    private void forgetBeforeCut() {
        catalog.forgetTablesDroppedBy(cut.time());
        if (!follows(Edition.SECOND)) {
            catalog.expire(catalog.dueToExpireBy(cut.time(), Integer.MAX_VALUE));
        }
    }

    private void applyToLayout(Change change) {
        layoutVersion++;
        if (change instanceof Change.MemberChanged changed) {
            Member member = changed.member();
            if (member.id() == members.size()) {
                members.add(member);
            }
            if (members.set(member.id(), member).standing() != member.standing()) {
                standingsSinceTick = tickIndex + 1;
            }
            membersByAddress.put(member.address(), member);
            if (member.standing() != Member.Standing.LOST) {
                declarations.remove(member.id());
            }
        } else if (change instanceof Change.DeclaredLost declared) {
            declarations.putIfAbsent(declared.memberId(), declared);
        } else if (change instanceof Change.ReplicasChanged changed) {
            replicas.put(changed.partition(), changed.memberIds());
        } else if (change instanceof Change.ShardSplit split) {
            shardMap.add(split.child());
        } else if (change instanceof Change.ForkStaged staged) {
            shardMap.setStage(staged.shard(), staged.stage());
            if (staged.stage() == Fork.Stage.RETIRED) {
                replicas.remove(staged.shard().partition());
            }
        } else if (change instanceof Change.ReturningChanged changed) {
            returning = changed.memberIds();
        } else if (change instanceof Change.SlowChanged changed) {
            slow = changed.memberIds();
        } else if (!(change instanceof Change.OverloadChanged || change instanceof Change.ProducerLimitChanged)) {
            voters = ((Change.VotersChanged) change).addresses();
        }
    }

    public Snapshot snapshot() {
        List<Change> changes = new ArrayList<>();
        running().skips().forEach(skip -> changes.add(new Change.TimeUncounted(skip)));
        changes.add(cut);
        changes.add(new Change.ShardsLate(shardsLateMs));
        changes.add(new Change.LossAccepted(lossAcceptedThrough));
        editionStarts.forEach((edition, start) -> changes.add(new Change.EditionBegun(edition, start)));
        if (lastDistortion != null) {
            changes.add(new Change.TimeBent(lastDistortion));
        }
        changes.add(new Change.VotersChanged(voters));
        changes.add(new Change.ReturningChanged(returning));
        changes.add(new Change.SlowChanged(slow));
        changes.add(new Change.AbsencesChanged(absences));
        changes.add(new Change.StrandedChanged(stranded));
        if (sealedThrough() < time) {
            changes.add(new Change.Unsealed(time, sealedThrough()));
        }
        changes.add(new Change.PaceChanged(tickPeriodMs));
        tokens.all().forEach(token -> changes.add(new Change.TokenChanged(token)));
        members.forEach(member -> changes.add(new Change.MemberChanged(member)));
        changes.addAll(declarations.values());
        senders.forEach((id, own) -> changes.add(new Change.SendersChanged(id, List.copyOf(own), List.of())));
        changes.addAll(losses.toChanges());
        changes.add(new Change.Chained(checksum));
        changes.addAll(shardMap.toChanges());
        replicas.forEach((partition, ids) -> changes.add(new Change.ReplicasChanged(partition, ids)));
        heavyLanes.values().forEach(lane -> changes.add(new Change.HeavyLaneChanged(lane)));
        for (StreamInfo stream : catalog.streams()) {
            changes.add(new Change.StreamCreated(stream));
            if (!catalog.isLive(stream)) {
                changes.add(new Change.StreamDropped(stream.id()));
            }
        }
        catalog.tables().forEach(table -> changes.add(new Change.TableChanged(table)));
        catalog.rememberedQueries().forEach(query -> changes.add(new Change.QueryCreated(query)));
        changes.add(catalog.expiredSnapshot());
        changes.addAll(catalog.stops());
        changes.addAll(catalog.readerEnds());
        changes.addAll(catalog.lastEnds().toChanges());
        changes.addAll(catalog.replacedRules().all());
        changes.addAll(purges.toChanges());
        changes.addAll(derived.toChanges());
        changes.add(catalog.forgotten().snapshot());
        trails.forEach((streamId, trail) -> changes.addAll(trail.toChanges(streamId)));
        spells.forEach((streamId, past) -> changes.addAll(past.toChanges(streamId)));
        changes.addAll(missedRows.toChanges());
        long[] offsets = catalog.streams().stream()
                .mapToLong(stream -> nextOffset(stream.id()))
                .toArray();
        return new Snapshot(tickIndex, time, offsets, changes);
    }

    public void restore(Snapshot snapshot) {
        catalog = new Catalog();
        tokens = new Tokens();
        derived = new DerivedStreams();
        purges = new Purges();
        missedRows = new MissedRows();
        editionStarts.clear();
        lastDistortion = null;
        heavyLanes.clear();
        shardMap.clear();
        replicas.clear();
        trails.clear();
        spells.clear();
        members.clear();
        declarations.clear();
        senders.clear();
        losses = new NamedLosses();
        checksum = 0;
        membersByAddress.clear();
        snapshot.changes().forEach(this::apply);
        forgetBeforeCut();
        nextOffsets.clear();
        int position = 0;
        for (StreamInfo stream : catalog.streams()) {
            nextOffsets.put(stream.id(), snapshot.nextOffsets()[position++]);
        }
        tickIndex = standingsSinceTick = snapshot.tickIndex();
        time = snapshot.time();
    }
}
