package dev.millrace.cli.local;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How the nodes of a local cluster are run, which may differ from one start to the next. */
final class LaunchFlags {
    @Option(names = "--cpus", paramLabel = "LIST", description = "The cores that the nodes share, as for taskset.")
    private @Nullable String cpus;

    @Option(names = "--racks", paramLabel = "N", description = "Deal the nodes out over N failure domains.")
    private int racks;

    @Mixin
    private NodeFlags flags = new NodeFlags();

    LocalCluster describe(Path dir, int nodes, int port) {
        return new LocalCluster(dir, nodes, port, cpus, flags.toArguments(), racks);
    }
}
