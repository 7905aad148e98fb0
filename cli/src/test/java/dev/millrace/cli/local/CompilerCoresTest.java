package dev.millrace.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompilerCoresTest {
    @Test
    void theCompilerGetsTheLastQuarterOfTheCoresAndAtLeastOne() {
        assertThat(CompilerCores.shareOf("5")).isEqualTo("5");
        assertThat(CompilerCores.shareOf("0-3,8")).isEqualTo("8");
        assertThat(CompilerCores.shareOf("8-23")).isEqualTo("20,21,22,23");
    }
}
