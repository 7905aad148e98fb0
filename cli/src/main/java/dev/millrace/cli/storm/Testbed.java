package dev.millrace.cli.storm;

import dev.millrace.bench.Cluster;
import dev.millrace.bench.Observer;
import dev.millrace.bench.Report;
import dev.millrace.bench.Settings;
import dev.millrace.bench.Shares;
import dev.millrace.bench.StormRun;
import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.local.Folders;
import dev.millrace.cli.local.LocalCluster;
import dev.millrace.cli.local.Machine;
import dev.millrace.cli.local.NodeMain;
import dev.millrace.client.Credentials;
import dev.millrace.records.MillraceException;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A run's folder and cluster. Closing it stops the nodes and deletes the folder, and so does Ctrl-C. */
final class Testbed implements AutoCloseable {
    private static final int WARM_UP_NODES = 3;
    private static final long UNWIND_SECONDS = 3;

    private final Path folder;
    private final boolean keep;
    private final Observer observer;
    private final CountDownLatch closed = new CountDownLatch(1);
    private boolean secure;
    private volatile Cluster cluster = new GivenCluster(List.of(), Credentials.NONE);

    /** Makes a new folder inside the parent, which by default is the system's temporary folder. */
    Testbed(@Nullable Path parent, boolean keep, Observer observer) {
        this.keep = keep;
        this.observer = observer;
        Path where = parent != null ? parent : Path.of(System.getProperty("java.io.tmpdir"));
        try {
            folder = Files.createTempDirectory(Files.createDirectories(where), "millrace-storm-");
        } catch (IOException e) {
            throw new CommandFailure("cannot make a folder in " + where);
        }
        Thread owner = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> abandon(owner)));
    }

    void startCluster(
            int nodes, @Nullable Integer port, @Nullable String cpus, boolean coreEach, List<String> nodeOptions) {
        int firstPort = port != null ? port : FreePorts.inARow(2 * nodes);
        observer.say("Starting %d nodes from port %d in %s".formatted(nodes, firstPort, folder));
        LocalCluster local = new LocalCluster(folder.resolve("cluster"), nodes, firstPort, cpus, nodeOptions);
        if (coreEach) {
            local.holdEachToOneCore();
        }
        if (secure) {
            local.secure();
        }
        cluster = new OwnCluster(local, new Signals());
        local.start();
    }

    /** The cluster that is started next uses tokens and TLS. */
    void useSecurity() {
        secure = true;
    }

    void useCluster(GivenCluster given) {
        cluster = given;
    }

    List<URI> urls() {
        return cluster.urls();
    }

    /**
     * Runs a small storm on nodes of its own, so that the delays of the driver's first seconds are not taken for the cluster's. The
     * cluster under test gets none of it. They are processes, so that this one's compilers see only the driver's code.
     */
    void warmDriver(Settings settings) {
        if (NodeMain.warmUpMs() == 0) {
            return;
        }
        Machine.makeRoomForSockets();
        LocalCluster local = new LocalCluster(
                folder.resolve("warm-up-cluster"), WARM_UP_NODES, FreePorts.inARow(2 * WARM_UP_NODES), null, List.of());
        local.expectShortLife();
        cluster = new OwnCluster(local, new Signals());
        try {
            local.start();
            run(settings.inSmall(), cluster, "warm-up", Observer.NONE);
        } catch (MillraceException e) {
            observer.say("The driver's warm-up ended early: " + e.getMessage());
        } finally {
            cluster.release();
        }
        // Its check grows the heap, and a pause that is the first to write to the new pages would be twice as long.
        System.gc();
    }

    Report run(Settings settings) {
        return run(settings, cluster, "ledger", observer);
    }

    private Report run(Settings settings, Cluster on, String ledger, Observer watcher) {
        try {
            return StormRun.run(settings, on, Files.createDirectory(folder.resolve(ledger)), watcher);
        } catch (IOException e) {
            throw new CommandFailure("cannot write in " + folder);
        } catch (InterruptedException e) {
            throw new CommandFailure("interrupted");
        }
    }

    Report merge(Settings settings, List<Path> shareFolders) {
        return Shares.merge(settings, shareFolders, folder);
    }

    @Override
    public synchronized void close() {
        if (closed.getCount() == 0) {
            return;
        }
        Thread.interrupted(); // An interrupt asked for this clean-up, and must not cut it short.
        try {
            cluster.release();
            if (keep) {
                observer.say("Kept " + folder);
            } else {
                Folders.delete(folder);
            }
        } finally {
            closed.countDown();
        }
    }

    /** Lets the run unwind first if it can, so that nothing is still starting nodes or writing files. */
    private void abandon(Thread owner) {
        synchronized (this) {
            if (closed.getCount() == 0) {
                return;
            }
            owner.interrupt();
        }
        try {
            if (!closed.await(UNWIND_SECONDS, TimeUnit.SECONDS)) {
                close();
            }
        } catch (InterruptedException e) {
            close();
        }
    }
}
