package dev.millrace.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FaultPlanTest {
    private static final FaultPlan ROLLING = new FaultPlan(FaultPlan.Kind.ROLLING, Role.ANY, FaultPlan.ONCE, 1);

    @Test
    void aRollingRestartMustReachEveryNodeAndStallNothingForOverASecond() {
        assertThat(ROLLING.shortfalls(List.of(roll("a", 1000, 10), roll("b", 10, 1000)), 2))
                .isEmpty();
        assertThat(ROLLING.shortfalls(List.of(roll("a", 1001, 10), roll("b", 10, 1002)), 3))
                .containsExactly(
                        "the storm ended after 2 of 3 restarts; raise --seconds",
                        "the restart of a caused a stall of 1001 ms",
                        "the restart of b caused a stall of 1002 ms");
    }

    private static Recovery roll(String node, long resultStallMs, long ackStallMs) {
        return new Recovery("roll", "any", node, 0, resultStallMs, ackStallMs, 0);
    }
}
