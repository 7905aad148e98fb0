package dev.millrace.records.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Here ~ stands for a backslash. */
class LineScannerTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            D:~~       | D:~
            ~~host~a   | ~~host~a
            a~~~,b     | a~,b
            a~,b~=c    | a,b=c
            a=b        | a=b
            """)
    void backslashesAreDoubledOnlyBeforeADelimiter(String written, String value) {
        LineScanner line = scan("m,disk=" + written + ",host=a v=1");
        assertThat(line.readRest()).isNull();
        assertThat(line.pairCount()).isEqualTo(3);
        assertThat(line.name(line.pair(0).value)).isEqualTo(value.replace('~', '\\'));
    }

    @Test
    void aTagThatSwallowsTheNextKeyIsAFault() {
        assertThat(scan("m,disk=D:~,host=a v=1").readRest()).contains("'disk' runs into the next key");
    }

    private static LineScanner scan(String text) {
        LineScanner line = new LineScanner(Bytes.of(text.replace('~', '\\').getBytes(StandardCharsets.UTF_8)));
        line.nextPoint();
        return line;
    }
}
