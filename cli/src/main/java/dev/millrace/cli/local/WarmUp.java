package dev.millrace.cli.local;

import dev.millrace.client.ClientOptions;
import dev.millrace.client.Credentials;
import dev.millrace.client.MillraceClient;
import dev.millrace.cluster.access.Token;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.server.NodeConfig;
import dev.millrace.server.RunningNode;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.QuietThreads;
import dev.millrace.server.security.Identity;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Java compile a node's code before any record waits for it. A throwaway cluster in this process takes a {@link WarmUpLoad} through
 * real sockets and files. It shares no address, identity or folder with the node, and if it fails the node merely starts cold.
 */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final String FOLDER_PREFIX = "millrace-warm-up-";
    private static final Pattern FOLDER_NAME = Pattern.compile(FOLDER_PREFIX + "(\\d{1,10})-\\d+");
    private static final int NODES = 3;
    private static final int MOST_CORES_EACH = 2;
    private static final long MOST_BYTES_EACH = 128 << 20;
    private static final int HEAP_PARTS = 16;

    private final NodeConfig real;
    private final long endNanos;
    private final String secret = UUID.randomUUID().toString();
    private final List<RunningNode> nodes = new ArrayList<>();
    private final CompletableFuture<Void> over = new CompletableFuture<>();

    private WarmUp(NodeConfig real, long durationMs) {
        this.real = real;
        endNanos = System.nanoTime() + Duration.ofMillis(durationMs).toNanos();
    }

    static void run(NodeConfig real, long durationMs) {
        WarmUp warmUp = new WarmUp(real, durationMs);
        QuietThreads.run(warmUp::runInScratchFolder);
        if (warmUp.over.isCompletedExceptionally()) {
            LOG.warn(
                    "The warm-up ended early, so this node may be slow at first: {}",
                    warmUp.over.handle((unused, failure) -> failure.toString()).join());
        }
    }

    private void runInScratchFolder() {
        try {
            clearLeftovers();
            Path folder = Files.createTempDirectory(
                    FOLDER_PREFIX + ProcessHandle.current().pid() + "-");
            try {
                drive(folder);
            } finally {
                nodes.forEach(RunningNode::close);
                FileUtils.deleteQuietly(folder.toFile());
            }
        } catch (IOException | RuntimeException e) {
            over.completeExceptionally(e);
        }
    }

    /** A process that was killed in its warm-up could not delete its folder. */
    private static void clearLeftovers() {
        for (File entry :
                Objects.requireNonNullElse(FileUtils.getTempDirectory().listFiles(), new File[0])) {
            Matcher name = FOLDER_NAME.matcher(entry.getName());
            if (name.matches()
                    && !Files.isSymbolicLink(entry.toPath())
                    && ProcessHandle.of(Long.parseLong(name.group(1))).isEmpty()) {
                FileUtils.deleteQuietly(entry);
            }
        }
    }

    /** A secure node's throwaway nodes are secure too, so that it never listens unguarded, and so that TLS is warmed. */
    private void drive(Path folder) throws IOException {
        Identity identity = identity();
        String host = identity == null ? LocalCluster.HOST : real.address().host();
        List<Address> addresses = Machine.freeAddresses(host, NODES);
        long bytes = Math.min(MOST_BYTES_EACH, Runtime.getRuntime().maxMemory() / HEAP_PARTS);
        int cores = Math.min(MOST_CORES_EACH, Runtime.getRuntime().availableProcessors());
        for (Address address : addresses) {
            NodeConfig config = real.asThrowaway(folder.resolve("node-" + nodes.size()), address, addresses);
            nodes.add(new RunningNode(
                    config,
                    identity,
                    new RunningNode.Means(new MemoryAccount(bytes), cores, over::completeExceptionally),
                    CompletableFuture.completedFuture(null)));
        }
        List<URI> urls = addresses.stream()
                .map(address -> URI.create((identity == null ? "http://" : "https://") + address))
                .toList();
        ClientOptions options = ClientOptions.DEFAULTS
                .withThreads(1)
                .withTimeout(Duration.ofNanos(Math.max(1, endNanos - System.nanoTime())))
                .withCredentials(
                        identity == null
                                ? Credentials.NONE
                                : new Credentials(secret, identity.files().authority()));
        try (MillraceClient client = MillraceClient.connect(urls, options)) {
            new WarmUpLoad(client).runWhile(() -> System.nanoTime() < endNanos && !over.isDone());
            // What the nodes throw as they are torn down is of no interest.
            over.complete(null);
        }
    }

    private @Nullable Identity identity() {
        Path security = real.security();
        if (security == null) {
            return null;
        }
        Identity own = Identity.read(security, real.address());
        return new Identity(own.files(), own.expiresAt(), Token.first(Token.hashOf(secret)));
    }
}
