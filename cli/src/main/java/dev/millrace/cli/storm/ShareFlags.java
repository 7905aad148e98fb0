package dev.millrace.cli.storm;

import dev.millrace.bench.Observer;
import dev.millrace.bench.Settings;
import dev.millrace.bench.StormRun;
import dev.millrace.bench.driver.Share;
import dev.millrace.cli.CommandFailure;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** The flags that make a driver one of several. They are given all together, or not at all. */
final class ShareFlags {
    @Option(
            names = "--share",
            required = true,
            paramLabel = "I",
            description = "Be this one of several drivers, from 1.")
    private int number;

    @Option(names = "--of", required = true, paramLabel = "N", description = "How many drivers there are.")
    private int count;

    @Option(names = "--start-at", required = true, paramLabel = "T", description = "When all begin, in Unix seconds.")
    private long startSecond;

    @Option(names = "--ledger", required = true, paramLabel = "DIR", description = "A new folder, for --merge.")
    private Path folder = Path.of("");

    void check(Settings settings, List<URI> urls) {
        if (urls.isEmpty()) {
            throw new CommandFailure("--share needs --urls");
        }
        if (count < 2 || count > Math.min(Share.MOST, settings.subscribers())) {
            throw new CommandFailure("--of must be from 2 to " + Share.MOST + ", with a subscriber for each");
        }
    }

    void run(Settings settings, GivenCluster cluster, Observer observer) {
        Share share = new Share(number - 1, count, startSecond * 1000);
        try {
            StormRun.runShare(settings, share, cluster, Files.createDirectory(folder), observer);
        } catch (IOException e) {
            throw new CommandFailure("cannot make the new folder " + folder);
        } catch (InterruptedException e) {
            throw new CommandFailure("interrupted");
        }
        observer.say("Wrote " + folder + ". Give all the shares' folders to --merge, with the same flags for the load");
    }
}
