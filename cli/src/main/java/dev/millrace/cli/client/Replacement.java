package dev.millrace.cli.client;

import dev.millrace.client.MillraceClient;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import java.util.function.LongSupplier;

/** The replacement of a table's rows by {@code ingest --replace}. Closing it gives it up, unless it has been committed. */
final class Replacement implements AutoCloseable {
    private final MillraceClient client;
    private final String alter;
    private final String staged;
    private boolean isOver;

    /** @param table the text that the command was given, which finds it as in a URL */
    Replacement(MillraceClient client, String table) {
        this.client = client;
        Name found = Name.foundBy(table).get(0);
        String begun;
        try {
            begun = begin(found);
        } catch (MillraceException unknown) {
            if (unknown.code() != ErrorCode.UNKNOWN_STREAM) {
                throw unknown;
            }
            found = new Name(Name.foundBy(table).get(1).key(), true);
            begun = begin(found);
        }
        alter = "ALTER TABLE " + found.sql();
        staged = begun;
    }

    /** The name to send the rows to. */
    String staged() {
        return staged;
    }

    /**
     * A node of the release before does not know the count, so during an upgrade it may have to be checked here, a moment earlier.
     *
     * @param rows how many the cluster has acknowledged
     * @param stagedRows asks how many it has now
     */
    void commit(long rows, LongSupplier stagedRows) {
        String commit = alter + " COMMIT REPLACE '" + staged + "'";
        try {
            client.sql(commit + " EXPECTING " + rows + " ROWS");
        } catch (MillraceException refusal) {
            if (refusal.code() != ErrorCode.BAD_SQL) {
                throw refusal;
            } else if (stagedRows.getAsLong() != rows) {
                throw new MillraceException(ErrorCode.DATA_LOST, "the cluster has lost some of the new rows");
            }
            client.sql(commit);
        }
        isOver = true;
    }

    /** The failure in the user's terms. */
    static MillraceException explain(MillraceException error, boolean wasCommitting) {
        if (error.code() == ErrorCode.UNKNOWN_STREAM && !wasCommitting) {
            return new MillraceException(
                    error.code(),
                    "the table was dropped, another replacement began, or this one took too long (no row was replaced)");
        }
        return new MillraceException(
                error.code(),
                error.getMessage()
                        + (wasCommitting && error.code() == ErrorCode.OUTCOME_UNKNOWN
                                ? " (the table has either all the old rows or all the new, and the command can be repeated)"
                                : " (no row was replaced)"));
    }

    /** A failure here leaves the rows to expire. */
    @Override
    public void close() {
        if (!isOver) {
            client.sql(alter + " ROLLBACK REPLACE '" + staged + "'");
        }
    }

    private String begin(Name table) {
        return client.sql("ALTER TABLE " + table.sql() + " BEGIN REPLACE")
                .get(0)
                .name();
    }
}
