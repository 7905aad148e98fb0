package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.Cohorts;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.OwnTime;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.ResultSchema;
import dev.millrace.sql.plan.RowTraits;
import dev.millrace.sql.plan.StoredPlan;
import dev.millrace.sql.syntax.ForeignJoins;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser;
import dev.millrace.sql.syntax.SqlParser.AlarmContext;
import dev.millrace.sql.syntax.SqlParser.JoinContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.NamedContext;
import dev.millrace.sql.syntax.SqlParser.RelationContext;
import dev.millrace.sql.syntax.SqlParser.SelectContext;
import dev.millrace.sql.syntax.SqlParser.SelectsContext;
import dev.millrace.sql.syntax.SqlParser.SourceContext;
import dev.millrace.sql.syntax.SqlParser.UnionContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Plans one statement's query, and the subqueries under it. Each of those becomes a query of its own, named by what it computes. */
final class Layers {
    /** A subquery's results must outlast any wait for the other side of a join, or for a node to come back. */
    private static final long LEAST_SUBQUERY_RETENTION_MS = TimeUnit.HOURS.toMillis(1);

    /** The label of the derived streams that only alarms on windows read. */
    private static final String ALARMS = ".alarms";

    /** A query that has no name yet. */
    record Planned(
            Origin origin,
            List<Statement.JoinedTable> tables,
            QueryPlan plan,
            List<String> columnNames,
            List<Flavour> flavours) {
        Planned(Origin origin, List<Statement.JoinedTable> tables, QueryPlan plan, List<String> columnNames) {
            this(origin, tables, plan, columnNames, Collections.nCopies(columnNames.size(), Flavour.PLAIN));
        }

        ResultSchema results() {
            return ResultSchema.of(
                            new StoredPlan(plan, flavours, origin.columns().absentColumns()), columnNames)
                    .with(
                            OwnTime.of(
                                    plan,
                                    origin.columns().schema(),
                                    () -> Objects.requireNonNull(origin.derived())
                                            .ownTime()),
                            RowTraits.of(plan, origin.traits()));
        }

        Statement.CreateQuery as(Name name, int line, String text, long retentionMs, boolean replaces) {
            return new Statement.CreateQuery(
                    name,
                    line,
                    text,
                    origin.stream(),
                    origin.columns().schema(),
                    tables,
                    plan,
                    columnNames,
                    retentionMs,
                    replaces,
                    origin.derived(),
                    name.isInternal() ? null : flavours.stream().allMatch(Flavour.PLAIN::equals) ? List.of() : flavours,
                    origin.columns().absentColumns(),
                    0,
                    List.of());
        }
    }

    /** All that makes two subqueries the same. */
    record Subquery(String stream, Schema schema, QueryPlan plan, List<String> columnNames, long retentionMs) {}

    private final Streams streams;
    private final @Nullable Name ownName;
    private final Function<Name, @Nullable ResultSchema> queries;
    private final long retentionMs;
    private final String cohort;
    /** See {@link Cohorts#level}. */
    private final int level;

    private final PlanBudget budget;
    private final Map<String, Integer> depthsBySubquery = new HashMap<>();

    private UnaryOperator<String> spelling = UnaryOperator.identity();

    /** What the WITH clauses in force name. */
    private Map<String, List<Branch>> named = Map.of();

    Layers(
            Streams streams,
            @Nullable Name ownName,
            Function<Name, @Nullable ResultSchema> queries,
            long retentionMs,
            String cohort,
            int level,
            PlanBudget budget) {
        this.level = level;
        this.cohort = cohort;
        this.streams = streams;
        this.ownName = ownName;
        this.queries = queries;
        this.retentionMs = Math.max(retentionMs, LEAST_SUBQUERY_RETENTION_MS);
        this.budget = budget;
        budget.limitLevel(level);
    }

    /** Its subqueries' columns get the names that this gives for theirs. */
    Layers respelling(UnaryOperator<String> names) {
        spelling = names;
        return this;
    }

    Planned plan(SelectsContext selects) {
        return within(
                selects,
                () -> selects.union().isEmpty()
                        ? plan(selects.select(0))
                        : everythingIn(branchesOf(selects), selects.start));
    }

