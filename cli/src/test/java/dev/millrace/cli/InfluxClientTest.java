package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.influxdb.client.InfluxDBClient;
import com.influxdb.client.InfluxDBClientFactory;
import com.influxdb.client.InfluxDBClientOptions;
import com.influxdb.client.WriteApi;
import com.influxdb.client.domain.WritePrecision;
import com.influxdb.client.write.Point;
import com.influxdb.exceptions.ForbiddenException;
import com.influxdb.exceptions.UnauthorizedException;
import dev.millrace.cli.local.LocalCluster;
import dev.millrace.cli.local.LocalNode;
import dev.millrace.client.ClientOptions;
import dev.millrace.client.MillraceClient;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.testkit.Stalls;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import okhttp3.Interceptor;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** InfluxDB's own Java client, against three secure nodes, with a token that may only ingest. */
@Timeout(120)
class InfluxClientTest {
    private static final Instant TIME = Instant.parse("2027-01-31T08:30:00Z");

    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static MillraceClient client;
    private static String token;

    @BeforeAll
    static void start() {
        cluster = new LocalCluster(dir, 3, FreePorts.inARow(6), null, List.of());
        cluster.secure();
        cluster.start();
        client = MillraceClient.connect(
                cluster.nodes().stream().map(LocalNode::url).toList(),
                ClientOptions.DEFAULTS.withCredentials(cluster.credentials()));
        token = newToken("ingest");
    }

    @AfterAll
    static void stop() {
        cluster.stop();
        client.close();
    }

