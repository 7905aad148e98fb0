package dev.millrace.sql.planner;

import dev.millrace.records.Column;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.Cohorts;
import dev.millrace.sql.Inquiry;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.ResultSchema;
import dev.millrace.sql.plan.SessionZone;
import dev.millrace.sql.syntax.Rule;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlLexer;
import dev.millrace.sql.syntax.SqlParser;
import dev.millrace.sql.syntax.SqlParser.AlterStreamContext;
import dev.millrace.sql.syntax.SqlParser.AskContext;
import dev.millrace.sql.syntax.SqlParser.CreateAlarmContext;
import dev.millrace.sql.syntax.SqlParser.CreateQueryContext;
import dev.millrace.sql.syntax.SqlParser.CreateStreamContext;
import dev.millrace.sql.syntax.SqlParser.CreateTableContext;
import dev.millrace.sql.syntax.SqlParser.DropQueryContext;
import dev.millrace.sql.syntax.SqlParser.DropStreamContext;
import dev.millrace.sql.syntax.SqlParser.HandleAlarmContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.PurgeQueryContext;
import dev.millrace.sql.syntax.SqlParser.SelectsContext;
import dev.millrace.sql.syntax.SqlParser.SettingsContext;
import dev.millrace.sql.syntax.SqlParser.StatementContext;
import dev.millrace.sql.syntax.SqlParser.WriteRowsContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Plans one request's statements in order, each seeing the streams as earlier ones leave them. */
public final class RequestPlanner {
    /** Plans one statement on these streams and by that level's rules, with its subqueries' columns so respelt. */
    private interface Planner {
        Statement.CreateQuery plan(
                Streams streams, int level, UnaryOperator<String> spelling, long mostSubqueryRetentionMs);
    }

    private final Streams streams;
    private final Function<Name, @Nullable ResultSchema> existingQueries;
    private final Map<String, Supplier<@Nullable ResultSchema>> resultsByKey = new HashMap<>();
    private final Cohorts cohorts;
    /** Whether a backfill of this stream is left out. A new stream has no past, so that lets an export replay however long it is. */
    private final Predicate<Name> ignoresBackfill;

    private final Set<String> droppedKeys = new HashSet<>();
    private final Set<String> cascadedKeys = new HashSet<>();
    private final PlanBudget budget = new PlanBudget();
    private boolean hasBackfill;
    private boolean replacesRows;
    private int streamsCreated;
    private int queriesCreated;
    private int queriesDropped;
    private int streamsChanged;
    private int inquiries;
    private int alarmActions;
    private int sinksChanged;
    private int ownersChanged;
    private int statements;

    public RequestPlanner(
            Function<Name, @Nullable Schema> existingStreams,
            Function<Name, @Nullable ResultSchema> existingQueries,
            Cohorts cohorts,
            long mostStatements) {
        this.cohorts = cohorts;
        ignoresBackfill =
                stream -> mostStatements > Limits.QUERIES_BESIDE_BACKFILL && existingStreams.apply(stream) == null;
        streams = new Streams(existingStreams);
        this.existingQueries = existingQueries;
    }

    public Statement plan(StatementContext statement, String text) {
        ParserRuleContext ifAbsent = statement.getRuleContext(SqlParser.IfAbsentContext.class, 0);
        boolean isGuarded = ifAbsent != null || statement.getRuleContext(SqlParser.IfPresentContext.class, 0) != null;
        if (!isGuarded || statement.getToken(SqlLexer.SINK, 0) != null) {
            return planAlways(statement, text);
        }
        NameContext written = statement.getRuleContext(NameContext.class, 0);
        Name name = Tokens.name(written);
        boolean ofQuery =
                statement.getToken(SqlLexer.QUERY, 0) != null || statement.getToken(SqlLexer.ALARM, 0) != null;
        if (ifAbsent == null) {
            return new Statement.Guarded(new Statement.Guard(name, ofQuery, true), planAlways(statement, text));
        } else if (statement.getToken(SqlLexer.REPLACE, 0) != null) {
            throw SqlErrors.bad(ifAbsent.start, "write either OR REPLACE or IF NOT EXISTS");
        }
        StreamColumns stream = ofQuery ? null : streams.find(name);
        ResultSchema results = ofQuery ? resultsOf(name) : null;
        int start = statement.start.getStartIndex();
        Statement create = planAlways(
                statement,
                text.substring(0, ifAbsent.start.getStartIndex() - start)
                        + text.substring(written.start.getStartIndex() - start));
        // Later statements see what is there already, and not what this one would have made.
        if (stream != null) {
            streams.put(name, stream.schema());
        } else if (results != null) {
            resultsByKey.put(name.key(), () -> results);
        }
        return new Statement.Guarded(new Statement.Guard(name, ofQuery, false), create);
    }

