package dev.millrace.cli.local;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.archive.HttpLine;
import dev.millrace.cli.archive.Restoration;
import dev.millrace.cli.security.Keyring;
import dev.millrace.client.Credentials;
import dev.millrace.server.NodeConfig;
import dev.millrace.server.runtime.Address;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Node processes on this machine, kept under one folder: {@code cluster.json}, and for each node a data folder with a log
 * beside it. Its methods fail with {@link CommandFailure}.
 */
public final class LocalCluster {
    public static final String HOST = "127.0.0.1";
    public static final int DEFAULT_PORT = 7400;

    private static final int MOST_FOUNDERS = 5;

    private static final int LAST_PORT = 65_535;
    private static final Duration RESTORE_PATIENCE = Duration.ofMinutes(1);

    private final Path dir;
    private final int size;
    private final int port;
    private final @Nullable String cpus;
    private final NodeFlags flags;
    private final int racks;
    private boolean coreEach;
    private boolean shortLived;
    private boolean restoring;

    /**
     * Describes a cluster, and starts nothing.
     *
     * @param cpus the cores to share, in taskset's list form, or null for all
     * @param nodeOptions more arguments for each node, such as {@code --router} and its value
     */
    public LocalCluster(Path dir, int nodes, int port, @Nullable String cpus, List<String> nodeOptions) {
        this(dir, nodes, port, cpus, nodeOptions, 0);
    }

    /** With 0 racks, each node is its own failure domain. */
    LocalCluster(Path dir, int nodes, int port, @Nullable String cpus, List<String> nodeOptions, int racks) {
        if (nodes < 1 || racks < 0) {
            throw new CommandFailure("--nodes and --racks must be at least 1");
        }
        if (port < 1 || port + 2L * nodes - 1 > LAST_PORT) {
            throw new CommandFailure(
                    "the " + 2L * nodes + " ports from " + port + " are not all from 1 to " + LAST_PORT);
        }
        this.dir = dir;
        this.size = nodes;
        this.port = port;
        this.cpus = cpus;
        this.flags = NodeFlags.parse(nodeOptions);
        this.racks = racks;
    }

    /** From the next start on, each node gets one of the cores to itself. */
    public void holdEachToOneCore() {
        if (cpus == null || Machine.cores(cpus) < size) {
            throw new CommandFailure(
                    size + " nodes with a core each need that many cores in --cpus; try fewer --nodes");
        }
        coreEach = true;
    }

    /** From the next start on, the nodes start at once and stay small, at the price of their top speed. */
    public void expectShortLife() {
        shortLived = true;
    }

    /** Gives the cluster certificates and a first token. From then on, its nodes always start with them. */
    public void secure() {
        if (!keyring().exists()
                && nodes().stream()
                        .anyMatch(node ->
                                Machine.busyPort(Address.parse(node.address())).isPresent())) {
            throw new CommandFailure("the cluster in " + dir + " runs without security; stop it first");
        }
        keyring().equip(HOST, List.of("localhost"), false);
    }

    /** Where the certificates and first token are, if the cluster is secure. */
    public Keyring keyring() {
        return new Keyring(dir.toAbsolutePath().resolve("security"));
    }

    public Credentials credentials() {
        return keyring().exists() ? keyring().credentials() : Credentials.NONE;
    }

    /** Starts each node that is not running, and waits until the cluster is ready. */
    public void start() {
        try {
            Path home = Files.createDirectories(dir).toRealPath();
            NodeProcesses processes = new NodeProcesses(home);
            Readiness readiness = new Readiness(processes, new Probe(credentials()));
            ClusterFile file = inTurn(home, () -> startMissing(home, processes, readiness));
            List<LocalNode> wanted = file.nodes().subList(0, size);
            if (file.hasLostEveryFolder()) {
                readiness.awaitListening(wanted.get(0));
                throw new CommandFailure("a cluster was founded in " + dir + ", but every data folder is now empty."
                        + " Its nodes run, and wait. Stop them and restore the folders, or begin again with no data:"
                        + " millrace init --url " + wanted.get(0).url());
            }
            readiness.awaitReady(wanted);
            if (!file.founded()) {
                inTurn(home, () -> noteFounding(home));
            }
        } catch (IOException e) {
            throw CommandFailure.ofFolder(dir, e);
        }
    }

    /** Starts the nodes on empty folders, restores to them, and waits until the cluster is ready. A restore that fails leaves nothing behind. */
    void startFrom(Restoration restoration) {
        try {
            Path home = Files.createDirectories(dir).toRealPath();
            NodeProcesses processes = new NodeProcesses(home);
            List<Path> folders = IntStream.range(0, Math.max(size, nodes().size()))
                    .mapToObj(id -> dataDirOf(home, id))
                    .toList();
            if (!processes.running().isEmpty() || folders.stream().anyMatch(Folders::hasEntries)) {
                throw new CommandFailure(
                        dir + " already has a cluster, or part of one, so nothing was done. Restore to a new --dir");
            }
            Readiness readiness = new Readiness(processes, new Probe(credentials()));
            restoring = true;
            try {
                for (LocalNode node : inTurn(home, () -> startMissing(home, processes, readiness))
                        .nodes()
                        .subList(0, size)) {
                    readiness.awaitListening(node);
                }
                restoration.run(
                        new HttpLine(List.of(nodes().get(0).url()), HttpLine.RESTORE, credentials()), RESTORE_PATIENCE);
            } catch (RuntimeException failure) {
                stop();
                folders.stream().filter(Files::exists).forEach(Folders::delete);
                ClusterFile.delete(home);
                throw failure;
            }
        } catch (IOException e) {
            throw CommandFailure.ofFolder(dir, e);
        }
        start();
    }

