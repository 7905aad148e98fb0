package dev.millrace.sql.planner;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Schema;
import dev.millrace.sql.Statement;
import dev.millrace.sql.Statement.ReplaceRows.Step;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.CreateTableContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.ReplaceRowsContext;
import dev.millrace.sql.syntax.SqlParser.TableColumnContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Plans CREATE TABLE, which makes a stream of changes with a key, and the replacement of its rows. */
final class TablePlanner {
    static final String DELETED_IS_BUILT_IN = "_deleted is built in, so a table cannot declare it";

    private TablePlanner() {}

    static Statement.CreateStream plan(CreateTableContext create, String text) {
        List<Column> columns = StreamColumns.declare(
                create.tableColumn().stream().map(TableColumnContext::column).toList());
        RequestPlanner.checkCount(columns.size(), Limits.COLUMNS - 1, "columns", create.start);
        Schema declared = new Schema(columns, false);
        if (declared.indexOf(Schema.DELETED.name()) >= 0) {
            throw SqlErrors.bad(create.start, DELETED_IS_BUILT_IN);
        }
        Settings settings = Settings.ofStream(create.settings());
        Schema schema = Schema.ofTable(columns, settings.ignoresUnknownFields(), keyOf(create, declared));
        return new Statement.CreateStream(
                Tokens.name(create.table),
                create.start.getLine(),
                text,
                schema,
                settings.retentionMs(),
                settings.priority());
    }

    static Statement plan(ReplaceRowsContext replace) {
        Step step = Arrays.stream(Step.values())
                .filter(each -> each.name().equals(Tokens.keyword(replace.step)))
                .filter(each -> (each == Step.BEGIN) == (replace.staged == null))
                .findAny()
                .orElseThrow(
                        () -> SqlErrors.bad(
                                replace.step,
                                "write BEGIN REPLACE, and then COMMIT REPLACE or ROLLBACK REPLACE with the 'name' that it gave"));
        Statement.ReplaceRows plain = new Statement.ReplaceRows(
                Tokens.name(replace.name()),
                replace.start.getLine(),
                step,
                replace.staged == null ? "" : Tokens.unquote(replace.staged));
        if (replace.count == null) {
            return plain;
        }
        if (step != Step.COMMIT || !List.of("ROW", "ROWS").contains(Tokens.keyword(replace.unit))) {
            throw SqlErrors.bad(replace.count, "write COMMIT REPLACE 'name' EXPECTING so many ROWS");
        }
        try {
            return new Statement.CountedCommit(plain, Long.parseLong(replace.count.getText()));
        } catch (NumberFormatException tooLarge) {
            throw SqlErrors.bad(replace.count, "the number of rows is too large");
        }
    }

    private static List<Integer> keyOf(CreateTableContext create, Schema declared) {
        List<NameContext> inline = create.tableColumn().stream()
                .filter(column -> column.PRIMARY() != null)
                .map(column -> column.column().columnName)
                .toList();
        if (inline.size() + (create.key.isEmpty() ? 0 : 1) != 1) {
            throw SqlErrors.bad(create.start, "a table needs one PRIMARY KEY, which may list several columns");
        }
        List<Integer> key = new ArrayList<>();
        DistinctNames names = new DistinctNames();
        for (NameContext name : inline.isEmpty() ? create.key : inline) {
            int column = declared.indexOf(Tokens.name(name));
            if (column < 0) {
                throw SqlErrors.bad(name.start, "unknown column " + SqlErrors.quote(name.getText()));
            }
            if (declared.columns().get(column).type() == ColumnType.DOUBLE) {
                throw SqlErrors.bad(name.start, "a DOUBLE cannot be part of a key");
            }
            names.add(Tokens.name(name), name.start);
            key.add(column);
        }
        return key;
    }
}
