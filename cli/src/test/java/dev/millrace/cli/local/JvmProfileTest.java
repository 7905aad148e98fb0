package dev.millrace.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class JvmProfileTest {
    private static final long GIB = 1L << 30;

    @Test
    void aFewNodesShareHalfOfTheMemory() {
        assertThat(JvmProfile.choose(4, 2, 8 * GIB, List.of()).flags())
                .contains("-Xmx1024m")
                .doesNotContain("-XX:+UseSerialGC");
    }

    @Test
    void nodesWithACoreEachAtMostHaveOnlyTheQuickCompiler() {
        assertThat(JvmProfile.choose(3, 3, 8 * GIB, List.of()).flags())
                .contains("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=1");
        assertThat(JvmProfile.choose(3, 4, 8 * GIB, List.of()).flags()).doesNotContain("-XX:TieredStopAtLevel=1");
    }

    @Test
    void aNodeWithACoreOfItsOwnWarmsUpAndIsOptimisedHoweverManyThereAre() {
        List<String> flags = JvmProfile.onACoreEach(24, 128 * GIB, List.of()).flags();
        assertThat(flags)
                .contains("-XX:ActiveProcessorCount=1", "-Xmn100m")
                .noneMatch(flag -> flag.contains(NodeMain.WARM_UP_MS) || flag.contains("TieredStopAtLevel"));
        assertThat(List.of(flags, JvmProfile.alone(1, 2 * GIB, 3 * GIB, List.of())))
                .allMatch(each -> each.contains("-XX:+UseG1GC"));
    }

    @Test
    void manyNodesOrLittleMemoryGiveTheSmallProfile() {
        assertThat(JvmProfile.choose(100, 32, 128 * GIB, List.of()).flags()).contains("-XX:+UseSerialGC");
        assertThat(JvmProfile.choose(3, 32, GIB, List.of()).flags()).contains("-XX:+UseSerialGC");
    }

    @Test
    void theUsersCollectorReplacesOurs() {
        assertThat(JvmProfile.choose(3, 8, 64 * GIB, List.of("-XX:+UseParallelGC"))
                        .flags())
                .filteredOn(flag -> flag.matches("-XX:\\+Use.*GC"))
                .containsExactly("-XX:+UseParallelGC");
    }

    @Test
    void theUsersHeapLimitIsNotBelowOurStartingSizes() {
        assertThat(JvmProfile.choose(3, 32, 128 * GIB, List.of("-Xmx1g")).flags())
                .endsWith("-Xmx1g")
                .noneMatch(flag -> flag.startsWith("-Xms") || flag.startsWith("-Xmn"));
        assertThat(JvmProfile.choose(3, 32, 128 * GIB, List.of("-Xmx2G")).flags())
                .contains("-Xms1600m");
    }

    @Test
    void aNodeAloneStartsOnAThirdOfItsHeapAtMost() {
        assertThat(JvmProfile.alone(8, 32 * GIB, 60 * GIB, List.of())).contains("-Xms1600m", "-Xmn400m");
        assertThat(JvmProfile.alone(2, 3 * GIB, 60 * GIB, List.of())).contains("-Xms1024m", "-Xmn200m");
        assertThat(JvmProfile.alone(2, GIB / 2, 60 * GIB, List.of())).noneMatch(flag -> flag.startsWith("-Xms"));
    }

    @Test
    void refusesMoreNodesThanTheMachineHolds() {
        JvmProfile profile = JvmProfile.choose(1000, 2, GIB, List.of());
        assertThatThrownBy(() -> Machine.checkRoomFor(10_000_000, profile)).hasMessageContaining("MiB of memory");
    }

    @Test
    void countsTheCoresOfAList() {
        assertThat(Machine.cores("0-3,2,8")).isEqualTo(5);
        assertThatThrownBy(() -> Machine.cores("all")).hasMessageContaining("not a list of cores");
    }
}
