package dev.millrace.cluster.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Build;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.view.ClusterView;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LevelRuleTest {
    @Test
    void aNewClusterBeginsAtTheNewestLevel() {
        assertThat(firstLevel(false)).isEqualTo(Build.THIS.level());
    }

    @Test
    void oneWithANodeOfTheOlderReleaseBeginsAtTheLevelThatBothSpeak() {
        assertThat(firstLevel(true)).isEqualTo(Build.THIS.level() - 1);
    }

    private static int firstLevel(boolean knowsOlderBuild) {
        List<Decision> decisions = new ArrayList<>();
        LevelRule.review(new ClusterView(), knowsOlderBuild, decisions::add);
        return decisions.stream()
                .mapToInt(begin -> ((Decision.BeginEdition) begin).edition().level())
                .max()
                .orElseThrow();
    }
}
