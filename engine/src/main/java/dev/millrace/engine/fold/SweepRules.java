package dev.millrace.engine.fold;

/**
 * When folds are {@linkplain Sweep swept}. No result depends on it.
 *
 * @param fewestFolds that could be swept, before a sample is taken at all
 * @param sampleRows no more than a block has
 * @param gainOfAMatch the work that a match saves by being swept, and not found in the index
 * @param mostRows that wait
 */
public record SweepRules(int fewestFolds, int sampleRows, long gainOfAMatch, int mostRows) {
    public static final SweepRules USUAL = new SweepRules(64, 1024, 100, 65_536);
}
