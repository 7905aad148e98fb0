# H14: consent that waited in a paused node covered a later loss

**Found by** a model fixing repeats of operators' commands, by reading.

**How it showed.** `accept-loss` reached a paused node. Two disks were lost later. The node woke, read the request, and the voters went on without their logs. `declare-lost` did the same to a later absence.
Writing the test showed a second way, which needs no request to the paused node: nodes pass a declaration on to each other, and one that woke long after took it as new for another minute.

**Cause.** A command's number is remembered in the log, and with no leader nobody can ask the log. Nothing else told how old a word was.

**Fix.** `Pauses` watches both of a node's clocks. For 8 s after the node has stood still for 2 s, it refuses both commands with a retryable 503, and ignores declarations that others pass on.
A sender that is still there asks again, and so do the nodes. This also covers a request with no number, and one whose first copy never reached the log. Nothing new is sent or stored.

| Not built | Why |
|---|---|
| The command names the election that its operator saw | A plain `POST`, as 0.4.0 documents it, would have to be refused or stay unsafe |
| Ignore a request whose connection has closed | A client may close its side and still await the reply |

**Tests.** `RepeatedRequestsTest.aLateCopyOfAcceptLoss...` and `aLateCopyOfDeclareLost...`. All four cases fail without the fix.

**Still open.** A request that a proxy or the network holds, and delivers to a running node with no leader, still looks new. A model reviewing the fix showed that with a partition, after which TCP sent the request of a sender that had given up.
`aCopyThatTheNetworkHeld...` is marked. Only the first way above would end it.

**Cost.** The commands can take 8 s longer after a pause, or after a step forward of the clock.
