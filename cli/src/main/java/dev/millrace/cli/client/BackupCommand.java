package dev.millrace.cli.client;

import dev.millrace.cli.archive.HttpLine;
import dev.millrace.cli.archive.Restoration;
import dev.millrace.cli.archive.StoreFlags;
import dev.millrace.cli.archive.Ticker;
import dev.millrace.cli.output.Reporter;
import dev.millrace.cli.output.Terminal;
import dev.millrace.client.MillraceClient;
import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.cluster.archive.Archiver;
import dev.millrace.records.MillraceException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description =
                "Copies a running cluster to an archive, and returns once that has all that was acknowledged before the call."
                        + " A repeat copies only what is new.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  millrace backup --to /mnt/backups/grid",
            "  millrace backup --to /srv/standby --url https://a:7400 --follow"
        })
public final class BackupCommand extends ClientCommand {
    private static final long REPORT_GAP_MS = 2000;
    private static final long REST_MS = 1000;

    @Mixin
    private Reporter reporter = new Reporter();

    @Option(
            names = "--to",
            required = true,
            paramLabel = "DIR",
            description = "The archive: a folder, which is made if need be, or s3://BUCKET/PREFIX.")
    private String place = "";

    /**
     * Gains an archive that is only seconds behind. It is off because the command then never returns. Turn it on for a standby. For what it
     * costs, see journal/backup.md.
     */
    @Option(names = "--follow", description = "Go on until stopped, and report how far behind the archive is.")
    private boolean follows;

    /** Gains a test of an archive that needs no nodes. It is off because it copies nothing. It has no gain to measure, and no journal entry. */
    @Option(names = "--check", description = "Copy nothing, but read all of the archive and check every checksum.")
    private boolean checks;

    @Mixin
    private StoreFlags stores = new StoreFlags();

    private long reportAtMs = Long.MIN_VALUE;

    @Override
    int run(MillraceClient client) throws IOException {
        if (checks && follows) {
            throw misuse("give either --check or --follow");
        } else if (checks) {
            check();
        } else if (follows) {
            follow(lineTo(HttpLine.BACKUP));
        } else {
            backUp(lineTo(HttpLine.BACKUP));
        }
        return CommandLine.ExitCode.OK;
    }

    private void check() {
        try (Restoration restoration = new Restoration(stores.forReading(place), err())) {
            restoration.check();
            reporter.report(
                    place + " is whole, as of " + Terminal.time(restoration.endTime()),
                    out -> out.writeNumberField("as_of", restoration.endTime()));
        }
    }

    private void backUp(HttpLine line) {
        Archiver.Standing standing = withArchiver(line, archiver -> {
            Archiver.Standing reached = archiver.backUp();
            archiver.release();
            return reached;
        });
        if (standing.lostRecords() > 0) {
            err().println("millrace: the archive lacks " + standing.lostRecords()
                    + " records, of which the cluster has lost every copy");
        }
        reporter.report(
                String.format(
                        Locale.ROOT,
                        "Backed up as of %s: copied %,.1f MB, and %s holds %,.1f MB",
                        Terminal.time(standing.endTime()),
                        standing.copiedBytes() / 1e6,
                        place,
                        standing.archiveBytes() / 1e6),
                out -> {
                    out.writeNumberField("as_of", standing.endTime());
                    out.writeNumberField("copied_bytes", standing.copiedBytes());
                    out.writeNumberField("archive_bytes", standing.archiveBytes());
                    out.writeNumberField("lost_records", standing.lostRecords());
                });
    }

    /** Once it has made one backup, it outlasts any outage of the cluster or of the archive's store. Until then, a failure may be a mistake. */
    private void follow(HttpLine line) {
        AtomicBoolean hasWorked = new AtomicBoolean();
        while (true) {
            try {
                withArchiver(line, archiver -> {
                    while (true) {
                        followOneRound(archiver, hasWorked);
                    }
                });
            } catch (UncheckedIOException failure) {
                complainOrThrow(failure, hasWorked.get());
                line.sleep(REST_MS);
            }
        }
    }

    private void followOneRound(Archiver archiver, AtomicBoolean hasWorked) {
        try {
            archiver.backUp();
            hasWorked.set(true);
            archiver.awaitNextRound();
        } catch (MillraceException refusal) {
            complainOrThrow(refusal, hasWorked.get() && refusal.code().retryable());
        }
    }

    private void complainOrThrow(RuntimeException failure, boolean goesOn) {
        if (!goesOn) {
            throw failure;
        }
        err().println("millrace: " + Terminal.plain(String.valueOf(failure.getMessage())) + "; trying again");
    }

    private <T> T withArchiver(HttpLine line, Function<Archiver, T> work) {
        try (ArchiveStore store = stores.forWriting(place);
                Ticker ticker = new Ticker(err(), "Backing up")) {
            Archiver archiver = new Archiver(
                    store,
                    line,
                    line.givenAddresses(),
                    new SecureRandom().nextLong(),
                    timeout().toMillis());
            ticker.start(progress -> {
                OptionalLong lagMs = archiver.lagMs();
                if (lagMs.isEmpty()) {
                    progress.show(Ticker.megabytes(archiver.copiedBytes()), "MB", Double.NaN);
                } else if (follows && line.steadyMs() >= reportAtMs) {
                    reportAtMs = line.steadyMs() + REPORT_GAP_MS;
                    reportLag(lagMs.getAsLong(), archiver.copiedBytes());
                }
            });
            return work.apply(archiver);
        }
    }

    private void reportLag(long lagMs, long copiedBytes) {
        reporter.report(
                String.format(Locale.ROOT, "Following: lag %.1f s, copied %,.1f MB", lagMs / 1e3, copiedBytes / 1e6),
                out -> {
                    out.writeNumberField("lag_ms", lagMs);
                    out.writeNumberField("copied_bytes", copiedBytes);
                });
        out().flush();
    }
}
