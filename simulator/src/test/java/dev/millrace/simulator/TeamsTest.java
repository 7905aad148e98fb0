package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.access.Gate;
import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.Token;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Ana and Ali are in the team north, and Bob is in none. */
class TeamsTest {
    private static final String ADMIN = "first";

    private final Scene scene = new Scene(3, "SELECT id FROM s");
    private Gate gate = scene.gate(1, ADMIN);

    TeamsTest() {
        for (String user : List.of("ana", "ali", "bob", "reader")) {
            Role role = user.equals("reader") ? Role.READ : Role.DEFINE;
            scene.await(session(ADMIN).createToken(Token.wanted(user, user, List.of(role), Token.hashOf(user))));
        }
        run(ADMIN, "ALTER TEAM north ADD USER ana; ALTER TEAM north ADD USER ali");
    }

    @Test
    void aTeamsQueriesAreEveryMembersThroughASnapshotAndARestart() {
        run("ana", create("a", "b"));
        run("bob", create("c") + "ALTER QUERY c OWNER TO north");
        run(ADMIN, "ALTER TEAM north SET (max_queries = 3); ALTER TEAM north DROP USER ana");
        scene.world.runFor(45_000);
        scene.fleet.hosts().forEach(host -> host.machine().cutPower());
        scene.fleet.hosts().forEach(host -> {
            host.hold();
            host.release();
        });
        gate = scene.gate(1, ADMIN);
        scene.world.runFor(10_000);

        assertThat(scene.rows(2, "SHOW OWNERS")).containsExactly(List.of("north", "ali", 3L, 3L));
        assertThat(refusal("ana", "DROP QUERY a"))
                .isEqualTo("query a can be changed only by its owner, north, or an administrator");
        assertThat(refusal("bob", "ALTER QUERY c OWNER TO bob")).contains("only by its owner, north");
        assertThat(refusal("bob", create("d") + "ALTER QUERY d OWNER TO nroth"))
                .isEqualTo("there is no user or team named nroth");
        assertThat(refusal("ali", "ALTER TEAM north SET (max_queries = NULL)")).contains("role admin");
        assertThat(refusal("bob", "APPLY; ALTER TEAM north ADD USER bob")).contains("role admin");
        assertThat(refusal(ADMIN, "ALTER TEAM south ADD USER ali")).contains("can be in only one");
        run("ali", "DROP QUERY a");
        assertThat(scene.rows(0, "SHOW CREATE ALL")).contains(List.of("ALTER QUERY b OWNER TO \"north\";"));
        assertThat(scene.await(session(ADMIN).audit(0)))
                .map(entry -> entry.user() + " " + entry.action() + " " + entry.subjects())
                .contains(
                        "bob change_owner [c to north]",
                        "admin limit_queries [north to 3]",
                        "admin change_team [ana leaves north]");
    }

    @Test
    void aLimitCountsAWholeRequestAndNoGiftGetsRoundIt() {
        run(ADMIN, "ALTER ROLE north SET max_queries = 1500");
        assertThat(refusal("ana", create(numbered("a", 1501))))
                .startsWith("north would have 1501 queries, past its limit of 1500");
        assertThat(owners()).containsOnlyKeys("q");
        run("ana", create(numbered("a", 1500)));
        assertThat(refusal("ali", "APPLY DRY RUN;" + create("one_more"))).contains("past its limit");
        assertThat(refusal("ali", "ALTER QUERY a1 OWNER TO ali")).contains("only an administrator can give");
        assertThat(refusal("ali", create("x") + "ALTER QUERY x OWNER TO ali"))
                .contains("only an administrator can give");
        assertThat(refusal("bob", create("x") + "ALTER QUERY x OWNER TO north"))
                .contains("only an administrator can give");
        assertThat(refusal(ADMIN, "ALTER QUERY q OWNER TO north")).contains("past its limit");

        run("ali", "APPLY PRUNE;" + create(numbered("b", 1500)));
        run(ADMIN, "ALTER TEAM north SET (max_queries = 1)");
        run("ana", "CREATE OR REPLACE QUERY b1 AS SELECT v FROM s; DROP QUERY b2");
        assertThat(scene.rows(0, "SHOW OWNERS")).containsExactly(List.of("north", "ali, ana", 1499L, 1L));
    }

