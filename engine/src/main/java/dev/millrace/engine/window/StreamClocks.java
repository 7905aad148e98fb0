package dev.millrace.engine.window;

import dev.millrace.engine.alarm.WatermarkMoves;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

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
        Optional.ofNullable(byStream.get(alarm.streamId)).ifPresent(clock -> clock.alarms.remove(alarm));
    }

    /** Forgets the clocks of all other streams. */
    void keep(IntPredicate streamIds) {
        byStream.keySet().removeIf(streamId -> !streamIds.test(streamId));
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

    boolean hasLossesBefore(long time) {
        return byStream.values().stream().anyMatch(clock -> clock.moves.losses.overlap(Long.MIN_VALUE, time));
    }

    /** For each stream's last loss that has begun: the stream, and the loss's start and end. */
    void writeLosses(long time, ByteWriter out) {
        byStream.forEach((streamId, clock) -> {
            clock.moves.losses.passTime(time);
            clock.moves
                    .losses
                    .before(time)
                    .forEach(loss ->
                            out.putUnsigned(streamId).putLong(loss.from()).putLong(loss.to()));
        });
    }

    void readLosses(ByteReader in) {
        while (in.remaining() > 0) {
            of(Math.toIntExact(in.getUnsigned())).moves.losses.add(new Gap(in.getLong(), in.getLong()));
        }
    }

    void read(ByteReader in) {
        while (in.remaining() > 0) {
            of(Math.toIntExact(in.getUnsigned())).moves.add(in.getLong(), in.getLong());
        }
    }
}
