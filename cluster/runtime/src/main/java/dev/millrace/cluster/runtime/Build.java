package dev.millrace.cluster.runtime;

import dev.millrace.engine.time.Edition;

/**
 * What a node's program is. One number, the level of an {@link Edition}, stands for its messages, its files and its rules.
 *
 * @param level the highest that it speaks
 */
public record Build(String release, int level) {
    public static final String RELEASE = "0.7.0";
    public static final Build THIS = new Build(RELEASE, Edition.newest().level());

    /**
     * A cluster that is below this comes to it as soon as this build leads, and goes further only when its upgrade is finalized. No build speaks
     * a level below the seventh.
     */
    public int lowestLevel() {
        return Math.max(Edition.SEVENTH.level(), level - 1);
    }

    public boolean speaksWith(int othersLevel) {
        return lowestLevel() <= othersLevel && othersLevel <= level + 1;
    }
}
