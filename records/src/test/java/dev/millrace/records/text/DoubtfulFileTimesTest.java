package dev.millrace.records.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times in a file whose plain reading is not what was meant. */
class DoubtfulFileTimesTest {
    private final FileTimes withNoZone = new FileTimes(null, DateOrder.DMY, null, null, false, null);

    @ParameterizedTest
    @ValueSource(strings = {"31.01.2027 08:30-08:45", "31.01.2027 8:00-09:00", "2027-01-31 00:00-00:15"})
    void anIntervalIsNoOffset(String text) {
        assertThatThrownBy(() -> withNoZone.parse(text)).hasMessageContaining("interval");
    }

    @Test
    void butARealOffsetIsStillRead() {
        for (String text : new String[] {"2027-01-31 04:00-05:00", "31.01.2027 04:00:00-05:00"}) {
            assertThat(Instant.ofEpochMilli(withNoZone.parse(text))).hasToString("2027-01-31T09:00:00Z");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "46388.02083, 00:30:00",
        "46388.0208, 00:30:00",
        "46388.04166, 01:00:00",
        "46388.02095, 00:30:10",
        "46388.01, 00:14:24",
        "46388.020836227, 00:30:00.250"
    })
    void aDaysFractionIsTheRoundestTimeThatItsDigitsAllow(String days, String time) {
        long read = new FileTimes(ZoneOffset.UTC, null, EpochUnit.DAYS, null, false, null).parse(days);

        assertThat(Instant.ofEpochMilli(read)).hasToString("2027-01-01T" + time + "Z");
    }
}
