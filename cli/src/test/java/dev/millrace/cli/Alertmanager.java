package dev.millrace.cli;

import dev.millrace.server.runtime.FreePorts;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A real Alertmanager on loopback, with no gossip. It notifies a webhook of each alert at once. */
final class Alertmanager implements AutoCloseable {
    private static final String PROGRAM = "prometheus-alertmanager";

    private final int port = FreePorts.inARow(1);
    private final Process process;

    Alertmanager(Path dir, Receiver pager) throws IOException {
        this(dir, pager, true);
    }

    Alertmanager(Path dir, Receiver pager, boolean sendsResolved) throws IOException {
        Path config = Files.writeString(dir.resolve("alertmanager.yml"), """
                route: {receiver: pager, group_by: [alertname], group_wait: 0s, group_interval: 1s}
                receivers:
                  - name: pager
                    webhook_configs: [{url: "%s", send_resolved: %s}]
                """.formatted(pager.url(), sendsResolved));
        process = new ProcessBuilder(
                        PROGRAM,
                        "--config.file=" + config,
                        "--storage.path=" + dir.resolve("alertmanager"),
                        "--web.listen-address=127.0.0.1:" + port,
                        "--cluster.listen-address=")
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("alertmanager.out").toFile())
                .start();
    }

    /** CI installs it. */
    static boolean isInstalled() {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, PROGRAM)));
    }

    String alertsUrl() {
        return "http://127.0.0.1:" + port + "/api/v2/alerts";
    }

    /** The JSON of the alerts that are firing, or "" until it listens. */
    String firing() {
        return firing("");
    }

    /** The same, for those that a query string picks. */
    String firing(String query) {
        try (InputStream in = URI.create(alertsUrl() + "?" + query)
                .toURL()
                .openConnection(Proxy.NO_PROXY)
                .getInputStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException notYet) {
            return "";
        }
    }

    /** Gives the status, as a proxy would. */
    int post(String alerts) {
        try {
            HttpURLConnection call =
                    (HttpURLConnection) URI.create(alertsUrl()).toURL().openConnection(Proxy.NO_PROXY);
            call.setRequestProperty("Content-Type", "application/json");
            call.setDoOutput(true);
            call.getOutputStream().write(alerts.getBytes(StandardCharsets.UTF_8));
            return call.getResponseCode();
        } catch (IOException notYet) {
            return HttpURLConnection.HTTP_BAD_GATEWAY;
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
