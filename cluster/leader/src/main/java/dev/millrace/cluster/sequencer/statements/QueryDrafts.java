package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.sequencer.statements.Draft.Step;
import dev.millrace.cluster.sequencer.statements.Draft.Written;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.MissedRows;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.NotedPlan;
import dev.millrace.sql.plan.ResultSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The queries as they would be after a {@link Draft}'s statements so far. */
final class QueryDrafts {
    /** A name's newest life, and the registration that waits to take over from it. */
    private record Standing(
            Written<QueryInfo> life, @Nullable Written<QueryInfo> understudy) {
        boolean isLive() {
            return !life.definition().isDropped();
        }

        Written<QueryInfo> newestDefinition() {
            return understudy != null && understudy.definition().isReplacement() ? understudy : life;
        }

        boolean has(Predicate<RegisteredQuery> test) {
            return isLive()
                    && (test.test(life.definition().registration())
                            || test.test(newestDefinition().definition().registration()));
        }
    }

    private final ClusterView view;
    private final Catalog catalog;
    private final Registry registry;
    private final StreamDrafts streams;
    private final DerivedDrafts derived;
    private final Registrations registrations;
    private final long time;
    private final Consumer<Step> steps;
    private final Map<String, Standing> touched = new HashMap<>();
    private final Map<String, Integer> touchOrder = new HashMap<>();
    private final Map<Integer, Set<String>> touchedByStream = new HashMap<>();
    private final Set<String> purged = new HashSet<>();
    private @Nullable Set<String> underCounters;
    private int liveCount;

    QueryDrafts(
            ClusterView view,
            Registry registry,
            StreamDrafts streams,
            DerivedDrafts derived,
            BackfillDrafts backfills,
            long time,
            Consumer<Step> steps) {
        this.derived = derived;
        this.view = view;
        catalog = view.catalog();
        this.registry = registry;
        this.streams = streams;
        this.time = time;
        this.steps = steps;
        registrations = new Registrations(view, registry, derived, backfills, time);
        liveCount = catalog.liveQueryCount();
    }

    /** With a {@code past}, any registration that it makes starts then. */
    QueryInfo create(Definition.OfQuery create, Definition.@Nullable OfBackfill past) {
        String what = "query " + create.name().written();
        Standing existing = find(create.name());
        if (existing != null
                && existing.isLive()
                && existing.life().definition().name().isInternal()
                        != create.name().isInternal()) {
            throw Draft.refusal(ErrorCode.NAME_IN_USE, create.line(), what + " already exists with another definition");
        }
        if (existing != null && existing.isLive() && create.replaces() && isStopped(existing.life())) {
            checkUnread(create, "drop those first, and create them again");
            // It has no windows to hand over, so there is nothing to wait for.
            drop(create.name(), create.line());
            existing = find(create.name());
        }
        if (existing != null && existing.isLive()) {
            return create.replaces()
                    ? replace(existing, create, past)
                    : existing.newestDefinition().repeatedBy(create.text(), create.line(), what);
        }
        if (existing != null && existing.life().definition().startsAt() == time) {
            throw Draft.refusal(
                    ErrorCode.BAD_SQL, create.line(), what + " is created twice at once; send this in a later request");
        }
        QueryInfo query = registrations.define(
                create,
                past,
                streamOf(create),
                existing == null ? null : existing.life().definition());
        if (existing != null
                && create.replaces()
                && touched.containsKey(create.name().key())) {
            lengthen(existing.life().definition(), create.retentionMs());
        }
        if (++liveCount > Limits.QUERIES) {
            throw Draft.refusal(
                    ErrorCode.LIMIT_EXCEEDED, create.line(), "past the limit of " + Limits.QUERIES + " queries");
        }
        touch(create.name().key(), new Standing(new Written<>(query, create.text()), null));
        begin(query, create);
        return query;
    }

