package dev.millrace.cli.client;

import dev.millrace.cli.input.InputFlags;
import dev.millrace.cli.input.Progress;
import dev.millrace.cli.input.RecordFile;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.client.ProducerOptions;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "ingest",
        description = "Sends a file or standard input to a stream, in order, exactly once. It stops at the first bad"
                + " record, and says how far it got. If a file was not finished, the same command goes on from there.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  millrace ingest readings today.csv",
            "  millrace ingest readings export.txt --zone Europe/Paris --null '?'",
            "  tail -f gateway.ndjson | millrace ingest readings"
        })
public final class IngestCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "STREAM", description = "The stream's or table's name.")
    private String stream = "";

    @Parameters(index = "1", arity = "0..1", paramLabel = "FILE", description = "Default: standard input.")
    private @Nullable Path file;

    @Mixin
    private InputFlags input = new InputFlags();

    @Option(
            names = "--producer-id",
            paramLabel = "ID",
            description = "Remember the file under this name, so that it counts once even after it has all been sent.")
    private @Nullable String producerId;

    @Option(names = "--restart", description = "Send the whole file, even what has been sent before.")
    private boolean restarts;

    @Option(names = "--json", description = "Print the counts as one JSON object.")
    private boolean json;

    @Override
    int run(MillraceClient client) throws IOException {
        Upload.Resumption resumption = resumption();
        Schema schema = client.schema(stream);
        input.checkColumns(List.of(schema));
        try (Producer producer = client.producer(stream, ProducerOptions.DEFAULTS.withTimeout(timeout()));
                RecordFile<EncodedRows> records = new RecordFile<>(file, schema, input, rows -> rows)) {
            Upload upload = new Upload(client, stream, producer, resumption, restarts);
            sendAll(records, upload);
            upload.checkComplete();
            report(upload);
            upload.forget();
        }
        return CommandLine.ExitCode.OK;
    }

    private void sendAll(RecordFile<EncodedRows> records, Upload upload) throws IOException {
        try (Progress progress = new Progress(err())) {
            progress.begin("Sending to " + stream);
            for (RecordFile.Part<EncodedRows> part = records.next(); part != null; part = records.next()) {
                upload.send(part);
                progress.show(upload.accepted(), records.shareRead());
            }
        } catch (MillraceException error) {
            throw new MillraceException(
                    error.code(), error.getMessage() + " (" + howFar(error, upload, records.line()) + ")");
        }
    }

    private String howFar(MillraceException error, Upload upload, long line) {
        boolean inDoubt = error.code() == ErrorCode.OUTCOME_UNKNOWN;
        if (upload.accepted() == 0 && !inDoubt) {
            return "nothing was accepted";
        }
        return (upload.accepted() == 0
                        ? ""
                        : "the " + upload.accepted() + " records before line " + line + " were accepted, and ")
                + (inDoubt ? "some from line " + line + " on may have been accepted" : "no others")
                + (RecordFile.isRegular(file) ? "; the same command will go on from there" : "");
    }

    private void report(Upload upload) {
        if (json) {
            out().println(String.format(
                    Locale.ROOT,
                    "{\"accepted\":%d,\"sent_before\":%d,\"late\":%d}",
                    upload.accepted(),
                    upload.sentBefore(),
                    upload.late()));
            return;
        }
        out().println("Accepted " + upload.accepted() + (upload.accepted() == 1 ? " record" : " records")
                + (upload.sentBefore() > 0 ? ", of which " + upload.sentBefore() + " had been sent before" : ""));
        if (upload.late() > 0) {
            out().println(upload.late() + " came too late for windows on measured time, and can be read from " + stream
                    + "_late");
        }
    }

    private Upload.Resumption resumption() {
        if (RecordFile.isRegular(file)) {
            return producerId == null ? new Upload.Resumption.ByContent() : new Upload.Resumption.ByName(producerId);
        } else if (producerId != null) {
            throw misuse("--producer-id needs a file, since a pipe is not cut into the same requests each time");
        }
        return new Upload.Resumption.None();
    }
}
