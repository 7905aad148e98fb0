package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Staging;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.table.Joins;
import dev.millrace.engine.time.Edition;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.Cohorts;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.OwnTime;
import dev.millrace.sql.plan.ResultSchema;
import dev.millrace.sql.plan.StoredPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a request is compiled against. Make it on the loop; it may then be read on any thread. */
final class Known implements Cohorts {
    private final Map<String, Schema> streams = new HashMap<>();
    private final Catalog catalog;
    private final long queryVersion;
    private final Map<Integer, Name> derivedNames = new HashMap<>();
    private final Map<Integer, String> keysById = new HashMap<>();
    private final Map<Integer, Schema> schemasById = new HashMap<>();
    private final Map<Integer, Derivation> derivations = new HashMap<>();

    /** Of the derived streams that have been asked about. Layers may share their inputs many times over. */
    private final Map<Integer, OwnTime> ownTimes = new HashMap<>();

    private final Layers layers = new Layers(this::layerNamed);

    private final Set<Long> stopped = new HashSet<>();
    private final Map<String, QueryInfo> understudies = new HashMap<>();
    private final String occasion;
    private final int level;
    private final boolean lengthensRetentions;
    private final long eighthBeganAt;
    private final long ninthBeganAt;
    private final long tenthBeganAt;
    private final ToLongFunction<QueryInfo> creations;
    private boolean readCohorts;
    private boolean readStreams;
    private boolean readQueries;

    /** @param occasion tells this request from every other */
    Known(ClusterView view, String occasion) {
        catalog = view.catalog();
        this.occasion = occasion;
        level = view.level();
        lengthensRetentions = view.resultRetentions().canBeLengthened();
        eighthBeganAt = view.rulesChangedAt(Edition.EIGHTH);
        ninthBeganAt = view.rulesChangedAt(Edition.NINTH);
        tenthBeganAt = view.rulesChangedAt(Edition.TENTH);
        creations = view.backdated().creations();
        catalog.stops().forEach(stop -> stopped.add(stop.queryId()));
        view.derived().all().forEach(stream -> derivations.put(stream.streamId(), stream.plan()));
        if (!derivations.isEmpty()) {
            catalog.understudies().forEach(heir -> understudies.put(heir.name().key(), heir));
        }
        queryVersion = catalog.queryVersion();
        for (StreamInfo stream : catalog.liveStreams()) {
            schemasById.put(stream.id(), stream.schema());
            if (stream.schema().isDerived()) {
                derivedNames.put(stream.id(), stream.name());
            } else if (!Staging.isStaged(stream)) {
                streams.put(stream.name().key(), stream.schema());
                keysById.put(stream.id(), stream.name().key());
            }
        }
    }

    @Nullable
    Schema stream(Name name) {
        readStreams = true;
        return streams.get(name.key());
    }

    /** There are too many queries to copy, so this sees later changes. The sequencer checks whatever was planned on it. */
    @Nullable
    ResultSchema results(Name name) {
        QueryInfo newest = newestOf(name);
        return newest == null || (newest.isDropped() && newest.ending() == QueryInfo.Ending.DROPPED)
                ? null
                : ResultSchema.of(planOf(newest), newest.columnNames())
                        .with(ownTimeOf(newest), layers.traitsOf(layerOf(newest)));
    }

    /** A reader has stored which of its inputs' columns may have absences. A replacement under it may have brought more. */
    private StoredPlan planOf(QueryInfo query) {
        StoredPlan stored = query.registration().storedPlan();
        int streamId = query.registration().streamId();
        return restsOnReplacement(streamId, new HashSet<>())
                ? new StoredPlan(
                        stored.plan(),
                        stored.flavours(),
                        IntStream.range(
                                        0,
                                        Objects.requireNonNull(schemasById.get(streamId))
                                                .columns()
                                                .size())
                                .boxed()
                                .toList())
                : stored;
    }

