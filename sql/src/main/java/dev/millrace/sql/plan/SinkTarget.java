package dev.millrace.sql.plan;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a sink posts, and in which format. Its secrets are the {@code authorization} and the URL's path and query string.
 *
 * @param url the {@link #address}, and then a space and the {@link #minFiringMs} if that is not the default. The record is stored
 *     inside others, so it can gain no component
 * @param authorization the value of that header
 */
public record SinkTarget(
        Format format, String url, @Nullable String authorization) {
    /** Stands for a secret wherever a sink is shown. */
    public static final String HIDDEN = "<hidden>";

    /** Alertmanager's default route notifies only of the alerts that fire at its next look, and those are up to 5 minutes apart. */
    public static final long DEFAULT_MIN_FIRING_MS = 360_000;

    private static final Pattern ORIGIN = Pattern.compile("[^/]*//[^/? ]*");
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

    /** Where it posts. */
    public String address() {
        int end = url.indexOf(' ');
        return end < 0 ? url : url.substring(0, end);
    }

    /** For how long each raise fires in Alertmanager, however soon its key clears. */
    public long minFiringMs() {
        int end = url.indexOf(' ');
        return end < 0 ? DEFAULT_MIN_FIRING_MS : Long.parseLong(url.substring(end + 1));
    }

    public SinkTarget withMinFiring(long ms) {
        return new SinkTarget(format, address() + (ms == DEFAULT_MIN_FIRING_MS ? "" : " " + ms), authorization);
    }

    private SinkTarget at(String other, @Nullable String otherAuthorization) {
        return new SinkTarget(format, other + url.substring(address().length()), otherAuthorization);
    }

    /** As it is shown. */
    public SinkTarget withoutSecrets() {
        SinkTarget shown = withOnlyPath();
        return PLAIN_PATHS.contains(address().substring(origin().length()).split("\\?", 2)[0])
                ? shown
                : at(origin() + "/" + HIDDEN, shown.authorization);
    }

    /** With its other secrets hidden, as release 0.4.0 showed it. */
    public SinkTarget withOnlyPath() {
        int query = url.indexOf('?');
        return at(query < 0 ? address() : url.substring(0, query + 1) + HIDDEN, authorization == null ? null : HIDDEN);
    }

    /** With the stored one's secrets in place of those that are hidden, unless it is another server. */
    public SinkTarget withSecretsOf(SinkTarget stored) {
        return at(
                List.of(stored.withoutSecrets().address(), stored.withOnlyPath().address())
                                .contains(address())
                        ? stored.address()
                        : address(),
                HIDDEN.equals(authorization) && stored.authorization != null && origin().equals(stored.origin())
                        ? stored.authorization
                        : authorization);
    }

    public boolean hasAlertmanagersPath() {
        return address().split("\\?", 2)[0].endsWith(ALERTS_PATH);
    }

    /** Call it only if it {@link #hasAlertmanagersPath}. */
    public String statusAddress() {
        return address().replaceFirst(ALERTS_PATH + "(?=\\?|$)", "/api/v2/status");
    }

    private String origin() {
        Matcher found = ORIGIN.matcher(url);
        return found.lookingAt() ? found.group() : "";
    }

    /** Whether it was copied from a listing, so that nothing can be sent to it. */
    public boolean lacksSecret() {
        return address().endsWith(HIDDEN) || HIDDEN.equals(authorization);
    }

    /** Its options as a statement gives them, with the secrets hidden. */
    @Override
    public String toString() {
        return "connector = 'http', url = '" + withoutSecrets().address().replace("'", "''") + "', format = '"
                + format.word()
                + "'" + (authorization == null ? "" : ", authorization = '" + HIDDEN + "'")
                + (minFiringMs() == DEFAULT_MIN_FIRING_MS
                        ? ""
                        : ", min_firing = '" + minFiringMs() / 1000 + " seconds'");
    }
}
