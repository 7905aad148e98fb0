package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.sequencer.history.TickKeeper;
import dev.millrace.cluster.sequencer.watermarks.Watermarks;
import dev.millrace.cluster.view.Backfill;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Footing;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Measured;
import dev.millrace.cluster.view.MissedRows;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.Lane;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.table.Joins;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Watermark;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The backfills that a {@link Draft}'s statements begin. Its queries on one stream and lane share one, however far back each goes. */
final class BackfillDrafts {
    private record Kind(int streamId, Lane lane) {}

    /** The earliest time at which a query can start, and what is missing before it. */
    private record Bound(long time, String cause) {}

    /** What one backfill serves so far. */
    private static final class Pass {
        final ShardId shard;
        final LongList queryIds = new LongArrayList();
        final Set<Integer> tableIds = new TreeSet<>();
        long startsAt = Long.MAX_VALUE;
        long watermark;

        Pass(ShardId shard) {
            this.shard = shard;
        }
    }

    private final ClusterView view;
    private final TickKeeper keeper;
    private final StreamDrafts streams;
    private final Map<Kind, Pass> passes = new LinkedHashMap<>();
    private final List<Change> missedRows = new ArrayList<>();

    BackfillDrafts(ClusterView view, TickKeeper keeper, StreamDrafts streams) {
        this.view = view;
        this.keeper = keeper;
        this.streams = streams;
    }

    /**
     * Gives the query as it would have been defined at the earlier time.
     *
     * @param query as it would be defined now
     * @param previous the last life of its name, if that was dropped. Their windows must not overlap
     */
    QueryInfo backdate(
            QueryInfo query,
            Definition.OfQuery create,
            Definition.OfBackfill past,
            @Nullable QueryInfo previous,
            boolean replaces) {
        int line = create.line();
        StreamInfo stream = streams.live(create.stream(), line);
        RegisteredQuery now = query.registration();
        long nameFreeAt = previous == null ? 0 : previous.freesNameAt();
        boolean mayBeginUnseen = Backfill.mayBeginUnseen(now.lane(), create.onMeasuredTime());
        long start = Math.max(Math.min(past.startsAt(), view.time() - 1), mayBeginUnseen ? 0 : nameFreeAt);
        if (start >= view.time()) {
            return query;
        }
        List<StreamInfo> tables = tablesOf(now, line);
        boolean needsSpells = create.onMeasuredTime() || now.keepsKeys();
        checkReach(query, start, bounds(needsSpells, stream, tables), line);
        Footing footing = footingOf(
                past,
                view.follows(Level8.BACKFILLS_TAKE_THEIR_FOOTING_AT_THEIR_START) ? start : past.startsAt(),
                stream,
                line);
        Pass pass = passFor(new Kind(stream.id(), now.lane()), line);
        pass.queryIds.add(query.id());
        tables.forEach(table -> pass.tableIds.add(table.id()));
        if (start < pass.startsAt) {
            pass.startsAt = start;
            pass.watermark = footing.watermark();
        }

        Watermark rule = create.onMeasuredTime() ? stream.schema().watermark() : null;
        long completeFrom =
                rule == null ? start : Watermarks.completeFrom(rule, start, footing.completeFrom(), replaces);
        QueryInfo then = new QueryInfo(
                query.name(),
                new RegisteredQuery(
                        now.id(),
                        now.streamId(),
                        now.schemaVersion(),
                        now.lane(),
                        pass.shard.partition(),
                        start,
                        now.encodedPlan(),
                        false,
                        completeFrom),
                query.columnNames(),
                query.sizeMs(),
                query.retentionMs(),
                QueryInfo.NOT_DROPPED);
        if (rule == null) {
            return start >= nameFreeAt
                    ? then
                    : (now.isAlarm() ? Registrations.judgingAfter(nameFreeAt, then) : then).shownFrom(nameFreeAt);
        }
        List<MissedRows.Stretch> lacked = MissedRows.lackedBy(then.registration(), footing.unbelieved(), view);
        if (!lacked.isEmpty()
                || !footing.unbelieved().isEmpty()
                || !view.footingOf(stream.id()).unbelieved().isEmpty()) {
            missedRows.add(new Change.RowsMissed(new long[] {query.id()}, lacked));
        }
        WindowClock clock = WindowClock.of(stream.id(), rule);
        long givesAfter =
                rule.followsData() ? footing.watermark() : clock.on(stream.id()).endAt(start, view);
        return then.onMeasuredTime(new Measured(
                clock,
                previous == null
                        ? givesAfter
                        : Math.max(
                                givesAfter,
                                Math.max(
                                        previous.givesEndsAfter(),
                                        previous.clock()
                                                .endAt(
                                                        view.follows(Level8.BACKFILLS_GO_ON_FROM_THE_DROP)
                                                                ? previous.endsAt()
                                                                : start,
                                                        view)))));
    }

