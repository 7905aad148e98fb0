package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.ApplyPlan;
import dev.millrace.cluster.view.Arrears;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Staging;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks one request's statements against the catalog and each other, without changing anything. */
final class Draft {
    static final String EXISTS_ALREADY = "it exists already, and is left as it is";
    static final String DOES_NOT_EXIST = "it does not exist, so nothing was dropped";
    private static final String NAME_WAS_IN_USE =
            "it gives no results from before the DROP of the last query with its name; for those, use a new name";

    private static final String WINDOWS_GIVEN_UP =
            "the results that it reads were not getting through, so it gives none of the windows that closed after its ends_at";

    /** A change, and the statement that asks for it. */
    record Step(Change change, String text) {}

    record Written<T>(T definition, String text) {
        /** The definition, if a statement with this text repeats it. */
        T repeatedBy(String otherText, int line, String what) {
            if (!text.equals(otherText)) {
                throw refusal(ErrorCode.NAME_IN_USE, line, what + " already exists with another definition");
            }
            return definition;
        }
    }

    private final List<Step> steps = new ArrayList<>();
    private final List<StatementResult> results = new ArrayList<>();
    private final Map<Long, Long> toldEnds = new HashMap<>();
    private final Catalog catalog;
    private final Arrears endings;
    private final StreamDrafts streams;
    private final QueryDrafts queries;
    private final TableDrafts tables;
    private final StagingDrafts staging;
    private final DerivedDrafts derived;
    private final SinkDrafts sinks;
    private final OwnerDrafts owners;
    private final Registry registry;
    private final BackfillDrafts backfills;
    private final boolean dropsOrphans;
    private final boolean tellsOfWindowsGivenUp;
    private final LateStarts lateStarts;
    /** How many more definitions belong to a statement that its guard has stopped. */
    private int skipping;
    /** For the query that comes next. */
    private Definition.@Nullable OfBackfill past;

    private @Nullable ApplyPlan plan;

    Draft(ClusterView view, Registry registry, long time) {
        catalog = view.catalog();
        dropsOrphans = view.follows(Level3.UNREAD_SUBQUERIES_CAN_BE_DROPPED);
        tellsOfWindowsGivenUp = view.follows(Level9.DROPS_TELL_OF_WINDOWS_GIVEN_UP);
        endings = new Arrears(view, time);
        streams = new StreamDrafts(view, registry, time, steps::add);
        derived = new DerivedDrafts(view, streams, steps::add);
        backfills = new BackfillDrafts(view, registry.keeper(), streams);
        queries = new QueryDrafts(view, registry, streams, derived, backfills, time, steps::add);
        sinks = new SinkDrafts(view, queries, steps::add);
        owners = new OwnerDrafts(view, queries, steps::add);
        this.registry = registry;
        lateStarts = new LateStarts(view);
        tables = new TableDrafts(view, streams, steps::add);
        staging = new StagingDrafts(view, streams, tables, steps::add);
    }

    /** Throws {@link MillraceException} if the statement must be refused. */
    void add(Definition definition) {
        if (skipping > 0) {
            skipping--;
        } else if (definition instanceof Definition.OfGuard guarded) {
            skipping = passes(guarded.guard()) ? 0 : guarded.definitions();
        } else if (definition instanceof Definition.OfStream stream) {
            StreamInfo created = streams.create(stream.statement());
            tables.create(created, stream.statement().line());
            results.add(resultOf(created));
        } else if (definition instanceof Definition.OfJoin join) {
            tables.join(join);
        } else if (definition instanceof Definition.OfRows rows) {
            results.add(tables.write(rows));
        } else if (definition instanceof Definition.OfReplacement replacement) {
            results.add(staging.add(replacement.statement()));
        } else if (definition instanceof Definition.OfAlteration alteration) {
            results.add(resultOf(streams.alter(alteration.statement())));
        } else if (definition instanceof Definition.OfRetention set) {
            results.add(resultOf(streams.setRetention(set.statement())));
        } else if (definition instanceof Definition.OfBackfill backfill) {
            past = backfill;
        } else if (definition instanceof Definition.OfStreamDrop drop) {
            results.add(dropStream(drop.statement()));
        } else if (definition instanceof Definition.OfQuery query) {
            QueryInfo created = queries.create(lateStarts.told(query), past);
            boolean isCutShort =
                    past != null && created.id() >= registry.nextQueryId() && created.startsAt() > past.startsAt();
            past = null;
            if (!query.name().isInternal()) {
                results.add(resultOf(created).withNotice(isCutShort ? NAME_WAS_IN_USE : null));
            }
        } else if (definition instanceof Definition.OfDerived stream) {
            lateStarts.note(stream);
            derived.create(stream, input -> queries.asRead(input, stream.line()));
        } else if (definition instanceof Definition.OfDropWithReaders drop) {
            results.add(dropQuery(drop.statement().name(), drop.statement().line(), true));
        } else if (definition instanceof Definition.OfRepeat repeat) {
            results.add(resultOf(queries.repeat(repeat.statement())));
        } else if (definition instanceof Definition.OfAction action) {
            results.add(new StatementResult(queries.handle(action.statement()).written(), null, null));
        } else if (definition instanceof Definition.OfIdleAction action) {
            results.add(new StatementResult(queries.handle(action.statement()).written(), null, null)
                    .withNotice("no raised key met it when it arrived"));
        } else if (definition instanceof Definition.OfPurge purge) {
            results.add(new StatementResult(queries.purge(purge.statement()).written(), null, null));
        } else if (definition instanceof Definition.OfSink sink) {
            results.add(sinks.create(sink.statement()));
        } else if (definition instanceof Definition.OfSinkOrder order) {
            results.add(sinks.order(order.statement()));
        } else if (definition instanceof Definition.OfOwnership ownership) {
            results.add(owners.add(ownership.statement()));
        } else if (definition instanceof Definition.OfPlan planned) {
            plan = planned.plan();
            registry.requireStillSo(plan);
            results.add(plan.report());
        } else if (definition instanceof Definition.OfPremise last) {
            registry.requireStillSo(last.premise());
        } else if (definition instanceof Definition.OfRefusal refusal) {
            throw refusal.refused().toException();
        } else {
            Statement.DropQuery drop = ((Definition.OfDrop) definition).statement();
            results.add(dropQuery(drop.name(), drop.line(), false));
        }
    }

