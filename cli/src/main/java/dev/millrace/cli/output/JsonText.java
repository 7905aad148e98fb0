package dev.millrace.cli.output;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.records.text.JsonValues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** JSON as the HTTP API spells it. */
public final class JsonText {
    public interface Writing {
        void writeTo(JsonGenerator out) throws IOException;
    }

    private JsonText() {}

    public static String of(Writing writing) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator out = JsonValues.newGenerator(bytes)) {
            writing.writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toString(StandardCharsets.UTF_8);
    }
}
