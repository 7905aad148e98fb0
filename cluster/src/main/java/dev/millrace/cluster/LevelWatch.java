package dev.millrace.cluster;

import dev.millrace.cluster.runtime.Build;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.storage.FolderFormat;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;

/** Once the log has begun a further level, it says so in this node's frames and folder, so that an older build refuses both. */
final class LevelWatch implements Ticks.Listener {
    private final Environment environment;
    private final Messenger messenger;
    private final ClusterView view;
    private int level = Build.THIS.lowestLevel();

    LevelWatch(Environment environment, Messenger messenger, ClusterView view) {
        this.environment = environment;
        this.messenger = messenger;
        this.view = view;
    }

    @Override
    public void onTick(Tick tick) {
        onViewReplaced();
    }

    /** The loop waits for this one write, so that no file of the new level can reach the disk before the mark. */
    @Override
    public void onViewReplaced() {
        if (level < Build.THIS.level() && view.level() > level) {
            level = view.level();
            messenger.speakAt(level);
            FolderFormat.raise(environment.disk(), level);
        }
    }
}
