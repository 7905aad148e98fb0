package dev.millrace.server.runtime;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.LoggerFactory;

/** Keeps a data folder's {@link CopySigns} unlike those of any copy that was made before its last sync. Safe from any thread. */
final class Witnesses {
    private final Path root;
    private final Set<Path> folders = ConcurrentHashMap.newKeySet();

    Witnesses(Path root) {
        this.root = root;
    }

    synchronized void beginIn(Path folder) throws IOException {
        Whereabouts.beginIn(root);
        CopySigns.forgetRename(root);
        CopySigns.renewWitness(folder);
        folders.add(folder);
    }

    /** Call it before anything that was synced in the folder is acknowledged. */
    void onSynced(Path folder) {
        if (folders.contains(folder)) {
            lengthenIn(folder);
        }
    }

    synchronized void close() {
        folders.forEach(this::lengthenIn);
        folders.clear();
    }

    /** A disk that has failed stops the node at its next write of the log. */
    private synchronized void lengthenIn(Path folder) {
        try {
            CopySigns.lengthenWitness(folder);
            CopySigns.forgetRename(root);
        } catch (IOException e) {
            LoggerFactory.getLogger(Witnesses.class).debug("Could not renew the witness in {}", root, e);
        }
    }
}
