package dev.millrace.cluster.view;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Who is asking. Queries and producer numbers belong to the user, so they outlast any one of the user's tokens.
 *
 * @param token the name of the token that was shown
 */
public record Caller(String user, String token, List<Role> roles) {
    /** Every client of a node that runs without tokens. It owns nothing, and is not audited. */
    public static final Caller ANYONE = new Caller("", "", List.of(Role.ADMIN));

    public boolean isNamed() {
        return !user.isEmpty();
    }

    public boolean has(Role role) {
        return roles.contains(role) || roles.contains(Role.ADMIN);
    }

    /** Throws {@link ErrorCode#FORBIDDEN} unless the caller has at least one of the roles. */
    public void require(Role... anyOf) {
        for (Role role : anyOf) {
            if (has(role)) {
                return;
            }
        }
        String needed = Arrays.stream(anyOf).map(Role::wireName).collect(Collectors.joining(" or "));
        throw new MillraceException(
                ErrorCode.FORBIDDEN, "this needs the role " + needed + ", which the token " + token + " lacks");
    }
}
