package dev.millrace.cli.security;

import dev.millrace.cli.CommandFailure;
import dev.millrace.client.Credentials;
import dev.millrace.cluster.view.Token;
import dev.millrace.server.security.NodeFiles;
import dev.millrace.server.security.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The administrator's folder. Its methods fail with {@link CommandFailure}.
 *
 * <pre>
 * ca.pem, ca.key       the authority
 * admin.token          the first token, and first-token.sha256 its hash
 * hosts/NAME/          the {@link NodeFiles} of one host
 * </pre>
 */
public record Keyring(Path dir) {
    public boolean exists() {
        return Files.exists(authority());
    }

    public Path authority() {
        return dir.resolve("ca.pem");
    }

    public Path adminToken() {
        return dir.resolve("admin.token");
    }

    public Path folderOf(String host) {
        return dir.resolve("hosts").resolve(host);
    }

    public Credentials credentials() {
        try {
            return Credentials.read(adminToken(), authority());
        } catch (IOException e) {
            throw CommandFailure.ofFolder(dir, e);
        }
    }

    /**
     * Makes whatever the host lacks, and the authority and first token if the folder is new. Returns whether it made a
     * certificate.
     *
     * @param aliases further names by which clients may reach the host
     * @param renew whether to replace a certificate that is there
     */
    public boolean equip(String host, List<String> aliases, boolean renew) {
        NodeFiles files = new NodeFiles(folderOf(host));
        try {
            foundIfNew();
            SecretFiles.makeFolder(files.dir());
            SecretFiles.write(files.authority(), Files.readString(authority()));
            SecretFiles.write(files.firstTokenHash(), Files.readString(firstTokenHash()));
            if (Files.exists(files.certificate()) && !renew) {
                return false;
            }
            List<String> names =
                    Stream.concat(Stream.of(host), aliases.stream()).toList();
            Authority.Issued issued = new Authority(authority(), authorityKey()).issue(names);
            SecretFiles.write(files.key(), issued.key());
            SecretFiles.write(files.certificate(), issued.certificate());
            return true;
        } catch (IOException e) {
            throw CommandFailure.ofFolder(dir, e);
        } catch (GeneralSecurityException e) {
            throw new CommandFailure("cannot make a certificate with " + authorityKey() + ": " + e.getMessage());
        }
    }

    /** Hosts get its hash when they are next equipped. */
    void replaceFirstToken() {
        String secret = Secrets.next();
        try {
            SecretFiles.write(adminToken(), secret + "\n");
            SecretFiles.write(firstTokenHash(), Token.hashOf(secret) + "\n");
        } catch (IOException e) {
            throw CommandFailure.ofFolder(dir, e);
        }
    }

    /** The certificate is written last, so that a folder which has it has the rest. */
    private void foundIfNew() throws IOException, GeneralSecurityException {
        if (!exists()) {
            SecretFiles.makeFolder(dir);
            replaceFirstToken();
            Authority.Issued issued = Authority.found();
            SecretFiles.write(authorityKey(), issued.key());
            SecretFiles.write(authority(), issued.certificate());
        }
    }

    private Path authorityKey() {
        return dir.resolve("ca.key");
    }

    private Path firstTokenHash() {
        return new NodeFiles(dir).firstTokenHash();
    }
}
