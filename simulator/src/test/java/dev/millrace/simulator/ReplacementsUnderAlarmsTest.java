package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.THROWABLE;
import static org.junit.jupiter.api.Named.named;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replacement may not leave an alarm above it unable to clear or hold. */
class ReplacementsUnderAlarmsTest {
    private static final String ALARM = "CREATE ALARM a ON peaks RAISE WHEN v > 5;";
    private static final String COPY = "CREATE OR REPLACE QUERY copy AS SELECT v FROM peaks WHERE v < %d OR v > 5;";

    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @ParameterizedTest
    @ValueSource(
            strings = {
                ALARM,
                "CREATE QUERY copy AS SELECT v FROM peaks; CREATE ALARM a ON copy RAISE WHEN v > 5",
                "CREATE ALARM a ON (SELECT v FROM peaks) RAISE WHEN v > 5",
                "CREATE ALARM a ON peaks RAISE WHEN v > 50; CREATE OR REPLACE ALARM a ON peaks RAISE WHEN v > 5"
            })
    void anotherNodeRefusesItAtOnce(String above) {
        scene.sql(0, peaksOver(0));
        for (String statement : above.split(";", -1)) {
            if (!statement.isEmpty()) {
                scene.sql(0, statement);
            }
        }

        assertRefused(2, peaksOver(8));
        assertAccepted(peaksOver(3));
    }

    @Test
    void soItDoesWhereTheSameRequestHasJustCreatedTheAlarm() {
        scene.sql(0, peaksOver(0));

        assertRefused(0, ALARM + peaksOver(8));
    }

    @Test
    void anAlarmIsRefusedWhileSuchAReplacementWaitsToTakeOver() {
        scene.sql(0, peaksOver(0));
        scene.sql(0, peaksOver(8));

        assertRefused(1, ALARM);
    }

