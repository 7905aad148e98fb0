# S11: after a restore, audit numbers were given out again

**Found by** an independent tester of the operator's tools. A copy that went on with `audit --from` after a restore had the numbers 0 to 6 with no gap, and lacked the creation of an administrator's token.

**Cause.** Numbers went on from the restored log, and a lost end made no entry.

**Fix.** From the sixth edition a lost end adds an entry `end_of_log_lost`, whose number is the cluster's time in milliseconds. That is above any that the lost ticks gave out, also if one backup is restored twice.

**Test.** `AccessTest.aCopyOfTheAuditRecordThatGoesOnAfterARestoreMissesNothingAndShowsTheLoss` fails without the fix.

**Cost.** Numbers then have 13 digits. A loss that only [cannot be ruled out](l9-old-disk-beside-a-lost-one.md) makes them jump too. The promise checker was first changed to allow such a jump. Its reviewer found that this would pass a needless one, and its runs lose no end of the log, so it is back as it was.
