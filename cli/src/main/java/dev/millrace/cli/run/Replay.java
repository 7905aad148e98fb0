package dev.millrace.cli.run;

import dev.millrace.engine.Engine;
import dev.millrace.engine.FollowedTable;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LateRows;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.Twin;
import dev.millrace.engine.WindowNote;
import dev.millrace.engine.alarm.Leans;
import dev.millrace.engine.alarm.PartialRows;
import dev.millrace.engine.table.TableChange;
import dev.millrace.records.Limits;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Timing;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The engine on one thread, with the files' times for the log's clock. */
final class Replay {
    /** Past the end of any window that has a row, whatever its stream's delay. */
    private static final long BEYOND_WINDOWS_MS = 4 * Limits.MAX_SIZE_MS;

    private final Script script;
    private final List<Statement.CreateQuery> queries;
    private final List<StreamClock> streams;
    private final Consumer<ResultWindow> results;
    private final MegaGraph graph = Engine.newGraph(1);
    private final Map<Lane, LaneRun> lanes = new EnumMap<>(Lane.class);
    private final List<RegisteredQuery> registered = new ArrayList<>();
    private final List<ResultShape> shapes;
    private final RunTables byStamps = new RunTables(0, this::follow);

    /** For the queries over records that have an {@code accepted_at}. */
    private final RunTables asLogged = new RunTables(1, this::follow);

    /** By the key of the stream's name, each after those under it. */
    private final Map<String, DerivedRun> derived = new LinkedHashMap<>();

    /** By query, the derived streams that it is an input of. */
    private final Map<Long, Set<DerivedRun>> readers = new HashMap<>();

    private final Map<String, PartialRows> leansByKey = new HashMap<>();
    private final Map<String, RegisteredQuery> registeredByKey = new HashMap<>();
    private final Map<Long, LateRows> leftOut = new TreeMap<>();
    private final long endsAt;

    /** Where the inputs of each derived stream will have come once every lane has passed {@link #notedAt}. */
    private final Map<DerivedRun, long[]> notedPlaces = new LinkedHashMap<>();

    private long notedAt;

    /**
     * @param streams for each of the script's sources
     * @param endsAt the instant after the last that the files speak for
     */
    Replay(
            Script script,
            List<ResultShape> shapes,
            List<StreamClock> streams,
            long startsAt,
            long endsAt,
            Consumer<ResultWindow> results) {
        this.script = script;
        this.shapes = shapes;
        this.streams = streams;
        this.endsAt = endsAt;
        this.results = results;
        queries = shapes.stream().map(ResultShape::query).toList();
        queries.forEach(query -> register(query, startsAt));
        for (Script.Source source : script.sources()) {
            if (source.schema().isTable()) {
                List.of(byStamps, asLogged).forEach(tables -> tables.create(source.name(), source.schema()));
            }
        }
        for (Statement.WriteRows write : script.writes()) {
            TableChange change = new TableChange(0, write.rows(), new int[0], write.kept());
            List.of(byStamps, asLogged).forEach(tables -> tables.change(write.name(), change));
        }
    }

    /** Ticks come in order of time. */
    void take(Timeline.Tick tick, long acceptedAt) {
        if (tick.source().schema().isTable()) {
            List.of(byStamps, asLogged)
                    .forEach(tables -> tables.change(
                            tick.source().name(), tick.last(), tick.rows().bytes()));
            streams.forEach(stream -> stream.onTableChange(Math.max(0, tick.last())));
            return;
        }
        List<MegaGraph.Fold> folds = new ArrayList<>(lanes.size());
        lanes.values().forEach(lane -> folds.add(lane.foldFor(acceptedAt)));
        StreamClock stream = streams.get(tick.source().id());
        graph.fold(stream.accept(tick, acceptedAt), (stream.isLog ? asLogged : byStamps).now(), folds);
        // On a cluster, one watermark judges all the rows of an instant.
        boolean isCutShort = tick.goesOn() && !stream.isInStampOrder();
        if (!isCutShort && stream.tick(acceptedAt)) {
            announce(stream, acceptedAt + 1);
        }
        if (!derived.isEmpty() && lanes.values().stream().allMatch(lane -> lane.advancedTo() > notedAt)) {
            moveQuietInputs(acceptedAt);
        }
    }

