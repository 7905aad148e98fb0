package dev.millrace.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OptimiserTest {
    @Test
    void theCompilerGetsTheLastQuarterOfTheCoresAndAtLeastOne() {
        assertThat(Optimiser.shareOf("5")).isEqualTo("5");
        assertThat(Optimiser.shareOf("0-3,8")).isEqualTo("8");
        assertThat(Optimiser.shareOf("8-23")).isEqualTo("20,21,22,23");
    }
}
