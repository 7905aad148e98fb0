package dev.millrace.cli;

import static dev.millrace.cli.PostgresCluster.assertRefused;
import static dev.millrace.cli.PostgresCluster.execute;
import static dev.millrace.cli.PostgresCluster.rows;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** PostgreSQL's clients on a node with tokens and TLS. */
@Timeout(300)
class SecurePostgresTest {
    @TempDir
    static Path dir;

    private static PostgresCluster cluster;

    @BeforeAll
    static void startNode() {
        cluster = PostgresCluster.start(dir, 1, true);
        cluster.command("sql", "CREATE STREAM s (k INT); CREATE QUERY q AS SELECT k FROM s");
    }

    @AfterAll
    static void stopNode() {
        cluster.stop();
    }

    @Test
    void aTokenIsThePasswordAndTravelsOnlyOverTls() throws Exception {
        String token = newToken("reader", "read");
        assertRefused("28P01", "not known", () -> connect("guess"));
        assertRefused("28000", "needs TLS", () -> cluster.connect(0, token, "sslmode=disable"));
        Map<String, String> environment = Map.of(
                "PGPASSWORD",
                token,
                "PGSSLMODE",
                "verify-full",
                "PGSSLROOTCERT",
                cluster.keys().authority().toString());
        assertThat(cluster.psql(environment, "SELECT current_user; SELECT k FROM q; DROP QUERY q;"))
                .contains("reader\n", "(0 rows)", "42501: this needs the role define");
    }

    @Test
    void rolesOwnersTheAuditAndRevocationHoldAsOverHttp() throws Exception {
        try (Connection ana = connect(newToken("ana", "read,define"));
                Connection bob = connect(newToken("bob", "define"))) {
            execute(ana, "CREATE QUERY anas AS SELECT k FROM s");
            assertRefused("42501", "its owner, ana", () -> execute(bob, "DROP QUERY anas"));
            assertRefused("42501", "the role read", () -> execute(bob, "SELECT k FROM anas"));
            assertThat(rows(bob, "DESCRIBE anas")).containsExactly("k|INT|false");
            assertThat(cluster.command("audit")).contains("ana (ana)  create_query  anas");

            cluster.command("token", "revoke", "ana");
            assertRefused("28P01", "revoked", () -> execute(ana, "SELECT k FROM anas"));
            assertThat(ana.isValid(60)).isFalse();
        }
    }

    private static String newToken(String name, String roles) {
        return cluster.command("token", "create", name, "--roles=" + roles).strip();
    }

    private static Connection connect(String token) throws SQLException {
        return cluster.connect(
                0, token, "sslmode=verify-full&sslrootcert=" + cluster.keys().authority());
    }
}