    /** It may say OR REPLACE, which would start a stopped query again and cannot. */
    QueryInfo repeat(Statement.RepeatQuery repeat) {
        Standing existing = find(repeat.name());
        if (existing == null
                || !existing.isLive()
                || !existing.newestDefinition().text().equals(repeat.text())
                || (view.follows(Level7.A_STOPPED_QUERY_IS_NOT_REPEATED)
                        && (isStopped(existing.life()) || isStopped(existing.newestDefinition())))) {
            throw new MillraceException(ErrorCode.BAD_SQL, repeat.fault());
        }
        return existing.newestDefinition().definition();
    }

    @Nullable
    QueryInfo live(Name name) {
        Standing existing = find(name);
        return existing != null && existing.isLive() ? existing.life().definition() : null;
    }

    /** Every query that is created after the statements so far has a higher id. */
    long newestId() {
        return registrations.newestId();
    }

    QueryInfo drop(Name name, int line) {
        Standing existing = find(name);
        if (existing == null) {
            throw Draft.refusal(ErrorCode.UNKNOWN_QUERY, line, "no such query: " + name.written());
        }
        if (!existing.isLive()) {
            return existing.life().definition();
        }
        QueryInfo dropped = existing.life().definition().endingAt(time);
        liveCount--;
        touch(name.key(), new Standing(new Written<>(dropped, ""), null));
        end(existing.life());
        end(existing.understudy());
        return dropped;
    }

    /** Gives the alarm's name as it was written. */
    Name handle(Statement.HandleAlarm handle) {
        Standing existing = find(handle.name());
        if (existing == null
                || !existing.isLive()
                || !existing.life().definition().registration().isAlarm()) {
            throw Draft.refusal(
                    ErrorCode.UNKNOWN_QUERY,
                    handle.line(),
                    "no such alarm: " + handle.name().written());
        }
        QueryInfo alarm = existing.life().definition();
        if (ResultSchema.of(alarm.registration().storedPlan(), alarm.columnNames())
                        .checksum()
                != handle.resultsChecksum()) {
            throw Draft.refusal(
                    ErrorCode.UNAVAILABLE, handle.line(), "the alarm changed meanwhile; nothing was applied");
        }
        steps.accept(new Step(new Change.AlarmHandled(alarm.id(), time, handle.action(), handle.text()), ""));
        return alarm.name();
    }

    /** Covers every life of the name that has results, and gives the name as it was written. */
    Name purge(Statement.PurgeQuery purge) {
        Standing existing = find(purge.name());
        if (existing == null) {
            throw Draft.refusal(
                    ErrorCode.UNKNOWN_QUERY,
                    purge.line(),
                    "no such query: " + purge.name().written());
        }
        QueryInfo newest = existing.life().definition();
        // To purge twice in a tick changes nothing, so no edition is needed to leave the second out.
        if (purged.add(purge.name().key())) {
            catalog.lives(purge.name())
                    .forEach(life -> steps.accept(new Step(new Change.ResultsPurged(life.id(), time), "")));
            if (newest.measured() != null && view.follows(Level3.PURGES_LOG_THEIR_LAST_WINDOW)) {
                long end = Math.max(newest.givesEndsAfter(), newest.clock().endAt(time, view));
                steps.accept(new Step(new Change.PurgedEnds(newest.id(), end), ""));
            }
        }
        return newest.name();
    }

