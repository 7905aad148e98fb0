# N32: the console went on listing a key that was cleared by hand

**Who found it.** A model testing the console. The last two rows came up while it was being fixed.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `CLEAR`, the console listed the key until its window ended. A read just after an order could lack it, from any client | A shard acts on an order as its epoch closes, up to 1 s later. A read waited only for the epoch before, and the console reads once for each order | A user's read waits for the epoch of the alarm's last order | `ChangedAlarmsTest.aReadHasEveryOrder...`, and `searches.test.js` in a real browser |
| While orders kept coming, a console whose reading took over a second was stale for good | Each order ended the reading under way | It ends first, and another follows | `searches.test.js` |
| Beside busy readers, an order that met no key did not say so | Its question shared the users' 64 places | It needs none, like a sink's | `PagingTest.anOrderThatMetNoKey...` |

| Other way | Why not |
|---|---|
| Have the console read again once its order is answered | It was tried, and the epoch was still open. Nor would it mend `millrace alarms` |
| Have a read make the shard act early | A replica's steps would then depend on who reads it |

A node that takes a whole new view within that second does not know of the order, so a read there may still be up to 1 s early.

**What the fix broke.** Waiting reads kept their places among a node's 64, so a model saw reads of other alarms refused. They now have places of their own (`ChangedAlarmsTest.readsThatWait...`).

**Cost.** After an order to an alarm on windows, reads of that alarm wait for up to 1 s. Sinks and lookups do not wait.
