# A node at its limit of connections refused a producer, and nothing was held or marked

**Who found it.** A model that tested the core of 0.6.0.

**How it showed.** A gateway was shut out for 10 s. Eight windows were missing, 69 punctual rows were late, and a silence alarm raised, with no mark.

**Cause.** Both refusals came before the request had a route, so neither reached the node's watch for delays.

**Fix.** Either is now a stall of the streams that the node serves. On a node with tokens strangers make way first, and only a user who may ingest counts, so no stranger can cause marks.

**Tests.** `DelaysToldTest.aConnectionThatIsShutOutIsAStallOfTheStreamsThatTheNodeServes`, and `LineWaitsTest`.
