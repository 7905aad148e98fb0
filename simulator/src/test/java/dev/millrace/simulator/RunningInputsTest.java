package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replacement goes on with the inputs of the definition that is running, if one is. */
class RunningInputsTest {
    private static final String STREAM =
            "CREATE STREAM r (k INT, v DOUBLE, ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '1' SECOND);";
    private static final String BY_KEY = " FROM TUMBLE(r, ts, INTERVAL '1' SECOND) GROUP BY window_end, k";

    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @ParameterizedTest
    @ValueSource(strings = {"r", "(SELECT k, MAX(v) AS v" + BY_KEY + ")"})
    void noneIsOnceACascadeHasTakenIt(String source) {
        String alarm = "CREATE OR REPLACE ALARM high ON " + source + " PER k RAISE WHEN v > ";
        scene.sql(0, STREAM + alarm + "1; ALTER STREAM r ADD COLUMN hz DOUBLE");

        assertThat(outcomeOf("DROP QUERY q CASCADE;" + alarm + 2)).isEqualTo("accepted");
        assertThat(outcomeOf("DROP STREAM r CASCADE;" + STREAM.replace("k INT", "k BIGINT") + alarm + 3))
                .isEqualTo("accepted");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "k, @ * INCREASE(v) AS v" + BY_KEY,
                "k, @ * LAG(v) OVER (PARTITION BY k ORDER BY ts) AS v FROM r",
                "k, @ * v AS v FROM (SELECT k, MAX(v) AS v" + BY_KEY + ")"
            })
    void aQueryThatIsReadCanBeEditedAfterItsStreamHasGainedAColumn(String select) {
        String query = "CREATE OR REPLACE QUERY used AS SELECT " + select + ";";
        scene.sql(0, STREAM + query.replace("@", "1") + "CREATE ALARM heavy ON used PER k RAISE WHEN v > 5");
        scene.sql(0, "ALTER STREAM r ADD COLUMN hz DOUBLE");

        for (String factor : new String[] {"2", "3"}) {
            assertThat(outcomeOf(query.replace("@", factor))).isEqualTo("accepted");
            scene.world.runFor(5_000);
        }
    }

    @Test
    void aNewQueryIsNeverReplacedUnderAnOlderRule() {
        String query = "CREATE OR REPLACE QUERY used AS SELECT INCREASE(v) AS v";
        scene.sql(0, STREAM + query + BY_KEY);

        assertThat(outcomeOf(query + ", MAX_BY(ts, v) AS peak" + BY_KEY)).contains("use DROP and CREATE");
    }

    private String outcomeOf(String request) {
        return scene.await(scene.node(0)
                .sql(request, null)
                .handle((done, error) -> error == null ? "accepted" : error.getMessage()));
    }
}
