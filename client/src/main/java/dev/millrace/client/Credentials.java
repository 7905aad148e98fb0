package dev.millrace.client;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a client and a secure cluster know each other.
 *
 * @param token the secret to send with each request
 * @param authority a PEM file of the certificates to trust, such as {@code ca.pem}, or null for the JVM's own
 */
public record Credentials(@Nullable String token, @Nullable Path authority) {
    public static final Credentials NONE = new Credentials(null, null);

    public Credentials {
        if (token != null && !token.matches("[!-~]+")) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, "a token is one word of printable ASCII");
        }
    }

    public static Credentials read(Path tokenFile, @Nullable Path authority) throws IOException {
        return new Credentials(Files.readString(tokenFile).strip(), authority);
    }

    /** Leaves the secret out, since options end up in logs. */
    @Override
    public String toString() {
        return "Credentials[token=" + (token == null ? "none" : "hidden") + ", authority=" + authority + "]";
    }
}
