# One sink for many alarms

**The problem.** A sink took one alarm, and a cluster has at most 256, so 40,000 rules could page nobody. One sink must take them all, with every promise of a [single sink](sinks.md), and no alarm may wait for another.

**The roofline.** A single sink posts a raise three ticks after its record is sent. Alertmanager takes about 27,000 alerts a second. An alarm that is quiet should cost the log nothing.

## The designs

Only the last was built. The others' costs are estimates.

| Design | Why not |
|---|---|
| A sink for each alarm, made in the background | 40,000 subscriptions would each be told their progress ten times a second, and each would save its cursor every 10 s |
| One cursor in the log's time, with the alarms merged into one query | It is the smallest, and a retry is easy to make again. But the merge must wait for the slowest shard, which is the heavy alarm's fork |
| One such sink for each shard | A split is dated in the past, so a post's bounds could change shard before its retry. A raise in the parent could also overtake its clear in the child |
| Make every part of the sink plural | Holds, doubts, shelves, strays and losses took a dozen bugs to get right, and all would be written again |
| A lookout, and the single sink's `Attempt` for each alarm that has something to do | Built |

**The lookout** subscribes to all the names, and throws the rows away. A line only tells it that a name is in debt, up to some cursor. The name's *branch* is then an ordinary attempt, which reads the results itself. So the lookout needs no back-pressure
and no order, and a false call costs only time. The price is one more tick before the first post of an alarm that was at rest.

**The log** has a cursor for each branch that has ever moved, and one *mark* for all the rest: a time by which they have nothing unsent. A branch begins at the later of the two. The names that are over 5 s behind the newest are listed apart, so that a new
node does not read the past of 40,000 alarms for the sake of one. A branch's cursor is kept for as long as its name is remembered. Dropping it once the mark had passed would be wrong, since the view thins old watermarks and joins old holds, and a cursor made from the mark alone can be earlier than what was sent.

**A `Berth`** is all that differs between a single sink and a branch. Subscriptions, reads and moves that branches ask for within a millisecond go as one, for each cohort of alarms with the same shard and clock. Alertmanager gets their bodies joined.
A webhook does not, since a retry must have the same body, and one alarm that could not be read again would hold up the rest of its post.

**Notices** are the one thing that a branch does not send to Alertmanager. One stall marks a window of every alarm, which would have been 40,000 runs and 40,000 alerts just after a failover. The lookout posts one for each cause, and saves no mark until that is taken.

## Labels

They follow the plan in an alarm's stored bytes. So they reach the log, a replacement, the memory account and a backup with no new message, and a plan with none has the bytes that it had.
To Alertmanager other labels are another alert. The sink already resolved what an earlier alarm of the name had left under other key columns, and a change of labels takes the same path.

## What the tests found

`PagingTest` and `HeldRaisesTest` run a second time against a sink of many. Of their 56 cases, four failed at first.

| Fault | Fix |
|---|---|
| After an outage the sink was called `behind` for 10 s more | It saves every 2 s while its mark is old |
| Refreshes that took too long were not reported | The oldest branch's refresh is saved with the mark |
| Strays waited for the branch's next refresh, which made over a minute in all | Strays call for a refresh at once |

A single sink refreshes when it begins, and so learns whether any key is shelved. A quiet branch never has, so it would have withheld the last raises of an alarm that was dropped or stopped. The view now knows which alarms have ever had a `SHELVE`.

When one name's deleted results end a shared subscription, each name must subscribe alone to find out whose they were. At first only its next subscription did. But an attempt opens a second one, for its recent changes, which could take that turn every time.
Then no alarm of the cohort paged again. A branch now stays alone until it rests.

## Left as it is

- 10,000 alarms that raise at once take [2.7 s](../docs/sinks.md#speed), where 10,000 keys of one alarm take 0.4 s. Each has an attempt, a read and two moves of its own.
- A retry to Alertmanager may be joined with other alerts under another key, which Alertmanager ignores. The simulator's checker tells a repeat by its alerts.
