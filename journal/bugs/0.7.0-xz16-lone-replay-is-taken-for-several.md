# XZ16: a lone replay with no id is marked after a restart

It is open, and new since 0.6.0. **Found by** `OldCountersTest`.

**How it shows.** One producer with no id replays ten days just after the cluster has restarted. All seven windows that are read have a mark, where three are due.

**Cause.** [Z7's fix](0.7.0-z7-late-failover-and-replay.md) marks a shared replay's moves while a stall's retries may still land. `Sharing` knows a producer with no id by its node.
So one that takes nodes in turn looks like several, and so does one whose first request follows another producer's last.

**A fix that was not tried.** Excuse that first request, as is done for a producer with an id. One that takes nodes in turn could be known by its address, unless it is behind a proxy.

**Test.** `OldCountersTest.andNoOtherWindowIfItsProducerHasNoId`, which is expected to fail.
