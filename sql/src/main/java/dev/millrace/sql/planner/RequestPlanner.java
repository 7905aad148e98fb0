package dev.millrace.sql.planner;

import dev.millrace.records.Column;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.sql.Inquiry;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.AlterStreamContext;
import dev.millrace.sql.syntax.SqlParser.AskContext;
import dev.millrace.sql.syntax.SqlParser.CreateAlarmContext;
import dev.millrace.sql.syntax.SqlParser.CreateQueryContext;
import dev.millrace.sql.syntax.SqlParser.CreateStreamContext;
import dev.millrace.sql.syntax.SqlParser.CreateTableContext;
import dev.millrace.sql.syntax.SqlParser.DropQueryContext;
import dev.millrace.sql.syntax.SqlParser.DropStreamContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.PurgeQueryContext;
import dev.millrace.sql.syntax.SqlParser.SelectContext;
import dev.millrace.sql.syntax.SqlParser.SourceContext;
import dev.millrace.sql.syntax.SqlParser.StatementContext;
import dev.millrace.sql.syntax.SqlParser.WriteRowsContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Plans one request's statements in order, each seeing the streams as earlier ones leave them. */
public final class RequestPlanner {
    private final Function<Name, @Nullable Schema> existingStreams;
    private final Map<String, StreamColumns> streamsByKey = new HashMap<>();
    private final Set<String> droppedStreams = new HashSet<>();
    private final PlanBudget budget = new PlanBudget();
    private int streamsCreated;
    private int queriesCreated;
    private int queriesDropped;
    private int streamsChanged;
    private int inquiries;
    private int statements;

    public RequestPlanner(Function<Name, @Nullable Schema> existingStreams) {
        this.existingStreams = existingStreams;
    }

    public Statement plan(StatementContext statement, String text) {
        inquiries += statement instanceof AskContext ? 1 : 0;
        if (++statements > inquiries && inquiries > 0) {
            throw SqlErrors.bad(
                    statement.start,
                    "SHOW, DESCRIBE and EXPLAIN cannot share a request with a change; send them by themselves");
        }
        if (statement instanceof AskContext ask) {
            checkCount(inquiries, Limits.INQUIRIES, "SHOW, DESCRIBE and EXPLAIN statements", ask.start);
            return new Statement.Ask(ask.start.getLine(), Inquiries.read(ask.inquiry(), this::explain));
        } else if (statement instanceof AlterStreamContext alter) {
            checkCount(++streamsChanged, Limits.STREAMS, "changes to streams", alter.start);
            return alterStream(alter);
        } else if (statement instanceof DropStreamContext drop) {
            checkCount(++streamsChanged, Limits.STREAMS, "changes to streams", drop.start);
            return dropStream(drop);
        } else if (statement instanceof CreateStreamContext create) {
            checkCount(++streamsCreated, Limits.STREAMS, "streams", create.start);
            return createStream(create, text);
        } else if (statement instanceof CreateTableContext create) {
            checkCount(++streamsCreated, Limits.STREAMS, "streams", create.start);
            Statement.CreateStream table = TablePlanner.plan(create, text);
            streamsByKey.put(table.name().key(), new StreamColumns(table.schema()));
            return table;
        } else if (statement instanceof WriteRowsContext rows) {
            NameContext table = RowsPlanner.tableOf(rows.write());
            budget.startStatement();
            return new RowsPlanner(table, tableOf(table), budget).plan(rows.write());
        } else if (statement instanceof CreateQueryContext create) {
            checkCount(++queriesCreated, Limits.QUERIES, "queries", create.start);
            return createQuery(create, text);
        } else if (statement instanceof CreateAlarmContext create) {
            checkCount(++queriesCreated, Limits.QUERIES, "queries", create.start);
            return createAlarm(create, text);
        }
        checkCount(++queriesDropped, Limits.QUERIES, "queries", statement.start);
        if (statement instanceof PurgeQueryContext purge) {
            return new Statement.PurgeQuery(Tokens.name(purge.name()), purge.start.getLine());
        }
        return new Statement.DropQuery(Tokens.name(((DropQueryContext) statement).name()), statement.start.getLine());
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
        StreamColumns existing = find(name);
        // A repeated CREATE leaves the stream the columns that it has been given since.
        if (existing == null || !existing.schema().asOf(0).equals(schema)) {
            streamsByKey.put(name.key(), new StreamColumns(schema));
        }
        return new Statement.CreateStream(
                name, create.start.getLine(), text, schema, settings.retentionMs(), settings.priority());
    }