    Planned plan(AlarmContext alarm) {
        if (alarm.source().raised != null) {
            RaisedPlanner.checkFunction(alarm.source());
            return new RaisedPlanner(alarm, resultsOf(alarm.source().raised), cohort, budget)
                    .plan(streams::tableOf, level);
        }
        Origin written = originOf(alarm.source(), alarm.alias, alarm.join());
        boolean needsRecords = MergedSubquery.judgesRows(alarm)
                && (hasOwnTime(written) || MergedSubquery.hasTimers(alarm) || restsOnTables(written));
        Origin origin =
                needsRecords || wantsMeasuredTime(alarm.source(), written) ? written.mergedIfPossible() : written;
        if (Window.sessionGapMs(alarm.source().window()) != null) {
            throw SqlErrors.bad(
                    alarm.source().start,
                    "an alarm cannot be on SESSION itself; group the sessions in a subquery, and put the alarm on that");
        }
        origin = needsOwnStream(alarm, origin) ? origin.inCohort(ALARMS) : origin;
        AlarmPlanner planner = new AlarmPlanner(alarm, origin, streams::tableOf, budget);
        QueryPlan plan = planner.fitted(planner.plan());
        Series series = planner.series();
        if (series != null && !(plan.source() instanceof QueryPlan.Windowed)) {
            throw SqlErrors.bad(
                    series.place,
                    "LAG cannot be used in an alarm on records; select it in a subquery, and put the alarm on that");
        }
        if (series != null && plan instanceof QueryPlan.Alarm whole && whole.givesReasons()) {
            throw SqlErrors.bad(
                    series.place,
                    Tokens.keyword(series.place)
                            + " cannot be used in an alarm whose keys a table can take out; select it in a subquery, and join the table to that");
        }
        return inSequence(
                new Planned(origin, planner.tables(), plan, planner.columnNames(), planner.flavours()),
                series,
                null,
                alarm.start);
    }

    /** @param select the one that reads the matches in place, or null for all their columns */
    private Planned matches(RelationContext relation, @Nullable SelectContext select) {
        Origin rows = searchedIn(relation);
        Name qualifier = qualifierOf(relation, select == null ? null : select.alias);
        return new MatchPlanner(relation.recognize(), rows, budget)
                .plan(select, Objects.requireNonNullElse(qualifier, rows.qualifier()));
    }

    private Planned plan(SelectContext select) {
        if (MatchColumns.canBeReadInPlace(select)) {
            return matches(select.source().relation(), select);
        }
        Origin origin = originOf(select.source(), select.alias, select.join());
        boolean lagsByStamp = hasOwnTime(origin)
                && MergedSubquery.onlyFilters(select)
                && select.item().stream().anyMatch(Sequences::areIn)
                && select.item().stream().noneMatch(MergedSubquery::lagsByArrival);
        Planned planned = plan(
                select, lagsByStamp || wantsMeasuredTime(select.source(), origin) ? origin.mergedIfPossible() : origin);
        if (!seeksRepeatsByStamp(select, planned)) {
            return planned;
        }
        Origin merged = origin.merged().get();
        if (merged == null) {
            throw SqlErrors.bad(
                    select.start,
                    "DISTINCT over these results would keep a repeat that arrives later; read the stream itself, or one subquery that only filters it");
        }
        return plan(select, merged);
    }

    /** Whether it is a DISTINCT of a time over records that come as they arrive, whose windows would hold only the repeats of one instant. */
    private static boolean seeksRepeatsByStamp(SelectContext select, Planned planned) {
        return select.DISTINCT() != null
                && select.source().window() == null
                && hasOwnTime(planned.origin)
                && planned.plan.resultTypes().contains(ColumnType.TIMESTAMP)
                && !MergedSubquery.namesABound(select)
                && planned.columnNames.stream().noneMatch(StreamColumns.ACCEPTED_AT::equalsIgnoreCase);
    }

    /** Whether it puts a window on rows that have a measured time, and does not ask for their arrival. */
    private static boolean wantsMeasuredTime(SourceContext source, Origin origin) {
        return source.window() != null
                && hasOwnTime(origin)
                && !Tokens.name(source.window().time).key().equals(StreamColumns.ACCEPTED_AT);
    }

