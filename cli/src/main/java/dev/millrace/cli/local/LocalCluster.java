package dev.millrace.cli.local;

import dev.millrace.cli.CommandFailure;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Node processes on this machine, kept under one folder. Its methods fail with {@link CommandFailure}. */
public final class LocalCluster {
    private final Path dir;

    /**
     * @param cpus the cores to share, in taskset's list form, or null for all
     * @param nodeOptions more arguments for each node, such as {@code --router} and its value
     */
    public LocalCluster(Path dir, int nodes, int port, @Nullable String cpus, List<String> nodeOptions) {
        this.dir = dir;
    }

    /** Starts each node that is not running, and waits until the cluster is ready. */
    public void start() {
        throw new CommandFailure("cannot start a cluster in " + dir + " yet");
    }

    /** Stops every node, and keeps its data. */
    public void stop() {
        throw new CommandFailure("cannot stop a cluster in " + dir + " yet");
    }

    public List<LocalNode> nodes() {
        return List.of();
    }
}
