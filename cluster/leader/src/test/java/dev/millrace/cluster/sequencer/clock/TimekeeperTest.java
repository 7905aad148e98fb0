package dev.millrace.cluster.sequencer.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.sequencer.commands.Decision;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimekeeperTest {
    private static final long START_MS = 1_000_000;
    private static final long PERIOD_MS = 10;

    private long elapsedMs;
    private final Timekeeper keeper = new Timekeeper(new HandClock(() -> START_MS + elapsedMs, () -> elapsedMs));

    @ParameterizedTest
    @ValueSource(longs = {150, 400, 5_000})
    void timeAtHalfSpeedIsBentUntilTheClocksHaveCaughtUp(long leadMs) {
        long lastTime = START_MS + leadMs;
        keeper.onOthersTick(true);

        for (elapsedMs = 0; elapsedMs < 3 * leadMs; elapsedMs += PERIOD_MS) {
            long agreedMs = START_MS + elapsedMs;
            OptionalLong due = keeper.due(agreedMs, lastTime, PERIOD_MS);
            if (due.isPresent()) {
                long time = due.getAsLong();
                Decision.OutOfStep off = keeper.onTick(time, lastTime, agreedMs, agreedMs);
                assertThat(off == null ? null : off.kind())
                        .as("%d ms ahead", time - agreedMs)
                        .isEqualTo(time > agreedMs ? Decision.OutOfStep.Kind.BENT : null);
                lastTime = time;
            }
        }

        assertThat(lastTime).isEqualTo(START_MS + elapsedMs - PERIOD_MS);
    }
}
