# B10: a sick node that no producer used marked every window, and blinded alarms

**How it showed.** One follower of three was frozen. No producer had ever used it, and no row was late. Results on measured time stopped for 22 s, 325 of 357 windows were marked, and an alarm on low load raised 296 s after the load fell.
A seventh node that paused for 450 ms in every 2.45 s marked 98 windows of 98. To stop a drained node, as the manual advises, marked 8 or 9.

**Cause.** It was by design. The fix of [W63](w63-idle-nodes-stall-marked-late.md) had every stream wait for every node, since nobody can know what lies in a frozen node's socket. That is true, but it makes the chance of a mark grow with
the number of machines, so that among hundreds a mark says nothing.

**Fix.** A stream waits only for the nodes that serve it, and a request that lay at any other is told when it lands. [The design](../sick-machines.md) has the rule, its proof and the options.

**Tests.** `SickNodeTest`, and the cases of `SilentNodeTest` and `StallOnsetTest` that demanded a mark for an idle node's first request, which now demand the notice.
