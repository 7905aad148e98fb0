package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Holds;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large fold in a shifted lane, whose entries may be put off for an epoch, and whose panes expect as many groups as the last had. */
final class WaitingPanesTest {
    private static final long START = 1_800_000_000_000L;
    private static final long DELAY_MS = 1400;
    private static final long HELD_UNTIL = START + 20_000;
    private static final int KEYS = 2000;

    private final TestStream stream =
            TestStream.of(0, "ts TIMESTAMP, k BIGINT, v BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1400 ms'");
    private final RegisteredQuery query =
            stream.query(0, START, 1, "SELECT k, SUM(v) FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end, k");
    private final MegaGraph graph = Engine.newGraph(1);

    /** By window end and key. */
    private final Map<List<Long>, Long> expected = new HashMap<>();

    private final Map<List<Long>, Long> given = new HashMap<>();
    private WindowShard shard = newShard();
    private long now = START;

    WaitingPanesTest() {
        graph.add(query);
    }

    @Test
    void rowsThatNoWindowNeedsYetAreMergedOnlyOnceTheWindowsHaveGone() {
        Random random = new Random(1);
        runUntil(START + 400, 0, random);
        long asWritten = shard.retainedBytes();
        shard.advanceTo(START + 1000);

        assertThat(shard.retainedBytes()).isGreaterThan(3 * asWritten);
    }

    @Test
    void unlessTheShardIsShortOfRoom() {
        shard.limitTo(200_000, Long.MAX_VALUE);
        runUntil(START + 400, 0, new Random(1));
        long merged = shard.retainedBytes();
        shard.advanceTo(START + 1000);

        assertThat(shard.retainedBytes()).isPositive().isEqualTo(merged);
    }

    @Test
    void theyCountEvenIfNoMoreCome() {
        runUntil(START + 400, 0, new Random(1));
        assertThat(shard.nextWindowEnd()).isLessThanOrEqualTo(HELD_UNTIL);
        collect(shard.advanceTo(HELD_UNTIL));

        assertThat(given).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aBacklogCountsInAHoldAcrossRestores(long seed) {
        Random random = new Random(seed);
        while (now < HELD_UNTIL - 1000) {
            runUntil(now + 1, random.nextInt(3) == 0 ? now - START : 0, random);
            if (random.nextInt(8) == 0) {
                Bytes checkpoint = shard.checkpoint();
                shard = newShard();
                shard.restore(checkpoint);
            }
        }
        assertThat(given).isEmpty();
        collect(shard.advanceTo(HELD_UNTIL + 1000));

        assertThat(given).isEqualTo(expected);
    }

    private WindowShard newShard() {
        WindowShard fresh = Engine.newShard(query.lane());
        fresh.add(query);
        fresh.hold(0, new Holds.Hold(START, HELD_UNTIL));
        return fresh;
    }

    private void runUntil(long end, long oldestMs, Random random) {
        while (now < end) {
            List<Object[]> rows = new ArrayList<>();
            for (long key = 0; key < KEYS; key++) {
                long stamp = now - random.nextLong(oldestMs + 1);
                long value = random.nextInt(100);
                rows.add(new Object[] {stamp, key, value});
                expected.merge(List.of(stamp / 1000 * 1000 + 1000, key), value, Long::sum);
            }
            long epochEnd = query.lane().epochEnd(now);
            MegaGraph.Fold fold = graph.open(query.lane(), epochEnd);
            graph.fold(
                    new LoggedRows(0, stream.schema(), now, 0, stream.encode(rows), new int[0], START - DELAY_MS),
                    List.of(fold));
            shard.merge(epochEnd, fold.finish().get(0));
            collect(shard.advanceTo(epochEnd));
            now = epochEnd;
        }
    }

    private void collect(ResultBlock block) {
        for (int window = 0; window < block.windowCount(); window++) {
            long end = block.describe(window, 0).end();
            for (ByteReader in = new ByteReader(block.rowsOf(window)); in.remaining() > 0; ) {
                given.put(List.of(end, (Long) ResultValues.read(in)), (Long) ResultValues.read(in));
            }
        }
    }
}
