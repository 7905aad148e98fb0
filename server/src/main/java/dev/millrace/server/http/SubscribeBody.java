package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Instants;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads {@code {"queries": [{"name", "after", "notices_after", "life", "witness", "raised"}]}}. An unknown field is refused, since it may be a misspelt "after". */
final class SubscribeBody {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private final JsonParser in;

    private SubscribeBody(JsonParser in) {
        this.in = in;
    }

    static List<Cursor> parse(String body) {
        try (JsonParser in = JSON.createParser(body)) {
            return new SubscribeBody(in).readAll();
        } catch (JsonProcessingException e) {
            throw mistake(e.getLocation(), "broken JSON: " + e.getOriginalMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<Cursor> readAll() throws IOException {
        expect(in.nextToken() == JsonToken.START_OBJECT, "an object");
        expect("queries".equals(in.nextFieldName()), "the field \"queries\"");
        expect(in.nextToken() == JsonToken.START_ARRAY, "an array of queries");
        List<Cursor> cursors = new ArrayList<>();
        while (in.nextToken() != JsonToken.END_ARRAY) {
            if (cursors.size() == Limits.QUERIES) {
                throw new MillraceException(
                        ErrorCode.LIMIT_EXCEEDED, "a subscription is limited to " + Limits.QUERIES + " queries");
            }
            cursors.add(readCursor());
        }
        expect(!cursors.isEmpty(), "at least one query");
        expect(in.nextToken() == JsonToken.END_OBJECT && in.nextToken() == null, "nothing after \"queries\"");
        return cursors;
    }

    private Cursor readCursor() throws IOException {
        expect(in.currentToken() == JsonToken.START_OBJECT, "an object with \"name\"");
        String name = "";
        Long after = null;
        Long noticesAfter = null;
        Long life = null;
        Long witness = null;
        boolean raised = false;
        boolean ended = false;
        for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
            expect(
                    List.of("name", "after", "notices_after", "life", "witness", "raised", "ended")
                            .contains(field),
                    "\"witness\", \"notices_after\", \"life\", \"raised\", \"name\" or \"after\", not \"" + field
                            + "\"");
            JsonToken value = in.nextToken();
            if (field.equals("name")) {
                expect(value == JsonToken.VALUE_STRING, "text for \"name\"");
                name = in.getText();
            } else if (field.equals("raised")) {
                expect(value.isBoolean(), "true or false for \"raised\"");
                raised = in.getBooleanValue();
            } else if (field.equals("ended")) {
                expect(value.isBoolean(), "true or false for \"ended\"");
                ended = in.getBooleanValue();
            } else if (field.equals("notices_after")) {
                noticesAfter = readTime(field);
            } else if (field.equals("life")) {
                life = readTime(field);
            } else if (field.equals("witness")) {
                witness = readTime(field);
            } else {
                after = readTime(field);
            }
        }
        expect(!name.isEmpty(), "the field \"name\"");
        expect(!raised || after == null, "\"raised\" or \"after\", not both");
        return new Cursor(name, after, raised, ended, noticesAfter, life, witness);
    }

    private @Nullable Long readTime(String field) throws IOException {
        if (in.currentToken() == JsonToken.VALUE_NULL) {
            return null;
        }
        expect(
                in.currentToken() == JsonToken.VALUE_NUMBER_INT && in.getLongValue() >= 0,
                "epoch milliseconds for \"" + field + "\"");
        expect(
                Instants.isSupported(in.getLongValue()),
                "epoch milliseconds before the year 10000 for \"" + field + "\"");
        return in.getLongValue();
    }

    private void expect(boolean found, String what) {
        if (!found) {
            throw mistake(in.currentTokenLocation(), "expected " + what);
        }
    }

    private static MillraceException mistake(@Nullable JsonLocation at, String message) {
        return Requests.bad(
                at == null ? message : "line " + at.getLineNr() + ", column " + at.getColumnNr() + ": " + message);
    }
}