    private Statement planAlways(StatementContext statement, String text) {
        inquiries += statement instanceof AskContext ? 1 : 0;
        if (++statements > inquiries && inquiries > 0) {
            throw SqlErrors.bad(
                    statement.start,
                    "SHOW, DESCRIBE and EXPLAIN cannot share a request with a change; send them by themselves");
        }
        replacesRows |= statement instanceof SqlParser.ReplaceRowsContext;
        if (replacesRows && statements > 1) {
            throw SqlErrors.bad(
                    statement.start, "BEGIN, COMMIT and ROLLBACK REPLACE cannot share a request; send each by itself");
        } else if (statement instanceof SqlParser.ReplaceRowsContext replace) {
            streams.onlyTableOf(replace.name());
            return TablePlanner.plan(replace);
        } else if (statement instanceof AskContext ask) {
            checkCount(inquiries, Limits.INQUIRIES, "SHOW, DESCRIBE and EXPLAIN statements", ask.start);
            return new Statement.Ask(ask.start.getLine(), Inquiries.read(ask.inquiry(), this::explain));
        } else if (statement instanceof AlterStreamContext alter) {
            checkCount(++streamsChanged, Limits.STREAMS, "changes to streams", alter.start);
            return alterStream(alter);
        } else if (statement instanceof SqlParser.SetRetentionContext set) {
            checkCount(++streamsChanged, Limits.STREAMS, "changes to streams", set.start);
            return StreamChanges.setRetention(set, streams.columnsOf(set.name()));
        } else if (statement instanceof DropStreamContext drop) {
            checkCount(++streamsChanged, Limits.STREAMS, "changes to streams", drop.start);
            return dropStream(drop);
        } else if (statement instanceof CreateStreamContext create) {
            checkCount(++streamsCreated, Limits.STREAMS, "streams", create.start);
            return createStream(create, text);
        } else if (statement instanceof CreateTableContext create) {
            checkCount(++streamsCreated, Limits.STREAMS, "streams", create.start);
            Statement.CreateStream table = TablePlanner.plan(create, text);
            putCreated(table.name(), table.schema());
            return table;
        } else if (statement instanceof WriteRowsContext rows) {
            NameContext table = RowsPlanner.tableOf(rows.write());
            budget.startStatement();
            SessionZone zone = new Settings(rows.settings(), List.of(Settings.TIME_ZONE)).zone();
            return new RowsPlanner(table, streams.tableOf(table), zone, budget).plan(rows.write());
        } else if (statement instanceof CreateQueryContext create) {
            checkCount(++queriesCreated, Limits.QUERIES, "queries", create.start);
            return create(
                    Tokens.name(create.name()),
                    create,
                    withoutOrReplace(create, create.REPLACE(), create.QUERY(), text),
                    create.settings(),
                    create.REPLACE() != null,
                    layers -> layers.plan(create.selects()));
        } else if (statement.getToken(SqlLexer.SINK, 0) != null) {
            checkCount(++sinksChanged, Limits.SINK_STATEMENTS, "changes to sinks", statement.start);
            return statement instanceof SqlParser.CreateSinkContext create
                    ? SinkPlanner.plan(create)
                    : SinkPlanner.plan((SqlParser.OrderSinkContext) statement);
        } else if (statement instanceof SqlParser.AlterOwnershipContext alter) {
            checkCount(++ownersChanged, Limits.QUERIES, "changes to owners and teams", alter.start);
            return OwnerPlanner.plan(alter.ownership());
        } else if (statement instanceof SqlParser.ApplyContext) {
            if (statements > 1 || statement.start.getStopIndex() >= Limits.STATEMENT_BYTES) {
                throw SqlErrors.bad(statement.start, "APPLY must be the first statement of its request");
            }
            return new Statement.Apply(statement.start.getLine());
        } else if (statement instanceof HandleAlarmContext handle) {
            checkCount(++alarmActions, Limits.ALARM_ACTIONS, "actions on alarms", handle.start);
            return ActionPlanner.plan(handle, text, this::resultsOf, budget);
        } else if (statement instanceof CreateAlarmContext create) {
            checkCount(++queriesCreated, Limits.QUERIES, "queries", create.start);
            return create(
                    Tokens.name(create.name()),
                    create,
                    withoutOrReplace(create, create.REPLACE(), create.ALARM(), text),
                    create.settings(),
                    create.REPLACE() != null,
                    layers -> layers.plan(create.alarm()));
        }
        checkCount(++queriesDropped, Limits.QUERIES, "queries", statement.start);
        if (statement instanceof PurgeQueryContext purge) {
            return new Statement.PurgeQuery(Tokens.name(purge.name()), purge.start.getLine());
        }
        DropQueryContext drop = (DropQueryContext) statement;
        Name name = Tokens.name(drop.name());
        resultsByKey.put(name.key(), () -> null);
        droppedKeys.add(name.key());
        if (drop.CASCADE() == null) {
            return new Statement.DropQuery(name, drop.start.getLine());
        }
        cascadedKeys.add(name.key());
        return new Statement.DropWithReaders(name, drop.start.getLine());
    }

