package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.local.LocalCluster;
import dev.millrace.cli.local.LocalNode;
import dev.millrace.client.ClientOptions;
import dev.millrace.client.MillraceClient;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code millrace apply} on real nodes. */
@Timeout(500)
class ApplyCommandTest {
    private static final int RULES = 40_000;
    private static final int FILES = 40;

    @TempDir
    Path dir;

    private record Run(int code, String out, String err) {}

    @Test
    void ofManyRulesOnlyTheEditedAndDeletedChangeThoughTheLeaderIsKilled() throws Exception {
        LocalCluster cluster = new LocalCluster(dir.resolve("cluster"), 3, FreePorts.inARow(6), null, List.of());
        cluster.start();
        List<URI> urls = cluster.nodes().stream().map(LocalNode::url).toList();
        String[] apply = {
            "apply",
            dir.resolve("rules").toString(),
            "--prune",
            "--timeout=120",
            "--url=" + urls.stream().map(URI::toString).collect(Collectors.joining(","))
        };
        try (MillraceClient client =
                MillraceClient.connect(urls, ClientOptions.DEFAULTS.withTimeout(Duration.ofMinutes(2)))) {
            String example = Files.readString(Path.of("../docs/rules.md")).split("```sql\n|```", -1)[1];
            write("rules/north/load.sql", example);
            writeRules(ApplyCommandTest::rule);
            assertThat(run(apply).out()).endsWith("40003 created, 0 changed, 0 dropped, 0 the same\n");
            Map<Object, Object> before = startsOf(client);

            Object leader = client.status().get("leader");
            cluster.nodes().stream()
                    .filter(node -> node.address().equals(leader))
                    .forEach(node -> ProcessHandle.of(node.pid()).orElseThrow().destroyForcibly());
            writeRules(n -> n == 7 || n == 30_000
                    ? ""
                    : "-- rule " + n + "\r\n"
                            + rule(n).replace("= 12345 ", "= 1 ")
                                    .replace(" ", "\r\n\t")
                                    .toLowerCase(Locale.ROOT));
            assertThat(run(apply)).isEqualTo(new Run(0, """
                    changed query r12345
                    dropped query r7
                    dropped query r30000
                    notice: r12345: the old definition gives the windows until the new one has a whole window
                    0 created, 1 changed, 2 dropped, 40000 the same
                    """, ""));

            Map<Object, Object> after = startsOf(client);
            assertThat(after.remove("r12345")).isNotEqualTo(before.remove("r12345"));
            before.keySet().removeAll(Set.of("r7", "r30000"));
            assertThat(after.equals(before)).isTrue();
        } finally {
            cluster.stop();
        }
    }

    @Test
    void mistakesNameTheirFileAndATeamAppliesOverPostgresToo() throws Exception {
        PostgresCluster cluster = PostgresCluster.start(dir, 1, true);
        try {
            String token = cluster.command("token", "create", "ana", "--roles=read,define", "--team=north")
                    .strip();
            String rules = dir.resolve("rules").toString();
            String[] apply = {
                "apply",
                rules,
                "--prune",
                "--url=https://127.0.0.1:" + cluster.port(),
                "--ca=" + cluster.keys().authority(),
                "--token-file=" + write("ana.token", token)
            };
            Files.createDirectories(dir.resolve("rules"));
            assertThat(run(apply).err()).contains("there is no .sql file in");
            write("rules/.git/junk.sql", "nonsense");
            write("rules/a.SQL", "CREATE STREAM s (k INT) -- no semicolon");
            write("rules/c.sql", "\uFEFFCREATE QUERY c AS SELECT k FROM s /* the end */");

            write("rules/b.sql", "\nCREATE QUERY b AS SELECT nope FROM s;");
            assertThat(run(apply).err()).startsWith("millrace: " + rules + "/b.sql, line 2, column 26: ");
            write("rules/b.sql", "CREATE QUERY b AS SELECT k FROM s; /* for later");
            assertThat(run(apply))
                    .isEqualTo(new Run(
                            1, "", "millrace: " + rules + "/b.sql, line 1, column 36: this /* is never closed\n"));
            Files.delete(dir.resolve("rules/b.sql"));
            Files.createSymbolicLink(dir.resolve("rules/b.sql"), dir.resolve("elsewhere.sql"));
            assertThat(run(apply).err()).contains("b.sql");
            write("elsewhere.sql", "CREATE QUERY b AS SELECT k FROM s");
            assertThat(run(apply).out()).endsWith("3 created, 0 changed, 0 dropped, 0 the same\n");

            try (Connection ana = cluster.connect(
                            0,
                            token,
                            "sslmode=verify-full&sslrootcert=" + cluster.keys().authority());
                    java.sql.Statement statement = ana.createStatement()) {
                statement.execute("APPLY PRUNE; CREATE QUERY c AS SELECT k FROM s");
                assertThat((Iterable<Throwable>) statement.getWarnings())
                        .map(Throwable::getMessage)
                        .containsExactly("dropped query b", "0 created, 0 changed, 1 dropped, 1 the same");
            }
            assertThat(cluster.command("export")).endsWith("ALTER QUERY c OWNER TO \"north\";\n");
        } finally {
            cluster.stop();
        }
    }

    private static String rule(int n) {
        return "CREATE QUERY r" + n
                + " AS SELECT AVG(kw) AS mean FROM HOP(readings, accepted_at, INTERVAL '1' SECOND, INTERVAL '30' SECOND)"
                + " WHERE feeder_id = " + n + " GROUP BY window_end;\n";
    }

    private void writeRules(IntFunction<String> text) throws IOException {
        for (int file = 0; file < FILES; file++) {
            write(
                    "rules/feeders/%02d.sql".formatted(file),
                    IntStream.range(file * RULES / FILES, (file + 1) * RULES / FILES)
                            .mapToObj(text)
                            .collect(Collectors.joining()));
        }
    }

    private Path write(String name, String text) throws IOException {
        Files.createDirectories(dir.resolve(name).getParent());
        return Files.writeString(dir.resolve(name), text);
    }

    private static Map<Object, Object> startsOf(MillraceClient client) {
        return client.sql("SHOW QUERIES").get(0).listing().orElseThrow().rows().stream()
                .collect(Collectors.toMap(row -> row.get(0), row -> row.get(6)));
    }

    private static Run run(String... args) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        return new Run(
                Millrace.run(new PrintWriter(out), new PrintWriter(err, true), args), out.toString(), err.toString());
    }
}
