package dev.millrace.sql.plan;

/**
 * How an operator passes on the doubt about some of its input: that it is partial, has a gap, or lacks the rows of a notice. Every
 * {@link QueryPlan} states its own. The windows that hold such input are always in doubt, so this says only what else is.
 *
 * @param reachMs how much later a result may be missing that such input would have begun. Notices last this much longer in its results, and
 *     so does the doubt about its start
 * @param remembers whether it keeps something from one window to the next, and so marks results that no notice covers. Each query above it must
 *     then give a line for such a window, even if a condition leaves it no rows
 * @param isOnward whether results past its reach may differ with no mark, so that its notices must say so
 * @param hidesResults whether it cannot know of a result that such input would have begun. Marks in the results that it reads then need a notice
 */
public record Doubt(long reachMs, boolean remembers, boolean isOnward, boolean hidesResults) {
    /** Each result rests only on its own window. That is so for alerts, and for windows over a stream, a query, a union or a join. */
    public static final Doubt IN_PLACE = new Doubt(0, false, false, false);

    /** A key keeps a state. A change is marked if the hold that led to it overlaps the doubt, and a read of the state says if it may be wrong. */
    static final Doubt OF_STATE = new Doubt(0, true, false, false);

    /** A key that is wrongly raised or cleared counts until its next reading, and may decide a change at any time meanwhile. */
    static final Doubt OF_COUNTS = new Doubt(0, true, true, false);

    /** A key's next row steps over a missing one, however much later it comes. */
    static final Doubt OF_STEPS = new Doubt(0, true, true, false);

    /** A row is given when its session ends, however much later that is. */
    static Doubt ofSessions(long gapMs) {
        return new Doubt(gapMs, true, true, true);
    }

    /** Each match decides where the next begins. */
    static Doubt ofPattern(long withinMs) {
        return new Doubt(withinMs, true, true, true);
    }
}
