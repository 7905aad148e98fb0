package dev.millrace.cluster.sequencer.batches;

import dev.millrace.cluster.sequencer.batches.ProducerTable.Lookup;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.records.Ack;
import dev.millrace.records.Condition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.wire.ByteReader;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the sequencer keeps to judge a {@link Condition}: the newest fingerprints, and each source's position. */
public final class Conditions {
    private static final long BYTES_PER_BODY = 48;

    record Position(int streamId, String source, String text) {}

    /** The halves of the fingerprints are oldest first. */
    public record Saved(long[] highs, long[] lows, List<Position> positions) {}

    private final RecentPoints points;
    private final SeriesRule series;

    /** Of whole requests, which outlast those of their points. From the high half to the low one, oldest first. */
    private final Long2LongLinkedOpenHashMap fingerprints = new Long2LongLinkedOpenHashMap();

    private final Map<Integer, NavigableMap<String, String>> positionsByStream = new TreeMap<>();
    private int positionCount;

    public Conditions(RecentPoints points) {
        this.points = points;
        series = new SeriesRule(points);
    }

    /** Of all that is kept to know points and bodies again. */
    public long pointBytes() {
        return series.bytes() + fingerprints.size() * BYTES_PER_BODY;
    }

    public SeriesRule series() {
        return series;
    }

    /** Null if the condition is not about points. */
    @Nullable
    Sifting sift(@Nullable Condition condition, SeriesRule.Target target, SeriesRule.Moment now) {
        if (condition instanceof Condition.SeriesPoints lines) {
            return sift(lines, SeriesRule.Unstamped.UNKNOWN, target, now);
        } else if (condition instanceof Condition.StampedPoints stamped) {
            return sift(stamped.points(), SeriesRule.Unstamped.UNKNOWN, target, now);
        } else if (condition instanceof Condition.RespeltPoints respelt) {
            return sift(respelt.points(), respelt.asWritten(), target.streamId(), now.tickIndex());
        }
        return condition instanceof Condition.Points plain
                ? sift(plain, null, target.streamId(), now.tickIndex())
                : null;
    }

    /** A request that had lines refused is not noted whole, so that its retry names them again. */
    Sifting sift(
            Condition.SeriesPoints request,
            SeriesRule.Unstamped known,
            SeriesRule.Target target,
            SeriesRule.Moment now) {
        Condition.Unseen whole = request.lines().summed();
        boolean isRepeat = known != SeriesRule.Unstamped.NEW
                && (isSeen(whole, target.streamId()) || wasSeen(request.asWritten(), target.streamId()));
        Sifting sifting = isRepeat ? Sifting.ofAll(request.rowCount()) : series.sift(request, known, target, now);
        if (sifting.refused().isEmpty()) {
            noteIfUnseen(whole, target.streamId());
        }
        return sifting;
    }

    private Sifting sift(Condition.Points request, Condition.@Nullable Points asWritten, int streamId, long tickIndex) {
        boolean wasSeenAsWritten = wasSeen(asWritten, streamId);
        if (!noteIfUnseen(request.summed(), streamId) || wasSeenAsWritten) {
            return Sifting.ofAll(request.count());
        }
        Sifting repeats = new Sifting();
        ByteReader in = new ByteReader(request.fingerprints());
        ByteReader written = asWritten == null ? null : new ByteReader(asWritten.fingerprints());
        for (int row = 0; row < request.count(); row++) {
            boolean wasTakenAsWritten = written != null && points.has(written.getLong() + streamId, written.getLong());
            if (!points.add(in.getLong() + streamId, in.getLong(), tickIndex) || wasTakenAsWritten) {
                repeats.leaveOut(row);
            }
        }
        return repeats;
    }

    public void forgetOld(SeriesRule.Moment now) {
        points.forgetOld(now.tickIndex());
        series.forgetOld(now);
    }

