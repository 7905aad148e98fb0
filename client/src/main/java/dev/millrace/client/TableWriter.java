package dev.millrace.client;

import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Changes one table, exactly once and in the order of the calls. It batches rows as a {@link Producer} does, and is as
 * thread-safe. The records accepted after a change's {@code accepted_at} see it.
 */
public final class TableWriter implements AutoCloseable {
    private final Schema schema;
    private final int deleted;
    private final Producer producer;

    /** The producer must keep its requests in order. */
    TableWriter(Schema schema, Producer producer) {
        this.schema = schema;
        deleted = schema.deletedPlace();
        this.producer = producer;
    }

    /** Adds the row, or replaces the one with its key. Values go as in {@link Producer#append}. */
    public CompletableFuture<Ack> upsert(@Nullable Object... values) {
        checkCount(values, schema.columns().size() - 1, "columns");
        @Nullable Object[] row = new Object[values.length + 1];
        System.arraycopy(values, 0, row, 0, deleted);
        System.arraycopy(values, deleted, row, deleted + 1, values.length - deleted);
        return append(row);
    }

    /** Deletes the row with this key, if there is one. Values go in the order of the PRIMARY KEY. */
    public CompletableFuture<Ack> delete(Object... key) {
        checkCount(key, schema.key().size(), "key columns");
        @Nullable Object[] row = new Object[schema.columns().size()];
        for (int part = 0; part < key.length; part++) {
            row[schema.key().get(part)] = key[part];
        }
        row[deleted] = true;
        return append(row);
    }

    /** See {@link Producer#flush}. */
    public void flush() {
        producer.flush();
    }

    @Override
    public void close() {
        producer.close();
    }

    /** A row with no key is refused here, since the cluster would refuse its whole batch. */
    private CompletableFuture<Ack> append(@Nullable Object[] row) {
        for (int column : schema.key()) {
            if (row[column] == null) {
                throw new MillraceException(
                        ErrorCode.BAD_RECORD,
                        "the key column " + schema.columns().get(column).name().written() + " needs a value");
            }
        }
        return producer.append(row);
    }

    private static void checkCount(@Nullable Object[] values, int expected, String what) {
        if (values.length != expected) {
            throw new MillraceException(
                    ErrorCode.BAD_RECORD, values.length + " values were given for " + expected + " " + what);
        }
    }
}
