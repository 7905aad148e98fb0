package dev.millrace.sql.planner;

import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import dev.millrace.sql.syntax.SqlParser.JoinContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stream that a query is registered on, and the joins that are left to plan, which are of tables.
 *
 * @param qualifier of the stream's columns, unless it is derived: those of results have their own
 */
record Origin(
        Name stream,
        Name qualifier,
        StreamColumns columns,
        List<JoinContext> tableJoins,
        Statement.@Nullable Derived derived) {}
