package dev.millrace.judge;

import static dev.millrace.judge.Story.refused;
import static dev.millrace.judge.Story.taken;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.judge.Finding.Clause;
import dev.millrace.judge.StreamRule.Watermark;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a serves, and keeps a row from 10.1 s to 15.1 s. */
final class MeasuredTimeTest {
    private final Story story = served(Watermark.CLOCK);

    private static Story served(Watermark watermark) {
        Story story = new Story(Query.Form.MEASURED, watermark);
        story.sendSound("p", "a", 1000);
        return story;
    }

    private String holdUp() {
        return story.send("p", taken("a", 10_100, 15_100));
    }

    @Test
    void aRowThatCountsNeedsNothingMore() {
        story.feed.addWindow(11_000, false, Map.of(holdUp(), 1L));
        assertThat(Clause.values())
                .allSatisfy(clause -> assertThat(story.found(clause)).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShortWindowNeedsItsMarkAndANoticeIsNone(boolean gap) {
        holdUp();
        story.addWindows(11_000, 11_000, gap);
        story.feed.addNotice("late", 10_100, 10_101);
        assertThat(story.found(Clause.SHORT_UNMARKED)).hasSize(gap ? 0 : 1);
        assertThat(story.found(Clause.ROW_UNTOLD)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"10000, 11000, 0", "9000, 10000, 1", "11000, 12000, 1"})
    void aMissingWindowNeedsALostLine(long from, long to, int findings) {
        holdUp();
        story.feed.addLoss(from, to);
        assertThat(story.found(Clause.SHORT_UNMARKED)).hasSize(findings);
    }

    @Test
    void aMarkIsNoNoticeAndANoticeMustCoverTheRow() {
        holdUp();
        story.addWindows(11_000, 11_000, true);
        story.feed.addNotice("late", 10_000, 10_100);
        assertThat(story.found(Clause.ROW_UNTOLD)).containsExactly(11_000L);
        assertThat(story.found(Clause.NEEDLESS_NOTICE)).containsExactly(10_000L);
    }

    @ParameterizedTest
    @CsvSource({"15000, 1", "16000, 0"})
    void aSubscriberThatResumesIsNotToldAgain(long noticesAfter, int findings) {
        holdUp();
        story.feed.skipLateNoticesBefore(noticesAfter);
        assertThat(story.found(Clause.ROW_UNTOLD)).hasSize(findings);
    }

    @Test
    void nothingIsDueBeforeProgressPassesIt() {
        holdUp();
        story.feed.addProgress(10_999, 13_000);
        assertThat(story.verdictSoFar().findings()).isEmpty();
    }

    @Test
    void aRowThatItsSenderMadeLateNeedsOnlyANotice() {
        story.sendMadeAt(10_100, "p", taken("a", 13_000));
        assertThat(story.found(Clause.SHORT_UNMARKED)).isEmpty();
        assertThat(story.found(Clause.BACKLOG_ONLY_TOLD)).isEmpty();
        assertThat(story.found(Clause.ROW_UNTOLD)).containsExactly(11_000L);
    }

    @Test
    void oneThatWaitedBehindAStallIsALesserFault() {
        story.feed.addWindow(11_000, false, Map.of(holdUp(), 1L));
        story.sendMadeAt(11_100, "p", taken("a", 15_100));
        story.feed.addNotice("late", 11_100, 11_101);
        assertThat(story.found(Clause.BACKLOG_ONLY_TOLD)).containsExactly(12_000L);
        assertThat(story.verdictSoFar().breaches()).isEmpty();
    }

    @Test
    void aRefusalOwesItsRowWhereverItComes() {
        story.send("other", refused("b", 10_100), taken("c", 15_100));
        assertThat(story.found(Clause.SHORT_UNMARKED)).containsExactly(11_000L);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "19000, 0"})
    void inAReplayARowIsOnTimeByTheOthersStamps(long otherStamp, int findings) {
        Story replay = served(Watermark.DATA);
        replay.sendMadeAt(otherStamp, "other", taken("b", 19_000));
        replay.sendMadeAt(2000, "p", taken("a", 20_000, 25_000));
        assertThat(replay.found(Clause.SHORT_UNMARKED)).hasSize(findings);
    }

    @Test
    void aRowCountsOnlyOnceAndInItsOwnWindow() {
        String id = holdUp();
        story.feed.addWindow(11_000, false, Map.of(id, 2L));
        story.feed.addWindow(12_000, false, Map.of(id, 1L));
        assertThat(story.found(Clause.ROW_INVENTED)).containsExactly(11_000L, 12_000L);
    }
}
