package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.millrace.cluster.view.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The body {@code {"name", "roles": [...], "user", "sha256"}}. The user is the token's name unless it is given. */
record TokenBody(
        String name,
        String user,
        List<Role> roles,
        @Nullable String sha256) {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    static TokenBody parse(String body) {
        try (JsonParser in = JSON.createParser(body)) {
            return read(in);
        } catch (JsonProcessingException e) {
            throw Requests.bad("broken JSON: " + e.getOriginalMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static TokenBody read(JsonParser in) throws IOException {
        Map<String, String> texts = new HashMap<>();
        List<Role> roles = new ArrayList<>();
        expect(in.nextToken() == JsonToken.START_OBJECT, "an object");
        for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
            if (field.equals("roles")) {
                expect(in.nextToken() == JsonToken.START_ARRAY, "an array for \"roles\"");
                while (in.nextToken() != JsonToken.END_ARRAY) {
                    roles.add(Role.named(in.getText()));
                }
            } else {
                expect(List.of("name", "user", "sha256").contains(field), "no field \"" + field + "\"");
                expect(in.nextToken() == JsonToken.VALUE_STRING, "text for \"" + field + "\"");
                texts.put(field, in.getText());
            }
        }
        expect(in.nextToken() == null, "nothing after the object");
        String name = texts.getOrDefault("name", "");
        return new TokenBody(name, texts.getOrDefault("user", name), roles, texts.get("sha256"));
    }

    private static void expect(boolean found, String what) {
        if (!found) {
            throw Requests.bad("expected " + what);
        }
    }
}