    /** The live queries on these streams that pass the test, or whose replacements do. A request may ask for each of thousands of streams. */
    List<Name> namesOf(Collection<Integer> streamIds, Predicate<RegisteredQuery> reads) {
        Stream<Standing> drafted = streamIds.stream()
                .flatMap(id -> touchedByStream.getOrDefault(id, Set.of()).stream())
                .distinct()
                .sorted(Comparator.comparing(key -> Objects.requireNonNull(touchOrder.get(key))))
                .map(key -> Objects.requireNonNull(touched.get(key)));
        Stream<Standing> untouched = streamIds.stream()
                .flatMap(catalog::queriesOn)
                // Earlier editions put a name where its oldest life is, and sort every life to do so.
                .filter(query -> !query.isDropped() || !view.follows(Level7.CASCADES_GO_BY_LIVE_QUERIES))
                .sorted(Comparator.comparingLong(QueryInfo::id))
                .filter(query -> reads.test(query.registration()))
                .map(QueryInfo::name)
                .filter(name -> !touched.containsKey(name.key()))
                .flatMap(name -> Stream.ofNullable(find(name)));
        return Stream.concat(untouched, drafted)
                .filter(standing -> standing.has(reads))
                .map(standing -> standing.life().definition().name())
                .distinct()
                .toList();
    }

    /** The live query, which must be as it was when its reader was planned, and must stay so. */
    QueryInfo asRead(Derivation.Input input, int line) {
        Standing standing = find(input.query());
        String what = "query " + input.query().written();
        if (standing == null || !standing.isLive()) {
            throw Draft.refusal(
                    ErrorCode.UNKNOWN_QUERY,
                    line,
                    "no such query: " + input.query().written());
        }
        QueryInfo query = standing.life().definition();
        if (isStopped(standing.life())) {
            throw Draft.refusal(
                    ErrorCode.BAD_SQL, line, what + " has stopped; start it again first, with CREATE OR REPLACE");
        }
        QueryInfo newest = standing.newestDefinition().definition();
        if (newest.id() != query.id()
                && !(view.follows(Level7.READ_QUERIES_CAN_BE_REPLACED) && suitsReaders(query, newest))) {
            throw Draft.refusal(
                    ErrorCode.NAME_IN_USE,
                    line,
                    what + " is being replaced; read it once the new definition has taken over");
        }
        if (ResultSchema.of(query.registration().storedPlan(), query.columnNames())
                        .checksum()
                != input.checksum()) {
            throw Draft.refusal(ErrorCode.UNAVAILABLE, line, what + " changed meanwhile; nothing was applied");
        }
        return query;
    }

    /** Drops the derived streams that read these queries, and all that reads those. Gives the queries that went, but for subqueries. */
    List<Name> dropReadersOf(List<Name> inputs, int line) {
        List<Name> gone = new ArrayList<>();
        for (List<Name> layer = inputs; !layer.isEmpty(); ) {
            List<StreamInfo> read = layer.stream()
                    .flatMap(input -> derived.reading(input).stream())
                    .toList();
            Set<Integer> ids = read.stream().map(StreamInfo::id).collect(Collectors.toSet());
            layer = read.isEmpty() ? List.of() : namesOf(ids, query -> ids.contains(query.streamId()));
            layer.forEach(reader -> drop(reader, line));
            read.forEach(derived::drop);
            layer.stream().filter(reader -> !reader.isInternal()).forEach(gone::add);
        }
        return gone;
    }

    private void checkUnread(Definition.OfQuery replace, String remedy) {
        Draft.checkUnread(
                replace.name(), dropReadersOf(List.of(replace.name()), replace.line()), replace.line(), remedy);
    }

    private boolean isUnderCounter(Name query) {
        underCounters = Objects.requireNonNullElseGet(underCounters, () -> Replacement.underCounters(view));
        return underCounters.contains(query.key());
    }

    /** A reader is planned on the running definition, unless its own request has replaced that. */
    private boolean suitsReaders(QueryInfo running, QueryInfo heir) {
        int streamId = heir.registration().streamId();
        return streamId < catalog.nextStreamId()
                && Replacement.obstacleToReaders(
                                running,
                                heir.registration().storedPlan(),
                                heir.columnNames(),
                                catalog.stream(streamId),
                                () -> heir.startsAt() < time)
                        == null;
    }

