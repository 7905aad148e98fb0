package dev.millrace.engine.window;

import dev.millrace.engine.alarm.WatermarkMoves;
import dev.millrace.engine.time.Holds;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What a shard's alarms on records know of each stream's time. */
final class StreamClocks {
    /** A stream's watermark, the alarms whose timers wait for it to move, and the spells that no timer waited for. */
    record Clock(WatermarkMoves moves, Set<StandingAlarm> alarms, Holds unawaited) {
        boolean holdsRowsUpAt(long end) {
            return unawaited.isHeldAt(end) || moves.holds.isHeldAt(end);
        }
    }

    private final Map<Integer, Clock> byStream = new TreeMap<>();

    Clock of(int streamId) {
        return byStream.computeIfAbsent(
                streamId, id -> new Clock(new WatermarkMoves(), new LinkedHashSet<>(), new Holds()));
    }

    void remove(StandingAlarm alarm) {
        byStream.values().forEach(clock -> clock.alarms.remove(alarm));
    }

    boolean hasMovedBy(long time) {
        return byStream.values().stream().anyMatch(clock -> clock.moves.lastBy(time) != null);
    }

    /** For each watermark that follows the data: its stream, and its last move's time and place. The view has the holds and spells. */
    void write(long time, ByteWriter out) {
        byStream.forEach((streamId, clock) -> {
            WatermarkMoves.Move last = clock.moves.lastBy(time);
            if (last != null) {
                out.putUnsigned(streamId).putLong(last.time()).putLong(last.watermark());
            }
        });
    }

    void read(ByteReader in) {
        while (in.remaining() > 0) {
            of(Math.toIntExact(in.getUnsigned())).moves.add(in.getLong(), in.getLong());
        }
    }
}
