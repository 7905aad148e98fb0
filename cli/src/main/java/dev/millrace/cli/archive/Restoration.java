package dev.millrace.cli.archive;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.cli.output.Terminal;
import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.cluster.archive.Restorer;
import dev.millrace.cluster.view.Token;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One restore: it shows its progress, and says what it brought back. */
public final class Restoration implements AutoCloseable {
    private final ArchiveStore store;
    private final PrintWriter err;
    private final Restorer restorer;

    public Restoration(ArchiveStore store, PrintWriter err) {
        this.store = store;
        this.err = err;
        restorer = new Restorer(store, jobs -> {
            try (Workers workers = new Workers()) {
                jobs.forEach(workers::begin);
                workers.finish();
            }
        });
    }

    public void run(HttpLine line, Duration patience) {
        showing(
                "Restoring",
                () -> restorer.restore(
                        line, line.givenAddresses(), new SecureRandom().nextLong(), patience.toMillis()));
    }

    /** Reads every object, and calls no node. */
    public void check() {
        showing("Checking", restorer::check);
    }

    public long endTime() {
        return restorer.view().time();
    }

    public String words() {
        List<String> lines = new ArrayList<>();
        lines.add("Restored " + store.place() + " as of " + Terminal.time(endTime())
                + ". Subscribers are told that later records may be lost.");
        if (!tokens().isEmpty()) {
            lines.add("These tokens work again, even if they were revoked after that: " + String.join(", ", tokens()));
        }
        return String.join(System.lineSeparator(), lines);
    }

    public void writeFields(JsonGenerator out) throws IOException {
        out.writeNumberField("restored_as_of", endTime());
        writeNames("tokens", tokens(), out);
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

    private void showing(String step, Runnable work) {
        long totalBytes = restorer.totalBytes();
        try (Ticker ticker = new Ticker(err, step)) {
            ticker.start(progress -> progress.show(
                    Ticker.megabytes(restorer.readBytes()), "MB", (double) restorer.readBytes() / totalBytes));
            work.run();
        }
    }
}