    @Test
    void twoReplacementsThatAreHarmlessAloneAreJudgedTogether() {
        scene.sql(0, peaksOver(0) + COPY.formatted(100) + "CREATE ALARM a ON copy RAISE WHEN v > 5");
        scene.sql(0, COPY.formatted(2));

        assertRefused(0, peaksOver(4));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP ALARM a; %s",
                "%s DROP ALARM a",
                "%s CREATE OR REPLACE ALARM a ON peaks RAISE WHEN v > 50",
                "CREATE OR REPLACE ALARM a ON peaks RAISE WHEN v > 50; %s",
                "DROP QUERY peaks CASCADE; %s"
            })
    void theSameRequestMayMendOrDropTheAlarm(String request) {
        scene.sql(0, peaksOver(0) + ALARM);

        assertAccepted(request.formatted(peaksOver(8)));
    }

    @Test
    void aReplacementWithOtherColumnsIsRefusedForThat() {
        scene.sql(0, peaksOver(0) + ALARM);

        assertThatThrownBy(() -> scene.sql(0, peaksOver(8).replace("AS v", "AS w")))
                .hasMessageContaining("its columns");
    }

    @Test
    void aCascadeElsewhereHidesNoAlarmOfTheRequest() {
        scene.sql(0, peaksOver(0));

        assertRefused(0, ALARM + "DROP QUERY q CASCADE;" + peaksOver(8));
        assertAccepted(ALARM + "DROP QUERY peaks CASCADE;" + peaksOver(8));
    }

    static Stream<Arguments> requestsThatAreHarmlessAlone() {
        String onCopy = COPY.formatted(100) + "CREATE ALARM a ON copy RAISE WHEN v > 5";
        String others = IntStream.range(0, 2_100)
                .mapToObj(n -> "CREATE QUERY other" + n + " AS SELECT id FROM s WHERE id = " + n + ";")
                .collect(Collectors.joining());
        return Stream.of(
                arguments(named("a new alarm", ""), ALARM, peaksOver(8)),
                arguments(named("a new layer", ""), onCopy, peaksOver(8)),
                arguments(
                        named("a subquery", ""),
                        "CREATE ALARM a ON (SELECT v FROM peaks) RAISE WHEN v > 5",
                        peaksOver(8)),
                arguments(named("a guard", ""), ALARM.replace("ALARM", "ALARM IF NOT EXISTS"), peaksOver(8)),
                arguments(
                        named("a new rule", ALARM.replace("5", "50")),
                        ALARM.replace("CREATE", "CREATE OR REPLACE"),
                        peaksOver(8)),
                arguments(named("two replacements", onCopy), COPY.formatted(2), peaksOver(4)),
                arguments(named("a new life", ""), ALARM, "DROP QUERY peaks;" + peaksOver(8)),
                arguments(named("a long replacement", ""), ALARM, others + peaksOver(8)),
                arguments(
                        named("two long requests", ""),
                        others.replace("other", "more") + ALARM,
                        others + peaksOver(8)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("requestsThatAreHarmlessAlone")
    void ofTwoThatCrossOneIsRefused(String first, String one, String other) {
        for (List<String> order : List.of(List.of(one, other), List.of(other, one))) {
            for (int node = 0; node < 3; node++) {
                assertOneIsRefused(first, order, node, (node + 1) % 3, 0);
            }
            IntStream.of(5, 20, 60).forEach(lagMs -> assertOneIsRefused(first, order, 1, 2, lagMs));
            assertOneIsRefused(first, order, 1, 1, 0);
        }
    }

    private static void assertOneIsRefused(String first, List<String> two, int node, int laterNode, int lagMs) {
        Scene crossing = new Scene(3, "SELECT id FROM s");
        crossing.sql(0, peaksOver(0) + first);
        crossing.world.runFor(1_000);

        // An idle leader would give the earlier a tick of its own. Behind another request they share one.
        CompletableFuture<?> ahead = crossing.node(node).sql("CREATE STREAM ahead (v INT)", null);
        crossing.world.runFor(1);
        CompletableFuture<?> earlier = crossing.node(node).sql(two.get(0), null);
        crossing.world.runFor(lagMs);
        CompletableFuture<?> later = crossing.node(laterNode).sql(two.get(1), null);

        assertThat(Stream.of(ahead, earlier, later)
                        .map(reply -> crossing.await(reply.handle((results, refusal) -> Optional.ofNullable(refusal))))
                        .flatMap(Optional::stream))
                .as("the refusals when node %d is asked %d ms after node %d", laterNode, lagMs, node)
                .singleElement(THROWABLE)
                .hasMessageFindingMatch("could never clear|is read by query a");
    }

    @Test
    void requestsThatCrossAndBreakNothingAreAllApplied() {
        scene.sql(0, peaksOver(0));

        IntStream.range(0, 30)
                .mapToObj(n ->
                        scene.node(n % 3).sql(n == 15 ? peaksOver(3) : ALARM.replace(" a ", " a" + n + " "), null))
                .toList()
                .forEach(scene::await);

        assertThat(scene.rows(0, "SHOW ALARMS")).hasSize(29);
        assertThat(shown()).contains("> 3");
    }

    private void assertRefused(int node, String statements) {
        assertThatThrownBy(() -> scene.sql(node, statements))
                .hasMessageContainingAll("would break alarm a", "could never clear");
    }

    private void assertAccepted(String statements) {
        String before = shown();
        scene.sql(0, statements);
        assertThat(shown()).isNotEqualTo(before);
    }

    private String shown() {
        return scene.rows(0, "SHOW CREATE QUERY peaks").toString();
    }

    private static String peaksOver(int least) {
        return "CREATE OR REPLACE QUERY peaks AS SELECT MAX(id) AS v FROM TUMBLE(s, accepted_at, INTERVAL '1' MINUTE)"
                + " GROUP BY window_end HAVING MAX(id) > " + least + ";";
    }
}
