package dev.millrace.cli.local;

import java.net.URI;
import java.nio.file.Path;

/** One entry of {@code cluster.json}. The pid is that of the node's latest start, which may have ended. */
public record LocalNode(int id, URI url, long pid, Path dataDir) {
    /** The node's identity in the cluster. */
    public String address() {
        return url.getAuthority();
    }
}
