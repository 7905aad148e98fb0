package dev.millrace.cli.client;

import dev.millrace.cli.archive.BackupKey;
import dev.millrace.cli.archive.HttpLine;
import dev.millrace.cli.archive.Patrol;
import dev.millrace.cli.archive.Restoration;
import dev.millrace.cli.archive.StoreFlags;
import dev.millrace.cli.archive.Ticker;
import dev.millrace.cli.output.Reporter;
import dev.millrace.cli.output.Terminal;
import dev.millrace.client.MillraceClient;
import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.cluster.archive.Archiver;
import dev.millrace.cluster.archive.Lacks;
import dev.millrace.records.MillraceException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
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

    private long runId;
    private long reportAtMs = Long.MIN_VALUE;
    /** By the last check of the archive. */
    private volatile @Nullable Lacks lacks;

    @Override
    int run(MillraceClient client) throws IOException {
        runId = new SecureRandom().nextLong();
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
            Lacks found = restoration.check();
            String asOf = "as of " + Terminal.time(restoration.endTime());
            reporter.report(
                    (found.any()
                                    ? place + " can be restored, " + asOf + ", but " + Terminal.plain(found.words())
                                    : place + " is whole, " + asOf)
                            + restoration.wordsOfKept(),
                    out -> {
                        out.writeNumberField("as_of", restoration.endTime());
                        Restoration.writeLacks(found, out);
                        restoration.writeKept(out);
                    });
        }
    }

    /** It reads the archive back, so that success means that it can be restored. */
    private void backUp(HttpLine line) {
        Archiver.Standing standing = withArchiver(line, true, archiver -> {
            Archiver.Standing reached = archiver.backUp();
            archiver.release();
            tellOf(archiver.prepareCheck(Restoration::runTogether).get());
            return reached;
        });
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
                    Restoration.writeLacks(Objects.requireNonNull(lacks), out);
                });
    }

    /** Once it has made one backup, it outlasts any outage of the cluster or of the archive's store. Until then, a failure may be a mistake. */
    private void follow(HttpLine line) {
        AtomicBoolean hasWorked = new AtomicBoolean();
        while (true) {
            try {
                withArchiver(line, !hasWorked.get(), archiver -> {
                    try (Patrol patrol = new Patrol(archiver, line::steadyMs)) {
                        while (true) {
                            followOneRound(archiver, patrol, hasWorked);
                        }
                    }
                });
            } catch (UncheckedIOException failure) {
                complainOrThrow(failure, hasWorked.get());
            } catch (MillraceException refusal) {
                complainOrThrow(refusal, hasWorked.get() && refusal.code().retryable());
            }
            line.sleep(REST_MS);
        }
    }

    private void followOneRound(Archiver archiver, Patrol patrol, AtomicBoolean hasWorked) {
        try {
            Archiver.Standing standing = archiver.backUp();
            hasWorked.set(true);
            patrol.goOn(standing).ifPresent(this::tellOf);
            archiver.awaitNextRound();
        } catch (MillraceException refusal) {
            complainOrThrow(refusal, hasWorked.get() && refusal.code().retryable());
        }
    }

    private void tellOf(Lacks found) {
        if (found.any() && !found.equals(lacks)) {
            err().println("millrace: the archive " + Terminal.plain(found.words()));
        }
        lacks = found;
    }

    private void complainOrThrow(RuntimeException failure, boolean goesOn) {
        if (!goesOn) {
            throw failure;
        }
        err().println("millrace: " + Terminal.plain(String.valueOf(failure.getMessage())) + "; trying again");
    }

    private <T> T withArchiver(HttpLine line, boolean mayBegin, Function<Archiver, T> work) {
        try (ArchiveStore store = follows ? stores.forFollowing(place, mayBegin) : stores.forWriting(place);
                Ticker ticker = new Ticker(err(), "Backing up")) {
            Archiver archiver = new Archiver(
                    store,
                    new BackupKey(err()),
                    line,
                    line.givenAddresses(),
                    runId,
                    timeout().toMillis(),
                    mayBegin);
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
        Lacks known = lacks;
        reporter.report(
                String.format(Locale.ROOT, "Following: lag %.1f s, copied %,.1f MB", lagMs / 1e3, copiedBytes / 1e6),
                out -> {
                    out.writeNumberField("lag_ms", lagMs);
                    out.writeNumberField("copied_bytes", copiedBytes);
                    if (known != null) {
                        Restoration.writeLacks(known, out);
                    }
                });
        out().flush();
    }
}
