# B5: one odd key makes an alarm hold back for every key

**Found by** a model that read the manual for faults with default settings, and ran them on 0.5.0.

**How it shows.** An alarm on `INCREASE(wh) < 1` never raises a stuck meter if some other meter is new, or falls, in each window. It gives `lost` lines.

**Cause.** The step's mark went into the derived stream as a gap, and an alarm holds back where a gap could explain its verdict.

**Fix.** [Marks have two strengths](../weak-marks.md), from level 9.

**Tests.** `WeakMarksTest`, and `WindowAlarmTest.aWeakMarkHoldsNothingBackAndMarksTheChange`.
