package dev.millrace.records.text;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * How some text spells its records. A request's body is in the {@link #PLAIN} dialect. A file is in the one that its user
 * states, so messages about a file name the command's option that would settle a doubt.
 *
 * @param nullMarks what stands for NULL, in any column
 * @param notes how the lines of CSV begin that are no records
 * @param decimalMark null if the numbers must show it themselves
 * @param sources the fields that columns come from, where their names do not say
 * @param fileTimes null if times are read as in a request
 * @param isOfFile whether names are matched loosely, and messages may advise a command's options
 * @param unmet the sources that no field has matched yet. Any thread may take from it
 * @param readsOnlyTimes whether all other values are passed over, so that only a time can be at fault
 * @param ofPart gathers the style of one part of a file, for its reader to judge. Null if the text is judged alone
 */
public record Dialect(
        Set<String> nullMarks,
        List<String> notes,
        @Nullable DecimalMark decimalMark,
        List<Source> sources,
        @Nullable FileTimes fileTimes,
        boolean isOfFile,
        Set<Source> unmet,
        boolean readsOnlyTimes,
        @Nullable CsvStyle ofPart) {
    public static final Dialect PLAIN =
            new Dialect(Set.of(), List.of(), null, List.of(), null, false, Set.of(), false, null);

    public Dialect {
        for (Source one : sources) {
            for (Source other : sources) {
                if (one.field.equalsIgnoreCase(other.field) && !one.column.equalsIgnoreCase(other.column)) {
                    throw new MillraceException(
                            ErrorCode.BAD_REQUEST,
                            "--column gives the field " + one.field + " to both " + one.column + " and " + other.column
                                    + ", and a field fills only one column");
                }
            }
        }
    }

    /** Once one is stated, the other may separate thousands. */
    public enum DecimalMark {
        POINT,
        COMMA
    }

    /** A field is given by its name, or in CSV by its place, as in {@code #1}. */
    public record Source(String column, String field) {
        boolean startsWith(String path) {
            return field.regionMatches(true, 0, path, 0, path.length());
        }

        public boolean isOf(Schema schema) {
            return schema.columns().stream()
                    .anyMatch(each -> each.name().written().equalsIgnoreCase(column));
        }
    }

    /** The plain one, but for where these columns come from, and for how times are read unless that is null. */
    public static Dialect ofMessages(List<Source> sources, @Nullable FileTimes times) {
        return sources.isEmpty() && times == null
                ? PLAIN
                : new Dialect(Set.of(), List.of(), null, sources, times, false, allUnmet(sources), false, null);
    }

    private static Set<Source> allUnmet(List<Source> sources) {
        Set<Source> unmet = ConcurrentHashMap.newKeySet();
        unmet.addAll(sources);
        return unmet;
    }

    public static Dialect ofFile(
            Set<String> nullMarks,
            List<String> notes,
            @Nullable DecimalMark decimalMark,
            List<Source> sources,
            FileTimes times) {
        return new Dialect(nullMarks, notes, decimalMark, sources, times, true, allUnmet(sources), false, null);
    }

    public Dialect withTimes(FileTimes times) {
        return new Dialect(nullMarks, notes, decimalMark, sources, times, isOfFile, unmet, false, null);
    }

    public Dialect forOnly(FileTimes times) {
        return new Dialect(nullMarks, notes, decimalMark, sources, times, isOfFile, unmet, true, null);
    }

    public Dialect gathering(CsvStyle style) {
        return new Dialect(nullMarks, notes, decimalMark, sources, fileTimes, isOfFile, unmet, readsOnlyTimes, style);
    }

    /** Whether it spells all but names and times as a request does, and each time means the same wherever it stands. */
    boolean isRegular() {
        return nullMarks.isEmpty() && notes.isEmpty() && decimalMark == null && !readsOnlyTimes && !countsTimes();
    }

    boolean isNote(CharSequence lineStart) {
        return !notes.isEmpty() && notes.stream().anyMatch(lineStart.toString()::startsWith);
    }

    boolean passesOver(ColumnType type) {
        return readsOnlyTimes && type != ColumnType.TIMESTAMP;
    }

    /** Whether a time's meaning can depend on how often it has been read. */
    boolean countsTimes() {
        return fileTimes != null && fileTimes.needsFileOrder();
    }

    /** Whether a source begins so, as {@code ENERGY.Power[0]} does with {@code ENERGY.} and {@code ENERGY.Power[}. */
    boolean looksInto(String path) {
        return sources.stream().anyMatch(source -> source.startsWith(path));
    }

    long parseTime(int column, char[] text, int offset, int length) {
        return fileTimes == null
                ? Timestamps.parseInRecord(text, offset, length)
                : fileTimes.parse(column, text, offset, length);
    }

    /** A sentence to end a message with, if there is a command line on which to follow it. */
    String advise(String advice) {
        return isOfFile() ? ". " + advice : "";
    }
}
