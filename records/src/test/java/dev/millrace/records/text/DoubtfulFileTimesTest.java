package dev.millrace.records.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times in a file whose plain reading is not what was meant. */
class DoubtfulFileTimesTest {
    private final FileTimes withNoZone = new FileTimes(null, DateOrder.DMY, null, null, false, null);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "31.01.2027 08:30-08:45",
                "31.01.2027 8:00-09:00",
                "2027-01-31 00:00-00:15",
                "2027-01-05 06:00-12:00",
                "2027-01-05T06:00-12:00",
                "2027-01-05 22:00-06:00",
                "2027-01-05 0600-1000",
                "2027-01-05 23:00-00:00",
                "2027-01-05 06:00-07",
                "05.01.2027 08.30-09",
                "2027-01-05 830-0900",
                "2027-01-05 8:30 AM-09:00",
                "2027-01-31 04:00-05:00"
            })
    void anIntervalIsNoOffset(String text) {
        assertThatThrownBy(() -> withNoZone.parse(text)).hasMessageContaining("interval");
    }

    @Test
    void butARealOffsetIsStillRead() {
        for (String text : new String[] {
            "2027-01-31T04:00-05:00",
            "20270131T0400-0500",
            "2027-01-31T04:00-05",
            "2027-01-31 04:00:00-05",
            "2027-01-31 04:00 -05",
            "2027-01-31 4:00 AM -05:00",
            "2027-01-31 04:00 -05:00",
            "31 Jan 2027 04:00 -0500",
            "31.01.2027 04:00:00-05:00"
        }) {
            assertThat(Instant.ofEpochMilli(withNoZone.parse(text))).hasToString("2027-01-31T09:00:00Z");
        }
    }

    @Test
    void soIsOneThatTheZoneHasThen() {
        FileTimes inNewYork = new FileTimes(ZoneId.of("America/New_York"), null, null, null, false, null);

        assertThat(Instant.ofEpochMilli(inNewYork.parse("2027-01-31 04:00-05:00")))
                .hasToString("2027-01-31T09:00:00Z");
        assertThatThrownBy(() -> inNewYork.parse("2027-07-31 04:00-05:00")).hasMessageContaining("interval");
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