    /** An input that gives no window moves on too, or those of the others would pile up beside it. */
    private void moveQuietInputs(long now) {
        notedPlaces.forEach(DerivedRun::reach);
        notedAt = now;
        for (DerivedRun run : derived.values()) {
            Watermark rule = run.toldWatermark;
            if (rule != null) {
                run.noteWatermark(rule.followsData() ? streamUnder(run).watermark() : rule.behind(now));
            }
            notedPlaces.put(
                    run,
                    run.inputs.stream().mapToLong(input -> placeOf(input, now)).toArray());
        }
    }

    private long placeOf(RegisteredQuery query, long now) {
        Statement.CreateQuery create = queries.get((int) query.id());
        if (create.derived() != null) {
            return Objects.requireNonNull(derived.get(create.stream().key())).watermark();
        }
        Watermark rule = Timing.of(create.plan()).watermark();
        return rule == null
                ? now
                : rule.followsData() ? streams.get(query.streamId()).watermark() : rule.behind(now);
    }

    /** As of when a window of these queries is joined to tables, which is when the last of them closed it. */
    private long joinTimeOf(List<RegisteredQuery> inputs, long end, RunTables tables) {
        return inputs.stream()
                .mapToLong(input -> joinTimeOf(input, end, tables))
                .max()
                .orElseThrow();
    }

    private long joinTimeOf(RegisteredQuery query, long end, RunTables tables) {
        Statement.CreateQuery create = queries.get((int) query.id());
        if (create.derived() != null) {
            return joinTimeOf(Objects.requireNonNull(derived.get(create.stream().key())).inputs, end, tables);
        }
        Watermark rule = Timing.of(create.plan()).watermark();
        long ownEnd = end + Timing.of(create.plan()).trailMs();
        return rule == null
                ? end
                : rule.followsData()
                        ? streams.get(query.streamId()).tablesTimeAt(ownEnd) + tables.delayMs
                        : ownEnd + rule.delayMs();
    }

    /** Queries give their open windows. Alarms stop where the files do, or else every key would fall silent there. */
    void finish(Consumer<String> notes, Consumer<String> stops) {
        for (StreamClock stream : streams) {
            if (stream.end(endsAt)) {
                announce(stream, endsAt);
            }
        }
        for (DerivedRun run : derived.values()) {
            run.setCompleteUntil(
                    run.inputs.stream().mapToLong(this::completeUntil).min().orElseThrow());
        }
        // A shard forgets what became of a query when it ends, so that is read first, too.
        lanes.values().forEach(lane -> lane.reach(endsAt));
        Map<Long, QueryStop> stopped = new TreeMap<>();
        Map<Long, Long> faults = new TreeMap<>();
        gatherTroubles(stopped, faults);
        for (RegisteredQuery query : registered) {
            if (query.isAlarm() && query.streamId() < streams.size()) {
                long lag = streams.get(query.streamId()).isInStampOrder() ? lagOf(query.wholePlan()) : 0;
                laneOf(query.lane()).shard.end(query.id(), endsAt + lag);
            }
        }
        long far = endsAt + BEYOND_WINDOWS_MS;
        moveWatermarks(far, far);
        lanes.values().forEach(lane -> lane.reach(far + BEYOND_WINDOWS_MS));
        gatherTroubles(stopped, faults);
        for (DerivedRun run : derived.values()) {
            run.inputs.stream()
                    .filter(input -> stopped.containsKey(input.id()))
                    .forEach(input -> run.fail("its input " + nameOf(input.id()) + " stopped"));
            run.finish(streamUnder(run).completeUntil(), far + Limits.LAYERS * BEYOND_WINDOWS_MS);
            gatherTroubles(stopped, faults);
            Optional.ofNullable(run.failure())
                    .ifPresent(why -> run.readers.forEach(
                            reader -> stopped.putIfAbsent(reader.id(), new QueryStop(reader.id(), 0, why))));
        }
        MissingRows missing = new MissingRows();
        for (RegisteredQuery query : registered) {
            Statement.CreateQuery create = queries.get((int) query.id());
            missing.add(
                    query, leftOut.get(query.id()), derived.get(create.stream().key()));
            if (!create.name().isInternal()) {
                missing.tell(query.id(), note -> notes.accept(create.name().written() + ": " + note));
            }
        }
        faults.forEach((id, count) -> notes.accept(nameOf(id) + ": NULLs from division by zero or overflow: " + count));
        stopped.forEach((id, stop) -> stops.accept(nameOf(id) + " stopped early: " + stop.message()));
    }

