package dev.millrace.cluster.sinks;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Name;
import dev.millrace.records.Notice;
import dev.millrace.records.text.JsonValues;
import dev.millrace.records.text.WindowJson;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** An array of a subscription's lines, but for its progress. */
final class LinesBody extends Body {
    private List<String> columns = List.of();
    private SerializableString[] names = {};

    @Override
    void beginWindow(ResultLine.Window head) {
        if (!columns.equals(head.query().columnNames())) {
            columns = head.query().columnNames();
            names = JsonValues.fieldNames(columns);
        }
        write(out -> {
            WindowJson.startWindow(
                    head.query().name().written(), head.start(), head.end(), head.isPartial(), head.gap(), out);
            out.writeArrayFieldStart("rows");
        });
    }

    @Override
    void addRow(Bytes values) {
        write(out -> JsonValues.writeResultRow(names, new ByteReader(values), out));
    }

    @Override
    void endWindow(boolean hasMore) {
        write(out -> {
            out.writeEndArray();
            if (hasMore) {
                out.writeBooleanField("more", true);
            }
            out.writeEndObject();
        });
    }

    @Override
    Optional<String> asideOf(ResultLine line, Name query) {
        return Optional.of(textOf(out -> writeAside(line, query.written(), out)));
    }

    @Override
    String asideOf(Notice notice, Name query) {
        return textOf(out -> WindowJson.writeNotice(query.written(), notice, out));
    }

    private static void writeAside(ResultLine line, String query, JsonGenerator out) throws IOException {
        if (line instanceof ResultLine.Lost lost) {
            WindowJson.writeLoss(query, lost.from(), lost.to(), out);
        } else if (line instanceof ResultLine.QueryNotice own) {
            WindowJson.writeNotice(query, own.notice(), out);
        } else if (line instanceof ResultLine.StreamNotice shared) {
            WindowJson.writeStreamNotice(shared.stream(), shared.notice(), shared.queries(), out);
        } else {
            out.writeStartObject();
            out.writeStringField("query", query);
            if (line instanceof ResultLine.Stopped stopped) {
                out.writeObjectFieldStart("error");
                out.writeStringField("code", ErrorCode.LIMIT_EXCEEDED.wireName());
                out.writeStringField("message", stopped.message());
                out.writeBooleanField("retryable", false);
                out.writeNumberField("retry_after_ms", 0);
                out.writeEndObject();
            } else {
                out.writeNumberField(
                        "ends_at", ((ResultLine.Ended) line).query().endsAt());
            }
            out.writeEndObject();
        }
    }
}