    static void checkCount(int count, int limit, String counted, Token place) {
        if (count > limit) {
            throw SqlErrors.pastLimit(place, limit, counted);
        }
    }

    private Statement createStream(CreateStreamContext create, String text) {
        Name name = Tokens.name(create.name());
        List<Column> columns = StreamColumns.declare(create.column());
        Settings settings = Settings.ofStream(create.settings(), WatermarkPlanner.MAX_AHEAD, WatermarkPlanner.MAX_JUMP);
        Schema schema = new Schema(
                List.copyOf(columns),
                settings.ignoresUnknownFields(),
                0,
                List.of(),
                WatermarkPlanner.plan(create.watermark(), columns, settings));
        putCreated(name, schema);
        return new Statement.CreateStream(
                name, create.start.getLine(), text, schema, settings.retentionMs(), settings.priority());
    }

    /** A repeated CREATE leaves a stream or table the columns that it has been given since. */
    private void putCreated(Name name, Schema schema) {
        StreamColumns existing = streams.find(name);
        if (existing == null || !existing.schema().asOf(0).equals(schema)) {
            streams.put(name, schema);
        }
    }

    private Statement alterStream(AlterStreamContext context) {
        Statement.AlterStream alter = StreamChanges.alter(
                context,
                context.TABLE() != null
                        ? streams.onlyTableOf(context.name())
                        : streams.columnsOf(context.name()).schema());
        streams.put(alter.name(), alter.after());
        return alter;
    }

    private Statement dropStream(DropStreamContext drop) {
        Name name = Tokens.name(drop.name());
        streams.drop(name);
        if (drop.CASCADE() != null) {
            cascadedKeys.add(name.key());
        }
        return new Statement.DropStream(name, drop.start.getLine(), drop.CASCADE() != null);
    }

