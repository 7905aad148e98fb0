package dev.millrace.records.text;

import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.RefusedLines;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.Utf8;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one body of InfluxDB line protocol, whose measurements name streams. Lines with one series and stamp become one row. A point
 * that cannot be read is set aside, and the rest go on. The whole body is refused only when it is past a limit.
 */
public final class LineProtocol {
    /** Stands for the stream of a point whose measurement names none. */
    public static final Name UNKNOWN = Name.unquoted("unknown");

    /** Refused lines are sent on in pieces of about this size, since their reasons may take far more room than their body did. */
    private static final int REFUSED_PIECE_BYTES = 8 << 20;

    public record Target(Name stream, Schema schema) {}

    /**
     * One arrival of a body.
     *
     * @param source what the rejected rows say they came from
     * @param id the same for two arrivals only if their writer has numbered them alike. Otherwise each line with no stamp is a new reading
     */
    public record Delivery(Bytes body, Precision precision, String source, UUID id, boolean isNumbered) {}

    /**
     * A body, sorted by stream. No entry is empty.
     *
     * @param rejected by the stream that they were meant for
     * @param stamped whether every row of {@code rows} is from a point with its own time
     */
    public record Sorted(Map<Name, Taken> rows, Map<Name, Rejected> rejected, boolean stamped) {}

    /** One stream's rows. {@code spans} has the start and the end of each of the condition's lines, in the body's array. */
    public record Taken(EncodedRows rows, Condition.SeriesPoints condition, int[] spans) {}

    /** Rows of {@link RejectedRows}. {@code points} is null if none can be a repeat. */
    public record Rejected(EncodedRows rows, Condition.@Nullable Points points) {}

    private record Destination(
            byte[] spelling, Name stream, @Nullable PointPile pile, SplitPoints splits) {}

    private final Delivery delivery;
    private final LineScanner line;
    private final PointFingerprints fingerprints;
    private final boolean allUtf8;
    private final Map<String, Target> targets;
    private final long nowMs;
    private final Map<Name, PointPile> taken = new LinkedHashMap<>();
    private final Map<Name, RejectedPile> rejected = new LinkedHashMap<>();
    private final BrokenStrings known;
    private final BrokenStrings found = new BrokenStrings();

    /** A reading that merges goes by these, and any other fills them in. */
    private final Map<Name, SplitPoints> splits;

    private final boolean merges;
    private @Nullable Destination last;
    private long grownBytes;
    private boolean someUnstamped;

    private LineProtocol(
            Delivery delivery,
            Map<String, Target> targets,
            long nowMs,
            BrokenStrings known,
            Map<Name, SplitPoints> splits) {
        this.delivery = delivery;
        this.targets = targets;
        this.nowMs = nowMs;
        this.known = known;
        this.splits = new HashMap<>(splits);
        merges = !splits.isEmpty();
        Bytes text = TextBody.withoutMark(delivery.body());
        line = new LineScanner(text);
        fingerprints = new PointFingerprints(line, delivery);
        allUtf8 = Utf8.validLength(text) == text.length();
    }

