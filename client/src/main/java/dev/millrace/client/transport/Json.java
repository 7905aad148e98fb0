package dev.millrace.client.transport;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The small JSON replies, read as plain maps and lists. Jackson's object mapper would double a command's start-up. */
public final class Json {
    /** Names are not interned, and values are as long as the server lets them be. */
    public static final JsonFactory FACTORY = new JsonFactoryBuilder()
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private Json() {}

    /** Values are Map, List, String, Long, Double and Boolean. Null fields are left out. */
    public static Map<String, Object> parseObject(Bytes json) {
        try (JsonParser parser = FACTORY.createParser(json.array(), json.offset(), json.length())) {
            parser.nextToken();
            return readObject(parser);
        } catch (IOException e) {
            throw malformed("it is not a JSON object");
        }
    }

    /** Reads the object at which the parser stands. */
    public static Map<String, Object> readObject(JsonParser parser) throws IOException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw new JsonParseException(parser, "expected an object");
        }
        Map<String, Object> fields = new LinkedHashMap<>();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            Object value = readValue(parser);
            if (value != null) {
                fields.put(name, value);
            }
        }
        return fields;
    }

    private static @Nullable Object readValue(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> readObject(parser);
            case START_ARRAY -> {
                List<@Nullable Object> values = new ArrayList<>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    values.add(readValue(parser));
                }
                yield values;
            }
            case VALUE_STRING -> parser.getText();
            case VALUE_NUMBER_INT -> parser.getLongValue();
            case VALUE_NUMBER_FLOAT -> parser.getDoubleValue();
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            default -> null;
        };
    }

    public static <T> T field(Map<?, ?> object, String name, Class<T> type) {
        Object value = object.get(name);
        if (!type.isInstance(value)) {
            throw malformed("it lacks the field " + name);
        }
        return type.cast(value);
    }

    /** Converts each object of a field that is a list. */
    public static <T> List<T> objects(Map<?, ?> object, String name, Function<Map<?, ?>, T> convert) {
        List<?> elements = field(object, name, List.class);
        return elements.stream()
                .map(element -> convert.apply((Map<?, ?>) element))
                .toList();
    }

    public static MillraceException malformed(String cause) {
        return new MillraceException(ErrorCode.OUTCOME_UNKNOWN, "the reply is not from the Millrace API: " + cause);
    }
}
