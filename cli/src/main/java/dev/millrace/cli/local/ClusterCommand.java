package dev.millrace.cli.local;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.archive.Restoration;
import dev.millrace.cli.archive.RestoreFlags;
import dev.millrace.cli.client.UpgradeCommand;
import dev.millrace.cli.output.JsonText;
import dev.millrace.cli.output.Reporter;
import dev.millrace.cli.security.CredentialFlags;
import dev.millrace.client.ClientOptions;
import dev.millrace.client.MillraceClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = "Starts, restarts or stops a cluster of local processes.",
        subcommands = {ClusterCommand.Start.class, ClusterCommand.Restart.class, ClusterCommand.Stop.class})
public final class ClusterCommand {
    @Command(
            name = "start",
            description = "Starts each node that is not running, and waits until the cluster is ready.",
            footerHeading = "%nExamples:%n",
            footer = {
                "  millrace cluster start --dir /tmp/grid --nodes 3 --port 7400",
                "  MILLRACE_NODE_OPTS=-Xmx2g millrace cluster start --dir /tmp/grid --cpus 0-7"
            })
    static final class Start implements Runnable {
        @Mixin
        private Reporter reporter = new Reporter();

        @Option(
                names = "--dir",
                required = true,
                paramLabel = "DIR",
                description = "Holds data, logs and cluster.json.")
        private Path dir = Path.of("");

        @Option(names = "--nodes", paramLabel = "N", description = "How many nodes. Default: ${DEFAULT-VALUE}.")
        private int nodes = 3;

        @Option(names = "--port", paramLabel = "P", description = "The first of 2N ports. Default: ${DEFAULT-VALUE}.")
        private int port = LocalCluster.DEFAULT_PORT;

        /**
         * Gains tokens and TLS. It is off because a local cluster listens only on loopback, and every client would need
         * the keys. Turn it on if the machine is shared, or to rehearse a deployment. In one round with only the quick
         * compiler, nodes took 2.40 cores with it and 1.95 without; see journal/tls.md.
         */
        @Option(names = "--secure", description = "Use tokens and TLS from now on, with keys made in DIR/security.")
        private boolean secure;

        @Mixin
        private LaunchFlags flags = new LaunchFlags();

        @Mixin
        private RestoreFlags restore = new RestoreFlags();

        @Override
        public void run() {
            LocalCluster cluster = flags.describe(dir, nodes, port);
            if (secure) {
                cluster.secure();
            }
            if (!restore.isAsked()) {
                cluster.start();
                report(cluster, "", out -> {});
                return;
            }
            try (Restoration restoration = restore.open()) {
                cluster.startFrom(restoration);
                report(cluster, restoration.words() + System.lineSeparator(), restoration::writeFields);
            }
        }

        private void report(LocalCluster cluster, String preface, JsonText.Writing more) {
            reporter.report(preface + wordsFor(cluster), out -> {
                more.writeTo(out);
                ClusterFile.writeNodes(cluster.nodes(), out);
                if (cluster.keyring().exists()) {
                    CredentialFlags.writeFields(cluster.keyring(), out);
                }
            });
        }

        private String wordsFor(LocalCluster cluster) {
            URI first = cluster.nodes().get(0).url();
            String ready = nodes == 1
                    ? "1 node is ready at " + first
                    : nodes + " nodes are ready, from " + first + " to "
                            + cluster.nodes().get(nodes - 1).url();
            return cluster.keyring().exists()
                    ? "%s%nFor the commands: %s MILLRACE_URL=%s"
                            .formatted(ready, CredentialFlags.exports(cluster.keyring()), first)
                    : ready;
        }
    }

    @Command(
            name = "restart",
            description = "Restarts the nodes one at a time with this release, while the cluster goes on working."
                    + " Repeat any --cpus, --racks and --router that start was given.",
            footerHeading = "%nExamples:%n",
            footer = "  millrace cluster restart --dir /tmp/grid")
    static final class Restart implements Callable<Integer> {
        @Mixin
        private Reporter reporter = new Reporter();

        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "As it was given to start.")
        private Path dir = Path.of("");

        @Option(
                names = "--rest",
                paramLabel = "S",
                description = "Seconds to wait between one node and the next. Default: ${DEFAULT-VALUE}.")
        private int restSeconds = 15;

        /**
         * Gains a way back to the older release. It is off because the new level's features wait meanwhile. Turn it on to try a release.
         * See journal/one-level.md.
         */
        @Option(
                names = "--no-finalize",
                description = "Keep the cluster's level, so that the older release can still run.")
        private boolean keepsLevel;

        @Mixin
        private LaunchFlags flags = new LaunchFlags();

        @Override
        public Integer call() throws IOException, InterruptedException {
            List<LocalNode> nodes =
                    ClusterFile.read(dir).map(ClusterFile::nodes).orElse(List.of());
            if (nodes.isEmpty()) {
                throw new CommandFailure("no cluster was started in " + dir);
            }
            LocalCluster cluster =
                    flags.describe(dir, nodes.size(), nodes.get(0).url().getPort());
            for (LocalNode node : nodes) {
                TimeUnit.SECONDS.sleep(node.id() == 0 ? 0 : restSeconds);
                cluster.restart(node.id());
                reporter.report(
                        "Restarted " + node.url(),
                        out -> out.writeStringField("restarted", node.url().toString()));
            }
            if (!keepsLevel) {
                finalizeUpgrade(cluster);
            }
            return ExitCode.OK;
        }

        private void finalizeUpgrade(LocalCluster cluster) {
            List<URI> urls = cluster.nodes().stream().map(LocalNode::url).toList();
            try (MillraceClient client =
                    MillraceClient.connect(urls, ClientOptions.DEFAULTS.withCredentials(cluster.credentials()))) {
                UpgradeCommand.reportOutdated(client.post("/v1/upgrade/finalize", ""), reporter);
            }
        }
    }

    @Command(
            name = "stop",
            description = "Stops the nodes, paused ones too, and keeps their data.",
            footerHeading = "%nExamples:%n",
            footer = "  millrace cluster stop --dir /tmp/grid")
    static final class Stop implements Runnable {
        @Mixin
        private Reporter reporter = new Reporter();

        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "As it was given to start.")
        private Path dir = Path.of("");

        @Override
        public void run() {
            int stopped = LocalCluster.stop(dir);
            reporter.report(
                    stopped == 1 ? "Stopped 1 node" : "Stopped " + stopped + " nodes",
                    out -> out.writeNumberField("stopped", stopped));
        }
    }
}
