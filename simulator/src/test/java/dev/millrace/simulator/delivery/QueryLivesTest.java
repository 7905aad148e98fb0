package dev.millrace.simulator.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class QueryLivesTest {
    private static final List<String> NAME = List.of("q");

    private final Rig rig = new Rig(2, 4);
    private final QueryInfo first = rig.script.create("q", Rig.WINDOWS, Rig.DAY_MS);

    @Test
    void livesFollowOneAnotherForOpenAndLaterSubscriptions() {
        Reader open = rig.read(3, NAME, 0L);
        rig.world.runFor(2_050);
        rig.script.drop(first);
        QueryInfo second = rig.script.create("q", Rig.ALERTS, Rig.DAY_MS);
        rig.world.runFor(2_000);
        rig.script.drop(second);
        rig.world.runFor(2_000);
        rig.script.create("q", Rig.WINDOWS, Rig.DAY_MS);
        rig.world.runFor(2_000);
        Reader later = rig.read(0, NAME, 0L);
        Reader midway = rig.read(3, NAME, second.startsAt() + 500);
        rig.world.runFor(1_000);

        for (Reader reader : List.of(open, later)) {
            reader.assertComplete();
            assertThat(story(reader)).containsExactly("Window 0", "Ended 0", "Window 1", "Ended 1", "Window 2");
        }
        midway.assertComplete();
        assertThat(story(midway)).containsExactly("Window 1", "Ended 1", "Window 2");
    }

    @Test
    void aNewLifeIsFoundInAReplacedView() {
        Reader reader = rig.read(3, NAME, 0L);
        rig.world.runFor(1_000);
        rig.node(3).cutOff = true;
        rig.script.drop(first);
        rig.script.create("q", Rig.ALERTS, Rig.DAY_MS);
        rig.world.runFor(1_000);
        rig.node(3).machine.execute(rig.node(3)::replaceView);
        rig.world.runFor(1);
        rig.node(3).cutOff = false;
        rig.world.runFor(1_000);

        reader.assertComplete();
        assertThat(story(reader)).containsExactly("Window 0", "Ended 0", "Window 1");
    }

    @Test
    void everySubscriptionToADroppedQueryIsToldAndGoesOn() {
        rig.world.runFor(1_000);
        rig.script.drop(first);
        rig.world.runFor(1_000);
        rig.nodes.forEach(node -> node.stalled.add(Rig.WINDOWS));
        Reader fromStart = rig.read(3, NAME, 0L);
        Reader fromNow = rig.read(3, NAME, null);
        rig.world.runFor(3_000);

        assertThat(story(fromStart)).containsExactly("Window 0", "Ended 0");
        assertThat(story(fromNow)).containsExactly("Ended 0");
        fromStart.assertComplete();
        fromNow.assertComplete();
    }

    @Test
    void aStopIsToldEvenAfterADropAndARestart() {
        Reader open = rig.read(3, NAME, 0L);
        rig.world.runFor(1_000);
        rig.script.stop(first);
        rig.world.runFor(1_000);
        assertThat(story(open)).containsExactly("Window 0", "Stopped 0");
        rig.script.drop(first);
        rig.world.runFor(2_000);
        assertThat(story(open)).containsExactly("Window 0", "Stopped 0", "Ended 0");

        rig.nodes.forEach(node -> node.machine.cutPower());
        rig.nodes.forEach(ScriptedNode::start);
        Reader later = rig.read(3, NAME, 0L);
        rig.world.runFor(1_000);
        assertThat(story(later)).containsExactly("Window 0", "Stopped 0", "Ended 0");
    }

    @Test
    void aCursorInsideAnExpiredLifeIsRefused() {
        QueryInfo brief = rig.script.create("r", Rig.ALERTS, 1_000);
        rig.world.runFor(2_000);
        rig.script.drop(brief);
        long endsAt = rig.script.lives("r").get(0).endsAt();
        rig.cutEverySecond(500);
        rig.world.runFor(5_000);
        assertThat(rig.script.view.catalog().lives(brief.name())).isEmpty();
        rig.script.create("r", Rig.ALERTS, Rig.DAY_MS);
        rig.world.runFor(1_000);
        rig.node(3).machine.execute(rig.node(3)::replaceView);

        Reader inside = rig.read(3, List.of("r"), endsAt - 1_000);
        Reader atItsEnd = rig.read(3, List.of("r"), endsAt);
        Reader fromStart = rig.read(3, List.of("r"), 0L);
        Reader otherName = rig.read(3, NAME, 1L);
        rig.world.runFor(1_000);

        assertThat(inside.wasRefused()).isTrue();
        assertThat(inside.error.code()).isEqualTo(ErrorCode.PAST_RETENTION);
        atItsEnd.assertComplete();
        otherName.assertComplete();
        assertThat(story(fromStart)).containsExactly("Window 2");
    }

    @Test
    void anExpiredLifeBetweenTwoKeptOnesIsNotSkipped() {
        rig.world.runFor(1_000);
        rig.script.drop(first);
        QueryInfo brief = rig.script.create("q", Rig.ALERTS, 1_000);
        rig.world.runFor(2_000);
        rig.script.drop(brief);
        rig.script.create("q", Rig.WINDOWS, Rig.DAY_MS);
        rig.cutEverySecond(500);
        rig.world.runFor(25_000);

        Reader reader = rig.read(3, NAME, first.startsAt() + 500);
        rig.world.runFor(1_000);

        assertThat(story(reader)).containsExactly("Window 0", "Ended 0");
        assertThat(reader.error.code()).isEqualTo(ErrorCode.PAST_RETENTION);
        assertThat(reader.progress).isLessThanOrEqualTo(brief.startsAt());

        reader.connect(3);
        rig.world.runFor(1_000);
        assertThat(reader.wasRefused()).isTrue();
        assertThat(reader.error.code()).isEqualTo(ErrorCode.PAST_RETENTION);
    }

    /** Each line's kind and query id, with each run of windows told once. */
    private static List<String> story(Reader reader) {
        List<String> story = new ArrayList<>();
        for (ResultLine line : reader.lines) {
            if (line instanceof ResultLine.Ended ended) {
                story.add("Ended " + ended.query().id());
            } else if (line instanceof ResultLine.Stopped stopped) {
                story.add("Stopped " + stopped.query().id());
            } else if (line instanceof ResultLine.Window window) {
                String event = "Window " + window.query().id();
                if (story.isEmpty() || !story.get(story.size() - 1).equals(event)) {
                    story.add(event);
                }
            }
        }
        return story;
    }
}
