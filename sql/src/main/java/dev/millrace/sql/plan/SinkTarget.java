package dev.millrace.sql.plan;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a sink posts, and in which format. Its secrets are the {@code authorization} and the URL's path and query string.
 *
 * @param authorization the value of that header
 */
public record SinkTarget(
        Format format, String url, @Nullable String authorization) {
    /** Stands for a secret wherever a sink is shown. */
    public static final String HIDDEN = "<hidden>";

    private static final Pattern ORIGIN = Pattern.compile("[^/]*//[^/?]*");
    private static final String ALERTS_PATH = "/api/v2/alerts";
    /** Every server of their kind has these, so they can be no secret. */
    private static final List<String> PLAIN_PATHS = List.of("", "/", ALERTS_PATH);

    /** Stored by position, so new ones go last. */
    public enum Format {
        JSON,
        ALERTMANAGER;

        /** As a statement spells it. */
        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** As it is shown. */
    public SinkTarget withoutSecrets() {
        SinkTarget shown = withOnlyPath();
        return PLAIN_PATHS.contains(url.substring(origin().length()).split("\\?", 2)[0])
                ? shown
                : new SinkTarget(format, origin() + "/" + HIDDEN, shown.authorization);
    }

    /** With its other secrets hidden, as release 0.4.0 showed it. */
    public SinkTarget withOnlyPath() {
        int query = url.indexOf('?');
        return new SinkTarget(
                format, query < 0 ? url : url.substring(0, query + 1) + HIDDEN, authorization == null ? null : HIDDEN);
    }

    /** With the stored one's secrets in place of those that are hidden, unless it is another server. */
    public SinkTarget withSecretsOf(SinkTarget stored) {
        return new SinkTarget(
                format,
                List.of(stored.withoutSecrets().url, stored.withOnlyPath().url).contains(url) ? stored.url : url,
                HIDDEN.equals(authorization) && stored.authorization != null && origin().equals(stored.origin())
                        ? stored.authorization
                        : authorization);
    }

    public boolean hasAlertmanagersPath() {
        return url.split("\\?", 2)[0].endsWith(ALERTS_PATH);
    }

    public boolean lacksPath() {
        return url.equals(origin() + "/" + HIDDEN);
    }

    private String origin() {
        Matcher found = ORIGIN.matcher(url);
        return found.lookingAt() ? found.group() : "";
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
