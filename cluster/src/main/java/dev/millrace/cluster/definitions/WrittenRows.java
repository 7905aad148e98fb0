package dev.millrace.cluster.definitions;

import dev.millrace.cluster.log.TableRoom;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableSizes;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a request's statements add to the tables for good. A DELETE adds nothing, and an UPDATE at most its texts.
 *
 * @param updatedBytes these may pass the limit by a quarter, since they mostly replace other texts
 * @param others those whose need depends on the rows that a table has
 */
record WrittenRows(long addedBytes, long updatedBytes, List<Statement> others) {
    static WrittenRows of(List<Statement> statements) {
        long added = 0;
        long updated = 0;
        List<Statement> others = new ArrayList<>();
        for (Statement statement : statements) {
            if (statement instanceof Statement.AlterStream || statement instanceof Statement.ReplaceRows) {
                others.add(statement);
            } else if (statement instanceof Statement.WriteRows write) {
                // Encoded texts are at least as long as they are in memory, but for the few that mix scripts.
                long textBytes =
                        TableSizes.hasTexts(write.schema()) ? write.rows().length() : 0;
                if (write.addsRows()) {
                    added += RowsReader.countRows(write.rows()) * TableSizes.rowBytes(write.schema()) + textBytes;
                } else if (write.kept().length > 0) {
                    updated += textBytes;
                }
            }
        }
        return new WrittenRows(added, updated, others);
    }

    @Nullable
    MillraceException refusal(MemoryAccount.Share tables, Function<Name, @Nullable Table> held) {
        long grownBytes = addedBytes
                + others.stream()
                        .mapToLong(statement -> bytesOf(statement, held))
                        .sum();
        if (grownBytes > 0) {
            return TableRoom.refusalOf(grownBytes + updatedBytes, tables);
        }
        boolean isWithinMargin = tables.usedBytes() + updatedBytes <= tables.limitBytes() + tables.mostBytes() / 4;
        return updatedBytes == 0 || isWithinMargin ? null : TableRoom.refusalOf(updatedBytes, tables);
    }

    /** A new column's NULLs take as much as values. Staged rows may all be new, but share their texts. */
    private static long bytesOf(Statement statement, Function<Name, @Nullable Table> held) {
        if (statement instanceof Statement.AlterStream alter) {
            Table table = held.apply(alter.name());
            return table == null
                    ? 0
                    : table.storedRows() * (TableSizes.rowBytes(alter.after()) - TableSizes.rowBytes(alter.before()));
        }
        Statement.ReplaceRows replace = (Statement.ReplaceRows) statement;
        Table staged = replace.step() == Statement.ReplaceRows.Step.COMMIT
                ? held.apply(Name.unquoted(replace.staged()))
                : null;
        return staged == null ? 0 : staged.rowCountAt(Long.MAX_VALUE) * TableSizes.rowBytes(staged.schema());
    }
}
