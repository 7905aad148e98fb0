package dev.millrace.engine.table;

/**
 * Which values of the rows that a {@link TableChange} replaces go on.
 *
 * @param keepsLeftOut whether those of the columns that its writer left out do
 * @param continuedRows the rows that only add to a point, and so keep each value for which they have none. They are in order, and numbered
 *     among those that are not skipped
 */
public record Merging(boolean keepsLeftOut, int[] continuedRows) {
    public static final Merging LEFT_OUT = new Merging(true, new int[0]);
    public static final Merging NONE = new Merging(false, new int[0]);
}
