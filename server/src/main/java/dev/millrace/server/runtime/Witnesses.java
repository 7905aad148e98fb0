package dev.millrace.server.runtime;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.LoggerFactory;

/** Keeps a data folder's {@link CopySigns} unlike those of any copy that was made before its last sync. Safe from any thread. */
final class Witnesses {
    private final Path root;
    private final Map<Path, List<OpenWitness>> byFolder = new ConcurrentHashMap<>();

    Witnesses(Path root) {
        this.root = root;
    }

    synchronized void beginIn(Path folder) throws IOException {
        Whereabouts.beginIn(root);
        CopySigns.forgetRename(root);
        closeIn(folder);
        byFolder.put(folder, CopySigns.renewWitness(folder));
    }

    /** Call it before anything that was synced in the folder is acknowledged. */
    void onSynced(Path folder) {
        if (byFolder.containsKey(folder)) {
            lengthenIn(folder);
        }
    }

    synchronized void close() throws IOException {
        for (Path folder : byFolder.keySet()) {
            lengthenIn(folder);
            closeIn(folder);
        }
    }

    /** A disk that has failed stops the node at its next write of the log. */
    private synchronized void lengthenIn(Path folder) {
        try {
            for (OpenWitness witness : byFolder.getOrDefault(folder, List.of())) {
                witness.lengthen();
            }
            CopySigns.forgetRename(root);
        } catch (IOException e) {
            LoggerFactory.getLogger(Witnesses.class).debug("Could not renew the witness in {}", root, e);
        }
    }

    private void closeIn(Path folder) throws IOException {
        for (OpenWitness witness : byFolder.getOrDefault(folder, List.of())) {
            witness.close();
        }
        byFolder.remove(folder);
    }
}
