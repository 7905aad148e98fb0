package dev.millrace.server.http;

import dev.millrace.cluster.sequencer.history.AuditEntry;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.Token;
import dev.millrace.server.security.Secrets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tokens and the audit record. */
final class AccessEndpoints {
    private static final int TOKEN_BODY_BYTES = 4 << 10;

    record TokenReply(
            String name,
            String user,
            List<String> roles,
            long createdAt,
            @Nullable Long revokedAt) {}

    record TokensReply(List<TokenReply> tokens) {}

    record CreatedReply(
            String name,
            String user,
            List<String> roles,
            @Nullable String token) {}

    record RevokedReply(String name, boolean revoked) {}

    record AuditReply(List<AuditEntry> entries) {}

    private AccessEndpoints() {}

    static Call listTokens(Request request) {
        return Call.withoutBody(() -> request.reply(
                request.node().tokens(),
                tokens -> new TokensReply(
                        tokens.stream().map(AccessEndpoints::describe).toList())));
    }

    /** A client that makes the secret itself, and sends only its hash, can safely send the request again. */
    static Call createToken(Request request) {
        return new Call(TOKEN_BODY_BYTES, body -> {
            TokenBody asked = TokenBody.parse(Requests.utf8(body));
            String hash = asked.sha256();
            String secret = null;
            if (hash == null) {
                secret = Secrets.next();
                hash = Token.hashOf(secret);
            }
            Token token = Token.wanted(asked.name(), asked.user(), asked.roles(), hash);
            CreatedReply reply = new CreatedReply(token.name(), token.user(), rolesOf(token), secret);
            return request.reply(request.node().createToken(token), done -> reply);
        });
    }

    static Call revokeToken(Request request) {
        return Call.withoutBody(() -> request.reply(
                request.node().revokeToken(request.name()), done -> new RevokedReply(request.name(), true)));
    }

    static Call audit(Request request) {
        long from = Requests.counts(request.url(), List.of("from")).getOrDefault("from", 0L);
        return Call.withoutBody(() -> request.reply(request.node().audit(from), AuditReply::new));
    }

    private static TokenReply describe(Token token) {
        return new TokenReply(token.name(), token.user(), rolesOf(token), token.createdAt(), token.revokedAt());
    }

    private static List<String> rolesOf(Token token) {
        return token.roles().stream().map(Role::wireName).toList();
    }
}
