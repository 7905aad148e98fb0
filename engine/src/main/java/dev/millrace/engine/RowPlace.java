package dev.millrace.engine;

/**
 * A place among the records of one tick, in one of the two orders in which alarms take them.
 *
 * @param goesByStamp they go by their stamps, and by offset only where those are equal. If not, by offset alone, and the stamp is not used
 */
public record RowPlace(boolean goesByStamp, long stamp, long offset) {
    public boolean isAfter(long rowStamp, long rowOffset) {
        return (goesByStamp && rowStamp != stamp) ? rowStamp < stamp : rowOffset < offset;
    }
}
