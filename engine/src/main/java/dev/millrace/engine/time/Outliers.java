package dev.millrace.engine.time;

/**
 * The few rows that are far ahead of a stream's others, though within its longest jump. They are either the first of a new
 * stretch, or the work of a wrong clock. Only what comes next can tell.
 *
 * @param least the stamp that further rows would back first
 * @param against how many current rows have come since such a jump was last believed
 * @param refuted current rows have come after such a stamp, so a lull speaks for none of them
 */
public record Outliers(int rows, long least, long most, int against, boolean refuted) {
    static final Outliers NONE = new Outliers(0, 0, 0, 0, false);

    static final int LEAST_BACKERS = 10;

    /** Whether they and so many more are too many to be wrong. */
    boolean areBackedBy(int more) {
        return rows + more >= Math.max(LEAST_BACKERS, against);
    }

    boolean awaitLull() {
        return rows > 0 && !refuted;
    }

    /** Where the data seems to have got to, if they are many or follow a jump that was just believed. Otherwise 0. */
    long reach() {
        return awaitLull() && (rows >= LEAST_BACKERS || against == 0) ? most : 0;
    }

    /** For a request's current rows. Those that take the stream forward show that it goes on without the outliers. */
    Outliers after(int currentRows, boolean advanced) {
        int all = Math.min(DataClock.WITNESSES, against + currentRows);
        return new Outliers(advanced ? 0 : rows, least, most, all, rows > 0);
    }

    /** @param alone their request had no current row, as the one that ends a replay has none */
    Outliers with(int more, long first, long last, boolean alone) {
        boolean afresh = rows == 0 || (alone && refuted);
        return new Outliers(
                rows + more,
                afresh ? first : Math.min(least, first),
                afresh ? last : Math.max(most, last),
                against,
                refuted && !alone);
    }

    /** What is left once this stamp is believed. */
    Outliers beyond(long stamp) {
        return rows > 0 && most > stamp ? new Outliers(1, most, most, 0, refuted) : NONE;
    }
}
