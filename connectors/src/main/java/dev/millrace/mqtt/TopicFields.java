package dev.millrace.mqtt;

import dev.millrace.connector.Fields;
import dev.millrace.records.text.Dialect;
import dev.millrace.records.text.TextBody;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Adds to a message the fields that {@code --column} takes from its topic: {@code $topic}, or {@code $2} for its second level. */
final class TopicFields {
    private static final Pattern FIELD = Pattern.compile("\\$(topic|[1-9]\\d?)");

    private final List<String> names;

    TopicFields(Fields fields) {
        names = fields.sources().stream()
                .map(Dialect.Source::field)
                .filter(FIELD.asMatchPredicate())
                .distinct()
                .toList();
    }

    /** What is no JSON object stays as it is, and is rejected for that. */
    Bytes addTo(Message message) {
        byte[] json = message.payload();
        int brace = pastSpace(json, TextBody.withoutMark(Bytes.of(json)).offset());
        if (names.isEmpty() || brace == json.length || json[brace] != '{') {
            return Bytes.of(json);
        }
        int first = pastSpace(json, brace + 1);
        StringJoiner head = new StringJoiner(",", "{", first < json.length && json[first] == '}' ? "" : ",");
        head.setEmptyValue("{");
        String[] levels = message.topic().split("/", -1);
        for (String name : names) {
            int level = name.equals("$topic") ? 0 : Integer.parseInt(name.substring(1));
            if (level <= levels.length) {
                head.add('"' + name + "\":" + Fields.quoted(level == 0 ? message.topic() : levels[level - 1]));
            }
        }
        byte[] start = head.toString().getBytes(StandardCharsets.UTF_8);
        return new ByteWriter(start.length + json.length)
                .putRaw(Bytes.of(start))
                .putRaw(Bytes.of(json).slice(first, json.length - first))
                .view();
    }

    private static int pastSpace(byte[] json, int from) {
        int at = from;
        while (at < json.length && " \t\r\n".indexOf(json[at]) >= 0) {
            at++;
        }
        return at;
    }
}