    private Statement create(
            Name name,
            ParserRuleContext statement,
            String text,
            List<SettingsContext> settings,
            boolean replaces,
            Function<Layers, Layers.Planned> body) {
        Settings options = new Settings(
                settings,
                statement instanceof CreateAlarmContext
                        ? List.of(Settings.RETENTION, Settings.BACKFILL, LabelPlanner.LABELS)
                        : List.of(Settings.RETENTION, Settings.BACKFILL));
        long retentionMs = options.retentionMs();

        budget.startStatement();
        boolean goesOn = replaces && !isDropped(name);
        boolean replacesAlarm = goesOn && statement instanceof CreateAlarmContext;
        int firstLevel = replacesAlarm ? cohorts.levelOfRunning(name) : cohorts.level();
        Statement.CreateQuery query;
        try {
            Planner planner = (given, level, spelling, subqueryMs) -> body.apply(new Layers(
                                    given,
                                    name,
                                    this::resultsOf,
                                    Math.min(retentionMs, subqueryMs),
                                    cohortOf(name, statement, replaces),
                                    level,
                                    budget)
                            .respelling(spelling))
                    .as(name, statement.start.getLine(), text, retentionMs, replaces);
            query = planAtOrAbove(firstLevel, planner);
            Cohorts.Inputs running = goesOn ? cohorts.inputsOfRunning(name) : null;
            if (running != null) {
                query = onRunningInputs(query, statement, planner, running, firstLevel);
            }
            if (running != null && running.areOlder() && !replacesAlarm) {
                // Each replacement is a new life, so only its subqueries show a query's level.
                query = onRunningInputs(query, statement, planner, running, Cohorts.EIGHTH - 1);
            }
            if (query.derived() != null) {
                options.refuse(
                        Settings.BACKFILL,
                        "needs a query that reads a stream in one step, and this one reads the results of another query or step");
            }
        } catch (MillraceException fault) {
            if (fault.code() != ErrorCode.BAD_SQL || existingQueries.apply(name) == null || resultsOf(name) == null) {
                throw fault;
            }
            return new Statement.RepeatQuery(name, statement.start.getLine(), text, String.valueOf(fault.getMessage()));
        }
        query = replacesAlarm ? withRunningNames(query) : query;
        long backfillMs = options.backfillMs() > 0 && ignoresBackfill.test(query.stream()) ? 0 : options.backfillMs();
        hasBackfill |= backfillMs > 0 && (replaces || resultsOf(name) == null);
        if (hasBackfill) {
            checkCount(
                    queriesCreated,
                    Limits.QUERIES_BESIDE_BACKFILL,
                    "queries in a request with a backfill",
                    statement.start);
        }
        // A repeat leaves the running query its columns, though its text may mean more by now.
        if (replaces || isDropped(name) || resultsOf(name) == null) {
            resultsByKey.put(name.key(), query::results);
        }
        return query.withOptions(backfillMs, LabelPlanner.plan(options, query));
    }

    /** An older alarm's replacement may need a later rule. Whoever applies it then finds whether it can still take over. */
    private Statement.CreateQuery planAtOrAbove(int level, Planner planner) {
        try {
            return planner.plan(streams, level, UnaryOperator.identity(), Long.MAX_VALUE);
        } catch (MillraceException refusal) {
            if (level >= cohorts.level()) {
                throw refusal;
            }
            budget.startStatement();
            return planner.plan(streams, cohorts.level(), UnaryOperator.identity(), Long.MAX_VALUE);
        }
    }

    /** By an earlier statement of this request. */
    private boolean isDropped(Name query) {
        return droppedKeys.contains(query.key())
                || (!cascadedKeys.isEmpty() && cohorts.restsOnAny(query, cascadedKeys));
    }

