package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.run;
import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import dev.millrace.cli.archive.StoreFlags;
import dev.millrace.cli.local.Folders;
import dev.millrace.cli.security.Keyring;
import dev.millrace.client.transport.Json;
import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Real nodes, folders and an S3 server, used as the manual says. */
@Timeout(600)
class BackupCommandTest {
    private static final String PATIENCE = "--timeout=120";

    @TempDir
    Path dir;

    @AfterEach
    void stopNodes() {
        run("cluster", "stop", "--dir=" + dir.resolve("old"));
        run("cluster", "stop", "--dir=" + dir.resolve("new"));
    }

    @Test
    void aSecureClusterComesBackOnOtherPortsWithOtherKeysAndMoreNodes() throws IOException {
        int oldPort = FreePorts.inARow(2);
        succeed("cluster", "start", "--dir=" + dir.resolve("old"), "--nodes=1", "--port=" + oldPort, "--secure");
        Keyring oldKeys = new Keyring(dir.resolve("old/security"));
        List<String> old = secure(oldPort, oldKeys, oldKeys.adminToken());
        fill(old);
        String sink =
                "CREATE QUERY IF NOT EXISTS hooked AS SELECT n FROM calls; CREATE SINK hook FROM hooked WITH (connector = 'http', url = 'http://127.0.0.1:1/sesame', format = 'json')";
        succeed(with(old, "sql", "CREATE STREAM calls (n INT);" + sink));
        Path reader = Files.writeString(
                dir.resolve("ana.token"),
                succeed(with(old, "token", "create", "ana", "--user=admin", "--roles=read,ingest,define")));
        Path vault = Files.createDirectory(dir.resolve("vault"));
        assertRefused(run(with(secure(oldPort, oldKeys, reader), "backup", "--to=" + vault)), "admin");
        String[] restore = {
            "cluster",
            "start",
            "--dir=" + dir.resolve("new"),
            "--port=" + FreePorts.inARow(6),
            "--secure",
            "--restore-from=" + vault
        };
        assertRefused(run(restore), vault + " has no manifest");

        assertThat(succeed(with(old, "backup", "--to=" + vault))).contains("Backed up as of");
        stopNodes();
        Folders.delete(dir.resolve("old/node-0"));

        List<Path> files;
        try (Stream<Path> all = Files.walk(vault)) {
            files = all.toList();
        }
        for (Path file : files) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .as("%s", file)
                    .endsWith("------");
            assertThat(Files.isDirectory(file) ? "" : Files.readString(file, StandardCharsets.ISO_8859_1))
                    .doesNotContain("sesame");
        }
        Path records = files.stream()
                .filter(file -> Files.isRegularFile(file))
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
        flipABit(records);
        assertRefused(run("backup", "--to=" + vault, "--check"), vault.relativize(records) + " fails its checksum");
        assertRefused(run(restore), vault.relativize(records) + " fails its checksum");
        flipABit(records);
        assertThat(succeed("backup", "--to=" + vault, "--check")).contains("is whole");

