package dev.millrace.cli.client;

import dev.millrace.cli.archive.HttpLine;
import dev.millrace.cli.local.LocalCluster;
import dev.millrace.cli.output.Terminal;
import dev.millrace.cli.security.CredentialFlags;
import dev.millrace.client.ClientOptions;
import dev.millrace.client.MillraceClient;
import dev.millrace.server.runtime.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What all client commands share: where the cluster is, how long to keep trying, and where output goes. */
abstract class ClientCommand implements Callable<Integer> {
    static final String EXAMPLES = Terminal.EXAMPLES;

    @Spec
    private @Nullable CommandSpec spec;

    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            defaultValue = "${env:MILLRACE_URL:-http://" + LocalCluster.HOST + ":" + LocalCluster.DEFAULT_PORT + "}",
            description = "One or more nodes. Default: $MILLRACE_URL, or http://" + LocalCluster.HOST + ":"
                    + LocalCluster.DEFAULT_PORT + ".")
    private List<String> urls = new ArrayList<>();

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to keep trying a request. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = usualTimeoutSeconds();

    @Mixin
    private CredentialFlags credentials = new CredentialFlags();

    int usualTimeoutSeconds() {
        return 10;
    }

    /** Returns the exit code. */
    abstract int run(MillraceClient client) throws IOException;

    @Override
    public final Integer call() throws IOException {
        if (timeoutSeconds < 1) {
            throw misuse("--timeout must be at least 1");
        }
        ClientOptions options =
                ClientOptions.DEFAULTS.withThreads(1).withTimeout(timeout()).withCredentials(credentials.read());
        try (MillraceClient client =
                MillraceClient.connect(urls.stream().map(this::parseUrl).toList(), options)) {
            return run(client);
        } finally {
            out().flush();
        }
    }

    /** For a command that chooses the node for each of its requests to this path. */
    final HttpLine lineTo(String path) throws IOException {
        return new HttpLine(urls.stream().map(this::parseUrl).toList(), path, credentials.read());
    }

    final Duration timeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }

    final PrintWriter out() {
        return command().getOut();
    }

    final PrintWriter err() {
        return command().getErr();
    }

    /** For a command that runs until it is stopped. */
    final void log(String sentence) {
        err().println(Terminal.time(System.currentTimeMillis()) + " " + Terminal.plain(sentence));
    }

    final CommandLine.ParameterException misuse(String message) {
        return new CommandLine.ParameterException(command(), message);
    }

    private CommandLine command() {
        return Objects.requireNonNull(spec).commandLine();
    }

    private URI parseUrl(String text) {
        try {
            String scheme = text.startsWith("https://") ? "https://" : "http://";
            return URI.create(scheme + Address.parse(text.replaceAll("^https?://|/$", "")));
        } catch (IllegalArgumentException e) {
            throw misuse("'" + text + "' is not a URL of the form http://host:port or https://host:port");
        }
    }
}
