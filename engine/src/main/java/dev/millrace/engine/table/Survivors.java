package dev.millrace.engine.table;

import java.util.Arrays;

/**
 * Where the rows of a {@link RowStore} lie in the columns of the one that it was made from.
 *
 * @param places of the rows that it began with, in rising order
 * @param end where the rows that it has had since begin
 */
record Survivors(int[] places, int end) {
    int placeOf(int row) {
        return row < places.length ? places[row] : end + (row - places.length);
    }

    /** The row that lies there, or a negative number if that place was left behind. */
    int rowAt(int place) {
        return Arrays.binarySearch(places, place);
    }
}
