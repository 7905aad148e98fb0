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

    private static final int GROWTH = 8;
    private static final int FREE_WORDS = 256;

    boolean narrows() {
        return isExact || boxes.stream().allMatch(Draft::hasBox);
    }

    /** Whether pairing each of its boxes with each of these leaves them within a few times their size. */
    boolean isAffordableWith(List<Draft> others) {
        long own = TermPlanner.wordsOf(boxes);
        long theirs = TermPlanner.wordsOf(others);
        return own * others.size() + theirs * boxes.size() <= GROWTH * (own + theirs) + FREE_WORDS;
    }
}