    /** An alarm follows only the tables that it joins itself. */
    private boolean restsOnTables(Origin origin) {
        RowTraits read = origin.traits();
        return level >= Cohorts.TENTH && read != null && read.lineage().restsOnTables();
    }

    private static boolean hasOwnTime(Origin origin) {
        return origin.derived() != null && origin.derived().ownTime() == OwnTime.OF_RECORDS;
    }

    /** Null unless it only filters a stream, itself or through subqueries that do. */
    private @Nullable Planned onStream(SelectContext select, Planned planned) {
        Origin merged =
                MergedSubquery.onlyFilters(select) ? planned.origin.merged().get() : null;
        Planned direct = merged == null ? planned : plan(select, merged);
        return MergedSubquery.canMerge(direct.plan) ? direct : null;
    }

    private Planned plan(SelectContext select, Origin origin) {
        QueryPlanner planner = new QueryPlanner(select, origin, streams::tableOf, budget);
        QueryPlan plan = planner.plan();
        Long sessionGapMs = Window.sessionGapMs(select.source().window());
        if (sessionGapMs != null && (planner.series() != null || Rankings.isRanked(select))) {
            throw SqlErrors.bad(
                    select.source().start,
                    "SESSION cannot go with ORDER BY, LIMIT, LAG, INCREASE or TIME_WEIGHTED_AVG");
        }
        return inSequence(
                new Planned(origin, planner.tables(), plan, planner.columnNames(), planner.flavours()),
                planner.series(),
                sessionGapMs,
                select.start);
    }

    /**
     * The stream of an alarm on windows takes each stall for a loss. Readers that go record by record would tell of that at every tick, though they lack
     * nothing.
     */
    private boolean needsOwnStream(AlarmContext alarm, Origin origin) {
        StreamColumns.OfResults results = origin.columns().results();
        return level >= Cohorts.EIGHTH
                && results != null
                && results.slideMs() == 1
                && alarm.source().window() != null
                && cohort.isEmpty()
                && Cohorts.labelOf(origin.stream()).isEmpty();
    }

    /** Gives any other plan back as it is. */
    private Planned inSequence(Planned whole, @Nullable Series series, @Nullable Long sessionGapMs, Token place) {
        if (series == null && sessionGapMs == null) {
            return whole;
        }
        QueryPlan.Windowed windowed = whole.plan.source() instanceof QueryPlan.Windowed source ? source : null;
        List<Expr> groupKeys = windowed == null ? List.of() : windowed.keys();
        Token user = series == null ? place : series.place;
        Watermark watermark = Sequences.measured(
                windowed == null
                        ? whole.origin.columns().watermark()
                        : windowed.timing().watermark(),
                Tokens.keyword(user),
                user);
        Sequences parts = new Sequences(
                whole.plan,
                whole.origin.columns(),
                watermark,
                series == null ? groupKeys : series.partition(groupKeys),
                sessionGapMs,
                level,
                user);
        QueryPlan.Sequence sequence = parts.sequence();
        List<String> names = IntStream.range(0, sequence.resultTypes().size())
                .mapToObj(column -> "c" + column)
                .toList();
        Branch inOrder = subquery(new Planned(whole.origin, whole.tables, sequence, names), place);
        return new Planned(
                new Derivations(List.of(inOrder), null, budget).origin(List.of(), true, place),
                List.of(),
                parts.reader(),
                whole.columnNames,
                whole.flavours);
    }

    private <T> T within(SelectsContext selects, Supplier<T> body) {
        Map<String, List<Branch>> outer = named;
        named = selects.named().isEmpty() ? outer : new HashMap<>(outer);
        Set<String> names = new HashSet<>();
        for (NamedContext each : selects.named()) {
            if (!names.add(Tokens.name(each.name()).key())) {
                throw SqlErrors.bad(
                        each.start,
                        "WITH names two subqueries "
                                + SqlErrors.quote(each.name().getText()));
            }
            List<Branch> branches = within(each.selects(), () -> branchesOf(each.selects()));
            named.put(Tokens.name(each.name()).key(), branches);
        }
        T result = body.get();
        named = outer;
        return result;
    }

