package dev.millrace.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.connector.Fields;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StrayKeysTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            VARCHAR | A7               | "A7"     | false
            VARCHAR | "A7"             | "A7"     | false
            VARCHAR | {"id": "A7"}     | "A7"     | false
            VARCHAR | Struct{id=A7}    | "A7"     | false
            VARCHAR | meter-A7         | "A7"     | true
            VARCHAR | a7               | "A7"     | true
            VARCHAR | ["A7"]           | "A7"     | true
            VARCHAR | QTc=             | "A7"     | true
            VARCHAR | "A7"             | "\\"A7\\"" | true
            VARCHAR | A7               | null     | false
            INT     | 17               | "17"     | false
            INT     | 4                | 17       | true
            INT     | {"id": 4}        | 17       | true
            INT     | meter-17         | 17       | false
            """)
    void aKeyIsStrayIfItReadsAsThatOfAnotherRow(ColumnType type, String key, String id, boolean isStray) {
        byte[] row = utf8("{\"feeder\": 4, \"id\": " + id + "}");

        assertThat(new StrayKeys(tableBy(type), Fields.BY_NAME, "").isShownBy(utf8(key), row))
                .isEqualTo(isStray);
    }

    @Test
    void aFewAreKnownEachAndMoreCastDoubtOnTheirWholeForm() {
        StrayKeys keys = new StrayKeys(tableBy(ColumnType.VARCHAR), Fields.BY_NAME, "");
        for (int count = 0; count < 9; count++) {
            assertThat(keys.has(utf8("A7"))).isFalse();
            keys = new StrayKeys(tableBy(ColumnType.VARCHAR), Fields.BY_NAME, keys.textWith(utf8("meter-" + count)));
            assertThat(keys.has(utf8("meter-0"))).isTrue();
        }
        assertThat(keys.has(utf8("A7"))).isTrue();
        assertThat(keys.has(utf8("{\"id\": \"A7\"}"))).isFalse();
    }

    private static Schema tableBy(ColumnType type) {
        return Schema.ofTable(
                List.of(new Column(Name.unquoted("feeder"), ColumnType.INT), new Column(Name.unquoted("id"), type)),
                false,
                List.of(1));
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
