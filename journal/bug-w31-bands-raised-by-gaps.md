# W31: the cluster's own outage raised an alarm on a band

**How it showed.** An independent tester of the core paused a cluster for 4 s under a steady load. `SUM(kw) < 80` and `SUM(kw) > 130` each held back, but `SUM(kw) NOT BETWEEN 80 AND 130` raised, with a mark.

**Cause.** The verdict was tried only on the furthest that a gap could have bent the values, and both ends are outside any band. Sums and extremes were also bent only one at a time.

**Fix.** From the fifth edition, `Turns` finds by halving where each comparison turns and where each sum or difference passes zero, and tries the verdict on the way. Sums and extremes are also bent together.
It searches only for a key that would change or is on hold. The test is the table in `WindowAlarmTest`.

**Ways not taken.** A ladder of factors misses a narrow band, such as `COUNT(*) <> 5`. Trying the rule's constants misses `ABS(SUM(kw) / 7 - 100) > 0.01`.

**Cost.** Up to about 200 more evaluations for each comparison that turns, for such a key in a window with a gap. A rule that needs over 2,000 tries is taken to be explained by the gap.
