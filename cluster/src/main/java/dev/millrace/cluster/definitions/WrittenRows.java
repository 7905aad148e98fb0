package dev.millrace.cluster.definitions;

import dev.millrace.cluster.log.TableRoom;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Staging;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableSizes;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
            if (statement instanceof Statement.AlterStream || replacementIn(statement) != null) {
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

    static Statement.@Nullable ReplaceRows replacementIn(Statement statement) {
        if (statement instanceof Statement.CountedCommit counted) {
            return counted.commit();
        }
        return statement instanceof Statement.ReplaceRows replace ? replace : null;
    }

    /** For a commit that states its rows, the view must have every tick from before the request. */
    @Nullable
    MillraceException refusal(ClusterView view, MemoryAccount.Share tables, Function<Name, @Nullable Table> held) {
        MillraceException miscount = others.size() == 1 && others.get(0) instanceof Statement.CountedCommit counted
                ? miscountOf(counted, view)
                : null;
        return miscount != null ? miscount : lackOfRoom(tables, held);
    }

    /** Only the sequencer knows whether a replacement that has ended was committed by an earlier copy of this request. */
    private static @Nullable MillraceException miscountOf(Statement.CountedCommit counted, ClusterView view) {
        StreamInfo staged = view.catalog().stream(Name.unquoted(counted.commit().staged()));
        if (staged == null || !Staging.isStaged(staged) || view.nextOffset(staged.id()) == counted.rows()) {
            return null;
        }
        long taken = view.nextOffset(staged.id());
        return new MillraceException(
                taken < counted.rows() ? ErrorCode.DATA_LOST : ErrorCode.BAD_REQUEST,
                "line " + counted.line() + ": this replacement of "
                        + counted.commit().name().written() + " has " + taken + " rows, and not " + counted.rows()
                        + "; nothing was applied, so begin the replacement again");
    }

    private @Nullable MillraceException lackOfRoom(MemoryAccount.Share tables, Function<Name, @Nullable Table> held) {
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
        Statement.ReplaceRows replace = Objects.requireNonNull(replacementIn(statement));
        Table staged = replace.step() == Statement.ReplaceRows.Step.COMMIT
                ? held.apply(Name.unquoted(replace.staged()))
                : null;
        return staged == null ? 0 : staged.rowCountAt(Long.MAX_VALUE) * TableSizes.rowBytes(staged.schema());
    }
}
