package dev.millrace.bench;

import java.net.URI;
import java.util.List;

/** Nodes that can be stopped for a while. Each is named by its address. */
public interface Pausable {
    List<URI> urls();

    void pause(String node);

    void resume(String node);
}
