package dev.millrace.cli.local;

import dev.millrace.client.Credentials;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.view.Token;
import dev.millrace.server.NodeConfig;
import dev.millrace.server.RunningNode;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.QuietThreads;
import dev.millrace.server.runtime.StartFailure;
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
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * A few small nodes in this process, on real sockets and files, for getting code compiled before anybody waits for it. They share no
 * address or folder with any other node, and log nothing.
 */
public final class ThrowawayCluster {
    private static final String FOLDER_PREFIX = "millrace-warm-up-";
    private static final Pattern FOLDER_NAME = Pattern.compile(FOLDER_PREFIX + "(\\d{1,10})-\\d+");
    private static final int MOST_CORES_EACH = 2;
    /** So that one has every kind of thread that the real node has. */
    private static final int MOST_CORES_OF_FIRST = 3;

    private static final int MOST_STARTS = 3;
    private static final long MOST_BYTES_EACH = 128 << 20;
    private static final int HEAP_PARTS = 16;
    private static final Duration STALL = Duration.ofMillis(350);
    private static final Duration LONG_STALL = Duration.ofMillis(1700);

    /** So low that a light load splits shards. The first real split would otherwise run cold code on every loop. */
    private static final long SHARD_BUDGET = 2000;

    /** A large cluster first has reducers when its storm begins. */
    private static final boolean DEALS_EVERYTHING = true;

    private final int size;
    private final List<Member> nodes = new ArrayList<>();
    private final List<URI> urls = new ArrayList<>();
    private final CompletableFuture<Optional<Throwable>> outcome = new CompletableFuture<>();
    private Credentials credentials = Credentials.NONE;

    private int faults;

    private ThrowawayCluster(int size) {
        this.size = size;
    }

    /**
     * Starts it, hands it to the user, and clears it away. Gives the first failure of either.
     *
     * @param like a node whose routing and security to copy, so that a secure process never listens unguarded
     */
    public static Optional<Throwable> use(int size, @Nullable NodeConfig like, Consumer<ThrowawayCluster> user) {
        ThrowawayCluster cluster = new ThrowawayCluster(size);
        QuietThreads.run(() -> cluster.lend(like, user));
        return cluster.outcome.join();
    }

    public List<URI> urls() {
        return List.copyOf(urls);
    }

    public Credentials credentials() {
        return credentials;
    }

    /** Each node in turn takes a snapshot, and then freezes or restarts. The others go round it, and replace it if it leads. */
    void disturbNext() {
        Member next = nodes.get(faults % size);
        int kind = (faults + faults / size) % 3;
        faults++;
        next.running.orElseThrow().takeSnapshot();
        if (kind == 1) {
            next.restart();
        } else {
            next.running.orElseThrow().stall(kind == 0 ? STALL : LONG_STALL);
        }
    }

    boolean hasFailed() {
        return outcome.isDone();
    }

    private void lend(@Nullable NodeConfig like, Consumer<ThrowawayCluster> user) {
        Path folder = null;
        try {
            clearLeftovers();
            folder = Files.createTempDirectory(
                    FOLDER_PREFIX + ProcessHandle.current().pid() + "-");
            startOnFreePorts(like, folder);
            user.accept(this);
            // What the nodes throw as they are torn down is of no interest.
            outcome.complete(Optional.empty());
        } catch (IOException | RuntimeException e) {
            fail(e);
        } finally {
            closeNodes();
            FileUtils.deleteQuietly(folder == null ? null : folder.toFile());
        }
    }

    /** Another process may take a port between its choice and its use. */
    private void startOnFreePorts(@Nullable NodeConfig like, Path folder) throws IOException {
        for (int tried = 1; nodes.isEmpty(); tried++) {
            try {
                start(like, folder.resolve("try-" + tried));
            } catch (StartFailure failure) {
                if (tried == MOST_STARTS) {
                    throw failure;
                }
                closeNodes();
                urls.clear();
            }
        }
    }

    private void closeNodes() {
        nodes.forEach(Member::close);

        nodes.clear();
    }

    private void start(@Nullable NodeConfig like, Path folder) throws IOException {
        Identity identity = null;
        String host = LocalCluster.HOST;
        if (like != null && like.security() != null) {
            String secret = UUID.randomUUID().toString();
            Identity own = Identity.read(like.security(), like.address());
            identity = new Identity(own.files(), own.expiresAt(), Token.first(Token.hashOf(secret)));
            credentials = new Credentials(secret, own.files().authority());
            host = like.address().host();
        }
        String router = like == null ? new NodeFlags().router() : like.router();
        List<Address> addresses = Machine.freeAddresses(host, size);
        long bytes = Math.min(MOST_BYTES_EACH, Runtime.getRuntime().maxMemory() / HEAP_PARTS);
        for (Address address : addresses) {
            int cores = Math.min(
                    nodes.isEmpty() ? MOST_CORES_OF_FIRST : MOST_CORES_EACH,
                    Runtime.getRuntime().availableProcessors());
            // A secure node's host need not be loopback, and nobody would run init for these.
            boolean awaitsInit = false;
            nodes.add(new Member(
                    new NodeConfig(
                            folder.resolve("node-" + nodes.size()),
                            address,
                            addresses,
                            null,
                            router,
                            null,
                            false,
                            awaitsInit),
                    identity,
                    bytes,
                    cores));
            urls.add(URI.create((identity == null ? "http://" : "https://") + address));
        }
    }

    private void fail(Throwable failure) {
        outcome.complete(Optional.of(failure));
    }

    /** A process that was killed could not delete its folder. */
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

    private final class Member {
        private final Supplier<RunningNode> starter;
        /** Idle threads keep this object, so it lets go of a node that is closed. */
        private Optional<RunningNode> running;

        private final AtomicInteger closings = new AtomicInteger();

        Member(NodeConfig config, @Nullable Identity identity, long bytes, int cores) {
            starter = () -> new RunningNode(
                    config,
                    identity,
                    new RunningNode.Means(
                            new MemoryAccount(bytes), cores, SHARD_BUDGET, DEALS_EVERYTHING, failUntilClosed()),
                    CompletableFuture.completedFuture(null));
            running = Optional.of(starter.get());
        }

        void restart() {
            close();
            running = Optional.of(starter.get());
        }

        void close() {
            closings.incrementAndGet();
            running.ifPresent(RunningNode::close);
            running = Optional.empty();
        }

        private Consumer<Throwable> failUntilClosed() {
            int before = closings.get();
            return failure -> {
                if (closings.get() == before) {
                    fail(failure);
                }
            };
        }
    }
}
