package dev.millrace.kafka;

/**
 * All that decides whether a message is read or rejected, besides the message. It is stored as the detail of a {@link Mark} in the
 * stream of rejected rows. Releases before 0.4.0 stored only the columns, and refused no such day.
 *
 * @param columns how many of the stream's columns are known
 * @param refusesDays whether a spreadsheet's day number is refused even if it is a multiple of 1,000
 */
record Reading(int columns, boolean refusesDays) {
    private static final int REFUSES_DAYS = 1_000_000;

    static Reading ofDetail(int detail) {
        return new Reading(detail % REFUSES_DAYS, detail >= REFUSES_DAYS);
    }

    int detail() {
        return columns + (refusesDays ? REFUSES_DAYS : 0);
    }
}
