package dev.millrace.cli.client;

import dev.millrace.cli.input.InputFlags;
import dev.millrace.cli.input.Parts;
import dev.millrace.cli.input.Progress;
import dev.millrace.cli.input.RecordFile;
import dev.millrace.cli.run.SortedFile;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.client.ProducerOptions;
import dev.millrace.client.StreamDescription;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.OnTime;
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
        description =
                "Sends a file or standard input to a stream, exactly once. A file for a stream with a watermark is sorted by"
                        + " time, and any other input keeps its order. It stops at the first bad record, and says how far it got. If a file was not finished, the same command goes on from there.",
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

    @Option(
            names = "--allow-late",
            description = "Send records that are too late for windows on measured time, and succeed.")
    private boolean allowsLate;

    @Option(names = "--json", description = "Print the counts as one JSON object.")
    private boolean json;

    @Override
    int run(MillraceClient client) throws IOException {
        Upload.Resumption resumption = resumption();
        StreamDescription target = client.describe(stream);
        Schema schema = target.schema();
        input.checkColumns(List.of(schema));
        if (schema.watermark() == null || file == null || !RecordFile.isRegular(file)) {
            try (Parts<EncodedRows> records = new RecordFile<>(file, schema, input, rows -> rows)) {
                upload(client, records, resumption, lateRowsOf(target));
            }
            return CommandLine.ExitCode.OK;
        }
        try (SortedFile records = new SortedFile()) {
            try (Progress progress = new Progress(err())) {
                records.read(file, schema, input, progress);
            } catch (MillraceException error) {
                throw new MillraceException(error.code(), error.getMessage() + " (nothing was accepted)");
            }
            // Sorting takes time, in which the watermark moves on.
            LateRows lateRows = lateRowsOf(client.describe(stream));
            if (lateRows != null) {
                lateRows.checkLastStamp(records.lastStamp());
            }
            upload(client, records, resumption, lateRows);
        }
        return CommandLine.ExitCode.OK;
    }

    private @Nullable LateRows lateRowsOf(StreamDescription target) {
        OnTime onTime = target.onTime();
        return allowsLate || onTime == null ? null : new LateRows(stream, target.schema(), onTime);
    }

    /** A pipe may be live, so it goes on past a late record, and fails only at its end. */
    private void upload(
            MillraceClient client,
            Parts<EncodedRows> records,
            Upload.Resumption resumption,
            @Nullable LateRows lateRows)
            throws IOException {
        boolean isFile = RecordFile.isRegular(file);
        try (Producer producer = client.producer(stream, ProducerOptions.DEFAULTS.withTimeout(timeout()))) {
            Upload upload = new Upload(client, stream, producer, resumption, restarts, rows -> {
                if (lateRows != null) {
                    lateRows.expect(rows, isFile);
                }
            });
            sendAll(records, upload);
            upload.checkComplete();
            report(upload);
            upload.forget();
            if (lateRows != null) {
                lateRows.checkNoneWas(upload.late(), isFile);
            }
        }
    }

    private void sendAll(Parts<EncodedRows> records, Upload upload) throws IOException {
        try (Progress progress = new Progress(err())) {
            progress.begin("Sending to " + stream);
            for (RecordFile.Part<EncodedRows> part = records.next(); part != null; part = records.next()) {
                upload.send(part);
                progress.show(upload.accepted(), records.shareRead());
            }
        } catch (MillraceException error) {
            throw new MillraceException(
                    error.code(), error.getMessage() + " (" + howFar(error, upload, records.place()) + ")");
        }
    }

    private String howFar(MillraceException error, Upload upload, String place) {
        boolean inDoubt = error.code() == ErrorCode.OUTCOME_UNKNOWN;
        if (upload.accepted() == 0 && !inDoubt) {
            return "nothing was accepted";
        }
        return (upload.accepted() == 0
                        ? ""
                        : "the " + upload.accepted() + " records before " + place + " were accepted, and ")
                + (inDoubt ? "some from " + place + " on may have been accepted" : "no others")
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
