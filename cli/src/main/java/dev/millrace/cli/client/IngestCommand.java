package dev.millrace.cli.client;

import dev.millrace.cli.input.InputFlags;
import dev.millrace.cli.input.RecordFile;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.client.ProducerOptions;
import dev.millrace.records.Ack;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "ingest",
        description = "Sends a file or standard input to a stream, in order, exactly once. It stops at the first bad"
                + " record, and says how far it got.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {"  millrace ingest readings today.csv", "  tail -f gateway.ndjson | millrace ingest readings"})
public final class IngestCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "STREAM", description = "The stream's name.")
    private String stream = "";

    @Parameters(index = "1", arity = "0..1", paramLabel = "FILE", description = "Default: standard input.")
    private @Nullable Path file;

    @Mixin
    private InputFlags input = new InputFlags();

    @Option(
            names = "--producer-id",
            paramLabel = "ID",
            description = "Makes it safe to send the same file again after a failure, if it is under 256 MiB.")
    private @Nullable String producerId;

    private long accepted;
    private long duplicates;
    private long late;

    @Override
    int run(MillraceClient client) throws IOException {
        Schema schema = client.schema(stream);
        input.checkColumns(List.of(schema));
        try (Producer producer = client.producer(stream, producerOptions(!RecordFile.isRegular(file)));
                RecordFile<EncodedRows> records = new RecordFile<>(file, schema, input, rows -> rows)) {
            for (RecordFile.Part<EncodedRows> part = records.next(); part != null; part = records.next()) {
                send(part, producer);
            }
        }
        out().println("Accepted " + accepted + (accepted == 1 ? " record" : " records")
                + (duplicates > 0 ? ", of which " + duplicates + " had been sent before" : ""));
        if (late > 0) {
            out().println(late + " came too late for windows on measured time, and can be read from " + stream
                    + "_late");
        }
        return CommandLine.ExitCode.OK;
    }

    /** One request at a time keeps the input's order, and leaves nothing in doubt after the one that fails. */
    private void send(RecordFile.Part<EncodedRows> piece, Producer producer) {
        try {
            Ack ack = producer.send(piece.content()).join();
            accepted += ack.accepted();
            late += Objects.requireNonNullElse(ack.late(), 0);
            duplicates += ack.duplicate() ? ack.accepted() : 0;
        } catch (CompletionException failure) {
            if (!(failure.getCause() instanceof MillraceException error)) {
                throw failure;
            }
            String before = accepted == 0
                    ? ""
                    : "the " + accepted + " records before line " + piece.firstLine() + " were accepted, and ";
            String rest = error.code() == ErrorCode.OUTCOME_UNKNOWN
                    ? "some from line " + piece.firstLine() + " on may have been accepted"
                    : accepted == 0 ? "nothing was accepted" : "no others";
            throw new MillraceException(error.code(), error.getMessage() + " (" + before + rest + ")");
        }
    }

    private ProducerOptions producerOptions(boolean live) {
        ProducerOptions options = ProducerOptions.DEFAULTS.withTimeout(timeout());
        if (producerId == null) {
            return options;
        }
        if (live) {
            throw misuse("--producer-id needs a file, since a pipe is not cut into the same requests each time");
        }
        try {
            return options.withId(producerId);
        } catch (IllegalArgumentException e) {
            throw misuse(String.valueOf(e.getMessage()));
        }
    }
}
