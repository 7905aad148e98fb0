# A25: an `INCREASE` from before 0.4.0 marked no dip, jump or reset

**Found by** a model reading [the narrowed promises](../narrowed-promises-of-answers.md).

**How it showed.** A query of release 0.3.0 billed a misread digit, or took a fall of under 10% for a dip, and its subscribers had no mark. Only the upgrade named it.

**Cause.** Its stored plan and its checkpoints lack what a newer query checks each step by.

**Fix.** From level 8 it marks each reading that is no plain rise, by what it does keep. No value changes. To plan it anew would move its windows' edges under its readers, and lose each key's last reading.

**What is left.** Release 0.2.0 stored an `INCREASE` as a plain sum over `LAG`, so the engine cannot tell that it is a counter. The upgrade names those queries.

**Cost.** It marks more than a new query does: every dip, and a large rise after a long silence.

**Test.** `OldCountersTest.anIncreaseFromBeforeCheckedStepsMarksADipAJumpAndAReset`.