    List<Step> steps() {
        return steps;
    }

    /** What follows the steps of the last statement. Nothing in it can be refused. */
    List<Change> lastChanges() {
        return backfills.changes();
    }

    /** The last check of a whole request. A dry run that passes it is refused all the same. */
    void conclude(Rights rights) {
        rights.admitWhole();
        if (plan != null && plan.isDryRun()) {
            throw ApplyPlan.DRY_RUN_PASSED.toException();
        }
    }

    boolean isOfApply() {
        return plan != null;
    }

    List<StatementResult> results() {
        return results;
    }

    static MillraceException refusal(ErrorCode code, int line, String cause) {
        return new MillraceException(code, "line " + line + ": " + cause);
    }

    /** A refusal undoes the whole draft, so the readers may have been dropped from it already. */
    static void checkUnread(Name name, List<Name> readers, int line, String remedy) {
        if (!readers.isEmpty()) {
            String others = readers.size() == 1 ? "" : " and " + (readers.size() - 1) + " more";
            throw refusal(
                    ErrorCode.NAME_IN_USE,
                    line,
                    name.written() + " is read by query " + readers.get(0).written() + others + "; " + remedy);
        }
    }

    /** A statement that does not pass has its result from here. */
    private boolean passes(Statement.Guard guard) {
        QueryInfo query = guard.ofQuery() ? queries.live(guard.name()) : null;
        boolean exists = guard.ofQuery() ? query != null : streams.has(guard.name());
        if (exists != guard.mustExist()) {
            results.add(new StatementResult(guard.name().written(), query == null ? null : query.startsAt(), null)
                    .withNotice(exists ? EXISTS_ALREADY : DOES_NOT_EXIST));
        }
        return exists == guard.mustExist();
    }

    private StatementResult dropQuery(Name name, int line, boolean cascade) {
        QueryInfo live = queries.live(name);
        QueryInfo dropped = queries.drop(name, line);
        long endsAt =
                live != null ? endings.endOf(live) : toldEnds.getOrDefault(dropped.id(), catalog.toldEnd(dropped));
        toldEnds.put(dropped.id(), endsAt);
        // Release 0.2.0 could leave a subquery with no reader.
        if (dropped.name().isInternal()
                && !(dropsOrphans && derived.reading(name).isEmpty())) {
            throw refusal(
                    ErrorCode.BAD_SQL,
                    line,
                    name.written() + " is a subquery, and goes with the last query that reads it");
        }
        List<Name> readers = queries.dropReadersOf(List.of(name), line);
        if (!cascade) {
            checkUnread(dropped.name(), readers, line, "drop those first, or add CASCADE");
        }
        return new StatementResult(
                        dropped.name().written(),
                        null,
                        endsAt,
                        sinks.noticeOfDrop(
                                Stream.concat(Stream.of(name), readers.stream()).toList()),
                        cascade ? readers.stream().map(Name::written).toList() : null,
                        null,
                        null)
                .withNotice(
                        live != null && tellsOfWindowsGivenUp && endsAt <= dropped.endsAt() - Arrears.FORGIVEN_MS
                                ? WINDOWS_GIVEN_UP
                                : null);
    }

    private StatementResult dropStream(Statement.DropStream drop) {
        if (streams.isDropped(drop.name())) {
            return StatementResult.ofDroppedStream(drop.name().written(), List.of());
        }
        StreamInfo stream = streams.live(drop.name(), drop.line());
        if (stream.schema().isDerived() || Staging.isStaged(stream)) {
            throw refusal(
                    ErrorCode.UNKNOWN_STREAM,
                    drop.line(),
                    "no such stream: " + drop.name().written());
        }
        List<Name> direct = queries.namesOf(tables.streamsOfReaders(stream), tables.readerOf(stream));
        direct.forEach(reader -> queries.drop(reader, drop.line()));
        List<Name> readers = Stream.concat(
                        direct.stream().filter(reader -> !reader.isInternal()),
                        queries.dropReadersOf(direct, drop.line()).stream())
                .toList();
        if (!drop.cascade()) {
            checkUnread(stream.name(), readers, drop.line(), "drop its queries first, or add CASCADE");
        }
        staging.giveUpFor(stream);
        streams.drop(stream);
        tables.drop(stream);
        return StatementResult.ofDroppedStream(
                        stream.name().written(),
                        readers.stream().map(Name::written).toList())
                .about(stream)
                .withNotice(sinks.noticeOfDrop(readers));
    }

    private static StatementResult resultOf(StreamInfo stream) {
        return new StatementResult(stream.name().written(), null, null).about(stream);
    }

    private static StatementResult resultOf(QueryInfo query) {
        return new StatementResult(query.name().written(), query.startsAt(), null)
                .withNotice(
                        query.isUnderstudy() && query.registration().lane().hasWindows()
                                ? "the old definition gives the windows until the new one has a whole window"
                                : null);
    }
}
