package dev.millrace.engine.alarm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.expression.Effort;
import dev.millrace.records.ColumnType;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyCodesTest {
    private static final int KEYS = 50_000;

    private final KeyCodes codes = new KeyCodes();
    private final Readings readings = new Readings(List.of(ColumnType.VARCHAR), 1, new Effort());

    @Test
    void warmingNeitherAddsNorChangesKeys() {
        long[] given = IntStream.range(0, KEYS)
                .mapToLong(meter -> codes.codeOf(read(meter)))
                .toArray();
        long bytes = codes.retainedBytes();

        for (int meter = 0; meter < 2 * KEYS; meter++) {
            read(meter);
            codes.warm(readings.keys, readings);
            assertThat(codes.find(read(meter))).isEqualTo(meter < KEYS ? given[meter] : -1);
        }
        assertThat(codes.retainedBytes()).isEqualTo(bytes);
    }

    private Bytes read(int meter) {
        readings.batch.column(0).texts[0] = "site/meter-" + meter;
        readings.batch.setRowCount(1);
        return readings.keys.encode(readings.batch, 0);
    }
}
