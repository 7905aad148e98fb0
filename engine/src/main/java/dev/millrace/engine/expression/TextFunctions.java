package dev.millrace.engine.expression;

import dev.millrace.sql.plan.Scalar;
import java.nio.charset.StandardCharsets;

/** The functions of text. Positions and lengths count code points, from 1. */
final class TextFunctions {
    private TextFunctions() {}

    static long integer(Scalar function, Arguments arguments) {
        String text = arguments.text(0);
        return switch (function) {
            case LENGTH -> length(text);
            case OCTET_LENGTH -> text.getBytes(StandardCharsets.UTF_8).length;
            case ASCII -> text.isEmpty() ? 0 : text.codePointAt(0);
            case STARTS_WITH -> text.startsWith(arguments.text(1)) ? 1 : 0;
            case STRPOS -> {
                int found = text.indexOf(sought(arguments));
                yield found < 0 ? 0 : text.codePointCount(0, found) + 1;
            }
            default -> throw new IllegalArgumentException(function + " gives no integer");
        };
    }

    static String text(Scalar function, Arguments arguments) {
        return switch (function) {
            case SUBSTR -> substring(arguments.text(0), arguments.integer(1), arguments.integer(2));
            case LEFT, RIGHT -> end(arguments.text(0), arguments.integer(1), function == Scalar.LEFT);
            case BTRIM, LTRIM, RTRIM -> trim(function, arguments.text(0), sought(arguments));
            case LPAD, RPAD -> pad(arguments, function == Scalar.LPAD);
            case REPLACE -> replace(arguments);
            case TRANSLATE -> translate(arguments);
            case SPLIT_PART -> part(arguments.text(0), sought(arguments), arguments.integer(2));
            case REPEAT -> {
                int times = (int) Math.max(0, Math.min(Integer.MAX_VALUE, arguments.integer(1)));
                arguments.checkLength((long) times * arguments.text(0).length());
                yield arguments.text(0).repeat(times);
            }
            case REVERSE -> new StringBuilder(arguments.text(0)).reverse().toString();
            case CHR -> {
                long point = arguments.integer(0);
                Arguments.require(point > 0
                        && point <= Character.MAX_CODE_POINT
                        && (point < Character.MIN_SURROGATE || point > Character.MAX_SURROGATE));
                yield Character.toString((int) point);
            }
            case TO_HEX -> Long.toHexString(arguments.integer(0));
            default -> throw new IllegalArgumentException(function + " gives no text");
        };
    }

    /** Where so many code points end, or the text does. */
    static int offset(String text, long points) {
        return points <= 0 ? 0 : points >= length(text) ? text.length() : text.offsetByCodePoints(0, (int) points);
    }

    static int length(String text) {
        return text.codePointCount(0, text.length());
    }

    /** The second argument, once the worst that a search for it can cost is paid. */
    private static String sought(Arguments arguments) {
        arguments.spend((long) arguments.text(0).length() * arguments.text(1).length());
        return arguments.text(1);
    }

    private static String substring(String text, long start, long count) {
        Arguments.require(count >= 0);
        long skipped = Math.max(start, -Long.MAX_VALUE + 1) - 1;
        long end = skipped > 0 && skipped + count < 0 ? Long.MAX_VALUE : skipped + count;
        return text.substring(offset(text, skipped), offset(text, end));
    }

    /** A negative count says how many to leave out at the other end. */
    private static String end(String text, long count, boolean left) {
        long kept = count < 0 ? Math.max(0, length(text) + count) : count;
        return left ? text.substring(0, offset(text, kept)) : text.substring(offset(text, length(text) - kept));
    }

    private static String trim(Scalar function, String text, String unwanted) {
        int start = 0;
        int end = text.length();
        while (function != Scalar.RTRIM && start < end && unwanted.indexOf(text.codePointAt(start)) >= 0) {
            start += Character.charCount(text.codePointAt(start));
        }
        while (function != Scalar.LTRIM && start < end && unwanted.indexOf(text.codePointBefore(end)) >= 0) {
            end -= Character.charCount(text.codePointBefore(end));
        }
        return text.substring(start, end);
    }

    private static String pad(Arguments arguments, boolean left) {
        String text = arguments.text(0);
        String fill = arguments.text(2);
        long wanted = arguments.integer(1);
        if (wanted <= length(text) || fill.isEmpty()) {
            return text.substring(0, offset(text, wanted));
        }
        arguments.checkLength(wanted);
        int missing = (int) wanted - length(text);
        String padding = fill.repeat(missing / length(fill)) + fill.substring(0, offset(fill, missing % length(fill)));
        arguments.checkLength((long) text.length() + padding.length());
        return left ? padding + text : text + padding;
    }

    private static String replace(Arguments arguments) {
        String text = arguments.text(0);
        String old = sought(arguments);
        long growth = (long) arguments.text(2).length() - old.length();
        arguments.checkLength(text.length() + growth * occurrences(text, old));
        return old.isEmpty() ? text : text.replace(old, arguments.text(2));
    }

    private static String translate(Arguments arguments) {
        String from = sought(arguments);
        int[] to = arguments.text(2).codePoints().toArray();
        StringBuilder changed = new StringBuilder();
        arguments.text(0).codePoints().forEach(point -> {
            int found = from.indexOf(point);
            int place = found < 0 ? -1 : from.codePointCount(0, found);
            if (place < to.length) {
                changed.appendCodePoint(place < 0 ? point : to[place]);
            }
        });
        arguments.checkLength(changed.length());
        return changed.toString();
    }

    /** A negative number counts from the end. */
    private static String part(String text, String delimiter, long number) {
        Arguments.require(number != 0);
        long skipped = number > 0 ? number - 1 : occurrences(text, delimiter) + 1 + number;
        int start = 0;
        int end = indexOf(text, delimiter, 0);
        for (; skipped > 0 && end >= 0; skipped--) {
            start = end + delimiter.length();
            end = indexOf(text, delimiter, start);
        }
        return skipped != 0 ? "" : text.substring(start, end < 0 ? text.length() : end);
    }

    /** An empty part is nowhere. */
    private static int indexOf(String text, String part, int from) {
        return part.length() == 1 ? text.indexOf(part.charAt(0), from) : part.isEmpty() ? -1 : text.indexOf(part, from);
    }

    private static int occurrences(String text, String part) {
        int count = 0;
        for (int at = indexOf(text, part, 0); at >= 0; at = indexOf(text, part, at + part.length())) {
            count++;
        }
        return count;
    }
}