    /**
     * A replacement must read the same subqueries, and an alarm keeps its keys only on the same rows. An added column renames subqueries
     * and renumbers {@code accepted_at}, so it is planned on the columns that it began with, if those will do. A longer retention renames them too.
     */
    private Statement.CreateQuery onRunningInputs(
            Statement.CreateQuery query,
            ParserRuleContext statement,
            Planner planner,
            Cohorts.Inputs running,
            int level) {
        if (query.derived() == null
                ? running.schemas().containsValue(query.schema())
                : running.stream().equals(query.stream())) {
            return query;
        }
        try {
            budget.startStatement();
            Statement.CreateQuery asBefore = planner.plan(
                    hasDistinctStar(statement) ? streams : streams.with(running.schemas()),
                    level,
                    name -> respelt(name, running.subqueryColumns(), query),
                    running.subqueryRetentionMs());
            return asBefore.stream().key().equals(running.stream().key())
                            && asBefore.columnNames().equals(query.columnNames())
                    ? asBefore.withoutSubqueries()
                    : query;
        } catch (MillraceException needsANewColumn) {
            return query;
        }
    }

    /** A column with no alias is named by its expression's text. If only the layout or case of that has changed, it keeps its name. */
    private Statement.CreateQuery withRunningNames(Statement.CreateQuery alarm) {
        ResultSchema running = resultsOf(alarm.name());
        List<String> names = new ArrayList<>(alarm.columnNames());
        for (int at = 0;
                running != null && at < Math.min(names.size(), running.columns().size());
                at++) {
            names.set(
                    at,
                    respelt(
                            names.get(at),
                            Set.of(running.columns().get(at).name().written()),
                            alarm));
        }
        return alarm.withColumnNames(List.copyOf(names));
    }

    private static String respelt(String name, Set<String> earlier, Statement.CreateQuery alarm) {
        boolean isOfExpression = !name.codePoints().allMatch(Character::isUnicodeIdentifierPart)
                && !alarm.text().contains(new Name(name, true).sql());
        return isOfExpression && !earlier.contains(name)
                ? earlier.stream()
                        .filter(each -> Rule.haveSameWords(name, each))
                        .findFirst()
                        .orElse(name)
                : name;
    }

    /** Its rows may then depend on columns that it does not name. */
    private static boolean hasDistinctStar(ParserRuleContext statement) {
        List<SqlParser.SelectContext> selects = Trees.findAllRuleNodes(statement, SqlParser.RULE_select).stream()
                .map(SqlParser.SelectContext.class::cast)
                .toList();
        return selects.stream().anyMatch(select -> select.DISTINCT() != null)
                && selects.stream()
                        .flatMap(select -> select.item().stream())
                        .anyMatch(item -> item.stop.getText().equals("*"));
    }

    /** A repeat or a replacement goes on with the running query's subqueries. A cascade may have taken that query. */
    private String cohortOf(Name query, ParserRuleContext statement, boolean replaces) {
        if (!Sequences.areIn(statement)
                && !(statement instanceof CreateAlarmContext create
                        && create.alarm().source().raised != null)) {
            return "";
        }
        String running = runningCohortOf(query, replaces);
        return running != null ? running : ContentNames.cohortLabel(cohorts.fresh());
    }

    private @Nullable String runningCohortOf(Name query, boolean replaces) {
        return (!cascadedKeys.isEmpty() && !replaces) || isDropped(query) ? null : cohorts.ofRunning(query);
    }

    private static String withoutOrReplace(
            ParserRuleContext create, @Nullable TerminalNode replace, TerminalNode kind, String text) {
        return replace == null
                ? text
                : create.start.getText() + " "
                        + text.substring(kind.getSymbol().getStartIndex() - create.start.getStartIndex());
    }

    private Inquiry explain(SelectsContext selects) {
        budget.startStatement();
        Layers.Planned planned =
                new Layers(streams, null, this::resultsOf, 0, "", cohorts.level(), budget).plan(selects);
        if (planned.origin().derived() != null) {
            throw SqlErrors.bad(
                    selects.start, "a query over results can be explained only once it exists, by its name");
        }
        return new Inquiry.ExplainPlan(
                planned.origin().stream(), planned.origin().columns().schema().version(), planned.plan());
    }

    private @Nullable ResultSchema resultsOf(Name query) {
        return resultsByKey
                .computeIfAbsent(query.key(), key -> {
                    ResultSchema results = existingQueries.apply(query);
                    return () -> results;
                })
                .get();
    }
}
