package dev.millrace.cli.archive;

import com.github.davidmoten.aws.lw.client.Credentials;
import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.security.DirectHttp;
import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.server.runtime.IoErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches an archive. Nothing about S3 is looked up: a search for credentials or a region would call other addresses. */
public final class StoreFlags {
    /** About as long as all the tries of a request to S3. */
    private static final long FOLDER_PATIENCE_MS = 120_000;

    private static final Pattern S3_PLACE = Pattern.compile("s3://(\\w[\\w.-]*)((?:/\\w[\\w.=-]*)*)/?");

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            defaultValue = "${env:MILLRACE_S3_ENDPOINT}",
            description = "The server of an archive at s3://BUCKET/PREFIX. Default: $MILLRACE_S3_ENDPOINT.")
    private @Nullable URI endpoint;

    @Option(
            names = "--s3-key-file",
            paramLabel = "FILE",
            defaultValue = "${env:MILLRACE_S3_KEY_FILE}",
            description =
                    "Holds the access key, the secret key and any session token, a line each. Default: $MILLRACE_S3_KEY_FILE.")
    private @Nullable Path keyFile;

    @Option(
            names = "--s3-region",
            paramLabel = "NAME",
            defaultValue = "${env:MILLRACE_S3_REGION:-us-east-1}",
            description = "The region that requests are signed for. Default: $MILLRACE_S3_REGION, or us-east-1.")
    private String region = "";

    @Option(
            names = "--s3-ca",
            paramLabel = "FILE",
            defaultValue = "${env:MILLRACE_S3_CA}",
            description = "The server's authority. Default: $MILLRACE_S3_CA, or else those that Java trusts.")
    private @Nullable Path authority;

    public ArchiveStore forReading(String place) {
        return isFolder(place)
                ? new WatchedStore(place, FOLDER_PATIENCE_MS, () -> new FolderStore(Path.of(place)))
                : bucketAt(place);
    }

    /** For one backup, after whose failure the process ends. */
    public ArchiveStore forWriting(String place) {
        return isFolder(place)
                ? new BackgroundStore(
                        new WatchedStore(place, FOLDER_PATIENCE_MS, () -> FolderStore.forWriting(Path.of(place), true)))
                : forFollowing(place, true);
    }

    /**
     * For a standby. It waits for a frozen folder, since a write that it gave up on could land over a later one. A folder that is missing is made only
     * if {@code mayBegin}.
     */
    public ArchiveStore forFollowing(String place, boolean mayBegin) {
        return new BackgroundStore(
                isFolder(place) ? FolderStore.forWriting(Path.of(place), mayBegin) : bucketAt(place));
    }

    private static boolean isFolder(String place) {
        return !place.isEmpty() && !place.contains("://");
    }

    private S3Store bucketAt(String place) {
        Matcher parts = S3_PLACE.matcher(place);
        if (!parts.matches()) {
            throw new CommandFailure(
                    "an archive is a folder, or s3://BUCKET/PREFIX in letters, digits and _ . - = /, and not '" + place
                            + "'");
        } else if (endpoint == null || keyFile == null) {
            throw new CommandFailure(place + " needs both --s3-endpoint and --s3-key-file");
        } else if (!endpoint.toString().matches("https?://[^/@?#]+/?") || endpoint.getHost() == null) {
            throw new CommandFailure("--s3-endpoint must be of the form https://host or http://host:port");
        }
        try {
            S3Store.Server server =
                    new S3Store.Server(endpoint, region, keysIn(keyFile), new DirectHttp(null, authority));
            return new S3Store(server, parts.group(1), (parts.group(2) + "/").substring(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    private static Credentials keysIn(Path file) {
        List<String> lines;
        try {
            lines = Files.readString(file)
                    .lines()
                    .map(String::strip)
                    .filter(line -> !line.isEmpty())
                    .toList();
        } catch (IOException e) {
            throw IoErrors.failed("read", file, e);
        }
        if (lines.size() < 2 || lines.size() > 3 || !lines.stream().allMatch(line -> line.matches("\\p{Graph}+"))) {
            throw new CommandFailure(
                    file + " must have the access key, the secret key and any session token, each alone on a line");
        }
        return lines.size() == 2
                ? Credentials.of(lines.get(0), lines.get(1))
                : Credentials.of(lines.get(0), lines.get(1), lines.get(2));
    }
}
