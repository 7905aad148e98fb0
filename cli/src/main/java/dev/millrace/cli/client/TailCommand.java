package dev.millrace.cli.client;

import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Raised;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "tail",
        description = "Follows queries, from now unless told otherwise. Each row shows its window's end. Standard error"
                + " says when results are not getting through.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {"  millrace tail load_17 sag_17", "  millrace tail totals --from-start --json --count 10"})
public final class TailCommand extends ClientCommand {
    @Parameters(arity = "1..*", paramLabel = "QUERY", description = "The queries' names.")
    private List<String> queries = new ArrayList<>();

    @Option(names = "--from-start", description = "Begin with each query's first stored window.")
    private boolean fromStart;

    @Option(names = "--raised", description = "For alarms: begin with what is raised now.")
    private boolean fromRaised;

    @Option(names = "--after", paramLabel = "EPOCH_MS", description = "Begin after this window end.")
    private @Nullable Long after;

    @Option(
            names = {"-n", "--count"},
            paramLabel = "N",
            description = "Stop after this many windows.")
    private long count = Long.MAX_VALUE;

    @Option(names = "--json", description = "Print one JSON line for each window, as the HTTP API does.")
    private boolean json;

    @Override
    int run(MillraceClient client) {
        if (fromStart && after != null) {
            throw misuse("give --from-start or --after, not both");
        }
        if (fromRaised && (fromStart || after != null)) {
            throw misuse("--raised begins now, so it cannot go with --from-start or --after");
        }
        if (count < 1) {
            throw misuse("--count must be at least 1");
        }
        Printer printer = new Printer();
        try (Subscription subscription =
                client.subscribe(queries.stream().map(this::cursorOf).toList(), printer)) {
            var unused = printer.enough.thenRun(subscription::close);
            subscription.await();
        }
        return printer.anyStopped ? CommandLine.ExitCode.SOFTWARE : CommandLine.ExitCode.OK;
    }

    private Cursor cursorOf(String query) {
        if (fromRaised) {
            return Cursor.fromRaised(query);
        }
        if (after != null) {
            return Cursor.after(query, after);
        }
        return fromStart ? Cursor.fromStart(query) : Cursor.fromNow(query);
    }

    private final class Printer implements SubscriptionListener {
        final CompletableFuture<Void> enough = new CompletableFuture<>();
        volatile boolean anyStopped;
        private long printed;

        @Override
        public void onWindow(Window window) {
            if (enough.isDone()) {
                return;
            }
            out().print(json ? WindowText.asJson(window) : WindowText.forPeople(window));
            // This also flushes. An error means that the reader has gone, as head does.
            if (out().checkError() || ++printed == count) {
                enough.complete(null);
            }
        }

        @Override
        public void onRaised(Raised raised) {
            out().print(json ? WindowText.asJson(raised) : WindowText.forPeople(raised));
            out().flush();
            note(raised.query() + ": keys raised as of " + Terminal.time(raised.asOf()) + ": "
                    + raised.rows().size());
        }

        @Override
        public void onQueryEnded(String query, long endsAt) {
            note(query + " was dropped, and ended at " + Terminal.time(endsAt));
        }

        @Override
        public void onQueryError(String query, MillraceException error) {
            anyStopped = true;
            note(query + " has stopped: " + error.getMessage());
        }

        @Override
        public void onStale(String reason) {
            note("STALE: results are not getting through (" + reason + "); still trying");
        }

        @Override
        public void onLive() {
            note("LIVE again, with nothing missed");
        }

        private void note(String text) {
            err().println("-- " + Terminal.plain(text));
        }
    }
}
