package dev.millrace.cli.local;

import dev.millrace.cli.CommandFailure;
import dev.millrace.server.NodeConfig;
import dev.millrace.server.NodeProcess;
import dev.millrace.server.runtime.Address;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "node",
        description = "Runs one node in the foreground.",
        footerHeading = "%nExamples:%n",
        footer = {
            "  millrace node --data-dir data",
            "  millrace node --data-dir /srv/millrace --address a:7400 --join a:7400,b:7400,c:7400 --security keys"
        })
public final class NodeCommand implements Callable<Integer> {
    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "Where it stores everything.")
    private Path dataDir = Path.of("");

    @Option(
            names = "--address",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description = "Its name and its HTTP listener. Other nodes use the next port. Default: ${DEFAULT-VALUE}.")
    private Address address = new Address(LocalCluster.HOST, LocalCluster.DEFAULT_PORT);

    @Option(
            names = "--join",
            split = ",",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description =
                    "Some nodes of the cluster, spelt as in their --address. Give all nodes of a new cluster the"
                            + " same list, start all that it names, and run 'millrace init' unless all are on loopback. Unless it names another node, or itself with --await-init, this one runs alone and none can join it.")
    private List<Address> join = new ArrayList<>();

    @Option(
            names = "--rack",
            paramLabel = "NAME",
            description = "Its failure domain. Default: the host in its address, or on loopback one of its own.")
    private @Nullable String rack;

    /**
     * Gains tokens and TLS. It is off because it needs keys, and without it a node keeps to loopback. Turn it on for
     * any node that other machines reach. In one round with only the quick compiler, nodes took 2.40 cores with it and
     * 1.95 without; see journal/tls.md.
     */
    @Option(
            names = "--security",
            paramLabel = "DIR",
            description = "Its host's folder from 'millrace secure'. Turns on tokens and TLS.")
    private @Nullable Path security;

    /**
     * Saves making keys, and the CPU of TLS. It is off because anyone who reaches the node could then read and change
     * everything. Turn it on only in a closed test network. For the CPU see journal/tls.md: 1.95 cores in place of
     * 2.40, in one round with only the quick compiler. For the risk see journal/outside-assumptions.md.
     */
    @Option(names = "--insecure", description = "Allow an address beyond loopback, with no tokens and no TLS.")
    private boolean insecure;

    /**
     * Gains a restore to nodes that are started by hand on loopback, or alone. It is off so that those found a cluster with no further
     * step. It has no gain to measure; see journal/backup.md.
     */
    @Option(
            names = "--await-init",
            description = "With an empty folder, wait for 'millrace init' even on loopback or alone.")
    private boolean awaitsInit;

    @Mixin
    private NodeFlags flags = new NodeFlags();

    @Override
    public Integer call() throws InterruptedException {
        // With a list of only itself, a node that had lost its disk would found a second cluster, unless it awaits
        // init.
        List<Address> known = !awaitsInit && join.stream().allMatch(address::equals) ? List.of() : join;

        if (rack != null && rack.isBlank()) {
            throw new CommandFailure(
                    "--rack is empty, which would put all such nodes in one rack; give the name of what"
                            + " fails together, or leave --rack out");
        } else if (insecure && security != null) {
            throw new CommandFailure("give either --security or --insecure");
        }
        NodeConfig config = new NodeConfig(dataDir, address, known, rack, flags.router(), security, insecure);
        NodeMain.run(awaitsInit ? config.awaitingInit() : config, NodeProcess::start);
        new CountDownLatch(1).await();
        return CommandLine.ExitCode.OK;
    }

    static final class AddressConverter implements CommandLine.ITypeConverter<Address> {
        @Override
        public Address convert(String text) {
            try {
                return Address.parse(text);
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        }
    }
}