    @Test
    void applyChangesAndPrunesOnlyWhatTheCallerOwns() {
        run("ana", create("a", "b"));
        run("bob", create("c"));
        assertThat(refusal("reader", "APPLY DRY RUN")).contains("role define");
        assertThat(refusal("ali", "APPLY PRUNE DRY RUN; CREATE QUERY c AS SELECT v FROM s"))
                .contains("only by its owner, bob");
        run("ali", "APPLY PRUNE;" + create("a", "c"));
        assertThat(owners()).isEqualTo(Map.of("a", "north", "c", "bob", "q", "null"));

        run(ADMIN, "APPLY PRUNE; CREATE ALARM a ON s RAISE WHEN id > 1; ALTER QUERY d OWNER TO bob;" + create("d"));
        assertThat(owners()).isEqualTo(Map.of("a", "north", "c", "bob", "d", "bob", "q", "null"));
    }

    @Test
    void aReaderKeepsItsInputFromACascadeButNotFromAReplacement() {
        run("ana", create("load"));
        run("ali", "CREATE QUERY own AS SELECT * FROM load");
        run("bob", "CREATE ALARM high ON (SELECT id FROM own) RAISE WHEN id > 1");
        run("ana", "CREATE OR REPLACE QUERY load AS SELECT id FROM s WHERE id > 0");
        assertThat(refusal("ana", "DROP QUERY load CASCADE")).startsWith("CASCADE would drop high (of bob);");
        assertThat(refusal("ana", "APPLY PRUNE")).startsWith("own would be dropped, but is read by high;");
        assertThat(owners()).containsKeys("load", "own", "high");

        run("bob", "ALTER ALARM high OWNER TO north");
        assertThat(scene.await(session("ana").sql("DROP QUERY load CASCADE", null))
                        .get(0)
                        .droppedQueries())
                .containsExactly("own", "high");
        assertThat(scene.rows(0, "SHOW OWNERS").get(0).get(2)).isEqualTo(0L);
    }

    @Test
    void applyTellsOnlyAnAdministratorWhetherASinksSecretIsRight() {
        String sink =
                "CREATE SINK k FROM q WITH (connector = 'http', url = 'http://receiver/a', format = 'json', authorization = 'right')";
        run(ADMIN, sink + "; ALTER SINK k PAUSE");
        assertThat(refusal("ana", "APPLY DRY RUN;" + sink))
                .contains("role admin")
                .isEqualTo(refusal("ana", "APPLY DRY RUN;" + sink.replace("right", "wrong")));
        run(
                "ana",
                "APPLY;"
                        + scene.rows(0, "SHOW CREATE ALL").stream()
                                .map(row -> (String) row.get(0))
                                .collect(Collectors.joining()));
    }

    private static String[] numbered(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(n -> prefix + n).toArray(String[]::new);
    }

    private static String create(String... names) {
        return Stream.of(names)
                .map(name -> "CREATE QUERY " + name + " AS SELECT id FROM s;\n")
                .collect(Collectors.joining());
    }

    private Map<Object, String> owners() {
        return scene.rows(2, "SHOW QUERIES").stream()
                .collect(Collectors.toMap(row -> row.get(0), row -> String.valueOf(row.get(12))));
    }

    private Session session(String user) {
        return scene.await(gate.admit(user));
    }

    private void run(String user, String request) {
        scene.await(session(user).sql(request, null));
    }

    private String refusal(String user, String request) {
        return scene.await(session(user)
                .sql(request, null)
                .handle((done, error) -> error == null ? "accepted" : error.getMessage()));
    }
}
