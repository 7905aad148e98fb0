package dev.millrace.cli.local;

import dev.millrace.cli.Millrace;
import dev.millrace.server.NodeConfig;
import dev.millrace.server.NodeProcess;
import dev.millrace.server.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs a node and the client commands once in this process. After a build, the launcher notes which classes that loads
 * and puts them in a class-data archive, which makes commands start sooner and lets many nodes share their memory.
 */
public final class Rehearsal {
    private static final long TIME_LIMIT_S = 60;
    private static final String STATEMENTS = """
            CREATE STREAM s (k INT, v DOUBLE);
            CREATE QUERY q AS SELECT k, AVG(v) AS mean FROM TUMBLE(s, accepted_at, INTERVAL '0.1' SECOND)
            WHERE k = 1 GROUP BY window_end, k
            """;

    private Rehearsal() {}

    /** Takes an empty folder to work in. For an AOT cache, which keeps profiles too, it also takes the seconds of warm-up to run. */
    public static void main(String[] arguments) throws IOException {
        CompletableFuture.delayedExecutor(TIME_LIMIT_S, TimeUnit.SECONDS).execute(() -> System.exit(1));
        Path folder = Path.of(arguments[0]);
        Address address = Machine.freeAddresses(LocalCluster.HOST, 1).get(0);
        NodeProcess.start(
                new NodeConfig(folder.resolve("data"), address, List.of(), null, new NodeFlags().router(), null, false),
                CompletableFuture.completedFuture(null));
        String url = "--url=http://" + address;
        Path records = Files.writeString(folder.resolve("records.ndjson"), "{\"k\": 1, \"v\": 2.5}\n");
        Millrace.run("sql", url, STATEMENTS);
        Millrace.run("ingest", url, "s", records.toString());
        Millrace.run("tail", url, "--from-start", "--count=1", "q");
        Millrace.run("status", url);
        Path statements = Files.writeString(folder.resolve("queries.sql"), STATEMENTS);
        Path history =
                Files.writeString(folder.resolve("records.csv"), "accepted_at,k,v\n2027-01-31T08:30:00Z,1,2.5\n");
        Millrace.run("run", statements.toString(), history.toString());
        if (arguments.length > 1) {
            Duration length = Duration.ofSeconds(Long.parseLong(arguments[1]));
            ThrowawayCluster.use(WarmUp.NODES, null, cluster -> WarmUpLoad.run(cluster, length, sent -> true))
                    .ifPresent(failure -> System.err.println("The made-up load ended early: " + failure));
        }
        System.exit(0);
    }
}