    private List<Branch> branchesOf(SelectsContext selects) {
        for (UnionContext union : selects.union()) {
            if (union.ALL() == null) {
                throw SqlErrors.bad(union.start, "UNION is supported only as UNION ALL");
            }
        }
        RequestPlanner.checkCount(
                selects.select().size(), Limits.UNION_BRANCHES, "branches in a UNION ALL", selects.start);
        List<Branch> branches = new ArrayList<>();
        for (SelectContext select : selects.select()) {
            if (!selects.union().isEmpty() && Rankings.isRanked(select)) {
                throw SqlErrors.bad(
                        select.start,
                        "a branch of a UNION ALL cannot have ORDER BY or LIMIT; put it, or the whole union, in a subquery");
            }
            Planned planned = plan(select);
            branches.add(subquery(planned, select.start).orOnStream(() -> onStream(select, planned)));
        }
        return branches;
    }

    private Branch subquery(Planned written, Token place) {
        Planned planned = new Planned(
                written.origin,
                written.tables,
                written.plan,
                written.columnNames.stream().map(spelling).toList(),
                written.flavours);
        if (planned.plan() instanceof QueryPlan.Latest) {
            throw SqlErrors.bad(place, QueryPlan.Latest.GIVES_NO_RESULTS);
        }
        Origin origin = planned.origin();
        Name name = ContentNames.of(
                "subquery",
                Codec.of(Subquery.class)
                        .encode(new Subquery(
                                origin.stream().key(),
                                origin.columns().schema(),
                                planned.plan(),
                                planned.columnNames(),
                                retentionMs)),
                cohort);
        int depth = origin.derived() == null
                ? 1
                : 1
                        + origin.derived().subqueries().stream()
                                .mapToInt(inner -> depthsBySubquery.getOrDefault(
                                        inner.name().key(), 0))
                                .max()
                                .orElse(0);
        RequestPlanner.checkCount(depth, Limits.LAYERS, "layers of queries", place);
        depthsBySubquery.put(name.key(), depth);
        return new Branch(name, planned.results(), planned.as(name, place.getLine(), "", retentionMs, true), place);
    }

    private Planned everythingIn(List<Branch> union, Token place) {
        Origin origin = new Derivations(union, null, budget).origin(List.of(), false, place);
        FromClause from = new FromClause(origin, streams::tableOf, budget);
        List<Sources.Starred> columns = from.sources.star(place);
        List<Expr> outputs = columns.stream().map(Sources.Starred::value).toList();
        from.keepRows(outputs, place);
        QueryPlan plan = from.windowed(
                from.window(null),
                Literals.TRUE,
                Literals.TRUE,
                outputs.stream()
                        .map(output -> from.grouping.toGroupRow(output, place))
                        .toList(),
                null);
        return new Planned(
                origin,
                List.of(),
                plan,
                columns.stream().map(column -> column.name().written()).toList(),
                outputs.stream().map(from.scope.flavours()::toStore).toList());
    }

    /** Whether the WHERE over it reads a window's bounds. */
    private static boolean picksWindows(SourceContext source) {
        return source.getParent() instanceof SelectContext select
                && select.where != null
                && Trees.findAllRuleNodes(select.where, SqlParser.RULE_name).stream()
                        .anyMatch(name -> Tokens.name((NameContext) name).key().matches("window_(start|end)"));
    }

    private Origin originOf(SourceContext source, @Nullable NameContext alias, List<JoinContext> joins) {
        if (source.raised != null) {
            RaisedPlanner.checkFunction(source);
            throw SqlErrors.bad(
                    source.start,
                    "RAISED can be read only by CREATE ALARM ... ON, or by a SELECT that is sent by itself");
        }
        if (alias != null && !joins.isEmpty()) {
            ForeignJoins.check(alias, joins.get(0));
        }
        RelationContext first = source.window() != null ? source.window().relation() : source.relation();
        int ofResults = (int)
                joins.stream().takeWhile(join -> isResults(join.relation())).count();
        for (JoinContext join : joins.subList(isResults(first) ? ofResults : 0, joins.size())) {
            if (isResults(join.relation())) {
                throw SqlErrors.bad(
                        join.relation().start,
                        isResults(first)
                                ? "join all the results first, and then the tables"
                                : "results can be joined only to results; group the stream's rows by window in a subquery, and join that");
            }
        }
        if (!isResults(first)) {
            return ofStream(first.name(), alias, joins);
        }
        boolean judgesPairs = source.getParent() instanceof AlarmContext && source.window() == null;
        List<Branch> branches = resultsOf(first);
        Derivations derived = new Derivations(
                ofResults == 0 ? branches : List.of(asOne(branches)), qualifierOf(first, alias), budget);
        for (JoinContext join : joins.subList(0, ofResults)) {
            derived.join(join, asOne(resultsOf(join.relation())), qualifierOf(join.relation(), join.alias));
            derived.requireWholeTime(join, judgesPairs || picksWindows(source));
        }
        List<JoinContext> tableJoins = joins.subList(ofResults, joins.size());
        Origin origin = judgesPairs
                ? derived.originOfAlarm(tableJoins, source.start)
                : derived.origin(tableJoins, source.window() != null, source.start);
        return ofResults > 0 || branches.size() > 1
                ? origin
                : origin.orMerged(() -> merged(branches.get(0), qualifierOf(first, alias), joins));
    }

