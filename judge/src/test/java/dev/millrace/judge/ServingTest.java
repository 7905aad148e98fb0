package dev.millrace.judge;

import static dev.millrace.judge.Story.refused;
import static dev.millrace.judge.Story.taken;
import static dev.millrace.judge.Story.unanswered;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.judge.Finding.Clause;
import dev.millrace.judge.StreamRule.Watermark;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which node serves a stream shows in whether a row that is stuck there must count or be marked. */
final class ServingTest {
    private final Story story = new Story(Query.Form.MEASURED, Watermark.CLOCK);

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"p", "another"})
    void aNodeServesOnceItTookARequestUnderAnyIdOrNone(@Nullable String producer) {
        story.sendSound(producer, "a", 1000);
        assertThat(servesAt(10_000)).isTrue();
    }

    @Test
    void orRefusedOne() {
        story.send("other", refused("a", 1000), taken("b", 5000));
        assertThat(servesAt(4000)).isTrue();
    }

    @Test
    void anyOtherNodeDoesNot() {
        story.sendSound("p", "b", 1000);
        story.send("other", unanswered("a", 2000, 2100), taken("b", 2200));
        assertThat(servesAt(10_000)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "0, 299, true",
        "0, 301, false",
        "400, 799, true",
        "400, 801, false",
        "60000, 93599, true",
        "60000, 93601, false"
    })
    void itServesForFiveMinutesOrTwiceThePauseAndAtMost26Hours(long pauseSeconds, long laterSeconds, boolean serves) {
        story.sendSound("first id", "a", 1000);
        story.sendSound("second id", "a", 1000 + pauseSeconds * 1000);
        assertThat(servesAt(1000 + (pauseSeconds + laterSeconds) * 1000)).isEqualTo(serves);
    }

    @ParameterizedTest
    @CsvSource({"NODE, true", "LEADER, true", "CLUSTER, true", "LOG, false"})
    void thatSurvivesAllButTheLossOfTheLog(Fault.Reach reach, boolean serves) {
        story.sendSound("p", "a", 1000);
        story.faults.add(new Fault(List.of("a"), reach, 2000, 5000));
        assertThat(servesAt(10_000)).isEqualTo(serves);
    }

    @Test
    void itEndsOnceTheProducerIsHeardElsewhereOnTime() {
        story.sendSound("p", "a", 1000);
        story.sendSound("p", "b", 3000);
        assertThat(servesAt(10_000)).isFalse();
    }

    @Test
    void butNotWhileAnotherProducerStays() {
        story.sendSound("p", "a", 1000);
        story.sendSound("other", "a", 2000);
        story.sendSound("p", "b", 3000);
        assertThat(servesAt(10_000)).isTrue();
    }

    @Test
    void norIfItWasHeardLate() {
        story.sendSound("p", "a", 1000);
        story.sendMadeAt(2000, "p", taken("b", 6000));
        assertThat(servesAt(10_000)).isTrue();
    }

    @Test
    void aSenderWithNoIdCannotBeHeardElsewhere() {
        story.sendSound(null, "a", 1000);
        story.sendSound(null, "b", 3000);
        assertThat(servesAt(10_000)).isTrue();
    }

    @Test
    void aProducerWithARequestOutstandingHasNotLeft() {
        story.sendSound("p", "a", 1000);
        story.send("p", unanswered("a", 2000, 12_000), taken("b", 12_000));
        story.sendSound("p", "b", 3000);
        assertThat(servesAt(10_000)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"10000, true", "100000, false"})
    void norHasOneThatStillTakesNodesInTurn(long time, boolean serves) {
        for (int turn = 0; turn < 6; turn++) {
            story.sendSound("p", turn % 2 == 0 ? "a" : "b", 1000 + turn * 1000);
        }
        assertThat(servesAt(time)).isEqualTo(serves);
    }

    @Test
    void failuresThatDriveAProducerBackAreNoTurns() {
        for (int turn = 0; turn < 6; turn++) {
            long time = 1000 + turn * 1000L;
            story.send(
                    "p", unanswered(turn % 2 == 0 ? "b" : "a", time, time), taken(turn % 2 == 0 ? "a" : "b", time + 1));
        }
        assertThat(servesAt(10_000)).isFalse();
    }

    private boolean servesAt(long time) {
        story.send("p", taken("a", time, time + 5000));
        return story.found(Clause.SHORT_UNMARKED).contains(time + 1000);
    }
}
