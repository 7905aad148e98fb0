/**
 * MATCH_RECOGNIZE.
 *
 * <pre>a step's rows --> openings --> the rows of keys that are in play, sorted --> each pattern's attempts --> matches</pre>
 *
 * <p>A fold keeps nothing between batches, so it cannot know which rows go on with a match. It only packs them, once for all the patterns
 * that read the same rows. Those travel and wait for the watermark as the state of an ordinary window, which is a <em>step</em>.
 *
 * <p>At the shard, one pass in vectors finds the rows that could begin a match of any of those patterns. Only the rows of their keys, and
 * of keys that have a match under way, are sorted and looked at one by one.
 *
 * <p>Each way in which a match could still go on is an <em>attempt</em>. All of a key's advance together, in the order in which
 * backtracking would try them. An attempt keeps <em>tallies</em> and no rows, so a long match takes no more room than a short one.
 */
package dev.millrace.engine.pattern;
