# A20: an alarm on `RAISED` missed a raise after its notice had ended

**Found by** `DoubtPropertyTest`, in a run with a restore.

**How it showed.** The record that raised a meter was lost, and the meter sent nothing for a while. A second meter was raised after the loss. The alarm that counts them should have raised then, and its subscriber had no mark or notice for that time.

**Cause.** It had the `Doubt` of any alarm, whose keys can go wrong only inside a notice's span. But a wrong count stands, and may decide a change much later.

**Fix.** Its notices, and those above it, are `onward` from level 8. `Spread` also dropped that for any query whose windows are one millisecond.

**Cost.** A new subscriber of such an alarm gets the last earlier notice of each cause.

**Test.** `WhereFeaturesMeetTest.aLateRowMayChangeACountOfRaisedKeysLongAfter`.
