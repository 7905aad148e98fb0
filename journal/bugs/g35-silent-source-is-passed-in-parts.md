# G35: only the first move past a silent source was marked

**Found by** a model testing the fix of [A5](a5-stated-progress-passes-missing-rows.md) (`b5-silent-source-passed-in-parts.py`).

**How it showed.** A gateway died, and another's upload came in seven requests. 60 of its 67 short windows had no mark.

**Cause.** A source that was given up was forgotten at the first move of the watermark past it, however small.

**Fix.** `StatedSources` notes the cluster's time at that move, and marks every move until the watermark has reached that time. No upload that had begun by then has a later stamp, so it does not matter how it is cut, or how slowly it comes.
`status` names the source meanwhile. `Sent-Through: end` from a connector's producer did not end the marks of the source that it had moved, and now does.

**Rejected.** Marks for a minute after the first move would fail a slower upload. Marks for good would make alarms on low values hold back for good, once a gateway was retired without a word.

**Cost.** A replay whose source dies is marked to its end, unless that source speaks again.

**Tests.** `StatedProgressTest` has `anUploadThatPassesASilentSourceIsMarkedAlikeIfItComesInParts`, `aSilentSourceIsMissedUntilTheDataReachesTheTimeAtWhichItWasPassed` and `aProducerEndsTheMarksOfTheSourceThatItMoved`.
