# J2: a retention that was mistyped and then lengthened kept no backup

**Found by** a model testing the operator's tools.

**How it showed.** `'8 s'` was typed for `'8 d'`, the records went, and the retention was mended. The next backup deleted the archive's copy too.

**Cause.** The backup looked for a retention that was now shorter, or for early expiry under one that was now equal. A longer one met neither.

**Fix.** Records count as deleted if more have outlived their retention than the last backup's retention allows, and than had at that backup. The second half matters: without it, each later backup would take the same old deletion for a new one.
Both are in the cluster's running time, where the old test used the wall's.

**Tests.** `KeptStatesTest.aRetentionThatWasMendedHasDeletedAllTheSame`, and `DeletionHistoriesTest`.
