package dev.millrace.engine.alarm;

import dev.millrace.engine.time.Holds;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Where a watermark that follows the data moves next. Past moves need no checkpoint: the timers that they passed have run, and a
 * record that is on time starts none behind them.
 */
public final class WatermarkMoves {
    private final NavigableMap<Long, Long> byTime = new TreeMap<>();
    private final NavigableMap<Long, Long> byWatermark = new TreeMap<>();

    /** Where the clock stands still that the other kind of watermark trails. */
    public final Holds holds = new Holds();

    public void hold(Holds.Hold hold, long closedThrough) {
        holds.forgetBefore(closedThrough);
        holds.add(hold);
    }

    /** The tick with this time moved it there. */
    public void add(long time, long watermark) {
        byTime.put(time, watermark);
        byWatermark.putIfAbsent(watermark, time);
    }

    public void forgetThrough(long time) {
        while (!byTime.isEmpty() && byTime.firstKey() <= time) {
            byWatermark.remove(byTime.pollFirstEntry().getValue());
        }
    }

    long watermarkAt(long time) {
        Map.Entry<Long, Long> move = byTime.floorEntry(time);
        return move == null ? Long.MIN_VALUE : move.getValue();
    }

    long timeThatPasses(long stamp) {
        Map.Entry<Long, Long> move = byWatermark.higherEntry(stamp);
        return move == null ? Alarm.NEVER : move.getValue();
    }
}
