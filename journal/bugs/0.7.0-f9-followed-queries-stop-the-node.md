# F9: subscriptions within their limits hung or ended a node

**Found by** a model testing 0.6.0 at its limits.

**How it showed.** 495 subscribers each followed 2,000 queries, on a heap of 512 MiB. None was refused, and the node exited or took no record for 51 s.

**Cause.** The limit of 1,000,000 followed queries was the same on any heap, and no share counted them. It was also checked only against subscriptions that had started, so any number could pass it together.

**What they take.** Measured as live heap in the simulator, a subscription takes 4 to 5 kB. Each query adds 700 bytes, or 1,540 on measured time, where its twin is followed too.

**Fix.** `FollowingRoom` charges 5 kB, and 800 or 1,600 bytes, before any of it is made. Subscriptions have a floor and a third of what state leaves, and past that get 429. The floor has a third of the catalog's bytes, so one subscriber can always follow every query.
If state later needs the room, the widest are ended and may resume elsewhere. Second feeds go first, as soon as half of the room is used.

| Also considered | Against it |
|---|---|
| Charge the `subscribers` share | It is 2% of the heap. One subscriber to 40,000 queries would need a heap of 1.6 GiB |
| Charge the catalog | Subscribers would take the windows' room and stop queries, as [points did](0.7.0-f6-remembered-points-stop-alarms.md) |
| A new share | Nodes report their shares by position, so 0.6.0 could not read it, and a fixed part large enough for a full catalog would be idle on most nodes |

**Tests.** `FollowedQueriesTest` compares the live heap with that room, under crowds of five widths.

**Cost.** A node now serves about 200,000 followed queries for each GiB of heap, and fewer beside large windows.
