package dev.millrace.engine;

import dev.millrace.engine.measured.TwoClockShard;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One alarm on the stream {@code s}, driven tick by tick. Times count from {@link #START}. */
final class AlarmRig {
    static final long START = 1_000_000;

    private final TestStream stream;
    private final RegisteredQuery alarm;
    private final WindowLimits limits;
    private final MegaGraph graph = Engine.newGraph(1);
    private final Map<Long, List<Window>> windows = new HashMap<>();
    private WindowShard shard;
    private long offset;
    private long watermark;

    AlarmRig(String columns, String definition) {
        this(columns, definition, 0, WindowLimits.DEFAULT);
    }

    AlarmRig(String columns, String definition, long startsAt, WindowLimits limits) {
        this.limits = limits;
        stream = TestStream.of(0, columns);
        alarm = stream.query(0, START + startsAt, 1, definition);
        graph.add(alarm);
        shard = newShard();
    }

    /** Integers stand for longs. Earlier epochs are closed first, and this one is left open. */
    AlarmRig send(long time, Object[]... rows) {
        for (Object[] row : rows) {
            Arrays.setAll(row, i -> row[i] instanceof Integer small ? (Object) small.longValue() : row[i]);
        }
        long epochEnd = alarm.lane().epochEnd(START + time);
        advanceTo(alarm.lane().epochStart(START + time) - START);
        MegaGraph.Fold fold = graph.open(alarm.lane(), epochEnd);
        Watermark rule = stream.schema().watermark();
        long judgedBy = rule == null || rule.followsData() ? watermark : rule.behind(START + time);
        graph.fold(
                new LoggedRows(
                        0, stream.schema(), START + time, offset, stream.encode(List.of(rows)), new int[0], judgedBy),
                List.of(fold));
        offset += rows.length;
        shard.merge(epochEnd, fold.finish().get(0));
        return this;
    }

    AlarmRig moveWatermark(long time, long to) {
        watermark = START + to;
        shard.moveWatermark(0, START + time, watermark);
        return this;
    }

    AlarmRig gap(long from, long to) {
        shard.gap(new Gap(START + from, START + to));
        return this;
    }

    AlarmRig advanceTo(long time) {
        Window.collect(shard.advanceTo(START + time), windows);
        return this;
    }

    /** Goes on in a new shard, from a checkpoint at this time. */
    AlarmRig restartAt(long time) {
        Bytes checkpoint = advanceTo(time).shard.checkpoint();
        shard = newShard();
        shard.restore(checkpoint);
        return this;
    }

    /** Every change through this time, as its values with spaces between. */
    List<String> changesBy(long time) {
        return advanceTo(time).windows.getOrDefault(0L, List.of()).stream()
                .flatMap(window -> window.rows().stream())
                .map(AlarmRig::text)
                .toList();
    }

    List<String> raised() {
        RaisedNow raised = shard.raised(0);
        Map<Long, List<Window>> decoded = new HashMap<>();
        if (raised.rowCount() == 0) {
            return List.of();
        }
        Window.collect(
                new ResultBlock(
                        new long[1],
                        new long[1],
                        new int[] {raised.rowCount()},
                        new int[] {raised.rows().length()},
                        raised.rows()),
                decoded);
        return decoded.get(0L).get(0).rows().stream().map(AlarmRig::text).toList();
    }

    WindowShard shard() {
        return shard;
    }

    static Object[] row(Object... values) {
        return values;
    }

    private WindowShard newShard() {
        WindowShard fresh = new TwoClockShard(alarm.lane(), limits);
        fresh.add(alarm);
        return fresh;
    }

    private static String text(List<Object> row) {
        int kind = Math.max(row.indexOf("raised"), row.indexOf("cleared"));
        return IntStream.range(0, row.size())
                .mapToObj(i -> String.valueOf(
                        i == kind + 1 || i == kind + 2 ? (Object) ((Long) row.get(i) - START) : row.get(i)))
                .collect(Collectors.joining(" "));
    }
}
