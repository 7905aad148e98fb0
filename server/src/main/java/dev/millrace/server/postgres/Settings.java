package dev.millrace.server.postgres;

import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Listing;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.server.postgres.wire.Replies;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.sql.plan.SessionFacts;
import dev.millrace.sql.plan.SessionZone;
import dev.millrace.sql.syntax.Outline;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A session's SET and SHOW. Most settings have one value, and setting them to another is refused and not ignored. */
final class Settings {
    private static final String APPLICATION_NAME = "application_name";
    private static final String STATEMENT_TIMEOUT = "statement_timeout";
    private static final String ISOLATION = "transaction_isolation";
    private static final String TIME_ZONE = "timezone";

    /** Clients choose what to send by this number. */
    private static final String VERSION = "15.0 (Millrace)";

    private static final Pattern TIMEOUT = Pattern.compile("(\\d{1,9}) ?(ms|s|min|h|)");
    private static final Map<String, Long> MS_PER_UNIT =
            Map.of("", 1L, "ms", 1L, "s", 1000L, "min", 60_000L, "h", 3_600_000L);
    private static final Pattern TRANSACTION_MODES =
            Pattern.compile("((ISOLATION LEVEL READ (UN)?COMMITTED|READ ONLY|READ WRITE)( ,)? ?)*");

    /** The synonyms are a pattern for what it may be set to, which changes nothing. */
    private record Fixed(String name, String value, String synonyms) {}

    private static final List<Fixed> FIXED = List.of(
            new Fixed("server_version", VERSION, ""),
            new Fixed("server_version_num", "150000", ""),
            new Fixed("server_encoding", "UTF8", ""),
            new Fixed("client_encoding", "UTF8", "'?(utf-?8|unicode|sql_ascii)'?"),
            new Fixed("DateStyle", "ISO, YMD", "iso.*"),
            new Fixed("IntervalStyle", "postgres", ".*"),
            new Fixed("integer_datetimes", "on", ""),
            new Fixed("standard_conforming_strings", "on", "on"),
            new Fixed("extra_float_digits", "1", "[123]"),
            new Fixed("max_identifier_length", "" + Limits.NAME_CHARS, ""),
            new Fixed("max_index_keys", "32", ""),
            new Fixed("search_path", "public", ".*"),
            new Fixed(ISOLATION, "read committed", "read committed"));

    private final Replies replies;
    private final Map<String, String> facts;
    private final Map<String, String> initial =
            new HashMap<>(Map.of(APPLICATION_NAME, "", STATEMENT_TIMEOUT, "0", TIME_ZONE, SessionZone.UTC.name()));
    private final Map<String, String> current = new HashMap<>(initial);

    Settings(Map<String, String> startup, Caller caller, Replies replies) {
        this.replies = replies;
        String claimed = startup.getOrDefault("user", "");
        facts = Map.of(
                "VERSION",
                "PostgreSQL " + VERSION,
                "CURRENT_USER",
                caller.isNamed() ? caller.user() : claimed,
                // There are no locks, and pools free them all as they take a connection back.
                "PG_ADVISORY_UNLOCK_ALL",
                "",
                "CURRENT_SCHEMA",
                "public",
                "CURRENT_DATABASE",
                startup.getOrDefault("database", claimed),
                "CURRENT_CATALOG",
                startup.getOrDefault("database", claimed));
        startup.forEach((name, value) -> {
            if (name.equals("options")) {
                setOptions(value);
            } else if (!name.equals("user") && !name.equals("database")) {
                set(name, value);
            }
        });
        initial.putAll(current);
    }

    /** Whether the transaction modes from this word on say READ ONLY. Each statement sees the newest results. */
    static boolean readsOnly(Outline statement, int from) {
        String modes = wordsOf(statement, from, " ").toUpperCase(Locale.ROOT);
        if (!TRANSACTION_MODES.matcher(modes).matches()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because(
                    SqlErrors.quote(modes) + " is not supported; the only isolation level is READ COMMITTED");
        }
        return modes.contains("READ ONLY");
    }

    SessionFacts facts() {
        Map<String, String> all = new TreeMap<>(current);
        FIXED.forEach(setting -> all.put(setting.name().toLowerCase(Locale.ROOT), setting.value()));
        return new SessionFacts(facts, all);
    }

    long statementTimeoutMs() {
        return millis(current.getOrDefault(STATEMENT_TIMEOUT, "0"));
    }

    SessionZone zone() {
        return zoneNamed(current.getOrDefault(TIME_ZONE, SessionZone.UTC.name()));
    }

    void report() {
        FIXED.forEach(setting -> replies.parameterStatus(setting.name(), setting.value()));
        reportChanges();
    }