    /** The names to look up before {@link #sort}. A string that has line breaks may add some that are never used. */
    public static Set<String> measurementsIn(Bytes body) {
        Set<String> names = new LinkedHashSet<>();
        LineScanner line = new LineScanner(TextBody.withoutMark(body));
        byte[] previous = {};
        while (line.nextPoint()) {
            if (!line.matches(line.measurement, previous)) {
                previous = line.copy(line.measurement);
                names.add(line.name(line.measurement));
            }
            if (names.size() > Limits.LINE_MEASUREMENTS) {
                throw new MillraceException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "a body may name at most " + Limits.LINE_MEASUREMENTS + " measurements");
            }
            line.skipLine();
        }
        return names;
    }

    /**
     * Reads every point. A body with broken strings or split points is read again once they are known.
     *
     * @param targets by measurement, for those that name a stream
     * @param nowMs the time of a point that has none
     */
    public static Sorted sort(Delivery delivery, Map<String, Target> targets, long nowMs) {
        LineProtocol reader = new LineProtocol(delivery, targets, nowMs, new BrokenStrings(), Map.of()).readAll();
        if (!reader.found.isEmpty()) {
            reader = new LineProtocol(delivery, targets, nowMs, reader.found, Map.of()).readAll();
        }
        if (!reader.splits.values().stream().allMatch(SplitPoints::isEmpty)) {
            reader = new LineProtocol(delivery, targets, nowMs, reader.known, reader.splits).readAll();
        }
        return reader.finish();
    }

    /** A body of those refused lines that the log will take once they are by themselves, if there are any. */
    public static Optional<Delivery> additionsOf(Delivery delivery, Taken part, List<RefusedLines> refused) {
        ByteWriter body = new ByteWriter();
        refused.stream()
                .filter(lines -> lines.cause() == RefusedLines.Cause.ADDS_FIELDS)
                .flatMapToInt(lines -> IntStream.range(lines.from(), lines.to()))
                .forEach(index -> body.putRaw(lineOf(delivery, part, index)).putByte('\n'));
        return body.size() == 0
                ? Optional.empty()
                : Optional.of(new Delivery(
                        body.view(), delivery.precision(), delivery.source(), delivery.id(), delivery.isNumbered()));
    }

    private static Bytes lineOf(Delivery delivery, Taken part, int index) {
        int start = part.spans()[2 * index];
        return new Bytes(delivery.body().array(), start, part.spans()[2 * index + 1] - start);
    }

    /** The rejected rows for the others of a stream's lines that the log refused. */
    public static List<Rejected> rejectionsOf(Delivery delivery, Taken part, List<RefusedLines> refused) {
        PointFingerprints fingerprints = new PointFingerprints(new LineScanner(delivery.body()), delivery);
        List<RejectedPile> pieces = new ArrayList<>();
        long bytes = REFUSED_PIECE_BYTES;
        for (RefusedLines lines : refused) {
            if (lines.cause() == RefusedLines.Cause.ADDS_FIELDS) {
                continue;
            }
            for (int index = lines.from(); index < lines.to(); index++) {
                if (bytes >= REFUSED_PIECE_BYTES) {
                    pieces.add(newRejectedPile(delivery, fingerprints));
                    bytes = 0;
                }
                bytes += pieces.get(pieces.size() - 1)
                        .add(lineOf(delivery, part, index), lines.cause().reason());
            }
        }
        return pieces.stream().map(RejectedPile::finish).toList();
    }

    private static RejectedPile newRejectedPile(Delivery delivery, PointFingerprints fingerprints) {
        return new RejectedPile(delivery.source(), fingerprints, delivery.isNumbered());
    }

    private LineProtocol readAll() {
        while (line.nextPoint()) {
            Destination destination = destination();
            String fault = readPoint(destination);
            if (fault == null) {
                found.noteTaken(line);
            } else {
                found.noteRejected(line);
                reject(destination.stream(), fault);
            }
            checkSize(grownBytes);
        }
        return this;
    }

    private Destination destination() {
        if (last == null || !line.matches(line.measurement, last.spelling())) {
            Target target = targets.get(line.name(line.measurement));
            Name stream = target == null ? UNKNOWN : target.stream();
            PointPile pile = target == null
                    ? null
                    : taken.computeIfAbsent(
                            stream, name -> new PointPile(target.schema(), line, fingerprints, delivery.precision()));
            last = new Destination(
                    line.copy(line.measurement),
                    stream,
                    pile,
                    splits.computeIfAbsent(stream, name -> new SplitPoints()));
        }
        return last;
    }

    /** Returns why the point was not taken, or null. */
    private @Nullable String readPoint(Destination destination) {
        String fault = line.readRest();
        if (fault != null) {
            return fault;
        }
        if (!known.isEmpty() && known.holds(line)) {
            return "it may be part of a string whose quotes are not escaped, since a line from here on closes a string that is not open";
        }
        if (!allUtf8 && Utf8.validLength(line.point()) < line.point().length()) {
            return "the text is not UTF-8";
        }
        PointPile pile = destination.pile();
        if (pile == null) {
            return "there is no stream named " + TextBody.quote(line.name(line.measurement));
        }
        if (merges && destination.splits().isLater(line.measurement.start)) {
            return null;
        }
        try {
            pile.writer.begin(delivery.precision(), nowMs);
        } catch (MillraceException badValue) {
            return badValue.getMessage();
        }
        someUnstamped |= line.stamp.isEmpty();
        pile.noteLine(false);
        if (merges) {
            joinLaterLines(destination, pile);
        } else {
            pile.noteIn(destination.splits());
        }
        grownBytes += pile.writer.end();
        return null;
    }

    /** Each of them was a sound point by itself when the body was last read. */
    private void joinLaterLines(Destination destination, PointPile pile) {
        int first = line.measurement.start;
        SplitPoints parts = destination.splits();
        for (int next = parts.after(first); next != SplitPoints.NONE; next = parts.after(next)) {
            line.readAgain(next);
            String conflict = pile.writer.join();
            if (conflict == null) {
                pile.noteLine(true);
            } else {
                reject(destination.stream(), conflict);
            }
        }
        if (line.measurement.start != first) {
            line.readAgain(first);
        }
    }

    private void reject(Name stream, String fault) {
        grownBytes += rejected.computeIfAbsent(stream, name -> newRejectedPile(delivery, fingerprints))
                .add(line.point(), fault);
        checkSize(grownBytes);
    }

    private Sorted finish() {
        Map<Name, Taken> good = new LinkedHashMap<>();
        taken.forEach((stream, pile) -> good.put(stream, pile.finish()));
        good.values().removeIf(part -> part.rows().rowCount() == 0);
        good.values().forEach(part -> checkSize(part.rows().bytes().length()));
        Map<Name, Rejected> bad = new LinkedHashMap<>();
        rejected.forEach((stream, pile) -> bad.put(stream, pile.finish()));
        return new Sorted(good, bad, !someUnstamped);
    }

    /** Clients split a body on this refusal, so it must come before any part has been sent to the log. */
    private static void checkSize(long bytes) {
        if (bytes > Limits.LINE_EXPANDED_BYTES) {
            throw new MillraceException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a body's rows, with the rejected ones and their reasons, may take at most "
                            + Limits.LINE_EXPANDED_BYTES + " bytes");
        }
    }
}
