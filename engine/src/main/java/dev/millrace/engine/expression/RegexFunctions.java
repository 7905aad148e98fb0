package dev.millrace.engine.expression;

import com.google.re2j.Matcher;
import dev.millrace.sql.plan.Regex;
import dev.millrace.sql.plan.RegexOutline;
import dev.millrace.sql.plan.Scalar;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The functions of regular expressions. One search is linear, but all the matches in a text need not be, so every step is counted. */
final class RegexFunctions {
    private record Source(String pattern, String flags) {}

    private static final Compiled<Source, Regex> REGEXES = new Compiled<>(
            source -> new Regex(source.pattern, source.flags), regex -> 16 + regex.size() * (1 + regex.groups() / 8));

    private static final Compiled<Source, RegexScanner> SCANNERS = new Compiled<>(
            source -> new RegexScanner(RegexOutline.of(source.pattern, source.flags)), RegexScanner::weight);

    private RegexFunctions() {}

    static long count(Scalar function, Arguments arguments) {
        if (function == Scalar.REGEXP_LIKE) {
            long found = scanner(arguments).find(arguments.text(0), arguments);
            return (found == RegexScanner.UNSURE ? matcher(arguments).find() : found != RegexScanner.NOT_FOUND) ? 1 : 0;
        }
        Matcher matcher = matcher(arguments);
        long count = 0;
        for (boolean found = findFrom(matcher, arguments); found; found = findNext(matcher, arguments.text(0))) {
            count++;
        }
        return count;
    }

    /** Null where nothing matches, which is no fault. */
    static @Nullable String text(Scalar function, Arguments arguments) {
        boolean wantsFirst = function == Scalar.REGEXP_SUBSTR
                && arguments.integer(3) == 1
                && arguments.integer(4) == 1
                && arguments.integer(5) >= 0;
        long span = wantsFirst
                ? scanner(arguments).locate(arguments.text(0), arguments.integer(5), arguments)
                : RegexScanner.UNSURE;
        if (span != RegexScanner.UNSURE) {
            return span == RegexScanner.NOT_FOUND
                    ? null
                    : arguments.text(0).substring(RegexScanner.startOf(span), RegexScanner.endOf(span));
        }
        Matcher matcher = matcher(arguments);
        if (function == Scalar.REGEXP_REPLACE) {
            return replace(matcher, arguments);
        }
        long group = arguments.integer(5);
        Arguments.require(arguments.integer(4) > 0 && group >= 0);
        boolean found = findFrom(matcher, arguments);
        for (long number = 1; found && number < arguments.integer(4); number++) {
            found = findNext(matcher, arguments.text(0));
        }
        // With no groups, PostgreSQL takes the whole match for the first.
        return found && group <= Math.max(1, matcher.groupCount())
                ? group(matcher, (int) Math.min(group, matcher.groupCount()), arguments.text(0))
                : null;
    }

    private static String replace(Matcher matcher, Arguments arguments) {
        String text = arguments.text(0);
        boolean all = arguments.text(2).contains("g");
        StringBuilder changed = new StringBuilder();
        int copied = 0;
        for (boolean found = matcher.find(); found; found = all && findNext(matcher, text)) {
            changed.append(text, copied, matcher.start());
            appendReplacement(matcher, arguments, changed);
            copied = matcher.end();
        }
        arguments.checkLength((long) changed.length() + text.length() - copied);
        return changed.append(text, copied, text.length()).toString();
    }

    /** {@code \1} to {@code \9} are groups, {@code \&} is the match, and {@code \\} is a backslash. */
    private static void appendReplacement(Matcher matcher, Arguments arguments, StringBuilder changed) {
        String replacement = arguments.text(3);
        arguments.spend(replacement.length());
        for (int at = 0; at < replacement.length(); at++) {
            char next = replacement.charAt(at);
            int escaped = next == '\\' && at + 1 < replacement.length()
                    ? "&123456789\\".indexOf(replacement.charAt(at + 1))
                    : -1;
            if (escaped < 0 || escaped > 9) {
                changed.append(next);
            } else if (escaped <= matcher.groupCount()) {
                changed.append(Objects.toString(group(matcher, escaped, arguments.text(0)), ""));
            }
            at += escaped < 0 ? 0 : 1;
            arguments.checkLength(changed.length());
        }
    }

    private static @Nullable String group(Matcher matcher, int group, String text) {
        return matcher.start(group) < 0 ? null : text.substring(matcher.start(group), matcher.end(group));
    }

    private static boolean findFrom(Matcher matcher, Arguments arguments) {
        long skipped = arguments.integer(3) - 1;
        Arguments.require(arguments.integer(3) > 0);
        return skipped <= TextFunctions.length(arguments.text(0))
                && matcher.find(TextFunctions.offset(arguments.text(0), skipped));
    }

    /** After an empty match the search moves on by a whole code point. */
    private static boolean findNext(Matcher matcher, String text) {
        int end = matcher.end();
        return end > matcher.start()
                ? matcher.find(end)
                : end < text.length() && matcher.find(text.offsetByCodePoints(end, 1));
    }

    private static Matcher matcher(Arguments arguments) {
        Regex regex = REGEXES.get(sourceOf(arguments));
        return regex.matcher(new Metered(regex.prepare(arguments.text(0)), regex.size(), arguments));
    }

    private static RegexScanner scanner(Arguments arguments) {
        Map<String, RegexScanner> byFlags = arguments.made(1, pattern -> new Object2ObjectArrayMap<>(1));
        return byFlags.computeIfAbsent(arguments.text(2), flags -> SCANNERS.get(sourceOf(arguments)));
    }

    private static Source sourceOf(Arguments arguments) {
        return new Source(arguments.text(1), arguments.text(2));
    }

    /** Text that charges for each character that is read. */
    private record Metered(String text, int stepsPerChar, Arguments payer) implements CharSequence {
        @Override
        public char charAt(int index) {
            payer.spend(stepsPerChar);
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
