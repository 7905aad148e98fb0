package dev.millrace.cluster.view;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.Arrays;
import java.util.Locale;

/** What a token allows. Stored by position, so new ones go last. */
public enum Role {
    /** Follow queries, read the log, and see definitions, status and metrics. */
    READ,
    /** Send records. */
    INGEST,
    /** Create streams and queries, and change one's own queries. */
    DEFINE,
    /** Everything. */
    ADMIN;

    /** As it appears in JSON and in commands. */
    public String wireName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static Role named(String name) {
        return Arrays.stream(values())
                .filter(role -> role.wireName().equals(name))
                .findAny()
                .orElseThrow(() -> new MillraceException(
                        ErrorCode.BAD_REQUEST, "'" + name + "' is not a role; use read, ingest, define or admin"));
    }
}
