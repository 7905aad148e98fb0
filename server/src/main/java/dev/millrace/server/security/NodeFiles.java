package dev.millrace.server.security;

import java.nio.file.Path;

/** The folder that makes a node secure. All but the last file are PEM. */
public record NodeFiles(Path dir) {
    /** Whoever has a certificate from this authority is taken for a node. */
    public Path authority() {
        return dir.resolve("ca.pem");
    }

    public Path certificate() {
        return dir.resolve("node.pem");
    }

    /** PKCS #8, with no password. */
    public Path key() {
        return dir.resolve("node.key");
    }

    /** It may be emptied or deleted once the first token has been used. */
    public Path firstTokenHash() {
        return dir.resolve("first-token.sha256");
    }
}
