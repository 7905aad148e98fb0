# A23: `SELECT` from `RAISED` of a dropped alarm looked all quiet

**Found by** a model testing reads, as a lead.

**How it showed.** The answer had no rows and no notice, though the manual promises one for a dropped query.

**Cause.** Only a scan of windows gave that notice.

**Fix.** This read gives it too. If the `DROP` comes while it runs, it fails and asks to be sent again. It costs nothing.

**Test.** `NoticesTest.aSelectOfWhatADroppedAlarmHasRaisedSaysWhyItIsEmpty`.