    /** Empty if the statement shows no setting. */
    Optional<Listing> show(Outline statement) {
        String asked = wordsOf(statement, 1, " ").toLowerCase(Locale.ROOT);
        String name = switch (asked) {
            case "transaction isolation level" -> ISOLATION;
            case "time zone" -> TIME_ZONE;
            default -> asked;
        };
        return fixed(name)
                .map(Fixed::value)
                .or(() -> Optional.ofNullable(current.get(name)))
                .filter(value -> statement.keyword(0).equals("SHOW"))
                .map(value -> {
                    Listing.Builder listing = new Listing.Builder().columns(ColumnType.VARCHAR, name);
                    listing.add(value);
                    return listing.build();
                });
    }

    void set(Outline statement) {
        int at = statement.keyword(1).equals("SESSION") ? 2 : 1;
        String name = statement.keyword(at);
        if (name.equals("TRANSACTION") || name.equals("CHARACTERISTICS")) {
            if (readsOnly(statement, name.equals("TRANSACTION") ? at + 1 : at + 3)) {
                throw SqlState.FEATURE_NOT_SUPPORTED.because("READ ONLY is supported only after BEGIN");
            }
        } else if (name.equals("TIME")) {
            if (Set.of("LOCAL", "DEFAULT").contains(statement.keyword(at + 2))) {
                reset(TIME_ZONE);
            } else {
                set(TIME_ZONE, wordsOf(statement, at + 2, ""));
                reportChanges();
            }
        } else if (!Set.of("=", "TO").contains(statement.keyword(at + 1))) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because("only SET name = value is supported");
        } else if (statement.keyword(at + 2).equals("DEFAULT")) {
            reset(name);
        } else {
            set(name, wordsOf(statement, at + 2, ""));
            reportChanges();
        }
    }

    /** The name may be ALL. */
    void reset(String name) {
        String key = name.toLowerCase(Locale.ROOT);
        if (key.equals("all")) {
            current.putAll(initial);
        } else if (fixed(key).isEmpty()) {
            set(key, initial.getOrDefault(key, ""));
        }
        reportChanges();
    }

    /** What {@link #restore} takes. */
    Map<String, String> saved() {
        return Map.copyOf(current);
    }

    void restore(Map<String, String> saved) {
        if (!current.equals(saved)) {
            current.putAll(saved);
            reportChanges();
        }
    }

    private void reportChanges() {
        replies.parameterStatus(APPLICATION_NAME, current.getOrDefault(APPLICATION_NAME, ""));
        SessionZone zone = zone();
        replies.parameterStatus("TimeZone", zone.name());
        replies.setZone(zone);
    }

    /** As in {@code -c statement_timeout=5s}. */
    private void setOptions(String options) {
        for (String option : options.split("(^|\\s+)(-c\\s*|--)", -1)) {
            int equals = option.indexOf('=');
            if (!option.isBlank()) {
                set(
                        equals < 0 ? option : option.substring(0, equals),
                        option.substring(equals + 1).strip());
            }
        }
    }

    private void set(String name, String value) {
        String key = name.toLowerCase(Locale.ROOT);
        if (current.containsKey(key)) {
            current.put(
                    key,
                    switch (key) {
                        case STATEMENT_TIMEOUT -> Long.toString(millis(value));
                        case TIME_ZONE -> zoneNamed(value).name();
                        default -> value;
                    });
            return;
        }
        Fixed setting = fixed(key)
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.because("there is no setting " + SqlErrors.quote(key)));
        if (!value.toLowerCase(Locale.ROOT).matches(setting.synonyms())) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because(setting.name() + " is always " + setting.value());
        }
    }

    private static SessionZone zoneNamed(String name) {
        SessionZone zone = SessionZone.named(name);
        if (zone == null) {
            throw SqlState.INVALID_PARAMETER_VALUE.because(SessionZone.unknown(name));
        }
        return zone;
    }

    private static long millis(String timeout) {
        Matcher parts = TIMEOUT.matcher(timeout);
        long ms = parts.matches() ? Long.parseLong(parts.group(1)) * MS_PER_UNIT.getOrDefault(parts.group(2), 1L) : -1;
        if (ms < 0 || ms > TimeUnit.DAYS.toMillis(1)) {
            throw SqlState.INVALID_PARAMETER_VALUE.because(
                    "statement_timeout takes milliseconds, or a time such as '5s', up to a day");
        }
        return ms;
    }

    private static Optional<Fixed> fixed(String name) {
        return FIXED.stream()
                .filter(setting -> setting.name().equalsIgnoreCase(name))
                .findFirst();
    }

    /** Strings lose their quotes. */
    private static String wordsOf(Outline statement, int from, String between) {
        return statement.words().stream()
                .skip(from)
                .map(word -> word.startsWith("'") || word.startsWith("\"")
                        ? word.substring(1, word.length() - 1).replace("''", "'")
                        : word)
                .collect(Collectors.joining(between));
    }
}
