package dev.millrace.cluster.view;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tokens in a view, oldest first. A revoked one stays until its place is needed. */
public final class Tokens {
    private final Map<String, Token> byName = new LinkedHashMap<>();

    public Collection<Token> all() {
        return Collections.unmodifiableCollection(byName.values());
    }

    public void put(Token token) {
        byName.put(token.name(), token);
        if (byName.size() > Limits.TOKENS) {
            firstToForget().ifPresent(old -> byName.remove(old.name()));
        }
    }

    /** For the sequencer. A token that is not here was revoked and forgotten, if any has been. */
    public Outcome.@Nullable Refused refusalOf(Caller caller) {
        Token token = byName.get(caller.token());
        boolean isRevoked = token == null
                ? caller.isNamed()
                        && byName.size() >= Limits.TOKENS
                        && !caller.token().startsWith("first-")
                : !token.isLive();
        return isRevoked
                ? new Outcome.Refused(ErrorCode.UNAUTHENTICATED, "the token " + caller.token() + " has been revoked")
                : null;
    }

    /** For the sequencer. Asking again for the same token changes nothing. */
    public Outcome create(Token wanted, long time, Consumer<Change> make) {
        Token existing = byName.get(wanted.name());
        if (existing != null) {
            return existing.equals(wanted.createdAt(existing.createdAt()))
                    ? new Outcome.Done()
                    : new Outcome.Refused(ErrorCode.NAME_IN_USE, "there is or was a token named " + wanted.name());
        }
        if (all().stream().anyMatch(other -> other.hash().equals(wanted.hash()))) {
            return new Outcome.Refused(ErrorCode.NAME_IN_USE, "another token has this secret");
        }
        if (byName.size() >= Limits.TOKENS && firstToForget().isEmpty() && !wanted.isFirst()) {
            return new Outcome.Refused(ErrorCode.LIMIT_EXCEEDED, "past the limit of " + Limits.TOKENS + " tokens");
        }
        make.accept(new Change.TokenChanged(wanted.createdAt(time)));
        return new Outcome.Done();
    }

    /** For the sequencer. */
    public Outcome revoke(String name, long time, Consumer<Change> make) {
        Token token = byName.get(name);
        if (token == null) {
            return new Outcome.Refused(ErrorCode.UNKNOWN_TOKEN, "there is no token named " + name);
        }
        if (administers(token) && all().stream().filter(Tokens::administers).count() == 1) {
            return new Outcome.Refused(
                    ErrorCode.BAD_REQUEST, name + " is the only administrator's token; create another first");
        }
        if (token.isLive()) {
            make.accept(new Change.TokenChanged(token.revokedAt(time)));
        }
        return new Outcome.Done();
    }

    /** A first token is never forgotten, since a node's files would then bring it back. */
    private Optional<Token> firstToForget() {
        return all().stream()
                .filter(token -> !token.isLive() && !token.isFirst())
                .findFirst();
    }

    private static boolean administers(Token token) {
        return token.isLive() && token.roles().contains(Role.ADMIN);
    }
}
