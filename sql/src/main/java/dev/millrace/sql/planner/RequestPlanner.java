package dev.millrace.sql.planner;

import dev.millrace.records.Column;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.ColumnContext;
import dev.millrace.sql.syntax.SqlParser.CreateQueryContext;
import dev.millrace.sql.syntax.SqlParser.CreateStreamContext;
import dev.millrace.sql.syntax.SqlParser.DropQueryContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.SourceContext;
import dev.millrace.sql.syntax.SqlParser.StatementContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Plans one request's statements in order, each seeing the streams that earlier ones create. */
public final class RequestPlanner {
    private final Function<Name, @Nullable Schema> existingStreams;
    private final Map<String, StreamColumns> streamsByKey = new HashMap<>();
    private final PlanBudget budget = new PlanBudget();
    private int streamsCreated;
    private int queriesCreated;
    private int queriesDropped;

    public RequestPlanner(Function<Name, @Nullable Schema> existingStreams) {
        this.existingStreams = existingStreams;
    }

    public Statement plan(StatementContext statement, String text) {
        if (statement instanceof CreateStreamContext create) {
            checkCount(++streamsCreated, Limits.STREAMS, "streams", create.start);
            return createStream(create, text);
        } else if (statement instanceof CreateQueryContext create) {
            checkCount(++queriesCreated, Limits.QUERIES, "queries", create.start);
            return createQuery(create, text);
        }
        checkCount(++queriesDropped, Limits.QUERIES, "queries", statement.start);
        return new Statement.DropQuery(Tokens.name(((DropQueryContext) statement).name()), statement.start.getLine());
    }

    static void checkCount(int count, int limit, String counted, Token place) {
        if (count > limit) {
            throw SqlErrors.pastLimit(place, limit, counted);
        }
    }

    private Statement createStream(CreateStreamContext create, String text) {
        Name name = Tokens.name(create.name());
        List<Column> columns = new ArrayList<>();
        DistinctNames names = new DistinctNames();
        for (ColumnContext column : create.column()) {
            checkCount(columns.size() + 1, Limits.COLUMNS, "columns", column.start);
            Name columnName = Tokens.name(column.columnName);
            if (StreamColumns.BUILT_IN_NAMES.contains(columnName.key())) {
                throw SqlErrors.bad(column.start, columnName.key() + " is built in, so a stream cannot declare it");
            }
            names.add(columnName, column.start);
            columns.add(new Column(columnName, Tokens.type(column.type)));
        }
        Settings settings = new Settings(
                create.settings() == null ? List.of() : List.of(create.settings()),
                List.of(Settings.RETENTION, Settings.UNKNOWN_FIELDS));
        Schema schema = new Schema(List.copyOf(columns), settings.ignoresUnknownFields());
        streamsByKey.put(name.key(), new StreamColumns(schema));
        return new Statement.CreateStream(name, create.start.getLine(), text, schema, settings.retentionMs());
    }

    private Statement createQuery(CreateQueryContext create, String text) {
        Name name = Tokens.name(create.name());
        long retentionMs = new Settings(create.settings(), List.of(Settings.RETENTION)).retentionMs();
        SourceContext source = create.select().source();
        NameContext streamName = source.window() != null ? source.window().stream : source.name();
        Name stream = Tokens.name(streamName);
        budget.startStatement();
        QueryPlanner planner = new QueryPlanner(create.select(), stream, columnsOf(stream, streamName.start), budget);
        QueryPlan plan = planner.plan();
        return new Statement.CreateQuery(
                name, create.start.getLine(), text, stream, plan, planner.columnNames(), retentionMs);
    }

    private StreamColumns columnsOf(Name stream, Token place) {
        StreamColumns columns = streamsByKey.get(stream.key());
        if (columns == null) {
            Schema schema = existingStreams.apply(stream);
            if (schema == null) {
                throw SqlErrors.at(
                        place, ErrorCode.UNKNOWN_STREAM, "unknown stream " + SqlErrors.quote(stream.written()));
            }
            columns = new StreamColumns(schema);
            streamsByKey.put(stream.key(), columns);
        }
        return columns;
    }
}