        assertThat(succeed(restore)).contains("These tokens work again", "ana", "3 nodes are ready");
        int newPort = Integer.parseInt(restore[3].substring("--port=".length()));
        Keyring newKeys = new Keyring(dir.resolve("new/security"));
        assertFilled(secure(newPort + 4, newKeys, reader));
        // It is a repeat only if the sink has its secret.
        succeed(with(secure(newPort, newKeys, newKeys.adminToken()), "sql", sink));
        assertRefused(run(restore), "already has a cluster");
    }

    @Test
    void aStandbyInS3IsRestoredToANodeThatAwaitsInit() throws Exception {
        int oldPort = FreePorts.inARow(2);
        succeed("cluster", "start", "--dir=" + dir.resolve("old"), "--nodes=1", "--port=" + oldPort);
        List<String> old = List.of("--url=http://127.0.0.1:" + oldPort, PATIENCE);
        try (S3Server s3 = new S3Server(dir)) {
            String[] follow = with(old, "backup", "--to=s3://vault/grid/east", "--follow", s3.endpointFlag, s3.keyFlag);
            try (ChildJvm standby = new ChildJvm(dir.resolve("standby.log"), Millrace.class.getName(), follow)) {
                standby.awaitOutput("Following: lag");
                fill(old);
                long filledAt = numberIn(succeed(with(old, "status", "--json")), "time");
                // A check may fail while the standby replaces what it is reading.
                while (numberIn(
                                run(
                                                "backup",
                                                "--to=s3://vault/grid/east",
                                                "--check",
                                                "--json",
                                                s3.endpointFlag,
                                                s3.keyFlag)
                                        .out(),
                                "as_of")
                        < filledAt) {
                    standby.assertAlive();
                }
                stopNodes();
            }
            String address = "127.0.0.1:" + FreePorts.inARow(2);
            List<String> restored = List.of("--url=http://" + address, PATIENCE);
            try (ChildJvm node = new ChildJvm(
                    dir.resolve("node.log"),
                    List.of("-Dmillrace.warmUpMs=0"),
                    Millrace.class.getName(),
                    "node",
                    "--data-dir=" + dir.resolve("data"),
                    "--address=" + address,
                    "--await-init")) {
                node.awaitOutput("Listening on");
                String[] init =
                        with(restored, "init", "--restore-from=s3://vault/grid/east/", s3.endpointFlag, s3.keyFlag);
                assertThat(succeed(init)).contains("Restored s3://vault/grid/east as of");
                assertFilled(restored);
                assertRefused(run(init), "already belongs to a cluster");
                assertRefused(
                        run(with(restored, "backup", "--to=s3://vault/grid/east", s3.endpointFlag, s3.keyFlag)),
                        "another cluster");
            }
        }
    }

    @Test
    void s3IsReachedOnlyAsGivenAndItsRefusalsAreNamed() throws Exception {
        try (S3Server s3 = new S3Server(dir)) {
            String wrongKey = "--s3-key-file=" + Files.write(dir.resolve("wrong.keys"), List.of("operator", "barley"));
            assertRefused(
                    run("backup", "--check", "--to=s3://vault/a", s3.keyFlag),
                    "needs both --s3-endpoint and --s3-key-file");
            assertRefused(run("backup", "--check", "--to=s3://vault/a", s3.endpointFlag), "needs both");
            assertRefused(
                    run("backup", "--check", "--to=s3://vault/../a", s3.endpointFlag, s3.keyFlag),
                    "s3://BUCKET/PREFIX");
            assertRefused(
                    run("backup", "--check", "--to=s3://vault/a", s3.endpointFlag, wrongKey),
                    "403 SignatureDoesNotMatch");
            assertRefused(
                    run("backup", "--check", "--to=s3://other/a", s3.endpointFlag, s3.keyFlag), "404 NoSuchBucket");
            assertRefused(
                    run("backup", "--check", "--to=s3://vault/a", s3.endpointFlag, s3.keyFlag),
                    "s3://vault/a has no manifest");

            StoreFlags flags = CommandLine.populateCommand(new StoreFlags(), s3.endpointFlag, s3.keyFlag);
            s3.client
                    .path(S3Server.BUCKET, "ab")
                    .method(HttpMethod.PUT)
                    .header("Content-Type", "text/plain")
                    .requestBody("beside it")
                    .execute();
            try (ArchiveStore store = flags.forWriting("s3://vault/a");
                    ArchiveStore rival = flags.forReading("s3://vault/a")) {
                IntStream.range(0, 1100)
                        .forEach(number -> store.put("objects/" + number, Bytes.of(new byte[1 + number])));
                store.flush();
                assertThat(store.list()).as("more than a page").hasSize(1100).containsEntry("objects/999", 1000L);

                assertThat(store.get("manifest")).isNull();
                rival.put("manifest", Bytes.of(new byte[] {1}));
                store.put("manifest", Bytes.of(new byte[] {2}));
                assertThatThrownBy(store::flush).hasMessageContaining("412");
                assertThat(rival.get("manifest")).isEqualTo(Bytes.of(new byte[] {1}));
            }
        }
    }

    @Test
    void oneNodesCertificateEndsABackupOnlyIfItWasGivenNoOtherNode() {
        int port = FreePorts.inARow(2);
        succeed("cluster", "start", "--dir=" + dir.resolve("old"), "--nodes=1", "--port=" + port, "--secure");
        String distrusted = "--url=https://127.0.0.1:" + port;
        String to = "--to=" + dir.resolve("vault");

        assertRefused(run("backup", to, distrusted), "is not trusted");
        assertThat(run("backup", to, distrusted + ",https://" + FreePorts.address(), "--timeout=2")
                        .code())
                .isEqualTo(Millrace.EXIT_UNAVAILABLE);
    }

    @Test
    void aFolderThatIsInUseIsLeftAlone() throws IOException {
        String nobody = "--url=http://127.0.0.1:" + FreePorts.inARow(1);
        Path thesis =
                Files.writeString(Files.createDirectory(dir.resolve("home")).resolve("thesis"), "years of work");
        assertRefused(run("backup", "--to=" + dir.resolve("home"), nobody), "is not empty");
        assertThat(thesis).hasContent("years of work");
        try (ArchiveStore first =
                new StoreFlags().forWriting(dir.resolve("vault").toString())) {
            assertRefused(run("backup", "--to=" + first.place(), nobody), "another backup is writing");
        }
        assertThat(run("backup", "--to=" + dir.resolve("vault"), nobody, "--timeout=1")
                        .code())
                .isEqualTo(Millrace.EXIT_UNAVAILABLE);
    }

    @Test
    void nothingIsWrittenUnderTheMountPointOfAVolumeThatIsAway() throws IOException {
        Path vault = dir.resolve("vault");
        try (ArchiveStore store = new StoreFlags().forFollowing(vault.toString(), true)) {
            Files.move(vault, dir.resolve("unmounted"));
            Files.createDirectory(vault);
            store.put("objects/0", Bytes.of(new byte[1]));
            assertThatThrownBy(store::flush).hasMessageContaining("is no longer there");
            assertThatThrownBy(() -> store.get("manifest")).hasMessageContaining("is no longer there");
        }
        assertThatThrownBy(() -> new StoreFlags().forFollowing(vault.toString(), false))
                .hasMessageContaining("is no longer there");
        assertThat(vault).isEmptyDirectory();
    }

    @Test
    void neitherABackupNorAStandbyPassesOverDamageToAnOldObject() throws IOException {
        int port = FreePorts.inARow(2);
        succeed("cluster", "start", "--dir=" + dir.resolve("old"), "--nodes=1", "--port=" + port);
        List<String> old = List.of("--url=http://127.0.0.1:" + port, PATIENCE);
        fill(old);
        Path vault = dir.resolve("vault");
        succeed(with(old, "backup", "--to=" + vault));
        try (Stream<Path> all = Files.walk(vault)) {
            flipABit(all.filter(Files::isRegularFile)
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow());
        }

        assertRefused(run(with(old, "backup", "--to=" + vault)), "fails its checksum");
        assertRefused(run(with(old, "backup", "--to=" + vault, "--follow")), "fails its checksum");
    }

    private void fill(List<String> cluster) throws IOException {
        succeed(with(cluster, "sql", """
                CREATE STREAM s (k BIGINT, note VARCHAR);
                CREATE TABLE owners (k BIGINT PRIMARY KEY, owner VARCHAR);
                CREATE QUERY owned AS SELECT k, owner FROM s JOIN owners USING (k);
                CREATE QUERY keyed AS SELECT k FROM s;
                CREATE ALARM seven ON s PER k RAISE WHEN k = 7"""));
        succeed(with(cluster, "sql", "INSERT INTO owners VALUES (7, 'north'), (9999, 'south')"));
        SplittableRandom random = new SplittableRandom(1);
        Files.write(
                dir.resolve("rows.csv"),
                Stream.concat(
                                Stream.of("k,note"),
                                IntStream.range(0, 10_000).mapToObj(k -> k + ",n" + random.nextLong()))
                        .toList());
        succeed(ingest(cluster));
    }

    private void assertFilled(List<String> cluster) {
        succeed(ingest(cluster));
        assertThat(succeed(with(cluster, "sql", "SELECT COUNT(*) AS n FROM keyed", "--json")))
                .as("the file's repeat added nothing")
                .contains("10000");
        assertThat(succeed(with(cluster, "table", "owners"))).contains("north", "south");
        assertThat(succeed(with(cluster, "alarms", "--json"))).contains("\"k\":7");
        assertThat(succeed(with(cluster, "sql", "SELECT owner FROM owned")))
                .containsOnlyOnce("north")
                .containsOnlyOnce("south");
    }

    private String[] ingest(List<String> cluster) {
        return with(cluster, "ingest", "s", dir.resolve("rows.csv").toString(), "--producer-id=loader");
    }

    /** Lines of progress may come first. */
    private static void assertRefused(CommandsTest.Outcome outcome, String text) {
        assertThat(outcome.err().lines())
                .last()
                .asString()
                .startsWith("millrace: ")
                .contains(text);
        assertThat(outcome.code()).isOne();
    }

    private static long numberIn(String json, String field) {
        return json.isEmpty()
                ? 0
                : Json.field(Json.parseObject(Bytes.of(json.getBytes(StandardCharsets.UTF_8))), field, Long.class);
    }

    private static void flipABit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
    }

    private static List<String> secure(int port, Keyring keys, Path token) {
        return List.of(
                "--url=https://127.0.0.1:" + port, "--ca=" + keys.authority(), "--token-file=" + token, PATIENCE);
    }

    private static String[] with(List<String> cluster, String... command) {
        return Stream.concat(Stream.of(command), cluster.stream()).toArray(String[]::new);
    }
}
