package dev.millrace.cluster.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.access.Upgrades.NodeBuild;
import dev.millrace.cluster.runtime.Build;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class UpgradesTest {
    private static final Build OLD = new Build("0.4.0", 7);
    private static final Build NEW = new Build("0.5.0", 8);

    @Test
    void aLevelBeginsOnlyIfEveryMemberIsKnownToHaveIt() {
        assertThat(finalLevel(NEW, NEW)).isEqualTo(8);
        assertThatThrownBy(() -> finalLevel(NEW, OLD)).hasMessageContaining("b still runs 0.4.0");
        assertThatThrownBy(() -> finalLevel(null, NEW)).hasMessageContaining("a does not answer");
    }

    @Test
    void withNoNewerBuildNothingChanges() {
        assertThat(finalLevel(OLD, null)).isEqualTo(7);
    }

    @Test
    void onlyNeighbouringLevelsFromTheSeventhOnSpeakWithEachOther() {
        assertThat(IntStream.range(1, 12).filter(OLD::speaksWith)).containsExactly(7, 8);
        assertThat(IntStream.range(1, 12).filter(NEW::speaksWith)).containsExactly(7, 8, 9);
        assertThat(IntStream.range(1, 12).filter(new Build("0.6.0", 9)::speaksWith))
                .containsExactly(8, 9, 10);
    }

    private static int finalLevel(@Nullable Build a, @Nullable Build b) {
        return new Upgrades.Status(7, List.of(new NodeBuild("a", a), new NodeBuild("b", b))).finalLevel();
    }
}
