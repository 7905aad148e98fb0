# H50: a retired node became active again

**Found by** a model checking the promises, by reading.

**How it showed.** A node was drained, killed and declared lost, as the manual advises. When its machine booted again, it was given copies, shards and perhaps a vote. Its operator still took it for retired, and might have wiped it.

**Cause.** `declare-lost` replaced the node's standing, and a lost node that returns becomes active.

**Fix.** From level 8, a standing of its own remembers the drain, and the node returns to that. `status` still says `lost`.

**Test.** `RedundancyTest.aDrainedNodeThatWasDeclaredLostReturnsDrained`, with a restart and with a partition. Both fail without the fix.

**No bug: `drained` turned back to `draining`.** The state says whether the node can be stopped now, and it cannot while another is down or catching up. The manual now says so.
`aNodeStaysDrainedWhileNoOtherFails` looks every 20 ms through drains under load, and never sees it turn back without such a cause.
