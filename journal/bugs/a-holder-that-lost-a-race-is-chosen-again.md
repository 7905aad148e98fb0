# A holder that lost a race is chosen again

**Fixed.** No release had it.

**How it showed.** Two of five nodes die, and the view does not know yet. The second batch after that was again sent to both, waited for them, and named one as a holder. Two live nodes had synced it, so nothing was lost.

**Cause.** It came with f1eb775a2, which asks a further holder after 10 ms where there is CPU to spare. A silent holder was still suspected only after the full patience of 30 ms.
Before, one time served both, so whoever had been raced was also suspected. Now the first batch was safe, and the second on its way, before that time had passed.

**Fix.** When a holder that was sent the batch later has synced it, those that were overdue by then and are still silent are suspected. One answer to a probe or a copy clears each.

Suspecting every holder after 10 ms was not tried: this node's own pause would then make all its peers suspects. What the fix does to delay on real hosts was not measured.

**Test.** `IngestTest.deadHoldersAreSwappedBeforeTheViewKnows`, unchanged.
