package dev.millrace.sql.planner;

import dev.millrace.records.Column;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.Schema;
import dev.millrace.sql.Statement;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser;
import dev.millrace.sql.syntax.SqlParser.AlterStreamContext;
import dev.millrace.sql.syntax.SqlParser.ColumnContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.List;

/** Plans ALTER STREAM and ALTER TABLE. */
final class StreamChanges {
    private StreamChanges() {}

    /** Adding a column that is there already changes nothing, so that a script can be run again. */
    static Statement.AlterStream alter(AlterStreamContext alter, Schema before) {
        Schema schema = before;
        for (ColumnContext declaration : alter.column()) {
            Column column = StreamColumns.declare(declaration);
            Column namesake = schema.columns().stream()
                    .filter(other -> other.name().key().equals(column.name().key())
                            || other.name().written().equals(column.name().written()))
                    .findAny()
                    .orElse(null);
            if (schema.isTable() && Schema.DELETED.equals(namesake)) {
                throw SqlErrors.bad(declaration.start, TablePlanner.DELETED_IS_BUILT_IN);
            } else if (namesake == null) {
                RequestPlanner.checkCount(schema.columns().size() + 1, Limits.COLUMNS, "columns", declaration.start);
                schema = schema.plus(column);
            } else if (!namesake.equals(column)) {
                throw SqlErrors.at(
                        declaration.start,
                        ErrorCode.NAME_IN_USE,
                        "the " + (schema.isTable() ? "table" : "stream") + " already has the column "
                                + namesake.name().sql() + " " + namesake.type());
            }
        }
        return new Statement.AlterStream(Tokens.name(alter.name()), alter.start.getLine(), before, schema);
    }

    static Statement.SetRetention setRetention(SqlParser.SetRetentionContext set, StreamColumns stream) {
        if (stream.areOfLateRows()) {
            throw SqlErrors.bad(
                    set.name().start, "late rows are kept as long as the rest of their stream, so alter that");
        }
        long retentionMs =
                Settings.of(set.setting(), List.of(Settings.RETENTION)).retentionMs();
        return new Statement.SetRetention(Tokens.name(set.name()), set.start.getLine(), retentionMs);
    }
}
