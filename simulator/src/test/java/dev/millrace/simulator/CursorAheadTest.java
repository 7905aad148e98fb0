package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import org.junit.jupiter.api.Test;

/** A subscriber resumes on a node that trails the one which it came from. */
class CursorAheadTest {
    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void noProgressWouldTakeItsCursorBack() {
        long cursor = scene.world.wallMs() + 2000;
        scene.subscribe(0, "q", cursor);
        scene.world.runFor(3000);

        assertThat(scene.lines.stream().map(line -> ((ResultLine.Progress) line).time()))
                .allMatch(time -> time >= cursor)
                .anyMatch(time -> time > cursor);
    }
}
