package dev.millrace.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompilerWatchTest {
    private long nowMs;
    private long compilingMs;
    private final CompilerWatch watch = new CompilerWatch(() -> nowMs, () -> compilingMs);

    @Test
    void onlyAWholeQuietSpellAfterTheFirstCallEndsIt() {
        assertThat(isBusyAfter(10 * CompilerWatch.SPELL_MS, 0)).isTrue();
        assertThat(isBusyAfter(CompilerWatch.SPELL_MS - 1, 0)).isTrue();
        assertThat(isBusyAfter(1, CompilerWatch.SPELL_MS)).isTrue();
        assertThat(isBusyAfter(CompilerWatch.SPELL_MS, 3 * CompilerWatch.SPELL_MS))
                .isTrue();
        assertThat(isBusyAfter(CompilerWatch.SPELL_MS, CompilerWatch.SPELL_MS / 4))
                .isFalse();
    }

    private boolean isBusyAfter(long passedMs, long ofCompilingMs) {
        nowMs += passedMs;
        compilingMs += ofCompilingMs;
        return watch.isBusy();
    }
}
