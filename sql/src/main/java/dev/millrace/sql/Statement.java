package dev.millrace.sql;

import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;

/**
 * One checked statement. A {@code text} is the statement as written, without the space and comments around it: a
 * repeated CREATE must match it. A {@code line} counts from 1 in the request, for errors that are found later.
 */
public sealed interface Statement {
    Name name();

    int line();

    record CreateStream(Name name, int line, String text, Schema schema, long retentionMs) implements Statement {}

    record CreateQuery(
            Name name, int line, String text, Name stream, QueryPlan plan, List<String> columnNames, long retentionMs)
            implements Statement {}

    record DropQuery(Name name, int line) implements Statement {}
}
