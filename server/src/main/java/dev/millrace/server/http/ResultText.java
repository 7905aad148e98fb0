package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.RaisedNow;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.JsonValues;
import dev.millrace.records.text.WindowJson;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renders the lines of a subscription. A window is written a little at a time, as it may hold millions of rows, and may come in several deliveries. */
final class ResultText {
    private static final SerializableString ROWS = new SerializedString("rows");
    private static final SerializableString PROGRESS = new SerializedString("progress");

    record ProgressLine(
            long progress,
            @Nullable Long logProgress,
            @Nullable Long noticeProgress,
            @Nullable Map<String, Long> after,
            @Nullable Map<String, Long> noticesAfter,
            @Nullable Map<String, Long> lives,
            @Nullable List<String> goingOn,
            @Nullable Long witness) {}

    record EndLine(String query, long endsAt, @Nullable List<String> goingOn) {}

    record StopLine(
            String query,
            ErrorDocument.Detail error,
            @Nullable Long life,
            @Nullable List<String> goingOn) {}

    private final Map<List<String>, SerializableString[]> escapedNames = new HashMap<>();

    /** Null between lines. */
    private @Nullable ValuesText rows;

    private final @Nullable ResultFrames frames;

    private final boolean tellsGoingOn;

    /** With frames, they take the windows. */
    ResultText(@Nullable ResultFrames frames, boolean tellsGoingOn) {
        this.tellsGoingOn = tellsGoingOn;
        this.frames = frames;
    }

    /** There is no way to tell the error inside a window, so the connection closes. */
    static IOException cutOff() {
        return new IOException("the subscription failed in the middle of a window");
    }

    /** What those of the lines that count keep in memory. */
    static long bytesOf(List<ResultLine> lines, Predicate<ResultLine> counts) {
        long bytes = 0;
        for (ResultLine line : lines) {
            bytes += counts.test(line) ? bytesOf(line) : 0;
        }
        return bytes;
    }

    private static long bytesOf(ResultLine line) {
        if (line instanceof ResultLine.Raised raised) {
            // Rows that have been handled are copied, to join them with that.
            int handling = raised.keys().handling().length();
            return (handling == 0 ? 1L : 2L) * (raised.keys().rows().length() + handling);
        }
        return line.rowBytes();
    }

    /** The sources must be written in the order in which they were made. */
    LineStream.Source sourceOf(List<ResultLine> lines) {
        Iterator<ResultLine> next = lines.iterator();
        return out -> writeNext(next, out);
    }

    private boolean writeNext(Iterator<ResultLine> lines, JsonGenerator out) throws IOException {
        boolean wrote = rows != null ? rows.writeNext(out) : frames != null && frames.writeMore(out);
        if (!wrote) {
            if (!lines.hasNext()) {
                return false;
            }
            ResultLine line = lines.next();
            if (frames == null || rows != null || !frames.begin(line, out)) {
                begin(line, out);
            }
        }
        if (rows != null && rows.isComplete()) {
            rows = null;
            out.writeEndArray();
            out.writeEndObject();
            out.writeRaw('\n');
        }
        return true;
    }

