package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;
import java.util.List;

/**
 * What the planning of one filter may take, which follows from the filter's size alone. Once it is spent, nothing more is taken apart,
 * and the conditions that are left are evaluated for the rows that get to them. That changes what matching costs, and never what it finds.
 *
 * <p>A <em>step</em> is a look at one part of an expression or formula, or about a byte that is made on the way. A <em>word</em> is eight
 * bytes that the index keeps.
 */
final class Budget {
    private static final int STEPS_EACH = 512;
    private static final int FREE_STEPS = 1 << 15;
    private static final int WORDS_EACH = 8;
    private static final int FREE_WORDS = 192;

    /** A filter is planned again only while it has taken fewer steps in all than so many plannings may. */
    private static final int PLANNINGS = 3;

    private static final int CHARS_IN_A_PART = 4;
    private static final int WALKS_IN_A_READ = 8;
    private static final int STEPS_FOR_A_PART_MADE = 16;

    /** Its entries in the arrays of {@link Terms}, and in a leaf. */
    private static final int WORDS_OF_A_TERM = 8;

    private final Dimensions dimensions;
    private long size;
    private long steps;
    private long keptWords;

    Budget(Dimensions dimensions) {
        this.dimensions = dimensions;
    }

    /** In columns, literals and operators. A long text counts as several. */
    static long sizeOf(Expr expr) {
        long parts = 1;
        if (expr instanceof Expr.Call call) {
            for (Expr operand : call.operands()) {
                parts += sizeOf(operand);
            }
        } else if (expr instanceof Expr.TextLiteral text) {
            parts += text.value().length() / CHARS_IN_A_PART;
        }
        return parts;
    }

    static long mostSteps(long size) {
        return STEPS_EACH * size + FREE_STEPS;
    }

    static long mostWords(long size) {
        return WORDS_EACH * size + FREE_WORDS;
    }

    static boolean allowsAnotherPlanning(Written filter) {
        return filter.term().steps < PLANNINGS * mostSteps(sizeOf(filter.filter()));
    }

    static long wordsOf(List<Draft> drafts) {
        long words = 0;
        for (Draft draft : drafts) {
            words += WORDS_OF_A_TERM + draft.words();
        }
        return words;
    }

    void begin(Expr filter) {
        size = sizeOf(filter);
        steps = 0;
        keptWords = 0;
    }

    /** Those that the filter in hand has taken. */
    long steps() {
        return steps;
    }

    boolean isSpent() {
        return steps > mostSteps(size) || !hasRoomFor(0);
    }

    void spend(long count) {
        steps += count;
    }

    /** Pays for the few walks through an expression that it takes to decide on it, unless it is spent. */
    boolean tryToRead(Expr expr) {
        if (isSpent()) {
            return false;
        }
        steps += WALKS_IN_A_READ * sizeOf(expr);
        return true;
    }

    void onMade(Expr expr) {
        steps += STEPS_FOR_A_PART_MADE * sizeOf(expr);
    }

    void onMade(List<Draft> drafts) {
        steps += Long.BYTES * wordsOf(drafts);
    }

    void keep(long words) {
        keptWords += words;
    }

    boolean hasRoomFor(long words) {
        return keptWords + dimensions.heldWords() + words <= mostWords(size);
    }

    /** Whether there is room to pair each of the first with each of the second, and for so many more words in each pair. */
    boolean hasRoomForPairs(List<Draft> firsts, List<Draft> seconds, long moreWords) {
        long pairs = (long) firsts.size() * seconds.size();
        steps += firsts.size() + seconds.size();
        return !isSpent()
                && hasRoomFor(wordsOf(firsts) * seconds.size()
                        + wordsOf(seconds) * firsts.size()
                        + pairs * (moreWords - WORDS_OF_A_TERM));
    }
}
