package dev.millrace.cluster.results;

/**
 * Lets a replica pass over most of a twin's past. It may give the other windows all the same.
 *
 * @param through every window after this place is wanted
 * @param stamp an earlier one is wanted only if its rows reach past this
 */
public record Skim(long through, long stamp) {
    public static final Skim NONE = new Skim(0, 0);

    /** What serves both readers. */
    public Skim and(Skim other) {
        return new Skim(Math.min(through, other.through), Math.min(stamp, other.stamp));
    }
}