    private void begin(ResultLine line, JsonGenerator out) throws IOException {
        if (line instanceof ResultLine.MoreRows more) {
            Objects.requireNonNull(rows).add(more.rows());
        } else if (rows != null) {
            throw cutOff();
        } else if (line instanceof ResultLine.Window window) {
            WindowJson.startWindow(
                    window.query().name().written(),
                    window.start(),
                    window.end(),
                    window.isPartial(),
                    window.gap(),
                    out);
            out.writeFieldName(ROWS);
            beginRows(window.query().columnNames(), window.rows(), window.moreBytes(), out);
        } else if (line instanceof ResultLine.Raised raised) {
            WindowJson.startRaised(
                    raised.query().name().written(),
                    raised.asOf(),
                    raised.keys().gap(),
                    raised.keys().heldBack(),
                    out);
            out.writeFieldName("raised");
            beginRaised(raised.query().columnNames(), raised.keys(), out);
        } else if (line instanceof ResultLine.Lost lost) {
            WindowJson.writeLoss(lost.query().name().written(), lost.from(), lost.to(), out);
            out.writeRaw('\n');
        } else if (line instanceof ResultLine.QueryNotice own) {
            WindowJson.writeNotice(own.query().name().written(), own.notice(), out);
            out.writeRaw('\n');
        } else if (line instanceof ResultLine.StreamNotice shared) {
            WindowJson.writeStreamNotice(shared.stream(), shared.notice(), shared.queries(), out);
            out.writeRaw('\n');
        } else if (line instanceof ResultLine.Progress progress
                && progress.logTime() == null
                && progress.notices() == null
                && progress.lives().isEmpty()
                && progress.goingOn().isEmpty()) {
            out.writeStartObject();
            out.writeFieldName(PROGRESS);
            out.writeNumber(progress.time());
            if (progress.witness() != null) {
                out.writeNumberField("witness", progress.witness());
            }
            out.writeEndObject();
            out.writeRaw('\n');
        } else {
            Json.writeLine(documentOf(line), out);
        }
    }

    private void beginRaised(List<String> names, RaisedNow keys, JsonGenerator out) throws IOException {
        if (keys.handling().length() == 0) {
            beginRows(names, keys.rows(), 0, out);
        } else {
            beginRows(
                    Stream.concat(names.stream(), RaisedNow.HANDLING_COLUMNS.stream())
                            .toList(),
                    keys.rowsWithHandling(names.size()),
                    0,
                    out);
        }
    }

    private void beginRows(List<String> names, Bytes first, long moreBytes, JsonGenerator out) throws IOException {
        out.writeStartArray();
        rows = new ValuesText(escapedNames.computeIfAbsent(names, JsonValues::fieldNames), first, moreBytes);
    }

    private Record documentOf(ResultLine line) {
        if (line instanceof ResultLine.Progress progress) {
            Map<String, Long> after = new LinkedHashMap<>();
            progress.ahead().forEach(cursor -> after.put(cursor.name(), cursor.after()));
            ResultLine.NoticeProgress notices = progress.notices();
            return new ProgressLine(
                    progress.time(),
                    progress.logTime(),
                    notices == null || notices.time() == ResultLine.NoticeProgress.UNTOLD ? null : notices.time(),
                    unlessEmpty(after),
                    notices == null ? null : unlessEmpty(notices.ahead()),
                    unlessEmpty(progress.lives()),
                    told(progress.goingOn()),
                    progress.witness());
        }
        if (line instanceof ResultLine.Ended ended) {
            return new EndLine(
                    ended.query().name().written(), ended.query().endsAt(), told(ended.query(), ended.goesOn()));
        }
        if (line instanceof ResultLine.Stopped stopped) {
            MillraceException error = new MillraceException(ErrorCode.LIMIT_EXCEEDED, stopped.message());
            return new StopLine(
                    stopped.query().name().written(),
                    ErrorDocument.of(null, error).error(),
                    frames == null ? null : stopped.query().id(),
                    told(stopped.query(), stopped.goesOn()));
        }
        return ErrorDocument.of(null, ((ResultLine.Failed) line).error());
    }

    private static @Nullable Map<String, Long> unlessEmpty(Map<String, Long> byName) {
        return byName.isEmpty() ? null : byName;
    }

    private @Nullable List<String> told(QueryInfo query, boolean goesOn) {
        return told(goesOn ? List.of(query.name().written()) : List.of());
    }

    /** Whether a name goes on depends on when it is asked. A plain line is the same for ever, so it tells only those who ask. */
    private @Nullable List<String> told(List<String> goingOn) {
        return (goingOn.isEmpty() || !tellsGoingOn) ? null : goingOn;
    }
}
