package dev.millrace.records.text;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How some text spells its records. A request's body is in the {@link #PLAIN} dialect. A file is in the one that its user
 * states, so messages about a file name the command's option that would settle a doubt.
 *
 * @param nullMarks what stands for NULL, in any column
 * @param decimalMark null if the numbers must show it themselves
 * @param sources the fields that columns come from, where their names do not say
 * @param fileTimes null only in the plain dialect
 */
public record Dialect(
        Set<String> nullMarks,
        @Nullable DecimalMark decimalMark,
        List<Source> sources,
        @Nullable FileTimes fileTimes) {
    public static final Dialect PLAIN = new Dialect(Set.of(), null, List.of(), null);

    /** Once one is stated, the other may separate thousands. */
    public enum DecimalMark {
        POINT,
        COMMA
    }

    /** A field is given by its name, or in CSV by its place, as in {@code #1}. */
    public record Source(String column, String field) {}

    public Dialect withTimes(FileTimes times) {
        return new Dialect(nullMarks, decimalMark, sources, times);
    }

    boolean isOfFile() {
        return fileTimes != null;
    }

    long parseTime(int column, char[] text, int offset, int length) {
        return fileTimes == null
                ? Timestamps.parse(text, offset, length)
                : fileTimes.parse(column, text, offset, length);
    }

    /** A sentence to end a message with, if there is a command line on which to follow it. */
    String advise(String advice) {
        return isOfFile() ? ". " + advice : "";
    }
}