    private Origin ofStream(NameContext stream, @Nullable NameContext alias, List<JoinContext> joins) {
        StreamColumns columns = streams.columnsOf(stream);
        return new Origin(streams.loggedIn(stream), Tokens.name(alias != null ? alias : stream), columns, joins, null);
    }

    /** The rows that stand before a MATCH_RECOGNIZE. */
    private Origin searchedIn(RelationContext relation) {
        if (!namesResults(relation)) {
            return ofStream(relation.name(), null, List.of());
        }
        List<Branch> branches = resultsNamedBy(relation);
        Name qualifier = qualifierOf(relation, null);
        Origin merged = branches.size() > 1 ? null : merged(branches.get(0), qualifier, List.of());
        return merged != null
                ? merged
                : new Derivations(branches, qualifier, budget).origin(List.of(), false, relation.start);
    }

    private static @Nullable Origin merged(Branch subquery, @Nullable Name qualifier, List<JoinContext> tableJoins) {
        Planned direct = subquery.onStream().get();
        return direct == null
                ? null
                : new Origin(
                        direct.origin.stream(),
                        Objects.requireNonNullElse(qualifier, subquery.query()),
                        direct.origin.columns().through(new MergedSubquery(direct)),
                        tableJoins,
                        null);
    }

    private static @Nullable Name qualifierOf(RelationContext relation, @Nullable NameContext alias) {
        NameContext name = alias != null ? alias : relation.name();
        return name == null ? null : Tokens.name(name);
    }

    private Branch asOne(List<Branch> union) {
        Token place = union.get(0).place();
        return union.size() == 1 ? union.get(0) : subquery(everythingIn(union, place), place);
    }

    private boolean isResults(RelationContext relation) {
        return relation.recognize() != null || namesResults(relation);
    }

    /** A name from WITH goes before a stream or a table, and those go before a query. */
    private boolean namesResults(RelationContext relation) {
        if (relation.name() == null) {
            return true;
        }
        Name name = Tokens.name(relation.name());
        return named.containsKey(name.key()) || (!streams.has(name) && queries.apply(name) != null);
    }

    private List<Branch> resultsOf(RelationContext relation) {
        return relation.recognize() == null
                ? resultsNamedBy(relation)
                : List.of(subquery(matches(relation, null), relation.start));
    }

    private List<Branch> resultsNamedBy(RelationContext relation) {
        if (relation.name() == null) {
            return within(relation.selects(), () -> branchesOf(relation.selects()));
        }
        List<Branch> branches = named.get(Tokens.name(relation.name()).key());
        return branches != null ? branches : List.of(resultsOf(relation.name()));
    }

    private Branch resultsOf(NameContext relation) {
        Name name = Tokens.name(relation);
        if (ownName != null && ownName.key().equals(name.key())) {
            throw SqlErrors.bad(relation.start, "a query cannot read its own results");
        }
        ResultSchema results = queries.apply(name);
        if (results == null) {
            throw SqlErrors.at(relation.start, ErrorCode.UNKNOWN_QUERY, "no such query or alarm: " + name.written());
        } else if (results.columns().isEmpty()) {
            throw SqlErrors.bad(relation.start, QueryPlan.Latest.GIVES_NO_RESULTS);
        }
        // However it is spelt, its readers share one derived stream.
        return new Branch(new Name(name.key(), true), results, null, relation.start);
    }
}
