package dev.millrace.sql.plan;

import dev.millrace.sql.syntax.SqlErrors;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The time zone in which a session reads times that have no offset, and tells days apart. */
public record SessionZone(String name, ZoneId id) {
    public static final SessionZone UTC = new SessionZone("UTC", ZoneOffset.UTC);

    private static final Map<String, String> ZONE_IDS = ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toUnmodifiableMap(id -> id.toLowerCase(Locale.ROOT), id -> id));

    /** JDBC sends a fixed offset so. As in POSIX, it counts westwards. */
    private static final Pattern POSIX = Pattern.compile("(?:gmt|utc)([+-])(\\d\\d?)(?::(\\d\\d))?");

    private static final Pattern NO_OFFSET = Pattern.compile("[+-]?0+(:00)?");
    private static final Map<String, Integer> ABBREVIATED_HOURS = Map.of("est", -5, "mst", -7, "hst", -10);

    /** The spelling of a region's name, in any case. Null if there is none. */
    public static @Nullable String regionNamed(String name) {
        return ZONE_IDS.get(name.toLowerCase(Locale.ROOT));
    }

    /** Null if it is unknown. So is a bare offset, which PostgreSQL counts eastwards or westwards by how it is written. */
    public static @Nullable SessionZone named(String name) {
        String key = name.toLowerCase(Locale.ROOT);
        String region = regionNamed(name);
        Integer hours = ABBREVIATED_HOURS.get(key);
        if (region != null) {
            return new SessionZone(region, ZoneId.of(region).normalized());
        } else if (hours != null) {
            return new SessionZone(name, ZoneOffset.ofHours(hours));
        } else if (NO_OFFSET.matcher(key).matches()) {
            return UTC;
        }
        Matcher posix = POSIX.matcher(key);
        return posix.matches() ? fixed(name, posix) : null;
    }

    private static @Nullable SessionZone fixed(String name, Matcher posix) {
        int east = posix.group(1).equals("-") ? 1 : -1;
        int minutes = posix.group(3) == null ? 0 : Integer.parseInt(posix.group(3));
        try {
            return new SessionZone(
                    name, ZoneOffset.ofHoursMinutes(east * Integer.parseInt(posix.group(2)), east * minutes));
        } catch (DateTimeException outOfRange) {
            return null;
        }
    }

    public static String unknown(String name) {
        return "unknown time zone " + SqlErrors.quote(name) + "; write it like 'Europe/Paris'";
    }

    public boolean isUtc() {
        return id.equals(ZoneOffset.UTC);
    }

    /** When the zone's clocks show this. Of an hour that they repeat it is the second, as in PostgreSQL. */
    public long instantOf(long localMs) {
        return LocalDateTime.ofInstant(Instant.ofEpochMilli(localMs), ZoneOffset.UTC)
                .atZone(id)
                .withLaterOffsetAtOverlap()
                .toInstant()
                .toEpochMilli();
    }

    public ZoneOffset offsetAt(long epochMs) {
        return id.getRules().getOffset(Instant.ofEpochMilli(epochMs));
    }
}
