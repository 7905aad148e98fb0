package dev.millrace.sql.plan;

import java.time.LocalDateTime;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A template of PostgreSQL's TO_CHAR. Names are English, from Java's own constants and not from locale data. */
public final class TimeFormat {
    private static final int MOST_CHARS = 256;
    private static final int LONGEST_NAME = "September".length();

    /** Quoted text, or a pattern with its modifiers. A pattern comes before those that it begins with. */
    private static final Pattern PIECE = Pattern.compile(
            "\"([^\"]*+)\"?|(?i:FX)|((?i:FM))?((?i:HH24|HH12|HH|MI|SSSSS?|SS|MS|US"
                    + "|FF[1-6]|MM|DDD|DD|IYYY|IYY|IY|IW|IDDD|ID|YYYY|YYY|YY|Y,YYY|WW|CC|TZH|TZM|TZ|OF|RM|[AP]M|[AP]\\.M\\.|AD|BC"
                    + "|A\\.D\\.|B\\.C\\.)|MONTH|[Mm]onth|MON|[Mm]on|DAY|[Dd]ay|DY|[Dd]y|(?i:[DYQWIJ]))(TH|th)?|(TM|tm)");

    private final List<Function<LocalDateTime, String>> pieces = new ArrayList<>();

    /** @throws IllegalArgumentException with a message for whoever wrote the template */
    public TimeFormat(String template) {
        if (template.length() > MOST_CHARS) {
            throw new IllegalArgumentException("a format may have at most " + MOST_CHARS + " characters");
        }
        Matcher piece = PIECE.matcher(template);
        int end = 0;
        for (; piece.find(); end = piece.end()) {
            String plain = template.substring(end, piece.start()) + Objects.toString(piece.group(1), "");
            pieces.add(time -> plain);
            if (piece.group(4) != null || piece.group(5) != null) {
                throw unsupported(piece.group());
            } else if (piece.group(3) != null) {
                pieces.add(field(piece.group(3), piece.group(2) == null));
            }
        }
        String rest = template.substring(end);
        pieces.add(time -> rest);
    }

    /** Its fine digits are how many of a second it shows, if it is a pattern that goes past the millisecond, and otherwise 0. */
    public record Part(String template, int fineDigits) {}

    /** Sets each pattern that goes past the millisecond apart from the rest. */
    public static List<Part> partsOf(String template) {
        List<Part> parts = new ArrayList<>();
        int end = 0;
        for (Matcher piece = PIECE.matcher(template); piece.find(); ) {
            String pattern = Objects.toString(piece.group(3), "").toUpperCase(Locale.ROOT);
            if (pattern.matches("US|FF[456]")) {
                parts.add(new Part(template.substring(end, piece.start()), 0));
                parts.add(new Part(piece.group(), widthOf(pattern)));
                end = piece.end();
            }
        }
        parts.add(new Part(template.substring(end), 0));
        return parts.stream().filter(part -> !part.template.isEmpty()).toList();
    }

    public String format(LocalDateTime time) {
        StringBuilder text = new StringBuilder();
        pieces.forEach(piece -> text.append(piece.apply(time)));
        return text.toString();
    }

    private static Function<LocalDateTime, String> field(String written, boolean padded) {
        String pattern = written.toUpperCase(Locale.ROOT);
        int fill = padded ? 1 : 0;
        return switch (pattern) {
            case "HH24" -> digits(2 * fill, LocalDateTime::getHour);
            case "HH12", "HH" -> digits(2 * fill, time -> (time.getHour() + 11) % 12 + 1);
            case "MI" -> digits(2 * fill, LocalDateTime::getMinute);
            case "SS" -> digits(2 * fill, LocalDateTime::getSecond);
            case "SSSS", "SSSSS" -> digits(0, time -> time.toLocalTime().toSecondOfDay());
            case "MS" -> fraction(3);
            case "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> fraction(widthOf(pattern));
            case "YYYY" -> digits(4 * fill, LocalDateTime::getYear);
            case "YYY" -> digits(3 * fill, time -> time.getYear() % 1000);
            case "YY" -> digits(2 * fill, time -> time.getYear() % 100);
            case "Y" -> digits(0, time -> time.getYear() % 10);
            case "IYYY" -> digits(4 * fill, time -> time.get(IsoFields.WEEK_BASED_YEAR));
            case "Q" -> digits(0, time -> time.get(IsoFields.QUARTER_OF_YEAR));
            case "MM" -> digits(2 * fill, LocalDateTime::getMonthValue);
            case "IW" -> digits(2 * fill, time -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
            case "WW" -> digits(2 * fill, time -> (time.getDayOfYear() + 6) / 7);
            case "W" -> digits(0, time -> (time.getDayOfMonth() + 6) / 7);
            case "DDD" -> digits(3 * fill, LocalDateTime::getDayOfYear);
            case "DD" -> digits(2 * fill, LocalDateTime::getDayOfMonth);
            case "D" -> digits(0, time -> time.getDayOfWeek().getValue() % 7 + 1);
            case "ID" -> digits(0, time -> time.getDayOfWeek().getValue());
            case "AM", "PM" -> time -> cased(time.getHour() < 12 ? "AM" : "PM", written);
            case "MONTH" -> time -> name(time.getMonth(), written, padded);
            case "DAY" -> time -> name(time.getDayOfWeek(), written, padded);
            case "MON" -> time -> cased(time.getMonth().name().substring(0, 3), written);
            case "DY" -> time -> cased(time.getDayOfWeek().name().substring(0, 3), written);
            default -> throw unsupported(written);
        };
    }

    private static Function<LocalDateTime, String> digits(int width, ToIntFunction<LocalDateTime> field) {
        return time -> {
            String digits = Integer.toString(field.applyAsInt(time));
            return "0".repeat(Math.max(0, width - digits.length())) + digits;
        };
    }

    private static Function<LocalDateTime, String> fraction(int width) {
        return digits(9, LocalDateTime::getNano).andThen(nanos -> nanos.substring(0, width));
    }

    private static int widthOf(String fraction) {
        return fraction.equals("US") ? 6 : fraction.charAt(2) - '0';
    }

    private static String name(Enum<?> constant, String written, boolean padded) {
        String name = cased(constant.name(), written);
        return padded ? name + " ".repeat(LONGEST_NAME - name.length()) : name;
    }

    /** Capitals, small letters or a capital first, as the pattern is written. */
    private static String cased(String capitals, String written) {
        int kept = written.charAt(0) >= 'a' ? 0 : written.charAt(1) >= 'a' ? 1 : capitals.length();
        return capitals.substring(0, kept) + capitals.substring(kept).toLowerCase(Locale.ROOT);
    }

    private static IllegalArgumentException unsupported(String pattern) {
        return new IllegalArgumentException(
                "the pattern " + pattern + " is not supported; put plain text in double quotes");
    }
}
