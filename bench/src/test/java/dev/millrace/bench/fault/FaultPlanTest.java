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

    @Test
    void noSecondMayPassTheBoundInAKillRunAndOnlyTheLeadersLossHasAHigherOne() {
        FaultPlan kill = new FaultPlan(FaultPlan.Kind.KILL, Role.ANY, FaultPlan.ONCE, 1);
        List<Recovery> kept = List.of(event("kill", "any", 300, 300), event("kill", "leader", 500, 500));
        List<Recovery> missed = List.of(
                event("kill", "any", 301, 0),
                event("kill", "any", 0, 301),
                event("kill", "leader", 501, 0),
                event("restart", "leader", 301, 0));

        assertThat(kill.shortfalls(kept, 3)).isEmpty();
        assertThat(kill.shortfalls(missed, 3)).hasSameSizeAs(missed);
        assertThat(kill.shortfalls(List.of(), 3)).containsExactly("the storm ended before any fault");
    }

    private static Recovery event(String action, String role, long resultWorstSecondMs, long ackWorstSecondMs) {
        return new Recovery(action, role, "a", 0, 0, 0, 0, resultWorstSecondMs, ackWorstSecondMs);
    }

    private static Recovery roll(String node, long resultStallMs, long ackStallMs) {
        return new Recovery("roll", "any", node, 0, resultStallMs, ackStallMs, 0, 0, 0);
    }
}
