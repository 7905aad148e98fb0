package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Measured;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.Lane;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Name;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives each new query of a {@link Draft} its id, its shard and its start. */
final class Registrations {
    private final ClusterView view;
    private final Registry registry;
    private final DerivedDrafts derived;
    private final BackfillDrafts backfills;
    private final long time;
    private long nextId;
    private int suspects;

    Registrations(ClusterView view, Registry registry, DerivedDrafts derived, BackfillDrafts backfills, long time) {
        this.view = view;
        this.registry = registry;
        this.derived = derived;
        this.backfills = backfills;
        this.time = time;
        nextId = registry.nextQueryId();
    }

    long newestId() {
        return nextId - 1;
    }

    /** The name's newest life is {@code existing}. If that is live, this is its replacement. */
    QueryInfo define(
            Definition.OfQuery create,
            Definition.@Nullable OfBackfill past,
            StreamInfo stream,
            @Nullable QueryInfo existing) {
        boolean replaces = existing != null && !existing.isDropped();
        boolean readsResults = stream.schema().isDerived();
        long completeFrom = readsResults
                ? derived.completeFrom(stream)
                : create.onMeasuredTime() ? registry.watermarks().completeFrom(stream, replaces) : time;
        RegisteredQuery registration =
                register(create, stream, new ShardId(create.lane(), create.partition()), completeFrom);
        // A query on measured time could not move back from a heavy lane.
        if (!create.onMeasuredTime() && registry.startsHeavy(registration)) {
            Lane lane = create.lane().heavyTwin();
            int partition = (registry.heavy().emptiestShard(lane).partition() + suspects++) % ClusterView.PARTITIONS;
            registration = register(create, stream, new ShardId(lane, partition), completeFrom);
        }
        nextId++;
        QueryInfo query = new QueryInfo(
                create.name(),
                registration,
                create.columnNames(),
                create.sizeMs(),
                create.retentionMs(),
                QueryInfo.NOT_DROPPED);
        if (past != null) {
            query = backfills.backdate(
                    query, create, past, replaces ? null : lastLifeOf(create.name(), existing), replaces);
        }
        if (!create.onMeasuredTime()) {
            return query;
        }
        // Nobody follows a subquery from one of its lives into the next.
        QueryInfo previous = existing == null || replaces || create.name().isInternal() ? null : existing;
        Measured measured = readsResults
                ? derived.start(stream, previous)
                : registry.watermarks().start(stream, previous);
        if (measured == null) {
            throw Draft.refusal(
                    ErrorCode.NAME_IN_USE,
                    create.line(),
                    "the dropped query " + create.name().written() + " was on another clock, so these windows could not"
                            + " follow its own; use another name until its results expire");
        }
        measured = Objects.requireNonNullElse(query.measured(), measured);
        if (previous != null
                && previous.clock() instanceof WindowClock.OfData
                && view.follows(Level5.A_NEW_LIFE_IS_SET_APART_FROM_THE_LAST)) {
            measured = setApart(measured, registration);
        }
        return (registration.isAlarm() && previous != null && view.follows(Level3.A_NEW_ALARM_JUDGES_AFTER_THE_LAST)
                        ? judgingAfter(measured.givesAfter(), query)
                        : query)
                .onMeasuredTime(measured);
    }

    /**
     * A watermark on the data may stand still through a DROP and a CREATE. If the new query begins a millisecond later, a cursor tells which
     * of the two it is in. No window is given up for that, and before any data a cursor is 0, which only means the start.
     */
    private static Measured setApart(Measured start, RegisteredQuery registration) {
        long later = start.givesAfter() + 1;
        return start.givesAfter() > 0 && WindowGrid.of(registration.plan()).firstEndAfter(start.givesAfter()) > later
                ? new Measured(start.clock(), later)
                : start;
    }

    /** Nobody is given an alarm's results that end by then, so it must take those windows for partial ones, which change nothing. */
    static QueryInfo judgingAfter(long end, QueryInfo alarm) {
        RegisteredQuery registered = alarm.registration();
        WindowGrid grid = WindowGrid.of(registered.plan());
        long completeFrom = Math.max(registered.completeFrom(), grid.startOf(grid.lastEndAtOrBefore(end)) + 1);
        return new QueryInfo(
                alarm.name(),
                registered.completeFrom(completeFrom),
                alarm.columnNames(),
                alarm.sizeMs(),
                alarm.retentionMs(),
                QueryInfo.NOT_DROPPED);
    }

    /** A cursor may still lead to one that has expired. */
    private @Nullable QueryInfo lastLifeOf(Name name, @Nullable QueryInfo existing) {
        List<QueryInfo> lives = view.catalog().rememberedLives(name);
        return existing != null ? existing : lives.isEmpty() ? null : lives.get(lives.size() - 1);
    }

    private RegisteredQuery register(Definition.OfQuery create, StreamInfo stream, ShardId shard, long completeFrom) {
        int version = stream.schema().version();
        return new RegisteredQuery(
                nextId,
                stream.id(),
                version,
                shard.lane(),
                shard.partition(),
                time,
                create.encodedPlan(),
                false,
                completeFrom);
    }
}