    /** Not for {@link Condition.Points}. If the answer is {@link Lookup.New}, the request's rows must be taken, since this has noted that they were. */
    Lookup judge(Condition condition, int streamId, long time, long nextOffset) {
        Ack noRows = new Ack(0, time - 1, nextOffset, true);
        if (condition instanceof Condition.Unseen body) {
            return noteIfUnseen(body, streamId) ? ProducerTable.NEW : new Lookup.Repeat(noRows, 0, null);
        } else if (condition instanceof Condition.Ask ask) {
            return new Lookup.Repeat(noRows.withPosition(positionOf(streamId, ask.source())), 0, null);
        } else if (condition instanceof Condition.AskNext ask) {
            return new Lookup.Repeat(noRows.withPosition(sourceAfter(streamId, ask.after())), 0, null);
        } else if (condition instanceof Condition.Lost) {
            return new Lookup.Repeat(noRows, 0, null); // The HoldRule has noted it.
        }
        return move(streamId, (Condition.Move) condition);
    }

    public void forget(int streamId) {
        series.forget(streamId);
        Map<String, String> positions = positionsByStream.remove(streamId);
        positionCount -= positions == null ? 0 : positions.size();
    }

    public Saved snapshot() {
        List<Position> all = new ArrayList<>(positionCount);
        positionsByStream.forEach((streamId, positions) ->
                positions.forEach((source, text) -> all.add(new Position(streamId, source, text))));
        return new Saved(
                fingerprints.keySet().toLongArray(), fingerprints.values().toLongArray(), all);
    }

    public void restore(Saved saved) {
        fingerprints.clear();
        for (int index = 0; index < saved.highs().length; index++) {
            fingerprints.put(saved.highs()[index], saved.lows()[index]);
        }
        positionsByStream.clear();
        positionCount = 0;
        saved.positions().forEach(position -> put(position.streamId(), position.source(), position.text()));
    }

    private boolean noteIfUnseen(Condition.Unseen request, int streamId) {
        long high = request.high() + streamId;
        boolean seen = isSeen(request, streamId);
        fingerprints.putAndMoveToLast(high, request.low());
        if (fingerprints.size() > Limits.REMEMBERED_BODIES) {
            fingerprints.removeFirstLong();
        }
        return !seen;
    }

    private Lookup move(int streamId, Condition.Move move) {
        String present = positionOf(streamId, move.source());
        if (!present.equals(move.from())) {
            return refusal(
                    ErrorCode.POSITION_MOVED,
                    "the source " + move.source() + " is at '" + present + "', not at '" + move.from() + "'");
        }
        if (present.isEmpty() && positionCount >= Limits.SOURCES) {
            return refusal(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the source " + move.source() + " is past the limit of " + Limits.SOURCES + " sources");
        }
        put(streamId, move.source(), move.to());
        return ProducerTable.NEW;
    }

    private String positionOf(int streamId, String source) {
        return positionsOf(streamId).getOrDefault(source, "");
    }

    private String sourceAfter(int streamId, String name) {
        return Objects.requireNonNullElse(positionsOf(streamId).higherKey(name), "");
    }

    private NavigableMap<String, String> positionsOf(int streamId) {
        return positionsByStream.getOrDefault(streamId, Collections.emptyNavigableMap());
    }

    private void put(int streamId, String source, String text) {
        Map<String, String> positions = positionsByStream.computeIfAbsent(streamId, id -> new TreeMap<>());
        positionCount -= positions.size();
        positions.compute(source, (name, old) -> text.isEmpty() ? null : text);
        positionCount += positions.size();
    }

    private static Lookup refusal(ErrorCode code, String message) {
        return new Lookup.Refusal(new Outcome.Refused(code, message));
    }

    private boolean wasSeen(Condition.@Nullable Points request, int streamId) {
        return request != null && isSeen(request.summed(), streamId);
    }

    private boolean isSeen(Condition.Unseen request, int streamId) {
        long high = request.high() + streamId;
        return fingerprints.containsKey(high) && fingerprints.get(high) == request.low();
    }
}