    @Test
    void batchesGoInAtEveryPrecision() throws Exception {
        client.sql(
                "CREATE STREAM meters (meter INT, site VARCHAR, kw DOUBLE, ok BOOLEAN, note VARCHAR, time TIMESTAMP)");
        String note = "two\nlines, \"é\" \\";
        try (InfluxDBClient influx = connect(0, token).enableGzip()) {
            assertThat(influx.ping()).isTrue();
            int seconds = 0;
            try (WriteApi batches = influx.makeWriteApi()) {
                for (WritePrecision precision : WritePrecision.values()) {
                    batches.writePoint(Point.measurement("meters")
                            .addTag("meter", "17")
                            .addTag("site", "a b,c=d")
                            .addField("kw", 2.5)
                            .addField("ok", true)
                            .addField("note", note)
                            .time(TIME.plusSeconds(seconds++), precision));
                }
            }
        }
        List<Map<String, Object>> rows = new ArrayList<>();
        client.readLog("meters", 0, line -> rows.add(Logs.parse(line)));
        assertThat(rows)
                .hasSize(4)
                .allSatisfy(row -> assertThat(row)
                        .containsAllEntriesOf(
                                Map.of("meter", 17L, "site", "a b,c=d", "kw", 2.5, "ok", true, "note", note)));
        assertThat(Logs.column(client, "meters", "time"))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 4)
                        .mapToObj(second -> TIME.plusSeconds(second).toEpochMilli())
                        .toList());
    }

    @Test
    void aResentPointCountsOnceOnAnyNodeAndItsBadRowsAreKept() throws Exception {
        client.sql("CREATE STREAM a (k INT); CREATE STREAM b (k INT)");
        String body = IntStream.range(0, 2000)
                        .mapToObj(stamp -> "a k=1i %1$d\nb k=2i %1$d\n".formatted(stamp))
                        .collect(Collectors.joining())
                + "a k=oops 5\nc k=1 5\n";
        for (int node = 0; node < 3; node++) {
            write(node, token, body);
            write(node, token, body.substring(body.indexOf("a k=1i " + node + "\n")) + "b k=3i");
            if (node == 0) {
                cluster.stop();
                cluster.start();
            }
        }
        assertThat(Logs.column(client, "a", "k")).hasSize(2000).containsOnly(1L);
        assertThat(Logs.column(client, "b", "k")).hasSize(2003).endsWith(2L, 3L, 3L, 3L);
        assertThat(Logs.column(client, "a_rejected", "content")).containsExactly("a k=oops 5");
        assertThat(Logs.column(client, "unknown_rejected", "reason")).containsExactly("there is no stream named 'c'");
    }

    @Test
    void aSplitPointIsOneRowAndItsCorrectionIsRejectedOnceOnAnyNode() throws Exception {
        client.sql("CREATE STREAM split (meter INT, kw DOUBLE, voltage DOUBLE)");
        write(0, token, "split,meter=1 kw=3 10\nsplit,meter=2 kw=4 10\nsplit,meter=1 voltage=190 10");
        for (int node = 0; node < 3; node++) {
            write(node, token, "split,meter=1 voltage=190 10\nsplit,meter=1 kw=3.5 10\nsplit,meter=1 kw=5 20");
        }
        assertThat(Logs.column(client, "split", "kw")).containsExactly(3.0, 4.0, 5.0);
        assertThat(Logs.column(client, "split", "voltage")).containsExactly(190.0, null, null);
        assertThat(Logs.column(client, "split_rejected", "content")).containsExactly("split,meter=1 kw=3.5 10");
    }

    /** A line has one of 70 fields. The second pass is a retry that is cut elsewhere, and it goes further than the first. */
    @Test
    void everyFieldOfAPointCountsOnceWhereverBatchesAreCut() throws Exception {
        String columns =
                IntStream.range(0, 70).mapToObj(n -> ", f" + n + " INT").collect(Collectors.joining());
        client.sql(
                "CREATE STREAM cut (meter INT" + columns + "); CREATE TABLE kept (meter INT PRIMARY KEY" + columns
                        + "); CREATE QUERY last_field AS SELECT meter FROM cut WHERE f69 = 69;"
                        + "CREATE STREAM probes (meter INT); CREATE QUERY joined AS SELECT f69 FROM probes JOIN kept USING (meter)");
        for (String measurement : List.of("cut", "kept")) {
            List<String> lines = IntStream.range(0, 3 * 70)
                    .mapToObj(n -> "%s,meter=%d f%d=%3$d 10".formatted(measurement, n / 70, n % 70))
                    .toList();
            for (int from = 0; from < 100; from += 50) {
                write(0, token, String.join("\n", lines.subList(from, from + 50)));
            }
            for (int from = 0; from < lines.size(); from += 42) {
                write(1, token, String.join("\n", lines.subList(from, from + 42)));
            }
        }
        List<Map<String, Object>> kept =
                asAdmin("table", "kept").lines().map(Logs::parse).toList();
        for (long field = 0; field < 70; field++) {
            String name = "f" + field;
            assertThat(Logs.column(client, "cut", name))
                    .filteredOn(Objects::nonNull)
                    .containsExactly(field, field, field);
            assertThat(kept).map(row -> row.get(name)).containsExactly(field, field, field);
        }
        assertThat(asAdmin("sql", "SHOW STREAMS")).doesNotContain("cut_rejected", "kept_rejected");
        write(0, token, "probes meter=0");
        assertThat(asAdmin("tail", "joined", "--from-start", "--json", "-n1")).contains("\"cause\":\"rejected\"");
        assertThat(asAdmin("tail", "last_field", "--from-start", "--json", "-n1"))
                .contains("\"cause\":\"rejected\"");
    }

    @Test
    void rejectedPointsShowInStatusAndInTheMetrics() throws Exception {
        client.sql("CREATE STREAM strict (k INT)");
        double before = rejectedInAll();
        send(post("", "strict,host=a k=1 5\nstrict,host=b k=1 5")).close();
        assertThat(rejectedInAll()).isEqualTo(before + 2);
        String status = "";
        while (!status.contains("The stream strict_rejected has them")) {
            Thread.sleep(100);
            status = asAdmin("status");
        }
        assertThat(status).containsPattern("strict_rejected +2\\b");
    }

    @Test
    void aRetryDoesNotOverwriteANewerRowOfATable() throws Exception {
        client.sql("CREATE TABLE wiring (meter INT PRIMARY KEY, feeder INT)");
        write(0, token, "wiring,meter=1 feeder=18i 20");
        write(1, token, "wiring,meter=1 feeder=17i 10");
        assertThat(Logs.column(client, "wiring", "feeder")).containsExactly(18L);
        assertThat(Logs.column(client, "wiring_rejected", "content")).containsExactly("wiring,meter=1 feeder=17i 10");
    }

    @Test
    void norDoesADelayedPointOverwriteARowThatSqlHasChanged() throws Exception {
        client.sql("CREATE TABLE feeders (meter INT PRIMARY KEY, feeder INT)");
        write(0, token, "feeders,meter=1 feeder=16i 10");
        client.sql("UPSERT INTO feeders VALUES (1, 18)");
        write(0, token, "feeders,meter=1 feeder=17i 20");
        List<Object> feeders = new ArrayList<>();
        client.readTable("feeders", row -> feeders.add(Logs.parse(row).get("feeder")));
        assertThat(feeders).containsExactly(18L);
        assertThat(Logs.column(client, "feeders_rejected", "content")).containsExactly("feeders,meter=1 feeder=17i 20");
    }

    @Test
    void aStatementBarsOnlyItsOwnKeys() throws Exception {
        client.sql("CREATE TABLE phases (site VARCHAR, meter INT, phase INT, PRIMARY KEY (site, meter))");
        write(0, token, "phases,site=a,meter=1 phase=1i 10");
        client.sql(
                "UPDATE phases SET phase = 2 WHERE site = 'a' AND meter = 1; DELETE FROM phases WHERE site = 'b' AND meter = 1");
        write(
                1,
                token,
                "phases,site=a,meter=1 phase=3i 20\nphases,site=b,meter=1 phase=3i 20\nphases,site=a,meter=2 phase=3i 20");
        assertThat(Logs.column(client, "phases_rejected", "content"))
                .containsExactly("phases,site=a,meter=1 phase=3i 20", "phases,site=b,meter=1 phase=3i 20");
    }

    @Test
    void rowsInAnotherFormatBarOlderPoints() throws Exception {
        client.sql("CREATE TABLE ratios (meter INT PRIMARY KEY, ratio INT)");
        write(0, token, "ratios,meter=1 ratio=16i 10");
        Request.Builder rows = post("", "{\"meter\": 1, \"ratio\": 18}");
        rows.url(cluster.nodes().get(1).url() + "/v1/streams/ratios/records")
                .header("Content-Type", "application/x-ndjson")
                .header("Authorization", "Bearer " + token);
        try (Response response = send(rows)) {
            assertThat(response.code()).isEqualTo(200);
        }
        write(1, token, "ratios,meter=1 ratio=17i 20");
        assertThat(Logs.column(client, "ratios", "ratio")).containsExactly(16L, 18L);
    }

    @Test
    void anUnstampedLineCountsEachTimeUnlessItsNumberIsTheSame() throws Exception {
        client.sql("CREATE STREAM plain (k INT)");
        List<String> rejected = new ArrayList<>();
        for (String said : List.of("", "", "new", "1", "1", "2")) {
            Request.Builder request = post(said.equals("new") ? "unstamped=new" : "", "plain k=1");
            if (said.length() == 1) {
                request.header("Producer-Id", "gateway").header("Producer-Seq", said);
            }
            try (Response response = send(request)) {
                rejected.add(response.header("Rejected-Rows", "0"));
            }
        }
        assertThat(rejected).containsOnly("0");
        assertThat(Logs.column(client, "plain", "k")).hasSize(5);
    }

    @Test
    void aNumberThatIsUsedForAnotherBodyIsRefused() throws Exception {
        client.sql("CREATE STREAM events (k INT)");
        List<Integer> statuses = new ArrayList<>();
        for (String body :
                List.of("events k=1\nevents k=2", "events k=1\nevents k=3", "events k=1", "events k=1\nevents k=2")) {
            try (Response response =
                    send(post("", body).header("Producer-Id", "restarted").header("Producer-Seq", "0"))) {
                statuses.add(response.code());
            }
        }
        assertThat(statuses).containsExactly(204, 409, 409, 204);
        assertThat(Logs.column(client, "events", "k")).containsExactly(1L, 2L);
    }

    @Test
    void aDeletionIsNeverJoinedToAnotherLine() throws Exception {
        client.sql("CREATE TABLE moved (k INT PRIMARY KEY, feeder INT)");
        write(0, token, "moved,k=1 _deleted=true\nmoved,k=1 feeder=18");
        write(0, token, "moved,k=2 feeder=19 10\nmoved,k=2 _deleted=true 10\nmoved,k=3 _deleted=true 10");
        write(0, token, "moved,k=3 feeder=20 10");

        assertThat(asAdmin("table", "moved").lines())
                .containsExactly("{\"k\":1,\"feeder\":18}", "{\"k\":2,\"feeder\":19}");
        assertThat(Logs.column(client, "moved_rejected", "content"))
                .containsExactly("moved,k=2 _deleted=true 10", "moved,k=3 feeder=20 10");
    }

    @Test
    void aRejectedPointCountsOnceItsColumnExists() throws Exception {
        client.sql("CREATE STREAM grown (k INT)");
        String body = "grown k=1i 5\ngrown,host=a k=2i 5";
        write(0, token, body);
        client.sql("ALTER STREAM grown ADD COLUMN host VARCHAR");
        write(1, token, body);
        write(2, token, body);
        assertThat(Logs.column(client, "grown", "k")).containsExactly(1L, 2L);
    }

    @Test
    void theReplyCountsTheLateRowsThatItsBodyAdded() throws Exception {
        client.sql("CREATE STREAM timed (k INT, ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '1' MINUTE)");
        for (String body : List.of("timed k=1 400000", "timed k=1 400000\ntimed k=2 400001")) {
            try (Response response = postInHours(body)) {
                assertThat(response.header("Late-Rows")).isEqualTo("1");
            }
        }
    }

    @Test
    void aRefusalReachesTheClientWithItsReason() {
        client.sql("CREATE STREAM taken (k INT); CREATE STREAM taken_rejected (k INT)");
        assertThatThrownBy(() -> write(0, "wrong", "taken k=1")).isInstanceOf(UnauthorizedException.class);
        assertThatThrownBy(() -> write(0, newToken("read"), "taken k=1"))
                .isInstanceOf(ForbiddenException.class)
                .hasMessageContaining("needs the role ingest");
        assertThatThrownBy(() -> write(0, token, "taken k=1\ntaken k=x"))
                .hasMessageContaining("needed for rejected rows");
        assertThat(Logs.column(client, "taken", "k")).isEmpty();
    }

    @Test
    void theFirstVersionOfTheApiTakesTheTokenAsAPassword() throws Exception {
        client.sql("CREATE STREAM old (k INT, seen TIMESTAMP)");
        try (Response response = postInHours("old k=1 2\nold")) {
            assertThat(response.code()).isEqualTo(204);
            assertThat(response.header("Rejected-Rows")).isEqualTo("1");
        }
        assertThat(Logs.column(client, "old", "seen")).containsExactly(7_200_000L);
    }

    private static Response postInHours(String body) throws Exception {
        return send(post("precision=h", body));
    }

    private static Request.Builder post(String parameter, String body) {
        return new Request.Builder()
                .url(cluster.nodes().get(1).url() + "/write?db=grid&rp=autogen&" + parameter)
                .header("Authorization", okhttp3.Credentials.basic("anyone", token))
                .post(RequestBody.create(body.getBytes(StandardCharsets.UTF_8)));
    }

    private static Response send(Request.Builder request) throws Exception {
        return trustingTheCluster().build().newCall(request.build()).execute();
    }

    private static double rejectedInAll() throws Exception {
        String name = "\nmillrace_records_rejected_total ";
        double sum = 0;
        for (LocalNode node : cluster.nodes()) {
            Request.Builder request = new Request.Builder()
                    .url(node.url() + "/metrics")
                    .header(
                            "Authorization",
                            "Bearer "
                                    + Files.readString(cluster.keyring().adminToken())
                                            .strip());
            try (Response response = send(request)) {
                sum += Double.parseDouble(
                        response.body().string().split(name, 2)[1].split("\n", 2)[0]);
            }
        }
        return sum;
    }

    private static String newToken(String role) {
        return asAdmin("token", "create", role, "--roles=" + role);
    }

    private static String asAdmin(String... command) {
        Stream<String> access = Stream.of(
                "--url=" + cluster.nodes().get(0).url(),
                "--ca=" + cluster.keyring().authority(),
                "--token-file=" + cluster.keyring().adminToken());
        return CommandsTest.succeed(Stream.concat(Stream.of(command), access).toArray(String[]::new))
                .strip();
    }

    private static void write(int node, String secret, String body) throws Exception {
        try (InfluxDBClient influx = connect(node, secret)) {
            influx.getWriteApiBlocking().writeRecord(WritePrecision.S, body);
        }
    }

    private static InfluxDBClient connect(int node, String secret) throws Exception {
        return InfluxDBClientFactory.create(InfluxDBClientOptions.builder()
                .url(cluster.nodes().get(node).url().toString())
                .okHttpClient(trustingTheCluster())
                .authenticateToken(secret.toCharArray())
                .org("any")
                .bucket("any")
                .build());
    }

    /** As Telegraf does. */
    private static Response proceedUntilAnswered(Interceptor.Chain chain) throws IOException {
        try {
            return Stalls.outlast(() -> chain.proceed(chain.request()), response -> response.code() == 503);
        } catch (Exception e) {
            throw new IOException(e);
        }
    }

    private static OkHttpClient.Builder trustingTheCluster() throws Exception {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null);
        try (InputStream pem = Files.newInputStream(cluster.keyring().authority())) {
            trusted.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trusted);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        return new OkHttpClient.Builder()
                .addInterceptor(InfluxClientTest::proceedUntilAnswered)
                .readTimeout(Duration.ofSeconds(60))
                .sslSocketFactory(tls.getSocketFactory(), (X509TrustManager) trust.getTrustManagers()[0]);
    }
}
