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
import dev.millrace.records.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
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
            "  millrace ingest meters export.csv --replace",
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

    @Option(
            names = "--replace",
            description =
                    "Make the file a table's only rows, all at one instant. If it fails, the table stays as it was.")
    private boolean replaces;

    /**
     * Gains a way to send a file from its start. It is off because whatever was sent before then counts twice. Turn it
     * on when that is meant, or the earlier rows are gone. No gain was measured; see journal/bugs/e1-resumed-file-
     * counts-twice.md.
     */
    @Option(names = "--restart", description = "Send the whole file, even what has been sent before.")
    private boolean restarts;

    /**
     * Lets new files into a stream where an old release left one unfinished. It is off because that file could then be
     * sent again whole. Turn it on once, if it will never be finished. No gain was measured; see
     * journal/bugs/e1-resumed-file-counts-twice.md.
     */
    @Option(
            names = "--forget-old-files",
            description = "First give up the files that a release before 0.3.0 left unfinished in this stream.")
    private boolean forgetsOldFiles;

    /**
     * Gets late records into the log, and to queries on accepted_at. It is off because windows on measured time would
     * be short of them with exit 0. Turn it on when those windows do not matter. No gain was measured; see journal/run-
     * and-ingest.md.
     */
    @Option(
            names = "--allow-late",
            description = "Send records that are too late for windows on measured time, and succeed.")
    private boolean allowsLate;

    /**
     * Gains a form that programs can parse. It is off because people read words more easily. Turn it on in scripts. No
     * gain was measured, and it has no journal entry.
     */
    @Option(names = "--json", description = "Print the counts as one JSON object.")
    private boolean json;

    /** The records of the parts so far, including those that were sent before. */
    private long accepted;

    @Override
    int run(MillraceClient client) throws IOException {
        Path regular = RecordFile.isRegular(file) ? file : null;
        if (regular == null && producerId != null) {
            throw misuse("--producer-id needs a file, since a pipe is not cut into the same requests each time");
        }
        StreamDescription target = client.describe(stream);
        input.checkColumns(List.of(target.schema()));
        if (replaces) {
            replace(client, regular, target);
            return CommandLine.ExitCode.OK;
        }
        try (Producer producer = client.producer(stream, ProducerOptions.DEFAULTS.withTimeout(timeout()))) {
            Delivery delivery = new Delivery(
                    client, stream, producer, target, input.readAs(target.schema()), allowsLate, regular != null);
            if (forgetsOldFiles) {
                new OldFiles(delivery).forget();
            }
            if (regular == null) {
                sendPipe(client, target.schema(), delivery);
            } else if (target.schema().watermark() == null) {
                try (Parts<EncodedRows> records = new RecordFile<>(regular, target.schema(), input, rows -> rows)) {
                    sendFile(regular, records, target.schema(), delivery);
                }
            } else {
                sendSorted(client, regular, target.schema(), delivery);
            }
        }
        return CommandLine.ExitCode.OK;
    }

    /** Each run begins afresh, so the cluster keeps no position for the file. */
    private void replace(MillraceClient client, @Nullable Path path, StreamDescription table) throws IOException {
        if (!table.schema().isTable()) {
            throw misuse("--replace is for a table, and " + table.name() + " is a stream");
        } else if (path == null) {
            throw misuse("--replace needs a file, since a pipe that breaks off looks like one that has ended");
        } else if (producerId != null || forgetsOldFiles) {
            throw misuse(
                    "--replace always sends the whole file, so it takes neither --producer-id nor --forget-old-files");
        }
        boolean isCommitting = false;
        try (RecordFile<EncodedRows> records = new RecordFile<>(path, table.schema(), input, rows -> rows);
                Replacement replacement = new Replacement(client, stream);
                Producer producer =
                        client.producer(replacement.staged(), ProducerOptions.DEFAULTS.withTimeout(timeout()))) {
            Delivery delivery = new Delivery(
                    client, replacement.staged(), producer, table, input.readAs(table.schema()), false, true);
            sendParts(records, part -> delivery.send(part.content(), null));
            if (accepted == 0 && !records.hasWholeHeader()) {
                throw new MillraceException(
                        ErrorCode.BAD_RECORD,
                        path
                                + " is empty, as an export that failed may be; to delete every row, give a CSV file with only a header "
                                + "that names all of the table's columns");
            }
            isCommitting = true;
            replacement.commit(accepted, delivery::nextOffset);
        } catch (MillraceException error) {
            throw Replacement.explain(error, isCommitting);
        }
        report(0, 0);
    }

    private void sendPipe(MillraceClient client, Schema schema, Delivery delivery) throws IOException {
        Pieces pieces = new Pieces(schema);
        try (Pipe pipe = new Pipe(client, delivery, pieces, file, schema, input)) {
            sendAll(pipe, pipe::send, pieces);
        }
        report(0, delivery.late());
        delivery.checkNoneWasLate();
    }

    private void sendSorted(MillraceClient client, Path path, Schema schema, Delivery delivery) throws IOException {
        try (SortedFile records = new SortedFile()) {
            try (Progress progress = new Progress(err())) {
                records.read(path, schema, input, progress);
            } catch (MillraceException error) {
                throw new MillraceException(error.code(), error.getMessage() + " (nothing was accepted)");
            }
            // Sorting takes time, in which the watermark moves on.
            StreamDescription now = client.describe(stream);
            if (Objects.equals(now.schema().watermark(), schema.watermark())) {
                delivery.follow(
                        new StreamDescription(now.name(), schema, now.createdAt(), now.onTime()), input.readAs(schema));
            }
            delivery.checkLastStamp(records.lastStamp());
            sendFile(path, records, schema, delivery);
        }
    }

    private void sendFile(Path path, Parts<EncodedRows> records, Schema schema, Delivery delivery) throws IOException {
        Pieces pieces = new Pieces(schema);
        Upload upload = new Upload(delivery, new FileSource(delivery, path, producerId), pieces, schema, restarts);
        sendAll(records, upload::send, pieces);
        upload.checkComplete();
        report(upload.sentBefore(), delivery.late());
        // A command that fails is run again, and must then find that the file is in.
        delivery.checkNoneWasLate();
        if (out() instanceof StandardOutput own && own.hasFailed()) {
            return;
        }
        try {
            upload.forget();
        } catch (MillraceException failure) {
            // To fail would ask for another run, which might find the file forgotten and send it all again.
            err().println("The file is all in, but could not be forgotten: " + failure.getMessage()
                    + ". To send it again, or another file from its path, you may need --restart");
        }
    }

    private void sendAll(Parts<EncodedRows> records, Consumer<RecordFile.Part<EncodedRows>> send, Pieces pieces)
            throws IOException {
        try {
            sendParts(records, send);
        } catch (MillraceException error) {
            boolean inDoubt = error.code() == ErrorCode.OUTCOME_UNKNOWN || pieces.isInMidPart();
            throw new MillraceException(
                    error.code(), error.getMessage() + " (" + howFar(inDoubt, records.place()) + ")");
        }
    }

    private void sendParts(Parts<EncodedRows> records, Consumer<RecordFile.Part<EncodedRows>> send) throws IOException {
        try (Progress progress = new Progress(err())) {
            progress.begin("Sending to " + stream);
            for (RecordFile.Part<EncodedRows> part = records.next(); part != null; part = records.next()) {
                send.accept(part);
                accepted += part.rowCount();
                progress.show(accepted, records.shareRead());
            }
        }
    }

    private String howFar(boolean inDoubt, String place) {
        if (accepted == 0 && !inDoubt) {
            return "nothing was accepted";
        }
        return (accepted == 0 ? "" : "the " + accepted + " records before " + place + " were accepted, and ")
                + (inDoubt ? "some from " + place + " on may have been accepted" : "no others")
                + (RecordFile.isRegular(file)
                        ? "; the same command" + (restarts ? " without --restart" : "") + " will go on from there"
                        : "");
    }

    private void report(long sentBefore, long late) {
        if (json) {
            out().println(String.format(
                    Locale.ROOT, "{\"accepted\":%d,\"sent_before\":%d,\"late\":%d}", accepted, sentBefore, late));
            return;
        }
        out().println("Accepted " + accepted + (accepted == 1 ? " record" : " records")
                + (sentBefore > 0 ? ", of which " + sentBefore + " had been sent before" : ""));
        if (replaces) {
            out().println("They have replaced all the rows of " + stream);
        } else if (late > 0) {
            out().println(late + " came too late for windows on measured time, and can be read from " + stream
                    + "_late");
        }
    }
}
