package dev.millrace.records.text;

import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.Utf8;
import dev.millrace.records.wire.Bytes;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads one body of InfluxDB line protocol, whose measurements name streams. A point that cannot be read is set aside,
 * and the rest go on. The whole body is refused only when it is past a limit.
 */
public final class LineProtocol {
    /** Stands for the stream of a point whose measurement names none. */
    public static final Name UNKNOWN = Name.unquoted("unknown");

    public record Target(Name stream, Schema schema) {}

    /**
     * A body, sorted by stream. No entry is empty.
     *
     * @param rejected rows of {@link RejectedRows}, by the stream that they were meant for
     * @param stamped whether the points carry their own times, so that the same body again says nothing new
     */
    public record Sorted(Map<Name, EncodedRows> rows, Map<Name, EncodedRows> rejected, boolean stamped) {}

    private record Destination(
            byte[] spelling, Name stream, @Nullable PointWriter writer) {}

    private final LineScanner line;
    private final boolean allUtf8;
    private final Map<String, Target> targets;
    private final Map<Name, PointWriter> writers = new LinkedHashMap<>();
    private final Map<Name, RejectedRows> rejected = new LinkedHashMap<>();
    private @Nullable Destination last;
    private long grownBytes;
    private boolean someStamped;
    private boolean someUnstamped;

    private LineProtocol(Bytes text, Map<String, Target> targets) {
        this.targets = targets;
        line = new LineScanner(text);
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
     * Reads every point.
     *
     * @param targets by measurement, for those that name a stream
     * @param nowMs the time of a point that has none
     * @param source what the rejected rows say they came from
     */
    public static Sorted sort(Bytes body, Map<String, Target> targets, Precision precision, long nowMs, String source) {
        LineProtocol reader = new LineProtocol(TextBody.withoutMark(body), targets);
        while (reader.line.nextPoint()) {
            Destination destination = reader.destination();
            String fault = reader.readPoint(destination.writer(), precision, nowMs);
            if (fault != null) {
                RejectedRows rows = reader.rejected.computeIfAbsent(destination.stream(), stream -> new RejectedRows());
                reader.grownBytes += rows.add(source, fault, reader.line.point());
            }
            checkSize(reader.grownBytes);
        }
        return reader.finish();
    }

    private Destination destination() {
        if (last == null || !line.matches(line.measurement, last.spelling())) {
            byte[] spelling = line.copy(line.measurement);
            Target target = targets.get(line.name(line.measurement));
            last = target == null
                    ? new Destination(spelling, UNKNOWN, null)
                    : new Destination(
                            spelling,
                            target.stream(),
                            writers.computeIfAbsent(target.stream(), name -> new PointWriter(target.schema(), line)));
        }
        return last;
    }

    /** Returns why the point was not taken, or null. */
    private @Nullable String readPoint(@Nullable PointWriter writer, Precision precision, long nowMs) {
        String fault = line.readRest();
        if (fault != null) {
            return fault;
        }
        someStamped |= !line.stamp.isEmpty();
        someUnstamped |= line.stamp.isEmpty();
        if (!allUtf8 && Utf8.validLength(line.point()) < line.point().length()) {
            return "the text is not UTF-8";
        }
        if (writer == null) {
            return "there is no stream named " + TextBody.quote(line.name(line.measurement));
        }
        try {
            int before = writer.encodedBytes();
            writer.add(precision, nowMs);
            grownBytes += writer.encodedBytes() - before;
            return null;
        } catch (MillraceException badValue) {
            return badValue.getMessage();
        }
    }

    private Sorted finish() {
        Map<Name, EncodedRows> good = new LinkedHashMap<>();
        writers.forEach((stream, writer) -> good.put(stream, writer.finish()));
        good.values().removeIf(rows -> rows.rowCount() == 0);
        good.values().forEach(rows -> checkSize(rows.bytes().length()));
        Map<Name, EncodedRows> bad = new LinkedHashMap<>();
        rejected.forEach((stream, rows) -> bad.put(stream, rows.finish()));
        return new Sorted(good, bad, someStamped && !someUnstamped);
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
