package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.JsonValues;
import dev.millrace.records.text.WindowJson;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Renders some lines of a subscription. A window is written row by row, as it may hold a million. */
final class ResultText implements LineStream.Source {
    private static final SerializableString ROWS = new SerializedString("rows");

    record ProgressLine(
            long progress,
            @Nullable Long logProgress,
            @Nullable Map<String, Long> after) {}

    record EndLine(String query, long endsAt) {}

    private final Iterator<ResultLine> lines;
    private final Map<List<String>, SerializableString[]> escapedNames;
    private SerializableString[] columns = {};
    private ByteReader values = new ByteReader(Bytes.EMPTY);
    private int rowsLeft;

    /** The map is a cache of column names, which lasts as long as the subscription. */
    ResultText(List<ResultLine> lines, Map<List<String>, SerializableString[]> escapedNames) {
        this.lines = lines.iterator();
        this.escapedNames = escapedNames;
    }

    @Override
    public boolean writeNext(JsonGenerator out) throws IOException {
        if (rowsLeft > 0) {
            JsonValues.writeResultRow(columns, values, out);
            rowsLeft--;
        } else if (!lines.hasNext()) {
            return false;
        } else {
            ResultLine line = lines.next();
            if (line instanceof ResultLine.Window window) {
                beginWindow(window, out);
            } else if (line instanceof ResultLine.Raised raised) {
                beginRaised(raised, out);
            } else if (line instanceof ResultLine.Lost lost) {
                WindowJson.writeLoss(lost.query().name().written(), lost.from(), lost.to(), out);
                out.writeRaw('\n');
                return true;
            } else {
                Json.writeLine(documentOf(line), out);
                return true;
            }
        }
        if (rowsLeft == 0) {
            out.writeEndArray();
            out.writeEndObject();
            out.writeRaw('\n');
        }
        return true;
    }

    private void beginWindow(ResultLine.Window window, JsonGenerator out) throws IOException {
        WindowJson.startWindow(
                window.query().name().written(), window.start(), window.end(), window.isPartial(), window.gap(), out);
        out.writeFieldName(ROWS);
        beginRows(window.query(), window.rowCount(), window.rows(), out);
    }

    private void beginRaised(ResultLine.Raised raised, JsonGenerator out) throws IOException {
        WindowJson.startRaised(
                raised.query().name().written(),
                raised.asOf(),
                raised.keys().gap(),
                raised.keys().heldBack(),
                out);
        out.writeFieldName("raised");
        beginRows(raised.query(), raised.keys().rowCount(), raised.keys().rows(), out);
    }

    private void beginRows(QueryInfo query, int rowCount, Bytes rows, JsonGenerator out) throws IOException {
        out.writeStartArray();
        columns = escapedNames.computeIfAbsent(query.columnNames(), JsonValues::fieldNames);
        values = new ByteReader(rows);
        rowsLeft = rowCount;
    }

    private static Record documentOf(ResultLine line) {
        if (line instanceof ResultLine.Progress progress) {
            Map<String, Long> after = new LinkedHashMap<>();
            progress.ahead().forEach(cursor -> after.put(cursor.name(), cursor.after()));
            return new ProgressLine(progress.time(), progress.logTime(), after.isEmpty() ? null : after);
        }
        if (line instanceof ResultLine.Ended ended) {
            return new EndLine(ended.query().name().written(), ended.query().endsAt());
        }
        if (line instanceof ResultLine.Stopped stopped) {
            MillraceException error = new MillraceException(ErrorCode.LIMIT_EXCEEDED, stopped.message());
            return ErrorDocument.of(stopped.query().name().written(), error);
        }
        return ErrorDocument.of(null, ((ResultLine.Failed) line).error());
    }
}
