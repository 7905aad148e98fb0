# XF11: sinks of many alarms pass the catalog's share, and a `CREATE` that fits is refused

It is open. **Found by** `SinksRoomTest`, which has failed since d68fe1e3. That commit touches no sink, so it probably only shifted the run's course.

**How it shows.** On a heap of 16 MiB, 32 sinks follow 150 alarms. Those are dropped, and 150 others are created. The catalog's share then has 15,685 KiB of 4,096, and definitions of 3 KiB are refused.

**Cause,** which was only read. A `CREATE` is charged for each alarm that a sink follows. But the sink also holds bytes in that share for each branch that is awake, and nothing bounds those.

**A fix that was not tried.** Wake branches only while the share has room.

**Test.** `SinksRoomTest.anAlarmIsRefusedByTheSinksThatWouldFollowItInWhicheverOrderTheyCome`, which is expected to fail.
