# A26: a pattern over a new `INCREASE` reports a loss on a healthy cluster

**Found by** a model testing the fix of [M3](m3-marked-window-hides-a-match.md), which caused it.

**How it shows.** A pattern or a `SESSION` reads a new `INCREASE`, `LAG`, `TIME_WEIGHTED_AVG` or `SESSION`. Its subscribers get a `lost` notice, though no record was lost. It is `onward`, so later subscribers get it too.

**Cause.** The input marks its first windows for its own start. Such a mark may hide a match as a real gap does, and results do not tell the two apart.

**Fix.** A pattern's start now includes that of its new inputs, through their first whole window. `StartMarks.settledFrom` says where that ends, both for the notice and for the marks of the results above, which last that much longer.
So there is no notice if each key reports once a window. That holds only for steps that are as new as the input, which a tester saw that the first form of this fix did not check.
Sessions on a stream with no earlier record have no marks for their start, and so give no notice either.

**Cost.** A match that would have begun in that one window has no notice, like one that began before the query, even if a counter really fell there. The window itself still has its `lost` line. `DoubtPropertyTest` excuses that window.

**Still open.** On a stream that has had records, a key whose first reading comes later still gives the notice. That is the usual case for a `LAG` with no window, and for a new meter. So does a session that began in its first gap, as in [M4](m4-alarm-holds-back-for-new-sessions.md).

It has no fix short of reading the log from before the query. Take two runs that differ only in a meter's last reading before the `CREATE`. In one, its first step would have begun a match, which is missing and must be told. In the other it would not.
The query sees the same records in both.

| Option | Why not |
|---|---|
| A third kind of mark for first readings, which gives no notice | It would hide the first run's missing match |
| No notice for one whole `WITHIN` | That may be a day, in which counters really fall |
| `lost` lines for one `WITHIN` after each first reading | Every new meter would hold back the alarms above for as long |

**Tests.** `OwnStartMarksTest.aPatternOverANewQueryReportsNoLoss`. The two after it are those two runs, and the second is expected to fail.

**Settled in 0.6.0.** [Weak marks](../weak-marks.md) now tell these from a stall's, so they hold no alarm back. The notice stays, by the proof above: it says that a match may be missing, and one may be.
The manual states that as a limit, and the second test now asserts the notice.
