package dev.millrace.cli.client;

import dev.millrace.cli.input.InputFlags;
import dev.millrace.cli.input.Parts;
import dev.millrace.cli.input.RecordFile;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.StreamDescription;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Input that can be read only once. Fields go to columns by name, so if it outlives a change of its stream it is read by the new columns. */
final class Pipe implements Parts<EncodedRows> {
    private final MillraceClient client;
    private final Delivery delivery;
    private final InputFlags flags;
    private final Pieces pieces;
    private final RecordFile<EncodedRows> records;
    private Schema schema;

    Pipe(MillraceClient client, Delivery delivery, Pieces pieces, @Nullable Path path, Schema schema, InputFlags flags)
            throws IOException {
        this.client = client;
        this.delivery = delivery;
        this.flags = flags;
        this.pieces = pieces;
        this.schema = schema;
        records = new RecordFile<>(path, schema, flags, rows -> rows);
    }

    @Override
    public RecordFile.@Nullable Part<EncodedRows> next() throws IOException {
        try {
            return records.next();
        } catch (MillraceException error) {
            if (error.code() != ErrorCode.BAD_RECORD || records.hasEnded()) {
                throw error;
            }
            return readByNewColumns(error);
        }
    }

    void send(RecordFile.Part<EncodedRows> part) {
        try {
            pieces.send(part.content(), (first, rest) -> {
                delivery.send(first, null);
                return rest.after(first);
            });
        } catch (MillraceException error) {
            // Only a whole part can be read again.
            if (error.code() != ErrorCode.COLUMNS_CHANGED || pieces.isInMidPart()) {
                throw error;
            }
            send(readByNewColumns(error));
        }
    }

    /** Throws the error, unless a change of the stream may explain it. */
    private RecordFile.Part<EncodedRows> readByNewColumns(MillraceException error) {
        StreamDescription now = client.describe(delivery.stream());
        if (now.schema().equals(schema)) {
            throw error;
        }
        schema = now.schema();
        flags.checkColumns(List.of(schema));
        RecordFile.Part<EncodedRows> again = records.readAgain(flags.readAs(schema));
        if (again == null) {
            throw error;
        }
        delivery.follow(now, flags.readAs(schema));
        return again;
    }

    @Override
    public String place() {
        return records.place();
    }

    @Override
    public double shareRead() throws IOException {
        return records.shareRead();
    }

    @Override
    public void close() throws IOException {
        records.close();
    }
}
