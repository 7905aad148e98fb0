package dev.millrace.sql.plan;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Where a sink posts, and in which format. Its secrets are the {@code authorization} and the URL's query string.
 *
 * @param authorization the value of that header
 */
public record SinkTarget(
        Format format, String url, @Nullable String authorization) {
    /** Stands for a secret wherever a sink is shown. */
    public static final String HIDDEN = "<hidden>";

    /** Stored by position, so new ones go last. */
    public enum Format {
        JSON,
        ALERTMANAGER;

        /** As a statement spells it. */
        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public SinkTarget withoutSecrets() {
        int query = url.indexOf('?');
        return new SinkTarget(
                format, query < 0 ? url : url.substring(0, query + 1) + HIDDEN, authorization == null ? null : HIDDEN);
    }

    /** Whether it was copied from a listing, so that nothing can be sent to it. */
    public boolean lacksSecret() {
        return url.endsWith(HIDDEN) || HIDDEN.equals(authorization);
    }

    /** Its options as a statement gives them, with the secrets hidden. */
    @Override
    public String toString() {
        return "connector = 'http', url = '" + withoutSecrets().url.replace("'", "''") + "', format = '" + format.word()
                + "'" + (authorization == null ? "" : ", authorization = '" + HIDDEN + "'");
    }
}