    private void gatherTroubles(Map<Long, QueryStop> stopped, Map<Long, Long> faults) {
        for (LaneRun lane : allLanes()) {
            lane.shard.stops().forEach(stop -> stopped.put(stop.queryId(), stop));
            lane.outgrown.forEach(stop -> stopped.put(stop.queryId(), stop));
            faults.putAll(lane.shard.arithmeticFaults());
        }
    }

    private void register(Statement.CreateQuery create, long startsAt) {
        QueryPlan plan = create.plan();
        Watermark rule = Timing.of(plan).watermark();
        DerivedRun run = create.derived() == null
                ? null
                : derivedRunOf(create, create.derived().derivation());
        RegisteredQuery query = new RegisteredQuery(
                registered.size(),
                run != null ? run.streamId : script.source(create.stream()).id(),
                create.schema().version(),
                Lane.of(plan),
                0,
                run != null ? 0 : startsAt,
                Codec.of(QueryPlan.class).encode(plan).toArray(),
                false,
                run != null ? run.completeFrom() : rule != null && rule.followsData() ? 0 : startsAt);
        registered.add(query);
        registeredByKey.put(create.name().key(), query);
        Leans rows = create.derived() == null
                ? Leans.EXACT
                : leansOf(create.derived().derivation());
        leansByKey.put(create.name().key(), PartialRows.of(rows).through(plan, table -> keyColumnsOf(table, create)));
        if (run != null) {
            run.add(query);
            if (query.isAlarm() && !readsWholeRows(create)) {
                run.lane.shard.readPartialRows(query.id(), rows);
            }
        } else {
            graph.add(query);
            laneOf(query.lane()).shard.add(query);
        }
        tablesOf(create).add(query.id(), plan);
    }

    private static List<Integer> keyColumnsOf(String table, Statement.CreateQuery query) {
        return query.tables().stream()
                .filter(joined -> joined.name().key().equals(table))
                .findFirst()
                .map(joined -> joined.schema().key())
                .orElse(List.of());
    }

    private Leans leansOf(Derivation plan) {
        return PartialRows.leansOf(
                plan,
                plan.inputs().stream()
                        .map(input -> leansByKey.getOrDefault(input.query().key(), PartialRows.UNKNOWN))
                        .toList());
    }

    /** See {@link dev.millrace.engine.WindowShard#readPartialRows}. */
    private boolean readsWholeRows(Statement.CreateQuery alarm) {
        return script.withInputs(List.of(alarm)).stream()
                .noneMatch(query -> query.plan().givesPartialWindows()
                        || (query.derived() != null
                                && query.derived().derivation().inputs().size() > 1));
    }

    private RunTables tablesOf(Statement.CreateQuery query) {
        return readsALog(query, script, streams) ? asLogged : byStamps;
    }

    /** Whether any records under it have an {@code accepted_at} of their own. */
    static boolean readsALog(Statement.CreateQuery query, Script script, List<StreamClock> streams) {
        return script.withInputs(List.of(query)).stream()
                .anyMatch(each -> each.derived() == null
                        && streams.get(script.source(each.stream()).id()).isLog);
    }

