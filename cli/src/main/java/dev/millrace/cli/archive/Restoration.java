package dev.millrace.cli.archive;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.cli.output.Terminal;
import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.cluster.archive.Lacks;
import dev.millrace.cluster.archive.Restorer;
import dev.millrace.cluster.view.Token;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** One restore: it shows its progress, and says what it brought back. */
public final class Restoration implements AutoCloseable {
    private final ArchiveStore store;
    private final PrintWriter err;
    private final Restorer restorer;

    private final BackupKey key;
    private Lacks lacks = Lacks.NONE;

    /** Of the newest backup. */
    public Restoration(ArchiveStore store, PrintWriter err) {
        this(store, new Restorer(store, Restoration::runTogether), err);
    }

    Restoration(ArchiveStore store, Restorer restorer, PrintWriter err) {
        this.store = store;
        this.err = err;
        this.restorer = restorer;

        key = new BackupKey(err);
        key.tellOfLocked(restorer.view());
    }

    /** A {@link Restorer.Crew} that does a few jobs at a time. */
    public static void runTogether(List<Runnable> jobs) {
        try (Workers workers = new Workers()) {
            jobs.forEach(workers::begin);
            workers.finish();
        }
    }

    public static void writeLacks(Lacks lacks, JsonGenerator out) throws IOException {
        out.writeNumberField("lost_records", lacks.records());
        writeNames("lost_results_of", lacks.queries(), out);
    }

    public void run(HttpLine line, Duration patience) {
        lacks = showing(
                "Restoring",
                () -> restorer.restore(
                        line, line.givenAddresses(), key, new SecureRandom().nextLong(), patience.toMillis()));
    }

    /** Reads every object, and calls no node. */
    public Lacks check() {
        return showing("Checking", restorer::check);
    }

    public long endTime() {
        return restorer.view().time();
    }

    public String words() {
        List<String> lines = new ArrayList<>();
        lines.add("Restored " + store.place() + " as of " + Terminal.time(endTime())
                + ". Subscribers are told that later records may be lost.");
        if (lacks.any()) {
            lines.add("The archive " + Terminal.plain(lacks.words()) + ".");
        }
        if (!tokens().isEmpty()) {
            lines.add("These tokens work again, even if they were revoked after that: " + String.join(", ", tokens()));
        }
        List<String> sinks = restorer.view().sinks().all().stream()
                .map(sink -> sink.name().written())
                .toList();
        if (!sinks.isEmpty()) {
            lines.add("These sinks are paused, and page nobody until ALTER SINK name RESUME: "
                    + Terminal.plain(String.join(", ", sinks)));
        }
        return String.join(System.lineSeparator(), lines);
    }

    /** A line for each earlier backup, to follow other text. */
    public String wordsOfKept() {
        return Restorer.keptIn(store).stream()
                .map(each -> System.lineSeparator() + "The archive keeps a backup from before "
                        + Terminal.plain(each.deletion()) + ", which --as-of " + Instant.ofEpochMilli(each.asOf())
                        + " restores.")
                .collect(Collectors.joining());
    }

    public void writeKept(JsonGenerator out) throws IOException {
        out.writeArrayFieldStart("kept");
        for (Restorer.Kept each : Restorer.keptIn(store)) {
            out.writeStartObject();
            out.writeNumberField("as_of", each.asOf());
            out.writeStringField("before", each.deletion());
            out.writeEndObject();
        }
        out.writeEndArray();
    }

    public void writeFields(JsonGenerator out) throws IOException {
        out.writeNumberField("restored_as_of", endTime());
        writeNames("tokens", tokens(), out);
        writeLacks(lacks, out);
    }

    @Override
    public void close() {
        store.close();
    }

    private List<String> tokens() {
        return restorer.view().tokens().all().stream()
                .filter(Token::isLive)
                .map(Token::name)
                .toList();
    }

    private static void writeNames(String field, List<String> names, JsonGenerator out) throws IOException {
        out.writeFieldName(field);
        out.writeArray(names.toArray(String[]::new), 0, names.size());
    }

    private Lacks showing(String step, Supplier<Lacks> work) {
        long totalBytes = restorer.totalBytes();
        try (Ticker ticker = new Ticker(err, step)) {
            ticker.start(progress -> progress.show(
                    Ticker.megabytes(restorer.readBytes()), "MB", (double) restorer.readBytes() / totalBytes));
            return work.get();
        }
    }
}
