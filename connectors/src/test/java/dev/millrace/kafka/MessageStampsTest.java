package dev.millrace.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.connector.Fields;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class MessageStampsTest {
    private static final long NOW = 1_577_836_800_000L;

    @Test
    void aMessageThatGivesNoRowHasNoStamp() {
        List<Column> columns = List.of(
                new Column(Name.unquoted("kw"), ColumnType.INT), new Column(Name.unquoted("ts"), ColumnType.TIMESTAMP));
        Schema stream = new Schema(columns, false, 0, List.of(), new Watermark(1, true, 0, 60_000, 60_000));
        List<Message> messages = Stream.of("\"kw\": \"bad\"", "\"unknown\": 1", "\"kw\": 1")
                .map(field -> ("{" + field + ", \"ts\": " + NOW + "}").getBytes(UTF_8))
                .map(value -> Message.ofJson(new ConsumerRecord<>("t", 0, 0, null, value)))
                .toList();

        assertThat(MessageStamps.of(messages, stream, Fields.BY_NAME, MessageStamps.NONE, 0, NOW))
                .containsExactly(MessageStamps.NONE, MessageStamps.NONE, NOW);
    }
}