    private boolean restsOnReplacement(int streamId, Set<Integer> searched) {
        return searched.add(streamId)
                && Stream.ofNullable(derivations.get(streamId))
                        .flatMap(derivation -> derivation.inputs().stream())
                        .flatMap(input -> Stream.ofNullable(newestOf(input.query())))
                        .map(input -> understudies.getOrDefault(input.name().key(), input))
                        .anyMatch(input -> (input.registration().takesOver()
                                        && !ResultSchema.of(input.registration().storedPlan(), input.columnNames())
                                                .absentColumns()
                                                .isEmpty())
                                || restsOnReplacement(input.registration().streamId(), searched));
    }

    private OwnTime ownTimeOf(QueryInfo query) {
        int streamId = query.registration().streamId();
        Schema stream = schemasById.get(streamId);
        return stream == null
                ? OwnTime.NONE
                : OwnTime.of(query.registration().wholePlan(), stream, () -> ownTimeOfInputs(streamId));
    }

    private OwnTime ownTimeOfInputs(int streamId) {
        // The entry ends a recursion through names that have been given to other queries meanwhile.
        if (ownTimes.putIfAbsent(streamId, OwnTime.NONE) == null) {
            ownTimes.put(
                    streamId,
                    OwnTime.ofAll(Stream.ofNullable(derivations.get(streamId))
                            .flatMap(derivation -> derivation.inputs().stream())
                            .flatMap(input -> Stream.ofNullable(newestOf(input.query())))
                            .map(this::ownTimeOf)));
        }
        return Objects.requireNonNull(ownTimes.get(streamId));
    }

    private Layers.Layer layerOf(QueryInfo query) {
        return new Layers.Layer(query.registration().wholePlan(), derivationOf(query));
    }

    private Layers.@Nullable Layer layerNamed(Name name) {
        QueryInfo query = newestOf(name);
        return query == null ? null : layerOf(query);
    }

    @Override
    public int level() {
        return level;
    }

    @Override
    public int levelOfRunning(Name alarm) {
        int planned = catalog.lives(alarm).stream()
                .filter(life -> !life.isDropped() && !stopped.contains(life.id()))
                .mapToLong(life -> Math.max(life.registration().startsAt(), creations.applyAsLong(life)))
                .mapToInt(this::levelAt)
                .reduce(level, Math::min);
        readCohorts |= planned < level;
        return planned;
    }

    private int levelAt(long start) {
        if (start <= eighthBeganAt) {
            return EIGHTH - 1;
        }
        return start <= ninthBeganAt ? EIGHTH : start <= tenthBeganAt ? NINTH : level;
    }

    @Override
    public String fresh() {
        return occasion;
    }

    @Override
    public @Nullable String ofRunning(Name query) {
        Name stream = derivedStreamOf(newestOf(query));
        return stream == null ? null : Cohorts.labelOf(stream);
    }

    @Override
    public boolean restsOnAny(Name query, Set<String> keys) {
        return restsOnAny(newestOf(query), keys, new HashSet<>());
    }

    private boolean restsOnAny(@Nullable QueryInfo reader, Set<String> keys, Set<Long> searched) {
        if (reader == null || !searched.add(reader.id())) {
            return false;
        }
        RegisteredQuery query = reader.registration();
        return Stream.concat(
                                Stream.ofNullable(keysById.get(query.streamId())),
                                Joins.tablesOf(query.wholePlan()).stream())
                        .anyMatch(keys::contains)
                || Stream.ofNullable(derivations.get(query.streamId()))
                        .flatMap(derivation -> derivation.inputs().stream())
                        .anyMatch(input -> keys.contains(input.query().key())
                                || restsOnAny(newestOf(input.query()), keys, searched));
    }

