package dev.millrace.cluster.definitions;

import dev.millrace.cluster.log.TableRoom;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.engine.table.TableSizes;
import dev.millrace.records.MillraceException;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a request's statements add to the tables for good. A DELETE adds nothing, and an UPDATE at most its texts.
 *
 * @param updatedBytes these may pass the limit by a quarter, since they mostly replace other texts
 */
record WrittenRows(long addedBytes, long updatedBytes) {
    static WrittenRows of(List<Statement> statements) {
        long added = 0;
        long updated = 0;
        for (Statement statement : statements) {
            if (statement instanceof Statement.WriteRows write) {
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
        return new WrittenRows(added, updated);
    }

    @Nullable
    MillraceException refusal(MemoryAccount.Share tables) {
        if (addedBytes > 0) {
            return TableRoom.refusalOf(addedBytes + updatedBytes, tables);
        }
        boolean isWithinMargin = tables.usedBytes() + updatedBytes <= tables.limitBytes() + tables.mostBytes() / 4;
        return updatedBytes == 0 || isWithinMargin ? null : TableRoom.refusalOf(updatedBytes, tables);
    }
}
