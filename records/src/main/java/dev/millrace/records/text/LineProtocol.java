package dev.millrace.records.text;

import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.Utf8;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads one body of InfluxDB line protocol, whose measurements name streams. A point that cannot be read is set aside,
 * and the rest go on. The whole body is refused only when it is past a limit.
 */
public final class LineProtocol {
    /** Stands for the stream of a point whose measurement names none. */
    public static final Name UNKNOWN = Name.unquoted("unknown");

    private static final Pattern WHOLE_NUMBER = Pattern.compile("-?[0-9]+");

    public record Target(Name stream, Schema schema) {}

    /**
     * A body, sorted by stream. No entry is empty.
     *
     * @param rejected rows of {@link RejectedRows}, by the stream that they were meant for
     * @param stamped whether every row of {@code rows} is from a point with its own time, so that a resend adds nothing
     */
    public record Sorted(Map<Name, Part> rows, Map<Name, Part> rejected, boolean stamped) {}

    /** One stream's rows. {@code points} is null if none of them has a stamp, and so none can be a repeat. */
    public record Part(EncodedRows rows, Condition.@Nullable Points points, Condition.@Nullable Points asWritten) {
        public @Nullable Condition condition() {
            return (points == null || asWritten == null) ? points : new Condition.RespeltPoints(points, asWritten);
        }
    }

    /** The rows for one stream, and their fingerprints. */
    private static final class Pile<W> {
        final W writer;
        final ByteWriter fingerprints = new ByteWriter();
        boolean someStamped;

        /** The fingerprints as written, through the last point that was respelt. */
        final ByteWriter asWritten = new ByteWriter();

        Pile(W writer) {
            this.writer = writer;
        }

        /** Those that were not respelt are the same in both. */
        void copyThrough(int length) {
            asWritten.putRaw(fingerprints.view().slice(asWritten.size(), length - asWritten.size()));
        }

        Part with(EncodedRows rows) {
            if (asWritten.size() > 0) {
                copyThrough(fingerprints.size());
            }
            return new Part(
                    rows,
                    someStamped ? new Condition.Points(fingerprints.view()) : null,
                    asWritten.size() > 0 ? new Condition.Points(asWritten.view()) : null);
        }
    }

    private record Destination(
            byte[] spelling, Name stream, @Nullable Pile<PointWriter> pile) {}

    private final LineScanner line;
    private final PointFingerprints fingerprints;
    private final boolean allUtf8;
    private final Map<String, Target> targets;
    private final Map<Name, Pile<PointWriter>> taken = new LinkedHashMap<>();
    private final Map<Name, Pile<RejectedRows>> rejected = new LinkedHashMap<>();
    private final BrokenStrings known;
    private final BrokenStrings found = new BrokenStrings();
    private @Nullable Destination last;
    private long grownBytes;
    private boolean someUnstamped;

    private LineProtocol(
            Bytes text, Map<String, Target> targets, Precision precision, UUID delivery, BrokenStrings known) {
        this.targets = targets;
        this.known = known;
        line = new LineScanner(text);
        fingerprints = new PointFingerprints(line, precision, delivery);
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
     * @param delivery unique to this arrival of the body, which makes its unstamped points unlike all others
     */
    public static Sorted sort(
            Bytes body, Map<String, Target> targets, Precision precision, long nowMs, String source, UUID delivery) {
        Bytes text = TextBody.withoutMark(body);
        LineProtocol reader = new LineProtocol(text, targets, precision, delivery, new BrokenStrings());
        reader.readAll(precision, nowMs, source);
        if (!reader.found.isEmpty()) {
            reader = new LineProtocol(text, targets, precision, delivery, reader.found);
            reader.readAll(precision, nowMs, source);
        }
        return reader.finish();
    }

    private void readAll(Precision precision, long nowMs, String source) {
        while (line.nextPoint()) {
            Destination destination = destination();
            String fault = readPoint(destination.pile(), precision, nowMs);
            if (fault == null) {
                found.noteTaken(line);
            } else {
                found.noteRejected(line);
                reject(destination.stream(), source, fault);
            }
            checkSize(grownBytes);
        }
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
                            taken.computeIfAbsent(
                                    target.stream(), name -> new Pile<>(new PointWriter(target.schema(), line))));
        }
        return last;
    }

    /** Returns why the point was not taken, or null. */
    private @Nullable String readPoint(@Nullable Pile<PointWriter> pile, Precision precision, long nowMs) {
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
        if (pile == null) {
            return "there is no stream named " + TextBody.quote(line.name(line.measurement));
        }
        try {
            int before = pile.writer.encodedBytes();
            pile.writer.add(precision, nowMs);
            grownBytes += pile.writer.encodedBytes() - before;
        } catch (MillraceException badValue) {
            return badValue.getMessage();
        }
        if (line.stamp.isEmpty()) {
            someUnstamped = true;
            fingerprints.addUnstamped(pile.fingerprints);
        } else {
            pile.someStamped = true;
            if (fingerprints.addStamped(pile.fingerprints)) {
                pile.copyThrough(pile.fingerprints.size() - Condition.Points.BYTES_EACH);
                fingerprints.addAsWritten(pile.asWritten);
            }
        }
        return null;
    }

    private void reject(Name stream, String source, String fault) {
        Pile<RejectedRows> pile = rejected.computeIfAbsent(stream, name -> new Pile<>(new RejectedRows()));
        grownBytes += pile.writer.add(source, fault, line.point());
        if (seemsStamped(line.point())) {
            pile.someStamped = true;
            fingerprints.addRejected(pile.fingerprints);
        } else {
            fingerprints.addUnstamped(pile.fingerprints);
        }
    }

    /** Whether its last word is a whole number. The syntax before that may be too bad to say more. */
    private static boolean seemsStamped(Bytes point) {
        String text = new String(point.array(), point.offset(), point.length(), StandardCharsets.ISO_8859_1).strip();
        return WHOLE_NUMBER.matcher(text.substring(text.lastIndexOf(' ') + 1)).matches();
    }

    private Sorted finish() {
        Map<Name, Part> good = new LinkedHashMap<>();
        taken.forEach((stream, pile) -> good.put(stream, pile.with(pile.writer.finish())));
        good.values().removeIf(part -> part.rows().rowCount() == 0);
        good.values().forEach(part -> checkSize(part.rows().bytes().length()));
        Map<Name, Part> bad = new LinkedHashMap<>();
        rejected.forEach((stream, pile) -> bad.put(stream, pile.with(pile.writer.finish())));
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