    private DerivedRun derivedRunOf(Statement.CreateQuery reader, Derivation plan) {
        DerivedRun run = derived.get(reader.stream().key());
        if (run == null) {
            List<RegisteredQuery> inputs = plan.inputs().stream()
                    .map(input -> Objects.requireNonNull(
                            registeredByKey.get(input.query().key())))
                    .toList();
            RunTables tables = tablesOf(reader);
            run = new DerivedRun(
                    streams.size() + derived.size(),
                    reader.schema(),
                    plan,
                    inputs,
                    tables,
                    end -> joinTimeOf(inputs, end, tables),
                    this::give);
            run.tellsOfEmptyWindows = script.withInputs(List.of(reader)).stream()
                    .anyMatch(query -> query.plan().doubt().remembers());
            run.toldWatermark = reader.results().changeTime();
            derived.put(reader.stream().key(), run);
            for (RegisteredQuery input : inputs) {
                readers.computeIfAbsent(input.id(), id -> new LinkedHashSet<>()).add(run);
            }
        }
        return run;
    }

    private List<LaneRun> allLanes() {
        return Stream.concat(lanes.values().stream(), derived.values().stream().map(run -> run.lane))
                .toList();
    }

    /** A window of the query that ends after this was still open when the files ended. */
    private long completeUntil(RegisteredQuery query) {
        Statement.CreateQuery create = queries.get((int) query.id());
        if (create.derived() != null) {
            return Objects.requireNonNull(derived.get(create.stream().key())).completeUntil();
        }
        Timing timing = Timing.of(create.plan());
        if (timing.watermark() == null) {
            return endsAt;
        }
        // A file that goes by its stamps has every reading at the time that it runs until. A log may have more to come.
        StreamClock stream = streams.get(query.streamId());
        return stream.completeUntil() - (stream.isInStampOrder() ? 0 : timing.trailMs());
    }

    private LaneRun laneOf(Lane lane) {
        return lanes.computeIfAbsent(lane, unused -> new LaneRun(lane, graph, this::give));
    }

    private void follow(FollowedTable table) {
        allLanes().forEach(lane -> lane.shard.useTable(table));
    }

    private void moveWatermarks(long time, long watermark) {
        for (StreamClock stream : streams) {
            if (stream.moveTo(watermark)) {
                announce(stream, time);
            }
        }
    }

    private void announce(StreamClock stream, long time) {
        lanes.values().forEach(lane -> lane.shard.moveWatermark(stream.source.id(), time, stream.watermark()));
    }

    /** The stream of records under a derived one's first input. */
    private StreamClock streamUnder(DerivedRun run) {
        Statement.CreateQuery input = queries.get((int) run.inputs.get(0).id());
        return input.derived() == null
                ? streams.get(run.inputs.get(0).streamId())
                : streamUnder(Objects.requireNonNull(derived.get(input.stream().key())));
    }

    /** How far an alarm's own time runs behind the log's clock. */
    private static long lagOf(QueryPlan plan) {
        AlarmRule.Measured measured = ((QueryPlan.Alarm) plan).rule().measured();
        Watermark rule =
                measured != null ? measured.watermark() : Timing.of(plan).watermark();
        return rule == null || rule.followsData() ? 0 : rule.delayMs();
    }

    private void give(ResultBlock block) {
        for (int window = 0; window < block.windowCount(); window++) {
            if (Twin.isTwin(block.queryIds()[window])) {
                leftOut.merge(
                        Twin.queryOf(block.queryIds()[window]), LateRows.read(block.rowsOf(window)), LateRows::plus);
                continue;
            }
            int id = (int) block.queryIds()[window];
            ResultShape shape = shapes.get(id);
            WindowNote bounds = block.describe(window, shape.sizeMs());
            RegisteredQuery query = registered.get(id);

            boolean partial = shape.hasWindows()
                    ? bounds.start() < query.completeFrom() || bounds.end() > completeUntil(query)
                    : query.isAlarm() && bounds.start() < query.completeFrom();
            results.accept(new ResultWindow(
                    shape,
                    bounds.start(),
                    bounds.end(),
                    partial,
                    bounds.gap(),
                    block.rowCounts()[window],
                    block.rowsOf(window)));
            for (DerivedRun run : readers.getOrDefault(query.id(), Set.of())) {
                run.take(query.id(), bounds, block.rowCounts()[window], block.rowsOf(window));
            }
        }
    }

    private String nameOf(long queryId) {
        return queries.get((int) queryId).name().written();
    }
}
