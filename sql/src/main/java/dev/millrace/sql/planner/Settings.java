package dev.millrace.sql.planner;

import dev.millrace.records.Limits;
import dev.millrace.records.Priority;
import dev.millrace.sql.plan.SessionZone;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.SettingContext;
import dev.millrace.sql.syntax.SqlParser.SettingsContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The options in a statement's {@code WITH (...)}. */
final class Settings {
    static final String RETENTION = "retention";
    static final String BACKFILL = "backfill";
    static final String UNKNOWN_FIELDS = "unknown_fields";

    static final String PRIORITY = "priority";

    static final String TIME_ZONE = "time_zone";

    private final Map<String, SettingContext> byKey = new HashMap<>();

    Settings(List<SettingsContext> clauses, List<String> allowed) {
        clauses.forEach(clause -> add(clause.setting(), allowed));
    }

    /** Those of a {@code SET (...)}. */
    static Settings of(List<SettingContext> settings, List<String> allowed) {
        Settings all = new Settings(List.of(), allowed);
        all.add(settings, allowed);
        return all;
    }

    private void add(List<SettingContext> settings, List<String> allowed) {
        for (SettingContext setting : settings) {
            String key = setting.quotedKey != null
                    ? Tokens.unquote(setting.quotedKey)
                    : Tokens.name(setting.name()).key();
            if (!allowed.contains(key)) {
                throw SqlErrors.bad(
                        setting.start, "unknown option " + SqlErrors.quote(key) + "; the options here are " + allowed);
            }
            if (byKey.put(key, setting) != null) {
                throw SqlErrors.bad(setting.start, key + " is given twice");
            }
        }
    }

    static Settings ofStream(@Nullable SettingsContext clause, String... otherOptions) {
        return new Settings(
                clause == null ? List.of() : List.of(clause),
                Stream.concat(Stream.of(RETENTION, UNKNOWN_FIELDS, PRIORITY), Stream.of(otherOptions))
                        .toList());
    }

    Priority priority() {
        SettingContext setting = byKey.get(PRIORITY);
        if (setting == null) {
            return Priority.NORMAL;
        }
        return Arrays.stream(Priority.values())
                .filter(priority ->
                        setting.text != null && priority.name().equalsIgnoreCase(Tokens.unquote(setting.text)))
                .findAny()
                .orElseThrow(() -> SqlErrors.bad(setting.start, "priority must be 'low', 'normal' or 'high'"));
    }

    SessionZone zone() {
        SettingContext setting = byKey.get(TIME_ZONE);
        if (setting == null) {
            return SessionZone.UTC;
        }
        String name = setting.text == null ? "" : Tokens.unquote(setting.text);
        SessionZone zone = SessionZone.named(name);
        if (zone == null) {
            throw SqlErrors.bad(setting.start, SessionZone.unknown(name));
        }
        return zone;
    }

    long retentionMs() {
        // A long backfill's first windows must not expire before anyone could read them.
        return lengthMs(
                RETENTION, Math.max(Limits.DEFAULT_RETENTION_MS, backfillMs() + Limits.DEFAULT_RETENTION_MS / 2));
    }

    /** 0 if there is none. */
    long backfillMs() {
        return lengthMs(BACKFILL, 0, Limits.MAX_BACKFILL_MS);
    }

    long lengthMs(String key, long defaultMs) {
        return lengthMs(key, defaultMs, Limits.MAX_RETENTION_MS);
    }

    private long lengthMs(String key, long defaultMs, long mostMs) {
        SettingContext setting = byKey.get(key);
        if (setting == null) {
            return defaultMs;
        }
        long millis = anyLengthMs(key, defaultMs);
        if (millis <= 0) {
            throw SqlErrors.bad(setting.start, key + " must be above zero");
        }
        if (millis > mostMs) {
            throw SqlErrors.pastLimit(setting.start, TimeUnit.MILLISECONDS.toDays(mostMs), "days of " + key);
        }
        return millis;
    }

    /** It may be zero or negative. */
    long anyLengthMs(String key, long defaultMs) {
        SettingContext setting = byKey.get(key);
        if (setting == null) {
            return defaultMs;
        }
        return setting.text != null
                ? Durations.millis(Tokens.unquote(setting.text), setting.text)
                : Durations.millis(setting.interval());
    }

    /** Null if the option was not given. */
    @Nullable
    String text(String key) {
        SettingContext setting = byKey.get(key);
        if (setting != null && setting.text == null) {
            throw SqlErrors.bad(setting.start, key + " takes text in single quotes");
        }
        return setting == null ? null : Tokens.unquote(setting.text);
    }

    /** Fails if the option was given. */
    void refuse(String key, String reason) {
        SettingContext setting = byKey.get(key);
        if (setting != null) {
            throw SqlErrors.bad(setting.start, key + " " + reason);
        }
    }

    boolean ignoresUnknownFields() {
        SettingContext setting = byKey.get(UNKNOWN_FIELDS);
        if (setting == null) {
            return false;
        }
        String choice = setting.text == null ? "" : Tokens.unquote(setting.text);
        if (!choice.equalsIgnoreCase("ignore") && !choice.equalsIgnoreCase("reject")) {
            throw SqlErrors.bad(setting.start, "unknown_fields must be 'ignore' or 'reject'");
        }
        return choice.equalsIgnoreCase("ignore");
    }
}