    /** The new definition starts as an understudy, in place of any other. See {@link Succession} for the rest. */
    private QueryInfo replace(Standing existing, Definition.OfQuery create, Definition.@Nullable OfBackfill past) {
        StreamInfo stream = streamOfReplacement(existing.life().definition().registration(), create);
        if (isSame(existing.newestDefinition(), create, stream)
                && !isStopped(existing.newestDefinition())
                && !changesEmptyRow(existing.life().definition().registration(), create)) {
            return existing.newestDefinition().definition();
        }
        Replacement replacement = new Replacement(existing.life().definition(), create, stream);
        String unkept = replacement.obstacleToState(
                view.follows(Level3.REPLACEMENTS_MIND_ADDED_COLUMNS),
                view.resultRetentions().canBeLengthened());
        if (unkept != null) {
            throw Draft.refusal(ErrorCode.BAD_SQL, create.line(), unkept);
        } else if (replacement.isOfAlarm()) {
            return replaceRule(existing.life().definition(), create);
        }
        String changed = view.follows(Level7.READ_QUERIES_CAN_BE_REPLACED)
                        && !derived.reading(create.name()).isEmpty()
                ? replacement.obstacleToReaders(() -> isUnderCounter(create.name()))
                : "anything";
        if (changed != null) {
            checkUnread(
                    create, "a replacement cannot change " + changed + ", so drop those first, and create them again");
        }
        end(existing.understudy());
        if (isSame(existing.life(), create, stream) && !outlasts(existing.life().definition(), create)) {
            touch(create.name().key(), new Standing(existing.life(), null));
            return existing.life().definition();
        }
        QueryInfo heir = registrations
                .define(create, past, stream, existing.life().definition())
                .asReplacement();
        String obstacle = Succession.obstacle(
                existing.life().definition(),
                heir.clock(),
                WindowGrid.of(heir.registration().plan()),
                time);
        if (obstacle != null) {
            throw Draft.refusal(ErrorCode.BAD_SQL, create.line(), obstacle + "; use DROP and CREATE");
        }
        QueryInfo leaving = lengthen(existing.life().definition(), create.retentionMs());
        touch(
                create.name().key(),
                new Standing(new Written<>(leaving, existing.life().text()), new Written<>(heir, create.text())));
        begin(heir, create);
        return heir;
    }

    /** A replacement that never took over may have lengthened its retention past what its own text says. */
    private boolean outlasts(QueryInfo life, Definition.OfQuery create) {
        return view.resultRetentions().canBeLengthened() && life.retentionMs() > create.retentionMs();
    }

    /** Keeps the results of this life, and of those that it took over from, for at least so long. Gives the life as it then is. */
    private QueryInfo lengthen(QueryInfo newest, long retentionMs) {
        if (!view.resultRetentions().canBeLengthened()) {
            return newest;
        }
        long firstId = Lives.firstDefinitionOf(newest, catalog).id();
        Stream.concat(
                        catalog.lives(newest.name()).stream()
                                .filter(life -> life.id() >= firstId && life.id() < newest.id()),
                        Stream.of(newest))
                .filter(life -> life.retentionMs() < retentionMs)
                .map(life -> new Change.RetentionLengthened(
                        life.id(), retentionMs, view.running().before(time, life.retentionMs())))
                .forEach(change -> steps.accept(new Step(change, "")));
        return newest.withRetention(Math.max(newest.retentionMs(), retentionMs));
    }

    /** No understudy could rebuild an alarm's keys, so it keeps its registration. */
    private QueryInfo replaceRule(QueryInfo running, Definition.OfQuery create) {
        QueryInfo alarm = lengthen(running, create.retentionMs());
        touch(create.name().key(), new Standing(new Written<>(alarm, create.text()), null));
        NotedPlan noted = NotedPlan.decode(create.encodedPlan());
        byte[] barePlan = noted.withBare(noted.plan().plan()).encode();
        steps.accept(new Step(new Change.RuleReplaced(alarm.id(), time, barePlan), create.text()));
        return alarm;
    }

    private boolean isStopped(Written<QueryInfo> query) {
        return catalog.stop(query.definition().id()) != null;
    }

