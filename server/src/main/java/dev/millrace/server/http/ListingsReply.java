package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.cluster.view.Listing;
import dev.millrace.cluster.view.StatementResult;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A large {@link SqlReply} whose statements were all inquiries. It is rendered only as the socket takes it. */
final class ListingsReply implements Reply.Streamed, LineStream.Source {
    private final List<StatementResult> results;
    private int written;
    private @Nullable ValuesText rows;

    private ListingsReply(List<StatementResult> results) {
        this.results = results;
    }

    static Reply of(List<StatementResult> results) {
        ListingsReply reply = new ListingsReply(results);
        return results.stream().allMatch(result -> result.listing() != null)
                        && reply.heldBytes() > LineStream.CHUNK_BYTES
                ? reply
                : Reply.ok(SqlReply.of(results));
    }

    @Override
    public CharSequence contentType() {
        return HttpHeaderValues.APPLICATION_JSON;
    }

    @Override
    public long heldBytes() {
        long bytes = 0;
        for (StatementResult result : results) {
            bytes += Objects.requireNonNull(result.listing()).values().array().length;
        }
        return bytes;
    }

    @Override
    public void start(LineStream out) {
        out.send(this, out::end);
    }

    @Override
    public boolean writeNext(JsonGenerator out) throws IOException {
        if (written == results.size()) {
            return false;
        }
        if (rows == null) {
            begin(Objects.requireNonNull(results.get(written).listing()), out);
        } else if (!rows.writeNext(out)) {
            rows = null;
            end(results.get(written++).notice(), out);
        }
        return true;
    }

    private void begin(Listing listing, JsonGenerator out) throws IOException {
        if (written == 0) {
            out.writeStartObject();
            out.writeArrayFieldStart("results");
        }
        out.writeStartObject();
        Json.writeFields(SqlReply.headOf(listing), out);
        out.writeArrayFieldStart("rows");
        rows = new ValuesText(listing.columns().size(), listing.values());
    }

    private void end(@Nullable String notice, JsonGenerator out) throws IOException {
        out.writeEndArray();
        if (notice != null) {
            out.writeStringField("notice", notice);
        }
        out.writeEndObject();
        if (written == results.size()) {
            out.writeEndArray();
            out.writeEndObject();
            out.writeRaw('\n');
        }
    }
}
