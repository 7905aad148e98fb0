# L1: nobody asked the nodes that had the copies

It was on the first list of known bugs.

## How it showed

Three nodes grew to six, the last three were drained, and three others joined. With no fault at all, 40 of 6,000 records could be read. When three
lost nodes came back empty, the cluster said that every copy was gone, though each lay untouched on three other disks. And when the holders of a batch
had really died, `declare-lost` and `accept-loss` never led to `data_lost`, nor back to `Ready`.

## The cause

A batch was looked for on its named holders and on today's stand-ins. A node that joins or returns displaces the old stand-ins at once, before it has
any copy, and nothing records who they were. A holder that was lost was waited for without end.

## The fix

- When the likely sources fail, every other member is asked: four at once, and then all the rest, so silent ones cost two timeouts at most.
- A batch is gone only when every member has said no, or is **written off**: an operator declared it lost, and accepted the loss afterwards. The log
  records the declaration, since the leader's giving up after five minutes gives the same standing and must not count.
- Until then `status` names the silent members, and both ways on.
- Batches that wait so take at most half of the repair queue. The rest are set aside until those are done, so later batches are still repaired.
- A node is `drained` only when all active nodes are ready, so they have its ticks, tables and results too, and have audited any late batch that
  names no active holder.

Recording where each copy is was the other way. It would put every repair in the log, and a record is wrong as soon as a disk is lost.

A drained node that was switched off is waited for like any other. It should have nothing that the others lack, but when a batch is on no other disk,
it is the last hope.

## The tests

`RegrowthTest` has the three stories. The simulator's new fault `RESHAPE` adds up to four nodes at once, drains up to four at once, and adds more.

At first two of those tests passed without the fix. Simulated nodes join some milliseconds apart, and the first had fetched its copies before the others
displaced the stand-ins. The tests now pause each newcomer until all are in. For the same reason `RESHAPE` did not find this bug in 46 seeds with the fix taken out.

## The cost

A fetch that fails asks the whole cluster. After a real loss, an operator must declare every retired or dead member lost before the loss can be accepted.
