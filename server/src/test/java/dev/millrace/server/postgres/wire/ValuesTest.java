package dev.millrace.server.postgres.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ValuesTest {
    @Test
    void doublesAreSpeltAsPostgresSpellsThem() {
        assertThat(Stream.of(0.0, -5.0, 0.1, 1e-4, 1.5e-5, 1e7, 123456789012345.0, 1e15, -2.5e300)
                        .map(value -> new Values().text(value, PgType.FLOAT8)))
                .containsExactly(
                        "0", "-5", "0.1", "0.0001", "1.5e-05", "10000000", "123456789012345", "1e+15", "-2.5e+300");
    }

    @Test
    void noDoubleLosesABit() {
        new SplittableRandom(1)
                .longs(20_000)
                .mapToDouble(Double::longBitsToDouble)
                .filter(Double::isFinite)
                .forEach(value -> assertThat(Double.parseDouble(new Values().text(value, PgType.FLOAT8)))
                        .isEqualTo(value));
    }
}