    /** An alarm's text can judge a key with no row otherwise once a query under it has been replaced. */
    private boolean changesEmptyRow(RegisteredQuery running, Definition.OfQuery create) {
        AlarmRule.EmptyRow planned = running.isAlarm()
                ? AlarmRule.EmptyRow.of(
                        catalog.replacedRules().asOf(running, Long.MAX_VALUE).wholePlan())
                : null;
        return planned != null
                && !planned.equals(AlarmRule.EmptyRow.of(
                        running.withPlan(create.encodedPlan()).wholePlan()));
    }

    /** The same text can mean more once the stream has another column, and a {@code *} once a table has. */
    private static boolean isSame(Written<QueryInfo> query, Definition.OfQuery create, StreamInfo stream) {
        return query.text().equals(create.text())
                && query.definition().registration().schemaVersion()
                        == stream.schema().version()
                && (query.definition().columnNames().equals(create.columnNames())
                        || NotedPlan.decode(query.definition().registration().encodedPlan())
                                .altered()
                                .equals(NotedPlan.decode(create.encodedPlan()).altered()));
    }

    /** From {@link Edition#EIGHTH}, an alarm's may be planned on the columns that the running one knows. */
    private StreamInfo streamOfReplacement(RegisteredQuery running, Definition.OfQuery create) {
        if (running.isAlarm() && view.follows(Level8.REPLACED_ALARMS_KEEP_THEIR_COLUMNS)) {
            StreamInfo live = streams.live(create.stream(), create.line());
            if (live.id() == running.streamId() && live.schema().version() > running.schemaVersion()) {
                StreamInfo asKnown = live.withSchema(live.schema().asOf(running.schemaVersion()));
                if (Definition.checksumOf(asKnown.schema()) == create.schemaChecksum()) {
                    return asKnown;
                }
            }
        }
        return streamOf(create);
    }

    private StreamInfo streamOf(Definition.OfQuery create) {
        return streams.asPlanned(create.stream(), create.schemaChecksum(), create.line());
    }

    /** The view works out by itself which unbelieved rows a new query lacks. */
    private void begin(QueryInfo query, Definition.OfQuery create) {
        steps.accept(new Step(new Change.QueryCreated(query), create.text()));
        if (query.measured() != null
                && query.startsAt() == time
                && !streamOf(create).schema().isDerived()
                && !MissedRows.lackedBy(query.registration(), List.of(), view).isEmpty()) {
            List<MissedRows.Stretch> lacked = MissedRows.lackedBy(
                    query.registration(),
                    view.footingOf(query.registration().streamId()).unbelieved(),
                    view);
            steps.accept(new Step(new Change.RowsMissed(new long[] {query.id()}, lacked), ""));
        }
    }

    private void end(@Nullable Written<QueryInfo> registration) {
        if (registration != null) {
            QueryInfo query = registration.definition();
            steps.accept(new Step(new Change.QueryDropped(query.id(), query.shard(), time), ""));
        }
    }

    private void touch(String key, Standing standing) {
        touched.put(key, standing);
        touchOrder.putIfAbsent(key, touchOrder.size());
        if (standing.isLive()) {
            Stream.of(standing.life(), standing.newestDefinition())
                    .forEach(query -> touchedByStream
                            .computeIfAbsent(query.definition().registration().streamId(), id -> new HashSet<>())
                            .add(key));
        }
    }

    private @Nullable Standing find(Name name) {
        Standing drafted = touched.get(name.key());
        List<QueryInfo> lives = catalog.lives(name);
        if (drafted != null || lives.isEmpty()) {
            return drafted;
        }
        QueryInfo understudy = catalog.understudy(name);
        return new Standing(written(lives.get(lives.size() - 1)), understudy == null ? null : written(understudy));
    }

    private Written<QueryInfo> written(QueryInfo query) {
        return new Written<>(query, query.isDropped() ? "" : registry.queryText(query.id()));
    }
}
