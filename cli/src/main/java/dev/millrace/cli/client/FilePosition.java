package dev.millrace.cli.client;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.input.RecordFile;
import dev.millrace.records.encoding.RowsDigest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How much of a file a stream has taken. The cluster keeps it, and moves it in the same step as it takes each part, so it is
 * right however the command ends.
 *
 * @param checksum of what was taken, to tell that the file still reads the same
 */
record FilePosition(Unit unit, long count, long checksum) {
    enum Unit {
        /** The checksum is a {@link RowsDigest}. */
        ROWS,
        /** As releases before 0.3.0 stored it. The checksum is of the parts' own. */
        PARTS
    }

    static final FilePosition START = new FilePosition(Unit.ROWS, 0, 0);
    static final FilePosition NO_PARTS = new FilePosition(Unit.PARTS, 0, 0);

    private static final String ROWS_MARK = "r";
    private static final Pattern TEXT =
            Pattern.compile("(" + ROWS_MARK + ")?(\\d{1,18})_(\\p{XDigit}{1,16})(_\\p{XDigit}+)?");
    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    static FilePosition parse(String text) {
        Matcher fields = TEXT.matcher(text);
        if (fields.matches()) {
            return new FilePosition(
                    fields.group(1) == null ? Unit.PARTS : Unit.ROWS,
                    Long.parseLong(fields.group(2)),
                    Long.parseUnsignedLong(fields.group(3), 16));
        } else if (!text.isEmpty()) {
            throw new CommandFailure("the stream has a source of this name that is not a file, at '" + text + "'");
        }
        return START;
    }

    static boolean isInParts(String text) {
        return TEXT.matcher(text).matches() && !text.startsWith(ROWS_MARK);
    }

    static FilePosition of(RowsDigest rows) {
        return new FilePosition(Unit.ROWS, rows.rowCount(), rows.value());
    }

    FilePosition after(RecordFile.Part<?> part) {
        return new FilePosition(
                Unit.PARTS, count + 1, checksum * ODD_MULTIPLIER + Integer.toUnsignedLong(part.checksum()));
    }

    String text() {
        return (unit == Unit.ROWS ? ROWS_MARK : "") + count + "_" + Long.toHexString(checksum);
    }

    /** As one command stores it. No other stores the same text, so a request that is long under way cannot find it there again. */
    String textOf(long command) {
        return text() + "_" + Long.toHexString(command);
    }
}
