# V5: an edit of a query kept the alarm over it from clearing

**Found by** a model using the product for a week's work.

**How it showed.** A query gained `WHERE voltage < 207`. The alarm over it raised, and never cleared. The edit was taken with no word.

**Cause.** Only a test of results was refused. A test of the stream under a query gave a notice at `CREATE`, and an edit never asked for notices.

**Fix.** Any test under an alarm that hides every row that would clear it is refused. `AlarmFit.obstacleTo` is now the one check of `CREATE`, of a replacement and of `apply`, and `status` names a running alarm that fails it.
An alarm's own `WHERE` on a stream still gets only the notice, since it is in its author's sight and no edit elsewhere can change it.

**Tests.** `AlarmFormsTest.anEditUnderOneDoesNotKeepItFromClearing` and `MeaningSqlTest`.
