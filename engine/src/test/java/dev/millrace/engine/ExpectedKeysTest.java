package dev.millrace.engine;

import static dev.millrace.engine.AlarmRig.row;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** EXPECTING matches an alarm's keys to the table's by their names, and the alarm's rows keep the order of PER. */
class ExpectedKeysTest {
    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            feeder, meter, phase                   => 18 3 b
            meter, feeder, phase                   => 3 18 b
            phase, meter AS m, feeder AS f         => b 3 18
            meter + 0 AS meter, phase, feeder      => 3 b 18
            meter + 0 AS m, feeder, phase          => 3 18 b
            LOWER(phase) AS p, meter + 0, feeder   => b 3 18
            """)
    void onlyTheSilentKeyIsRaised(String keys, String silent) {
        AlarmRig rig = AlarmRig.withTable(
                        "feeder INT, meter INT, phase VARCHAR, live BOOLEAN, PRIMARY KEY (feeder, meter, phase)",
                        "feeder INT, meter INT, phase VARCHAR",
                        "ON s PER " + keys + " RAISE WHEN SILENT FOR 5 SECONDS EXPECTING meters WHERE live")
                .write(100, "INSERT INTO meters VALUES (17, 1, 'a', TRUE), (18, 3, 'b', TRUE), (18, 4, 'b', FALSE)")
                .send(3000, row(17, 1, "a"))
                .restartAt(4000)
                .send(6000, row(17, 1, "a"));
        assertThat(rig.changesBy(7000)).singleElement().asString().startsWith(silent + " raised");
        rig.write(8000, "DELETE FROM meters WHERE feeder = 18 AND meter = 3 AND phase = 'b'");
        assertThat(rig.changesBy(9000)).hasSize(2).last().asString().startsWith(silent + " cleared");
    }
}
