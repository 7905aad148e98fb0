package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.assertFails;
import static dev.millrace.cli.CommandsTest.run;
import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.millrace.cli.security.Keyring;
import dev.millrace.client.ClientOptions;
import dev.millrace.client.Credentials;
import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Subscription;
import dev.millrace.client.Window;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.server.security.NodeFiles;
import dev.millrace.testkit.Stalls;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three real nodes with tokens and TLS, used through the commands, the Java client, curl and promtool. */
@Timeout(300)
class SecureClusterTest {
    @TempDir
    static Path dir;

    private static int port;
    private static Keyring keys;

    private record Exit(int code, String output) {}

    @BeforeAll
    static void startNodes() {
        port = FreePorts.inARow(6);
        keys = new Keyring(dir.resolve("security"));
        assertThat(succeed("cluster", "start", "--dir=" + dir, "--port=" + port, "--secure"))
                .contains("https://");
        succeed(as(keys.adminToken(), "sql", "CREATE STREAM s (k INT)"));
    }

    @AfterAll
    static void stopNodes() {
        run("cluster", "stop", "--dir", dir.toString());
    }

    @Test
    void aUserWorksWithinItsRolesUntilItsTokenIsRevoked() throws Exception {
        Path ana = newToken("ana", "read,define");
        Path gateway = newToken("gateway", "ingest");
        String records =
                Files.writeString(dir.resolve("one.ndjson"), "{\"k\":7}\n").toString();
        ClientOptions options = ClientOptions.DEFAULTS.withCredentials(Credentials.read(ana, keys.authority()));
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create(url(2))), options)) {
            client.sql("CREATE QUERY q AS SELECT k FROM s");
            CompletableFuture<Window> first = new CompletableFuture<>();
            Subscription subscription = client.subscribe(List.of(Cursor.fromStart("q")), first::complete);
            assertFails(run(as(ana, "ingest", "s", records)), 1, "needs the role ingest");
            succeed(as(gateway, "ingest", "s", records));
            assertThat(first.join().query()).isEqualTo("q");
            assertFails(run(as(newToken("bob", "define"), "sql", "DROP QUERY q")), 1, "its owner, ana");

            succeed(as(keys.adminToken(), "token", "revoke", "ana"));
            assertThatThrownBy(subscription.done()::join).hasMessageContaining("ana has been revoked");
            assertThatThrownBy(client::status).hasMessageContaining("ana has been revoked");
        }
        assertThat(succeed(as(keys.adminToken(), "audit"))).contains("ana (ana)  create_query  q", "revoke_token  ana");
        assertThat(succeed(as(keys.adminToken(), "token", "list"))).contains("read,define");
        assertStoredNowhere(Files.readString(gateway).strip(), gateway);
    }

    @Test
    void curlNeedsTheAuthorityAndAToken() throws Exception {
        assertThat(curl(url(1) + "/v1/ready").output()).contains("\"ready\":true");
        assertThat(curl(url(1) + "/v1/health").output()).contains("\"alive\":true");
        assertThat(curl(url(1) + "/v1/status").output()).contains("unauthenticated");
        assertThat(curl(url(1) + "/v1/status", "-H", "Authorization: Bearer guess")
                        .output())
                .contains("not known");
        assertThat(curl(url(1) + "/v1/status", "-H", bearer(), "-H", "Origin: " + url(1))
                        .output())
                .contains("leader");
        assertThat(curl(url(1).replace("https", "http") + "/v1/ready").output()).contains("use https://");
        assertFails(
                Stalls.outlast(() -> run("status", "--url=" + url(0), "--timeout=5")),
                Millrace.EXIT_UNAVAILABLE,
                "not trusted");
    }

    @Test
    void aSubscriberThatEndsItsTlsSessionIsLetGo() throws Exception {
        succeed(as(keys.adminToken(), "sql", "CREATE QUERY watched AS SELECT k FROM s"));

        assertThat(Stalls.outlast(SecureClusterTest::subscribeAndEndTheSession, "HTTP/1.1 503"::equals))
                .isEqualTo("HTTP/1.1 200");
    }

    /** Gives the start of the reply, once the node has closed the connection. */
    private static String subscribeAndEndTheSession() throws IOException {
        String body = "{\"queries\": [{\"name\": \"watched\"}]}";
        String request = "POST /v1/subscribe HTTP/1.1\r\n" + bearer() + "\r\nContent-Length: " + body.length()
                + "\r\n\r\n" + body;
        SSLContext trusting = ((JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(keys.authority().toFile())
                        .build())
                .context();
        try (Socket plain = new Socket(InetAddress.getLoopbackAddress(), port)) {
            plain.setSoTimeout(30_000);
            SSLSocket tls = (SSLSocket) trusting.getSocketFactory().createSocket(plain, "127.0.0.1", port, false);
            // This version has no half-close, so nothing can be written to a client that has ended it.
            tls.setEnabledProtocols(new String[] {"TLSv1.2"});
            tls.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            String status = new String(tls.getInputStream().readNBytes(12), StandardCharsets.UTF_8);
            tls.shutdownOutput();

            plain.getInputStream().readAllBytes();
            assertThat(plain.getInputStream().read()).isEqualTo(-1);
            return status;
        }
    }

    @Test
    void theNodesPortTakesOnlyThisAuthoritysCertificates() throws Exception {
        Keyring foreign = new Keyring(dir.resolve("foreign"));
        succeed("secure", "--dir=" + foreign.dir(), "--hosts=127.0.0.1");
        String peerPort = "https://127.0.0.1:" + (port + 1);
        Path log = dir.resolve("node-0.log");
        curl(peerPort);
        curl(showing(foreign, peerPort));
        assertThat(Files.readString(log)).contains("TLS with a node").doesNotContain("not a Millrace node");

        // Only with a real node's certificate do curl's bytes get as far as the reader of frames.
        curl(showing(keys, peerPort));
        assertThat(Files.readString(log)).contains("not a Millrace node");
        assertThat(curl(url(0) + "/v1/health").code()).isZero();
    }

    @Test
    void keysAreTheirOwnersAloneAndANodeChecksThemAtItsStart() throws IOException {
        try (Stream<Path> files = Files.walk(keys.dir())) {
            for (Path file : files.toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                        .endsWith("------");
            }
        }
        Keyring other = new Keyring(dir.resolve("other"));
        assertThat(succeed("secure", "--dir=" + other.dir(), "--hosts=a")).contains("Made");
        String token = Files.readString(other.adminToken());
        assertThat(succeed("secure", "--dir=" + other.dir(), "--hosts=a,127.0.0.1"))
                .contains("Kept", "Made");
        assertThat(other.adminToken()).hasContent(token);

        String[] node = {"node", "--data-dir=" + dir.resolve("unused"), "--address=127.0.0.1:" + port};
        assertFails(run(plus(node, "--security=" + other.folderOf("a"))), 1, "not for the host 127.0.0.1");
        assertFails(run("secure", "--dir=" + other.dir(), "--hosts=node_1"), 1, "TLS cannot use the host name");
        NodeFiles files = new NodeFiles(other.folderOf("127.0.0.1"));
        Files.setPosixFilePermissions(files.key(), PosixFilePermissions.fromString("rw-r--r--"));
        assertFails(run(plus(node, "--security=" + files.dir())), 1, "chmod 600");
    }

    @Test
    void metricsPassPromtoolAndHaveAllThatTheAlertRulesUse() throws Exception {
        Path page = Files.writeString(
                dir.resolve("metrics"),
                curl(url(2) + "/metrics", "-H", bearer()).output());
        Pattern.compile("millrace_\\w+")
                .matcher(Files.readString(Path.of("../deploy/alerts.yml")))
                .results()
                .forEach(name -> assertThat(page).content().containsPattern("(?m)^" + name.group() + "[ {]"));
        assertThat(page).content().contains("millrace_nodes_active 3", "le=\"0.3\"");
        assertThat(execute(page, "promtool", "check", "metrics")).isEqualTo(new Exit(0, ""));
        Exit rules = execute(page, "promtool", "test", "rules", "../deploy/alerts.test.yml");
        assertThat(rules.code()).as(rules.output()).isZero();
    }

    private static void assertStoredNowhere(String secret, Path except) throws IOException {
        assertStoredNowhereUnder(dir, secret, except);
    }

    private static void assertStoredNowhereUnder(Path path, String secret, Path except) throws IOException {
        try {
            if (Files.isDirectory(path)) {
                try (Stream<Path> children = Files.list(path)) {
                    for (Path child : children.toList()) {
                        assertStoredNowhereUnder(child, secret, except);
                    }
                }
            } else if (Files.isRegularFile(path) && !path.equals(except)) {
                assertThat(Files.readString(path, StandardCharsets.ISO_8859_1).contains(secret))
                        .as(path.toString())
                        .isFalse();
            }
        } catch (NoSuchFileException renamed) {
            // The nodes are running, and this was a draft.
        }
    }

    private static Path newToken(String name, String roles) throws IOException {
        String secret = succeed(as(keys.adminToken(), "token", "create", name, "--roles=" + roles));
        return Files.writeString(dir.resolve(name + ".token"), secret);
    }

    private static String[] as(Path token, String... command) {
        return plus(command, "--url=" + url(0), "--ca=" + keys.authority(), "--token-file=" + token);
    }

    private static String[] showing(Keyring keyring, String url) {
        NodeFiles files = new NodeFiles(keyring.folderOf("127.0.0.1"));
        return new String[] {
            url, "--cert", files.certificate().toString(), "--key", files.key().toString()
        };
    }

    private static String url(int node) {
        return "https://127.0.0.1:" + (port + 2 * node);
    }

    private static String bearer() {
        return "Authorization: Bearer " + keys.credentials().token();
    }

    private static Exit curl(String... arguments) throws Exception {
        String[] common = {
            "curl", "-s", "--noproxy", "*", "--cacert", keys.authority().toString()
        };
        return Stalls.outlast(() -> execute(Path.of("/dev/null"), plus(common, arguments)));
    }

    /** Skips the test where the program is not installed. CI installs it. */
    private static Exit execute(Path input, String... command) throws IOException, InterruptedException {
        assumeTrue(Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, command[0]))));
        Process process = new ProcessBuilder(command)
                .redirectInput(input.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Exit(process.waitFor(), output);
    }

    private static String[] plus(String[] first, String... more) {
        return Stream.concat(Stream.of(first), Stream.of(more)).toArray(String[]::new);
    }
}