    private Statement alterStream(AlterStreamContext context) {
        Statement.AlterStream alter =
                StreamChanges.alter(context, columnsOf(context.name()).schema());
        streamsByKey.put(alter.name().key(), new StreamColumns(alter.after()));
        return alter;
    }

    private Statement dropStream(DropStreamContext drop) {
        Name name = Tokens.name(drop.name());
        streamsByKey.remove(name.key());
        droppedStreams.add(name.key());
        return new Statement.DropStream(name, drop.start.getLine(), drop.CASCADE() != null);
    }

    private Statement createQuery(CreateQueryContext create, String text) {
        Name name = Tokens.name(create.name());
        long retentionMs = new Settings(create.settings(), List.of(Settings.RETENTION)).retentionMs();
        NameContext stream = streamOf(create.select());
        QueryPlanner planner = plannerOf(create.select());
        QueryPlan plan = planner.plan();
        return new Statement.CreateQuery(
                name,
                create.start.getLine(),
                withoutOrReplace(create, text),
                loggedIn(stream),
                columnsOf(stream).schema(),
                planner.tables(),
                plan,
                planner.columnNames(),
                retentionMs,
                create.REPLACE() != null);
    }

    private Statement createAlarm(CreateAlarmContext create, String text) {
        Name name = Tokens.name(create.name());
        long retentionMs = new Settings(create.settings(), List.of(Settings.RETENTION)).retentionMs();
        NameContext stream = streamOf(create.alarm().source());
        budget.startStatement();
        AlarmPlanner planner =
                new AlarmPlanner(create.alarm(), Tokens.name(stream), columnsOf(stream), this::tableOf, budget);
        QueryPlan plan = planner.plan();
        return new Statement.CreateQuery(
                name,
                create.start.getLine(),
                text,
                loggedIn(stream),
                columnsOf(stream).schema(),
                planner.tables(),
                plan,
                planner.columnNames(),
                retentionMs,
                false);
    }

    private static String withoutOrReplace(CreateQueryContext create, String text) {
        return create.REPLACE() == null
                ? text
                : create.start.getText() + " "
                        + text.substring(create.QUERY().getSymbol().getStartIndex() - create.start.getStartIndex());
    }

    private Inquiry explain(SelectContext select) {
        NameContext stream = streamOf(select);
        return new Inquiry.ExplainPlan(
                loggedIn(stream),
                columnsOf(stream).schema().version(),
                plannerOf(select).plan());
    }

    private QueryPlanner plannerOf(SelectContext select) {
        NameContext stream = streamOf(select);
        budget.startStatement();
        return new QueryPlanner(select, Tokens.name(stream), columnsOf(stream), this::tableOf, budget);
    }

    private static NameContext streamOf(SelectContext select) {
        return streamOf(select.source());
    }

    private static NameContext streamOf(SourceContext source) {
        return source.window() != null ? source.window().stream : source.name();
    }

    private Schema tableOf(NameContext tableName) {
        StreamColumns columns = find(Tokens.name(tableName));
        if (columns == null) {
            throw SqlErrors.at(
                    tableName.start,
                    ErrorCode.UNKNOWN_STREAM,
                    "unknown table " + SqlErrors.quote(Tokens.name(tableName).written()));
        }
        return columns.schema();
    }

    private StreamColumns columnsOf(NameContext streamName) {
        Name stream = Tokens.name(streamName);
        StreamColumns columns = find(stream);
        if (columns == null) {
            columns = findLateRows(stream);
        }
        if (columns == null) {
            throw SqlErrors.at(
                    streamName.start, ErrorCode.UNKNOWN_STREAM, "unknown stream " + SqlErrors.quote(stream.written()));
        }
        if (columns.schema().isTable()) {
            throw SqlErrors.bad(
                    streamName.start,
                    SqlErrors.quote(stream.written())
                            + " is a table: it can be joined to a stream, but not queried alone or altered");
        }
        return columns;
    }

    /** A query on a stream's late rows is registered on the stream itself. */
    private Name loggedIn(NameContext source) {
        Name name = Tokens.name(source);
        return columnsOf(source).areOfLateRows() ? Objects.requireNonNull(Watermark.ownerOf(name)) : name;
    }

    private @Nullable StreamColumns findLateRows(Name companion) {
        Name owner = Watermark.ownerOf(companion);
        StreamColumns columns = owner == null ? null : find(owner);
        return columns == null || columns.watermark() == null ? null : columns.ofLateRows();
    }

    private @Nullable StreamColumns find(Name stream) {
        return streamsByKey.computeIfAbsent(stream.key(), key -> {
            Schema schema = droppedStreams.contains(key) ? null : existingStreams.apply(stream);
            return schema == null ? null : new StreamColumns(schema);
        });
    }
}