    @Override
    public @Nullable Inputs inputsOfRunning(Name query) {
        QueryInfo newest = newestOf(query);
        if (newest == null
                || newest.isDropped()
                || stopped.contains(newest.id())
                || !(newest.registration().isAlarm()
                        || derivations.containsKey(newest.registration().streamId()))) {
            return null;
        }
        Map<String, Schema> schemas = new HashMap<>();
        Set<String> names = new TreeSet<>();
        addInputsOf(newest, new HashSet<>(), schemas, names);
        String key = keysById.get(newest.registration().streamId());
        if (key != null && level < EIGHTH) {
            return null;
        }
        readCohorts |= key != null && !Objects.equals(schemas.get(key), streams.get(key));
        Name stream = key == null ? derivedStreamOf(newest) : new Name(key, true);
        List<QueryInfo> subqueries = subqueriesUnder(newest.registration().streamId());
        boolean areOlder = level >= EIGHTH
                && subqueries.stream()
                        .anyMatch(subquery -> subquery.registration().startsAt() < eighthBeganAt);
        long retentionMs =
                lengthensRetentions && !subqueries.isEmpty() ? subqueries.get(0).retentionMs() : Long.MAX_VALUE;
        return stream == null ? null : new Inputs(stream, schemas, names, areOlder, retentionMs);
    }

    private List<QueryInfo> subqueriesUnder(int streamId) {
        return Stream.ofNullable(derivations.get(streamId))
                .flatMap(derivation -> derivation.inputs().stream())
                .filter(input -> input.query().isInternal())
                .flatMap(input -> Stream.ofNullable(newestOf(input.query())))
                .toList();
    }

    private void addInputsOf(QueryInfo reader, Set<Integer> searched, Map<String, Schema> schemas, Set<String> names) {
        RegisteredQuery query = reader.registration();
        if (reader.name().isInternal()) {
            names.addAll(reader.columnNames());
        }
        int streamId = query.streamId();
        String key = keysById.get(streamId);
        if (key != null) {
            Schema schema = Objects.requireNonNull(schemasById.get(streamId));
            schemas.put(key, schema.asOf(Math.min(schema.version(), query.schemaVersion())));
        } else if (searched.add(streamId)) {
            subqueriesUnder(streamId).forEach(subquery -> addInputsOf(subquery, searched, schemas, names));
        }
    }

    private @Nullable Name derivedStreamOf(@Nullable QueryInfo newest) {
        readCohorts = true;
        return newest == null || newest.isDropped() || stopped.contains(newest.id())
                ? null
                : derivedNames.get(newest.registration().streamId());
    }

    /** The sequencer cannot check a cohort, so this must be shown to have been up to date. */
    boolean gaveCohorts() {
        return readCohorts;
    }

    boolean isRunning(QueryInfo query) {
        return !query.isDropped() && !stopped.contains(query.id());
    }

    /** Null unless it reads results. */
    @Nullable
    Derivation derivationOf(QueryInfo query) {
        return derivations.get(query.registration().streamId());
    }

    /** By key, the streams that it or its subqueries read, as they were when it began. */
    Map<String, Schema> schemasUnder(QueryInfo query) {
        Map<String, Schema> schemas = new HashMap<>();
        addInputsOf(query, new HashSet<>(), schemas, new HashSet<>());
        return schemas;
    }

    @Nullable
    QueryInfo newestOf(Name name) {
        readQueries = true;
        return newestIn(catalog, name);
    }

    static @Nullable QueryInfo newestIn(Catalog catalog, Name name) {
        List<QueryInfo> lives = catalog.lives(name);
        return lives.isEmpty() ? null : lives.get(lives.size() - 1);
    }

    boolean wasRead() {
        return readStreams || readQueries;
    }

    boolean isStillSo(ClusterView view) {
        Known again = new Known(view, occasion);
        return again.level == level
                && again.streams.equals(streams)
                && (!readCohorts || again.stopped.equals(stopped))
                && (!readQueries || hasQueriesOf(view));
    }

    /** Whether no query has changed since this was made. */
    boolean hasQueriesOf(ClusterView view) {
        return view.catalog().equals(catalog) && view.catalog().queryVersion() == queryVersion;
    }
}
