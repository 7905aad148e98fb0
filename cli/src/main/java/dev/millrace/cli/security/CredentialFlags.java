package dev.millrace.cli.security;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.cli.CommandFailure;
import dev.millrace.client.Credentials;
import dev.millrace.server.runtime.IoErrors;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches a secure cluster. No flag takes the token itself, since other users can see command lines. */
public final class CredentialFlags {
    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            defaultValue = "${env:MILLRACE_TOKEN_FILE}",
            description = "Holds the token. Default: $MILLRACE_TOKEN_FILE, or else the token in $MILLRACE_TOKEN.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:MILLRACE_CA}",
            description = "The cluster's ca.pem. Default: $MILLRACE_CA, or else the authorities that Java trusts.")
    private @Nullable Path authority;

    /** The shell command that makes a keyring's credentials the default. */
    public static String exports(Keyring keyring) {
        return "export MILLRACE_CA=" + quoted(keyring.authority()) + " MILLRACE_TOKEN_FILE="
                + quoted(keyring.adminToken());
    }

    /** The same as {@link #exports}, as fields of a JSON object. */
    public static void writeFields(Keyring keyring, JsonGenerator out) throws IOException {
        out.writeStringField("ca", keyring.authority().toAbsolutePath().toString());
        out.writeStringField("token_file", keyring.adminToken().toAbsolutePath().toString());
    }

    public Credentials read() {
        if (tokenFile == null) {
            String token = System.getenv().getOrDefault("MILLRACE_TOKEN", "").strip();
            return new Credentials(token.isEmpty() ? null : token, authority);
        }
        try {
            return Credentials.read(tokenFile, authority);
        } catch (IOException e) {
            throw new CommandFailure("cannot read the token: " + IoErrors.reason(e));
        }
    }

    private static String quoted(Path file) {
        return "'" + file.toAbsolutePath().toString().replace("'", "'\\''") + "'";
    }
}
