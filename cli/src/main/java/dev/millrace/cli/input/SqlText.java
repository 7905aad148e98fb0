package dev.millrace.cli.input;

import dev.millrace.cli.CommandFailure;
import dev.millrace.records.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads a file of statements. */
public final class SqlText {
    private SqlText() {}

    /** From standard input for null or "-". */
    public static String read(@Nullable Path file) throws IOException {
        try (InputStream in = RecordFile.open(file)) {
            byte[] bytes = in.readNBytes(Limits.SQL_REQUEST_BYTES + 1);
            checkLength(bytes.length);
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new CommandFailure((file == null ? "" : file + ": ") + "the statements are not valid UTF-8");
        }
    }

    static void checkLength(long length) {
        if (length > Limits.SQL_REQUEST_BYTES) {
            throw new CommandFailure(
                    "the statements are over the limit of " + (Limits.SQL_REQUEST_BYTES >> 20) + " MiB");
        }
    }
}
