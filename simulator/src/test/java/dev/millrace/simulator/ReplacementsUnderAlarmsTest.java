package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replacement may not leave an alarm above it unable to clear or hold. */
class ReplacementsUnderAlarmsTest {
    private static final String ALARM = "CREATE ALARM a ON peaks RAISE WHEN v > 5;";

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
        String copy = "CREATE OR REPLACE QUERY copy AS SELECT v FROM peaks WHERE v < %d OR v > 5;";
        scene.sql(0, peaksOver(0) + copy.formatted(100) + "CREATE ALARM a ON copy RAISE WHEN v > 5");
        scene.sql(0, copy.formatted(2));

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