    /** The view must have taken the draft's steps. */
    List<Change> changes() {
        List<Change> changes = new ArrayList<>(missedRows);
        passes.forEach((kind, pass) -> {
            long edge = kind.lane().epochStart(pass.startsAt - 1);
            long createdAt = view.catalog().stream(kind.streamId()).createdAt();
            long firstTick = keeper.tickBy(Math.max(edge, createdAt) - Backfill.LEAD_IN_MS, view);
            changes.add(new Change.ShardSplit(
                    Fork.ofBackfill(pass.shard, kind.streamId(), pass.queryIds.toLongArray(), edge, view.time())));
            changes.add(new Change.BackfillBegun(new Backfill(
                    pass.shard,
                    kind.streamId(),
                    firstTick,
                    view.tickIndex(),
                    pass.watermark,
                    List.copyOf(pass.tableIds),
                    edge)));
            if (view.follows(Level10.BACKFILLS_ARE_DATED)) {
                changes.add(new Change.QueriesBackdated(view.time(), List.copyOf(pass.queryIds)));
            }
        });
        return changes;
    }

    private List<StreamInfo> tablesOf(RegisteredQuery query, int line) {
        return Joins.tablesOf(query.wholePlan()).stream()
                .sorted()
                .map(key -> streams.live(new Name(key, true), line))
                .toList();
    }

    private Stream<Bound> bounds(boolean needsSpells, StreamInfo stream, List<StreamInfo> tables) {
        Stream.Builder<Bound> bounds = Stream.builder();

        for (StreamInfo table : tables) {
            bounds.add(after(
                    view.retentions().historyFrom(table),
                    "the earlier history of table " + table.name().written() + " is gone"));
        }
        if (stream.id() >= view.catalog().nextStreamId()) {
            return bounds.build();
        }
        String name = stream.name().written();
        long outlived = view.retentions().outlivedThrough(stream.id());
        if (outlived > stream.createdAt()) {
            bounds.add(after(outlived, "the earlier records of stream " + name + " are past its retention"));
        }
        if (view.rulesChangedAt(Level7.RECORDS_CAN_BE_BACKFILLED) > stream.createdAt()) {
            bounds.add(after(
                    Math.min(view.time(), view.rulesChangedAt(Level7.RECORDS_CAN_BE_BACKFILLED)),
                    "the earlier records were taken by a release before 0.4.0"));
        }
        if (needsSpells) {
            bounds.add(after(
                    view.spells(stream.id()).exactFrom(),
                    "the earlier stalls of stream " + name + " are no longer known one by one"));
        }
        return bounds.build();
    }

    private static Bound after(long goneThrough, String cause) {
        return new Bound(Backfill.firstStartAfter(goneThrough), cause);
    }

    private void checkReach(QueryInfo query, long start, Stream<Bound> bounds, int line) {
        bounds.filter(bound -> start < bound.time())
                .max(Comparator.comparingLong(Bound::time))
                .ifPresent(bound -> {
                    throw Draft.refusal(
                            ErrorCode.PAST_RETENTION,
                            line,
                            "the backfill of " + query.name().written() + " can go back at most "
                                    + Math.max(0, view.time() - bound.time()) / 1000 + " seconds, to "
                                    + Instant.ofEpochMilli(bound.time()) + ", since " + bound.cause());
                });
    }

    private static Footing footingOf(Definition.OfBackfill past, long start, StreamInfo stream, int line) {
        if (start <= stream.createdAt()) {
            return Footing.NONE;
        } else if (past.streamId() != stream.id()) {
            throw Draft.refusal(
                    ErrorCode.UNAVAILABLE, line, stream.name().written() + " changed meanwhile; nothing was applied");
        }
        return past.footing();
    }

    private Pass passFor(Kind kind, int line) {
        if (!passes.containsKey(kind)) {
            ShardId shard = new ShardId(kind.lane(), view.shardMap().nextPartition() + passes.size());
            if (view.backfills().all().size() + passes.size() >= Limits.BACKFILLS) {
                throw pastLimit(Limits.BACKFILLS + " backfills at once; wait for some to end", line);
            } else if (view.shardMap().spareForks(shard) <= passes.size()) {
                throw pastLimit(ShardMap.MOST_FORKS + " forks, of which each backfill takes one", line);
            }
            passes.put(kind, new Pass(shard));
        }
        return Objects.requireNonNull(passes.get(kind));
    }

    private static MillraceException pastLimit(String limit, int line) {
        return Draft.refusal(ErrorCode.LIMIT_EXCEEDED, line, "past the limit of " + limit);
    }
}
