# Refusing for forks that lose ground

## The problem

Credit comes back once a request has been folded for the founding shards. Forks read the same rows later, on half of the cores and at a low priority, and nothing counted what they had yet to read. So with 2,000 rules in forks, a node was 118 s behind and losing
a second each second. It refused nothing, its log could not expire, and `status` said ready. That was deliberate for one costly query, which must not keep rows from the others.

## What was built

The leader samples each stream that has a late fork twice a second: its next offset, and the time through which its median query has read. Those give the unread rows and the pace of reading, both in rows. A backlog is full at 5 s of reading.
One that is full for 10 s, grows in both halves of that time and is over 10 s old gets a bound in the view, `StreamsBounded`, and nodes refuse at the door once the stream's offset has reached it. The same finding makes `status` not ready.

| Option | Why not, or what it showed |
|---|---|
| Count forks in `ShardLateness` | It would refuse every stream's rows for one stream's queries |
| Refuse while the lag in time is over a limit | Worked through on paper. The lag goes on growing after the last row has been let in, and then falls to nothing at once. Each opening would let in the producers' whole backlog, so the swings would grow |
| Refuse any backlog that is full | A new fork starts up to 10 s late, and a fault's backlog lands in seconds. Both are worked off by themselves. On measured time a refusal lengthens the hold, and so can make rows late that would have counted |
| `RowsAllowed`, by which the leader refuses a batch | It needs no new format. But the batch is on three disks by then, and a producer that retries writes it again four times a second |
| Fail `/v1/ready` too | Every node would fail at once, so a load balancer would have none left, and the streams that are healthy would lose their rows. A rolling restart would hang as well |
| Not ready whenever any fork loses ground | One costly query would then block every upgrade. `status` names it, as before |

## What went wrong

| Seen | Cause | Change |
|---|---|---|
| In the simulator the forks read in lumps, with up to 13 s between them | Room came back one epoch at a time, and the producer filled it within one epoch. That epoch then took 5 s or more to read | The bound also rises at no more than twice the pace of reading. The lag was then 1 to 6 s, and 10 s at worst |
| On paper, that pace could hold a stream back without its backlog being full, so the bound would be lifted in front of a waiting flood | | It stays while the stream stands at its bound in three samples of four. One that gets all it wants stands there half of the time at most, so a bursty stream cannot keep its own bound going |
| A real node with no warm-up refused rows for 25 s, at a load that its forks held once they were compiled | They did lose ground for 10 s, and were 8 s behind | The backlog must also be over 10 s old. A later build did not fall so far behind there, so that was not put to the test |

## On a real node

One node on four cores of a shared VM had eight rules on measured time, each with 200,000 groups a second and a fork of its own. Twenty producers kept what was refused. They sent 200,000 rows a second, and five times that for 30 s. This is one run, from before the last change above.

| Seconds from the storm's start | The forks' lag | Taken | `ready` |
|---|---|---|---|
| 10 | 5 s | 1.0M/s | Yes |
| 15 | 9 s | 0.6M/s | No, and it names the stream |
| 30 | 17 s | 0.2M/s | No |
| 55 | 0.2 s | 0.5M/s | No |
| 65 | 0.2 s | 0.2M/s | Yes |

The same rules on arrival time took the whole storm with no lag and no refusal.

## What it costs

In that run 4.5 million of 35 million rows were late, since the producers kept them for longer than a hold lasts. With no bound they would have counted, in windows that came later. So on measured time the bound trades complete results that are ever later for
marked ones that are at most some tens of seconds late, and for a log that can expire. That is why it waits for 10 s of evidence.

A later build held that whole storm with no refusal, so the last run had twelve rules and 350,000 rows a second, which its forks could not hold even in the calm. Their lag never passed 20 s. But the stream went round a cycle of about 55 s:
the bound held the producers back until they were 20 s behind, the forks then caught up at once, presumably because late rows cost them little, the bound was lifted, and they fell behind again. `status` was ready for 15 to 30 s of each cycle. Late rows were not counted in that run.
The likely reason is that such rules cost by their groups and windows more than by their rows, so that fewer rows save little. A lasting overload on measured time thus leaves stretches of rows out of all the stream's windows, and not an even share.

It does not act for a minority of a stream's queries, however many those are, nor for a derived stream. A new leader lifts the bounds, and needs 10 s to set them again.
