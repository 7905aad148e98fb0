package dev.millrace.engine.match;

import java.util.List;

/**
 * Boxes, one of which has each row in which a condition is TRUE.
 *
 * @param isExact whether they have no other row
 * @param overlaps whether a row may be in several
 */
record Cover(List<Draft> boxes, boolean isExact, boolean overlaps) {
    static final Cover EVERYTHING = new Cover(List.of(new Draft()), false, false);

    boolean narrows() {
        return isExact || boxes.stream().allMatch(Draft::hasBox);
    }
}
