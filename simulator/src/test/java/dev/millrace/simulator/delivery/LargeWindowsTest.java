package dev.millrace.simulator.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.QueryInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Large windows travel in pieces, at their subscriber's pace. */
final class LargeWindowsTest {
    /** About 400 kB a window, where a node has 1.3 MB for all its subscribers. */
    private static final int ROWS = 20_000;

    private static final List<String> NAMES = List.of("q0", "large");

    private final Rig rig = new Rig(1, 5);
    private final QueryInfo large = rig.script.create("large", Rig.WINDOWS, Rig.DAY_MS);

    @BeforeEach
    void begin() {
        rig.script.setRowCount(large, ROWS);
        rig.createQueries(1);
    }

    @Test
    void theyAreWholeFromMemoryFromDiskAndFromACopy() {
        Reader live = rig.read(3, NAMES, 0L);
        rig.world.runFor(2_000);
        rig.script.silence(large);
        rig.setReplicas(List.of(0, 1, 2, 4));
        long now = rig.time();
        rig.world.runFor(100);
        assertThat(rig.world.runUntil(() -> rig.node(4).savedThrough() > now, 10_000))
                .isTrue();
        rig.setReplicas(List.of(4));
        rig.world.runFor(100);
        Reader stored = rig.read(0, NAMES, 0L);
        rig.world.runFor(2_000);

        live.assertComplete();
        stored.assertComplete();
        assertThat(stored.linesOf(ResultLine.Window.class)).anyMatch(window -> window.rowCount() == ROWS);
    }

    @Test
    void anotherReplicaFinishesAWindowThatADeadOneBegan() {
        rig.world.runFor(1_000);
        Reader reader = rig.read(3, List.of("large"), 0L);
        reader.setBlocked(true);
        rig.world.runFor(500);
        assertThat(reader.linesOf(ResultLine.Window.class)).isEmpty();
        rig.node(0).machine.kill();
        rig.node(1).machine.kill();
        rig.script.silence(large);
        reader.setBlocked(false);
        rig.world.runFor(15_000);
        reader.assertComplete();
    }

    /** A piece for each fills their node's memory for subscribers, and the window takes a second to fetch. */
    @Test
    void subscribersThatWaitForTheirNodeAreNotSentAwayForNotReading() {
        Rig tight = new Rig(1, 5, 4 << 20);
        QueryInfo query = createLarge(tight);
        tight.world.network().setSlowLinks((from, to) -> true, 5);
        tight.world.runFor(2 * Script.TICK_MS);

        List<Reader> readers = IntStream.range(0, 24)
                .mapToObj(each -> tight.read(3, List.of("large"), 0L))
                .toList();
        assertThat(tight.world.runUntil(tight.node(3).share(MemoryUse.SUBSCRIBERS)::isFull, 1_000))
                .isTrue();
        tight.script.silence(query);
        tight.world.runFor(10_000);

        readers.forEach(LargeWindowsTest::assertGivenAll);
    }

    @Test
    void oneThatPausesGetsThroughWhereASinglePieceFillsTheShare() {
        Rig tight = new Rig(1, 5, 128 << 10);
        QueryInfo query = createLarge(tight);
        tight.world.runFor(500);
        tight.script.silence(query);

        Reader reader = tight.read(3, List.of("large"), 0L);
        for (int pause = 0; pause < 5; pause++) {
            tight.world.runFor(10);
            reader.setBlocked(true);
            tight.world.runFor(1_000);
            reader.setBlocked(false);
        }
        tight.world.runFor(5_000);

        assertGivenAll(reader);
    }

    @Test
    void subscribersThatNeverReadStayWithinTheAccountAndSlowNobody() {
        rig.world.runFor(1_000);
        List<Reader> idle = IntStream.range(0, 200)
                .mapToObj(each -> rig.read(3, NAMES, each % 2 == 0 ? null : 0L))
                .toList();
        idle.forEach(reader -> reader.setBlocked(true));
        Reader reader = rig.read(3, NAMES, null);
        MemoryAccount.Share memory = rig.node(3).share(MemoryUse.SUBSCRIBERS);
        assertThat(rig.world.runUntil(memory::isFull, 1_500)).isFalse();
        reader.resetMeasures();
        assertThat(rig.world.runUntil(memory::isFull, 1_500)).isFalse();

        reader.assertComplete();
        assertThat(reader.longestDelayMs).isLessThan(100);
        assertThat(idle).allMatch(each -> each.error == null);
    }

    private static QueryInfo createLarge(Rig tight) {
        QueryInfo query = tight.script.create("large", Rig.WINDOWS, Rig.DAY_MS);
        tight.script.setRowCount(query, ROWS);
        return query;
    }

    private static void assertGivenAll(Reader reader) {
        assertThat(reader.error).isNull();
        assertThat(reader.linesOf(ResultLine.Window.class)).anyMatch(window -> window.rowCount() == ROWS);
        reader.assertComplete();
    }
}
