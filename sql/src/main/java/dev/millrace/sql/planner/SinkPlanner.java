package dev.millrace.sql.planner;

import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.AlarmPattern;
import dev.millrace.sql.plan.SinkTarget;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.CreateSinkContext;
import dev.millrace.sql.syntax.SqlParser.OrderSinkContext;
import dev.millrace.sql.syntax.Tokens;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;

/** Plans the statements about sinks. No error quotes a url or an authorization, since those may be secrets. */
final class SinkPlanner {
    private static final String CONNECTOR = "connector";
    private static final String URL = "url";
    private static final String FORMAT = "format";
    private static final String AUTHORIZATION = "authorization";
    private static final String MIN_FIRING = "min_firing";
    private static final Pattern HEADER_VALUE = Pattern.compile("[!-~]([ -~]*[!-~])?");
    /** Stands for all that follows the server, or for the query string. */
    private static final Pattern HIDDEN_END = Pattern.compile("^([^/]*//[^/?]*/|.*\\?)" + SinkTarget.HIDDEN + "\\z");

    private static final int HIGHEST_PORT = 65_535;
    private static final long LONGEST_MIN_FIRING_MS = 3_600_000;

    private SinkPlanner() {}

    static Statement.CreateSink plan(CreateSinkContext create) {
        if (create.REPLACE() != null && create.ifAbsent() != null) {
            throw SqlErrors.bad(create.ifAbsent().start, "write either OR REPLACE or IF NOT EXISTS");
        }
        return new Statement.CreateSink(
                Tokens.name(create.sink),
                create.start.getLine(),
                followedBy(create),
                targetOf(
                        new Settings(
                                List.of(create.settings()), List.of(CONNECTOR, URL, FORMAT, AUTHORIZATION, MIN_FIRING)),
                        create.settings().start),
                create.REPLACE() != null,
                create.ifAbsent() != null);
    }

    static Statement.OrderSink plan(OrderSinkContext order) {
        return new Statement.OrderSink(
                Tokens.name(order.name()),
                order.start.getLine(),
                Statement.OrderSink.Verb.valueOf(Tokens.keyword(order.verb)),
                order.ifPresent() != null);
    }

    private static Name followedBy(CreateSinkContext create) {
        Name query = Tokens.name(create.query);
        if (create.pattern == null) {
            return query;
        }
        String pattern = Tokens.unquote(create.pattern);
        if (query.quoted() || !query.key().equals("alarms")) {
            throw SqlErrors.bad(create.query.start, "only alarms can share a sink; write FROM ALARMS LIKE 'pattern'");
        } else if (pattern.isEmpty()) {
            throw SqlErrors.bad(create.pattern, "an empty pattern matches no alarm; '%' matches all");
        } else if (pattern.length() > Limits.SINK_PATTERN_CHARS) {
            throw SqlErrors.pastLimit(create.pattern, Limits.SINK_PATTERN_CHARS, "characters in a sink's pattern");
        }
        return new AlarmPattern(pattern).asName();
    }

    private static SinkTarget targetOf(Settings settings, Token place) {
        if (!"http".equalsIgnoreCase(settings.text(CONNECTOR))) {
            throw SqlErrors.bad(place, "a sink needs connector = 'http'");
        }
        SinkTarget.Format format = Arrays.stream(SinkTarget.Format.values())
                .filter(each -> each.word().equalsIgnoreCase(settings.text(FORMAT)))
                .findAny()
                .orElseThrow(() -> SqlErrors.bad(place, "a sink needs format = 'json' or format = 'alertmanager'"));
        String url = settings.text(URL);
        String authorization = settings.text(AUTHORIZATION);
        if (url == null) {
            throw SqlErrors.bad(place, "a sink needs a url");
        } else if (Math.max(url.length(), authorization == null ? 0 : authorization.length())
                > Limits.SINK_OPTION_CHARS) {
            throw SqlErrors.pastLimit(place, Limits.SINK_OPTION_CHARS, "characters in a sink's url or authorization");
        } else if (authorization != null && !HEADER_VALUE.matcher(authorization).matches()) {
            settings.refuse(AUTHORIZATION, "must be printable ASCII with no space at either end, such as 'Bearer abc'");
        }
        faultOf(url).ifPresent(fault -> settings.refuse(URL, fault));
        return new SinkTarget(format, url, authorization).withMinFiring(minFiringOf(settings, format));
    }

    private static long minFiringOf(Settings settings, SinkTarget.Format format) {
        if (format != SinkTarget.Format.ALERTMANAGER) {
            settings.refuse(MIN_FIRING, "is only for format = 'alertmanager'");
        }
        long ms = settings.anyLengthMs(MIN_FIRING, SinkTarget.DEFAULT_MIN_FIRING_MS);
        if (ms < 0 || ms > LONGEST_MIN_FIRING_MS || ms % 1000 != 0) {
            settings.refuse(MIN_FIRING, "must be a whole number of seconds, from 0 to 1 hour");
        }
        return ms;
    }

    private static Optional<String> faultOf(String url) {
        URI parsed;
        try {
            parsed = new URI(HIDDEN_END.matcher(url).replaceFirst("$1"));
        } catch (URISyntaxException malformed) {
            return Optional.of("is malformed: " + malformed.getReason().toLowerCase(Locale.ROOT));
        }
        if (!"http".equalsIgnoreCase(parsed.getScheme()) && !"https".equalsIgnoreCase(parsed.getScheme())) {
            return Optional.of("must begin with http:// or https://");
        } else if (parsed.getHost() == null || parsed.getPort() == 0 || parsed.getPort() > HIGHEST_PORT) {
            return Optional.of("needs a host's address, or a name with no underscore, and any port must be from 1 to "
                    + HIGHEST_PORT);
        } else if (parsed.getRawUserInfo() != null) {
            return Optional.of("cannot hold a user or a password; give authorization = 'Basic ...'");
        }
        return parsed.getRawFragment() == null
                ? Optional.empty()
                : Optional.of("cannot have a #fragment, which is never sent");
    }
}