    /** Waits until the cluster can spare the node, stops it and starts it again, and waits until the cluster is ready. */
    public void restart(int id) {
        start();
        try {
            NodeProcesses processes = new NodeProcesses(dir.toRealPath());
            processes.endPatiently(
                    Stream.ofNullable(processes.running().get(id)).toList());
        } catch (IOException e) {
            throw CommandFailure.ofFolder(dir, e);
        }
        start();
    }

    /** Stops every node, and keeps its data. */
    public void stop() {
        stop(dir);
    }

    /** Returns how many nodes were running. */
    static int stop(Path dir) {
        if (!Files.isDirectory(dir)) {
            return 0;
        }
        try {
            NodeProcesses processes = new NodeProcesses(dir.toRealPath());
            Map<Integer, ProcessHandle> running = processes.running();
            processes.end(running.values());
            return running.size();
        } catch (IOException e) {
            throw CommandFailure.ofFolder(dir, e);
        }
    }

    /** The nodes as of the latest start, by id. */
    public List<LocalNode> nodes() {
        try {
            return ClusterFile.read(dir).map(ClusterFile::nodes).orElse(List.of());
        } catch (IOException e) {
            throw CommandFailure.ofFolder(dir, e);
        }
    }

    private interface Turn {
        ClusterFile take() throws IOException;
    }

    /** Other commands may be starting nodes in the same folder. */
    private static ClusterFile inTurn(Path home, Turn turn) throws IOException {
        try (FileChannel lock =
                FileChannel.open(home.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            return turn.take();
        }
    }

    private static ClusterFile noteFounding(Path home) throws IOException {
        ClusterFile before = ClusterFile.read(home).orElseThrow();
        ClusterFile after = before.withNodes(before.nodes());
        after.write(home);
        return after;
    }

    private ClusterFile startMissing(Path home, NodeProcesses processes, Readiness readiness) throws IOException {
        ClusterFile before = ClusterFile.read(home)
                .orElse(new ClusterFile(1, false, List.of()))
                .withFounders(Math.min(size, MOST_FOUNDERS));
        Map<Integer, ProcessHandle> running = processes.running();
        List<Integer> missing = IntStream.range(0, size)
                .filter(id -> !running.containsKey(id))
                .boxed()
                .toList();
        int cores = Machine.cores(cpus);
        JvmProfile profile = shortLived
                ? JvmProfile.forShortLife()
                : coreEach
                        ? JvmProfile.onACoreEach(size, Machine.memoryBytes(), chosenJvmFlags())
                        : JvmProfile.choose(size, cores, Machine.memoryBytes(), chosenJvmFlags());
        check(before, missing, profile);

        Map<Integer, LocalNode> nodes = new TreeMap<>();
        before.nodes().forEach(node -> nodes.put(node.id(), node));
        running.forEach((id, process) -> nodes.put(id, describe(home, id, process.pid())));
        // JVMs that all start at once would starve the nodes that are already trying to elect a leader.
        int startingAtOnce = Math.max(MOST_FOUNDERS, cores);
        ArrayDeque<LocalNode> starting = new ArrayDeque<>();
        List<Address> join = before.joinList().mapToObj(this::addressOf).toList();
        ClusterFile after;
        try {
            for (int id : missing) {
                if (starting.size() == startingAtOnce) {
                    readiness.awaitListening(starting.remove());
                }
                NodeConfig config = configOf(home, id, join, before.founded() || restoring);
                Process process = processes.start(id, config, profile, cpusOf(id));
                readiness.watch(id, process);
                LocalNode node = describe(home, id, process.pid());
                nodes.put(id, node);
                starting.add(node);
            }
        } finally {
            after = before.withNodes(List.copyOf(nodes.values()));
            after.write(home);
        }
        return after;
    }

    private void check(ClusterFile before, List<Integer> missing, JvmProfile profile) throws IOException {
        for (LocalNode node : before.nodes()) {
            if (node.url().getPort() != addressOf(node.id()).port()) {
                throw new CommandFailure("the cluster in " + dir + " was made with --port "
                        + (node.url().getPort() - 2 * node.id()) + ", and its nodes keep their addresses");
            }
        }
        if (cpus != null && !Machine.hasProgram("taskset")) {
            throw new CommandFailure("--cpus needs the program taskset");
        }
        Machine.checkRoomFor(missing.size(), profile);
        for (int id : missing) {
            Machine.busyPort(addressOf(id)).ifPresent(busy -> {
                throw new CommandFailure(
                        "port " + busy.getPort() + ", which node " + id + " needs, is in use or not allowed");
            });
        }
    }

    private @Nullable String cpusOf(int id) {
        return coreEach && cpus != null
                ? Integer.toString(CoreList.parse(cpus).stream().toArray()[id])
                : cpus;
    }

    private NodeConfig configOf(Path home, int id, List<Address> join, boolean awaitsInit) {
        String rack = racks == 0 ? null : "rack-" + id % racks;
        Path security = keyring().exists() ? keyring().folderOf(HOST) : null;
        return new NodeConfig(
                dataDirOf(home, id), addressOf(id), join, rack, flags.router(), security, false, awaitsInit);
    }

    private LocalNode describe(Path home, int id, long pid) {
        String scheme = keyring().exists() ? "https://" : "http://";
        return new LocalNode(id, URI.create(scheme + addressOf(id)), pid, dataDirOf(home, id));
    }

    private Address addressOf(int id) {
        return new Address(HOST, port + 2 * id);
    }

    private static Path dataDirOf(Path home, int id) {
        return home.resolve("node-" + id);
    }

    private List<String> chosenJvmFlags() {
        String flags = System.getenv().getOrDefault("MILLRACE_NODE_OPTS", "").strip();
        return flags.isEmpty() ? List.of() : List.of(flags.split("\\s+"));
    }
}
