package dev.millrace.cli.client;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.input.RecordFile;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How much of a file a stream has taken. The cluster keeps it, and moves it in the same step as it takes each part, so it is
 * right however the command ends.
 *
 * @param checksum of the text of those parts, to tell that the file is still the same
 */
record FilePosition(long parts, long checksum) {
    static final FilePosition START = new FilePosition(0, 0);

    private static final Pattern TEXT = Pattern.compile("(\\d{1,18})_(\\p{XDigit}{1,16})");
    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    static FilePosition parse(String text) {
        Matcher fields = TEXT.matcher(text);
        if (fields.matches()) {
            return new FilePosition(Long.parseLong(fields.group(1)), Long.parseUnsignedLong(fields.group(2), 16));
        } else if (!text.isEmpty()) {
            throw new CommandFailure("the stream has a source of this name that is not a file, at '" + text + "'");
        }
        return START;
    }

    FilePosition after(RecordFile.Part<?> part) {
        return new FilePosition(parts + 1, checksum * ODD_MULTIPLIER + Integer.toUnsignedLong(part.checksum()));
    }

    /** The cluster forgets a position that is empty. */
    String text() {
        return parts == 0 ? "" : parts + "_" + Long.toHexString(checksum);
    }
}
