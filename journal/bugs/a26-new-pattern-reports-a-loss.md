# A26: a pattern over a new `INCREASE` reports a loss on a healthy cluster

**Found by** a model testing the fix of [M3](m3-marked-window-hides-a-match.md), which caused it.

**How it shows.** A pattern or a `SESSION` reads a new `INCREASE`, `LAG`, `TIME_WEIGHTED_AVG` or `SESSION`. Its subscribers get a `lost` notice, though no record was lost. It is `onward`, so later subscribers get it too.

**Cause.** The input marks its first windows for its own start. Such a mark may hide a match as a real gap does, and results do not tell the two apart.

**Open.** No fix has been tried. To undo M3's would bring back missing matches with no warning, which is worse. A fix must tell an operator's start marks from gaps, as the rest of [M4](m4-alarm-holds-back-for-new-sessions.md) needs.

**Test.** `OwnStartMarksTest.aPatternOverANewIncreaseReportsNoLoss` is expected to fail.
