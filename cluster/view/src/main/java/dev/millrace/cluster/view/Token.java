package dev.millrace.cluster.view;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster knows of a token. Its secret is stored nowhere.
 *
 * @param hash see {@link #hashOf}
 * @param isFirst it came from a node's own files, and not from an administrator
 */
public record Token(
        String name,
        String user,
        List<Role> roles,
        String hash,
        boolean isFirst,
        long createdAt,
        @Nullable Long revokedAt) {
    private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");

    /** A token to ask the sequencer for. Throws {@link MillraceException} if any part is malformed. */
    public static Token wanted(String name, String user, List<Role> roles, String hash) {
        require(Name.isOfUser(name) && Name.isOfUser(user), "the name of a token or user is " + Name.USER_RULE);
        require(!roles.isEmpty(), "a token needs at least one role");
        require(HASH.matcher(hash).matches(), "a token's SHA-256 is 64 lower-case hex digits");
        return new Token(name, user, List.copyOf(EnumSet.copyOf(roles)), hash, false, 0, null);
    }

    /** The administrator's token that a node is given with its certificate. */
    public static Token first(String hash) {
        require(HASH.matcher(hash).matches(), "a token's SHA-256 is 64 lower-case hex digits");
        return new Token("first-" + hash.substring(0, 8), "admin", List.of(Role.ADMIN), hash, true, 0, null);
    }

    /** SHA-256 in hex. Secrets are long and random, so a slow or salted hash would add nothing. */
    public static String hashOf(String secret) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new LinkageError("every JVM has SHA-256", e);
        }
    }

    public boolean isLive() {
        return revokedAt == null;
    }

    public Caller caller() {
        return new Caller(user, name, roles);
    }

    Token createdAt(long time) {
        return new Token(name, user, roles, hash, isFirst, time, null);
    }

    Token revokedAt(long time) {
        return new Token(name, user, roles, hash, isFirst, createdAt, time);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, otherwise);
        }
    }
}
