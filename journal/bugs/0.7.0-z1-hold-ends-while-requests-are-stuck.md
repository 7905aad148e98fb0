# Z1. A hold ended while requests were still stuck in a frozen node

**Who found it.** Two models that tested 0.6.0, one with a record of clients under faults and one on time and marks.

**How it showed.** A producer had several requests in flight at a node that froze, and sent each elsewhere as it timed out. The hold ended up to 3 s before the last retry. Four to nine windows were short or missing with no mark, and an alarm on low load raised.

**Cause.** The proof that a producer keeps up had two halves, which came from two requests. "No hole before it" was met by the oldest retry, which had just landed. "Fresh stamps" was met by a new request that had overtaken the holes.

**Options.** A stamp could be kept beside each of the 64 remembered numbers, which changes a stored format and adds a sixth to that table. Or a proof can be taken only while the producer has no hole at all, since every request then follows none.
That alone would begin a hold whenever two requests pass each other, so the leader remembers the last proof, which a later hole does not undo.

**Fix.** The second, in `Proofs`, which is now the only place that judges a producer. Stuck requests show as a hole only once a later one has got through. So a producer is struck off a silent node only after it has shown none for 2.5 s, and is awaited again if one shows. Its streams do not wait meanwhile.

**Test.** `StuckRequestsTest.aHoldLastsUntilTheLastOfSeveralRequestsInFlightHasTimedOut`, of which three phases in four failed before.
