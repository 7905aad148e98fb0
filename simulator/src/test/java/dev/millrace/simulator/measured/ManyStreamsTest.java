package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Spells;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A stall makes changes for every stream in use. Only the shards that read a stream pay for those. */
final class ManyStreamsTest {
    private static final int STREAMS = 100;
    private static final String COLUMNS = "(ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts - INTERVAL '2' SECOND)";

    private final Desk desk = new Desk("CREATE STREAM s (ts TIMESTAMP, kw BIGINT)");

    @Test
    void noShardSavesAnythingOfAStreamThatItDoesNotRead() {
        long before = savedBytesAfterAStall();
        desk.sql(forEachStream("CREATE STREAM s%1$d " + COLUMNS));
        feedEachStream();

        assertThat(savedBytesAfterAStall()).isLessThan(before + STREAMS * 10);
    }

    @Test
    void norOfOneThatWasDropped() {
        desk.sql(forEachStream("CREATE STREAM s%1$d " + COLUMNS
                + "; CREATE ALARM a%1$d ON s%1$d PER kw RAISE WHEN SILENT FOR 1 HOUR"));
        long before = savedBytesAfterAStall();
        feedEachStream();
        assertThat(savedBytesAfterAStall()).isGreaterThan(before + STREAMS * 10);

        desk.sql(forEachStream("DROP STREAM s%1$d CASCADE"));
        desk.world.runFor(25_000);

        assertThat(savedBytes()).isLessThan(before + STREAMS * 5);
    }

    @Test
    void aQueryThatBeginsInAStallsWakeIsMarkedThoughItsShardHadNotFollowedTheStream() {
        desk.send(desk.now());
        stall(2_000);
        desk.world.runFor(3_000);
        while (spells().delayedBefore() > desk.now() + 1_200) {
            desk.world.runFor(50);
        }
        long markedBefore = spells().delayedBefore();
        desk.sql(
                "CREATE QUERY q AS SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end");
        assertThat(desk.send(desk.now()).acceptedAt()).isLessThan(markedBefore);
        desk.world.runFor(3_000);
        desk.send(desk.now());
        desk.world.runFor(2_000);

        assertThat(spells().delayedBefore()).as("no later change tells of it").isEqualTo(markedBefore);
        List<ResultLine.Window> windows = Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L)));
        assertThat(windows).extracting(Desk::shown).containsExactly("1!", "1");
    }

    @Test
    void aLongSpellOfMarksIsOneEntryInTheView() {
        desk.send(desk.now());
        for (int again = 0; again < 10; again++) {
            stall(1_500);
            desk.world.runFor(500);
        }

        assertThat(spells().markedTimers()).hasSize(1);
    }

    @Test
    void aStallOfAllStreamsIsLoggedOnce() {
        desk.sql(forEachStream("CREATE STREAM s%1$d " + COLUMNS));
        feedEachStream();
        Ticks ticks = ((Node) desk.nextNode()).ticks();
        long before = ticks.view().tickIndex();
        stall(3_000);
        desk.world.runFor(1_000);

        assertThat(LongStream.rangeClosed(before + 1, ticks.view().tickIndex())
                        .map(index -> Objects.requireNonNull(ticks.recent(index))
                                .changes()
                                .size())
                        .sum())
                .as("the changes that a stall logs")
                .isLessThan(STREAMS);
    }

    private Spells spells() {
        return desk.view(0).spells(0);
    }

    private void feedEachStream() {
        IntStream.range(0, STREAMS)
                .forEach(stream -> desk.send("s" + stream, null, "{\"ts\":" + desk.now() + ",\"kw\":1}"));
    }

    private long savedBytesAfterAStall() {
        desk.send(desk.now());
        stall(3_000);
        desk.world.runFor(35_000);
        return savedBytes();
    }

    private long savedBytes() {
        return desk.fleet.hosts().get(0).machine().disk().usedBytes("checkpoints/");
    }

    private void stall(long ms) {
        desk.fleet.hosts().forEach(host -> host.machine().pause());
        desk.world.runFor(ms);
        desk.fleet.hosts().forEach(host -> host.machine().resume());
    }

    private static String forEachStream(String statements) {
        return IntStream.range(0, STREAMS).mapToObj(statements::formatted).collect(Collectors.joining(";"));
    }
}
