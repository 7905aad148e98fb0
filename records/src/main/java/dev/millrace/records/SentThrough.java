package dev.millrace.records;

/**
 * A source's word that all its rows with stamps before this time are acknowledged, once the request that says so is. The stream's
 * watermark waits for it.
 */
public record SentThrough(long epochMs) {
    public static final String HEADER = "Sent-Through";

    /** The source has nothing more to send, and is no longer waited for. */
    public static final SentThrough END = new SentThrough(Long.MAX_VALUE);

    private static final String END_TEXT = "end";

    /** Throws {@link MillraceException} if the time is negative, or is plainly in another unit. */
    public static SentThrough of(long epochMs) {
        if (epochMs < 0) {
            throw notATime(Long.toString(epochMs));
        }
        try {
            return new SentThrough(EpochMillis.checked(epochMs));
        } catch (MillraceException wrongUnit) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, HEADER + ": " + wrongUnit.getMessage());
        }
    }

    /** Reads the header's value. */
    public static SentThrough parse(String text) {
        try {
            return text.equals(END_TEXT) ? END : of(Long.parseLong(text));
        } catch (NumberFormatException e) {
            throw notATime(text);
        }
    }

    public boolean isEnd() {
        return epochMs == END.epochMs;
    }

    /** The header's value. */
    public String text() {
        return isEnd() ? END_TEXT : Long.toString(epochMs);
    }

    private static MillraceException notATime(String text) {
        return new MillraceException(
                ErrorCode.BAD_REQUEST,
                HEADER + " must be epoch milliseconds from 0, or '" + END_TEXT + "', not '" + text + "'");
    }
}
