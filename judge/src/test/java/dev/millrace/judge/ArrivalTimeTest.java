package dev.millrace.judge;

import static dev.millrace.judge.Story.refused;
import static dev.millrace.judge.Story.taken;
import static dev.millrace.judge.Story.unanswered;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.judge.Finding.Clause;
import dev.millrace.judge.StreamRule.Watermark;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a serves, and node b does not. */
final class ArrivalTimeTest {
    private final Story story = served(Query.Form.ARRIVAL);

    private static Story served(Query.Form form) {
        Story story = new Story(form, Watermark.NONE);
        story.send("p", taken("a", 1000));
        return story;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eachWindowFromAStallToItsLandingNeedsTheMark(boolean failsOver) {
        if (failsOver) {
            story.send("p", unanswered("a", 10_600, 13_000), taken("b", 13_100));
        } else {
            story.send("p", taken("a", 10_600, 13_100));
        }
        story.addWindows(10_000, 16_000, false);
        story.addWindows(13_000, 13_000, true);
        story.feed.addNotice("delayed", 10_000, 16_000);
        assertThat(story.found(Clause.STALL_UNMARKED)).containsExactly(12_000L, 14_000L);
    }

    @Test
    void aWindowWithNoLineNeedsANotice() {
        story.send("p", taken("a", 10_100, 13_100));
        story.addWindows(14_000, 14_000, true);
        story.feed.addNotice("delayed", 10_000, 12_000);
        assertThat(story.found(Clause.STALL_UNMARKED)).containsExactly(13_000L);
    }

    @Test
    void anOrdinaryDelayNeedsNothing() {
        story.send("p", taken("a", 10_800, 11_200));
        assertThat(story.found(Clause.STALL_UNMARKED)).isEmpty();
    }

    @Test
    void aRefusalIsAStall() {
        story.send("other", refused("b", 10_100), taken("b", 11_100));
        assertThat(story.found(Clause.STALL_UNMARKED)).containsExactly(11_000L, 12_000L);
    }

    @Test
    void aRequestThatLayAtAnotherNodeIsToldWhenItLands() {
        story.send("other", taken("b", 10_100, 12_100));
        story.addWindows(11_000, 13_000, false);
        story.feed.addNotice("delayed", 11_000, 12_101);
        assertThat(story.found(Clause.STALL_UNMARKED)).isEmpty();
        assertThat(story.found(Clause.LANDING_UNTOLD)).containsExactly(11_000L);
    }

    @Test
    void oneThatWasGivenUpThereIsLikeOneThatTheNetworkDelayed() {
        story.send("other", unanswered("b", 10_100, 12_100), taken("a", 12_100));
        assertThat(Clause.values())
                .allSatisfy(clause -> assertThat(story.found(clause)).isEmpty());
    }

    @Test
    void theClustersStallIsOursAtAnyNode() {
        story.send("other", taken("b", 10_100, 12_100));
        story.faults.add(new Fault(List.of("a", "b"), Fault.Reach.CLUSTER, 9000, 11_500));
        assertThat(story.found(Clause.STALL_UNMARKED)).containsExactly(11_000L, 12_000L);
    }

    @Test
    void noWaitIsMeasuredOnAWrongClock() {
        story.send("p", taken("a", 10_100, 13_100));
        story.faults.add(new Fault(List.of(), Fault.Reach.CLOCK, 12_000, 20_000));
        assertThat(story.found(Clause.STALL_UNMARKED)).isEmpty();
    }

    @Test
    void aBacklogIsMarkedUntilItHasLanded() {
        story.send("p", taken("a", 10_100, 12_100));
        story.send("p", taken("a", 12_200));
        story.sendMadeAt(11_000, "p", taken("a", 15_100));
        story.sendMadeAt(20_000, "p", taken("a", 23_100));
        story.addWindows(11_000, 14_000, true);
        story.addWindows(15_000, 25_000, false);
        assertThat(story.found(Clause.BACKLOG_UNMARKED)).containsExactly(15_000L, 16_000L);
    }

    @Test
    void aRaiseOnSilenceThatAStallCausedIsMarkedOrTold() {
        Story alarm = served(Query.Form.SILENCE);
        alarm.send("p", taken("a", 10_100, 20_000));
        alarm.feed.addRaise("meter", 4010, false);
        alarm.feed.addRaise("another meter", 11_000, false);
        alarm.feed.addRaise("meter", 12_000, true);
        alarm.feed.addRaise("meter", 13_000, false);
        assertThat(alarm.found(Clause.RAISE_UNTOLD)).containsExactly(13_000L);
        alarm.feed.addNotice("delayed", 10_100, 20_000);
        assertThat(alarm.found(Clause.RAISE_UNTOLD)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"a, NODE, 0", "b, NODE, 1", "b, LEADER, 0"})
    void anyOtherNodeMarksNothing(String node, Fault.Reach reach, int findings) {
        story.faults.add(new Fault(List.of(node), reach, 10_000, 30_000));
        story.addWindows(20_000, 20_000, true);
        story.feed.addNotice("delayed", 19_000, 20_000);
        assertThat(story.found(Clause.NEEDLESS_MARK)).hasSize(findings);
        assertThat(story.found(Clause.NEEDLESS_NOTICE)).hasSize(findings);
        assertThat(story.verdictSoFar().breaches()).isEmpty();
    }

    @Test
    void marksEndOnceTheProducerHasLeft() {
        story.faults.add(new Fault(List.of("a"), Fault.Reach.NODE, 10_000, 90_000));
        story.send("p", unanswered("a", 10_100, 11_000), taken("b", 11_000));
        story.send("p", taken("b", 12_000));
        story.addWindows(15_000, 15_000, true);
        story.addWindows(60_000, 60_000, true);
        assertThat(story.found(Clause.NEEDLESS_MARK)).containsExactly(60_000L);
    }
}
