package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.runtime.Build;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.Edition;
import dev.millrace.records.Invariants;
import java.util.function.Consumer;

/** When editions begin: all at once in a new cluster, and otherwise the newest only on an operator's word. */
final class LevelRule {
    private LevelRule() {}

    /** For each proposal. A new cluster that has a node of the older release begins at the level that both speak. */
    static void review(ClusterView view, boolean knowsOlderBuild, Consumer<Decision> decide) {
        int level = view.time() == 0 && !knowsOlderBuild ? Build.THIS.level() : Build.THIS.lowestLevel();
        forEachDue(level, view, edition -> decide.accept(new Decision.BeginEdition(edition)));
    }

    static Outcome apply(Submission.FinalizeUpgrade upgrade, ClusterView view, Consumer<Change> make) {
        Invariants.check(
                upgrade.level() <= Build.THIS.level(), "this build has the level that the cluster was finalized at");
        forEachDue(upgrade.level(), view, edition -> make.accept(new Change.EditionBegun(edition, view.time())));
        return new Outcome.Done();
    }

    private static void forEachDue(int level, ClusterView view, Consumer<Edition> action) {
        for (Edition edition : Edition.values()) {
            if (!view.follows(edition) && edition.level() <= level) {
                action.accept(edition);
            }
        }
    }
}
