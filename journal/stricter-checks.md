# Checks that had been loosened, and data from real processes

## The problem

A review of the history found five checks that were weakened to make a failing run pass, and a storm verdict that never looked at
the warm-up, at growing lag, or at delay after a kill. Each time the first failure was the check's own fault. The mistake was to widen
what passes, where the cause of the false alarm could have been removed.

| Check | Why it had failed | What was done then | What it let through | Now |
|---|---|---|---|---|
| The pace of `progress` | A starved reader took lines in bursts | The lower bound moved from the median to the mean | A line every 20 ms, given one stall | The median again. The reader has a process of its own |
| `tail` keeps trying | It gives up if no node has ever answered | Its own error message excused it | Any exit before the first line, with nodes up | Excused only if the checker's pulses found every node silent meanwhile |
| Handovers | An outage hid the tick | The time that best fitted the output was taken | Windows lost or added at a handover, if some other time explained them | A marker query gives the time, and a new check judges it against the ticks |
| `Prompt` | A reader was still asleep when the calm began | Slow readers were skipped | A subscriber that never catches up with live results | No reader is skipped. A slow one wakes when the calm begins |
| Refusal while queries are behind | Its fake signal was removed | The test was deleted | A wrong wait or count of refusals | `BehindTest`, with real lag on whole nodes |

## Handovers

Going back to the older rule was no option: it wanted windows that were never due in 4 runs of 8. Clients cannot see every tick, so
no rule can name the time from their record alone. So the request that replaces the query also replaces a marker with the same slides. Its old
windows are 10 minutes long and hold one row, so the last of them ends at the handover even in an outage. That is still the product's word, but it is given
apart from the output under test, and must be a time that the known ticks and outages allow.

## The storm's verdict

- **Growing lag.** A slope through the seconds' p99s would follow one spike. The verdict compares the median of the seconds' medians between thirds of the
  storm, and takes the lower of the first two, so that a slow onset hides nothing. The 50 ms allowed is a choice, and has not been fitted to runs.
- **The warm-up** is judged whole and by its worst 5 s, since 60 calm seconds dilute a cold start. The first run under this rule failed it: 1,103 ms, at
  100,000 records a second with nodes and driver on four shared cores. A paused node gave a worst second of 401 ms in the same run.
- **`--shuffle`.** Sending each record through any producer is simpler, but gives per-meter queries more partials than any real fleet would. Equal rates
  for all producers would flatten the Zipf skew. So each producer keeps its meters, and sends in proportion to their weight. Calm rows go round the regions,
  so the reference still makes one region's rows without the others.

## Data from real processes

The simulator's kept folders stop at a quiet moment, so no delivered result depended on a replay. The new ones come from real nodes, and are opened in the
simulator, whose clock and addresses can be set to match. Real nodes would meet expired retention a day later, and would need the same ports.

The first attempt made four copies of each query, in the hope that some would land on shards with no fresh checkpoint. Copies share a filter, and so a
shard, and the alarms' shard had saved in the middle of the story. But shards save in turn, and none does for 3 s in every 10. The story now fits in that lull, and the
script fails if it overruns. Two planted changes showed that the replay is real: judging an alarm's windows over a gap added a raise, and ignoring older
readings lost two clears. The test caught both.

## An independent review

A model that had written none of the code or checks judged each allowance against the nine promises. A planted bug counts as
evidence only if the older check lets it through.

| Check | Verdict | Evidence |
|---|---|---|
| The pace of `progress`, `tail`, slow readers, `BehindTest` | Sound | Each asserts what the original did. `tail` is excused only where the checker's own pulses agree |
| Handovers | Sound | The marker's time must be the first that the known ticks allow |
| The storm's verdict | Sound | Growing lag fails, for results and acks. A ramp must have every row accepted |
| `Final`: a dropped query gives up windows | Too loose. It must now be in a fork, short of its `DROP`, and past 2 s of grace | `abandon-dropped` passed 150 seeds before. Seed 6 catches it |
| `Prompt`, `BarelyFlinches`: greedy queries | Too loose, since the promise exempts only what `status` names. A stricter check excuses them only once split off. The product fails it, as below | Handing lines over 290 ms late on subscriptions to greedy queries alone passed 120 seeds before. Seed 34 catches it. That bug knows the workload's names, so it is not kept |
| `Prompt`: when the calm begins | Too loose. A stricter check counts from when the cluster says it is ready, except for forks and slow readers. The product fails it, as below | No planted bug: that moment is usually a fraction of a second before the calm |
| `Prompt`: 1.5 s for forks | Sound | The promise exempts forks altogether |
| `Accounted`: five shares of fifteen | Too loose. Nine more may pass their limits by one piece. The log's reads are left out, as each reserves a page that is larger than these heaps | The worst of the nine in 1,300 seeds was 0.32 of a piece. `overfill-cache` passed 150 seeds before. Seed 34 catches it |
| `Accounted`: slack for windows | Kept, and no wider | No promise names a share, and a rare seed fails even so. Only the soak sees memory that the account is not told of |
| Holds are taken from the cluster's list | Too loose. Two checks now use only what clients saw: an outage needs a hold, and a row sent on time counts or its windows are marked | With `HoldRule.cover` doing nothing, every older check passed on real processes. The new ones gave 2 and 101 violations |
| Spells in `Marked` | Kept | The simulator's main workload has no watermark. The two checks above and `HeldUpRowsTest` cover the rule |
| The three allowances for marks | Sound | Each allows a needless mark, and none a missing one |
| `began_in_gap` | Sound | It needs a marked window and a stretch with no known tick. The simulator judges the same rule from the exact ticks |
| `splits_change_no_result`, the soak's greedy queries | Narrow, not loose | The simulator compares every row of greedy queries, and of alarms in forks that move |

The two stricter rules for `Prompt` wait on the branch `checker-strict-prompt`, because the product fails them in about one seed of 1,500. A
greedy alert in a founding shard was 355 ms late on 70 nodes, beside 160 new forks. Windows were 453 and 940 ms late just after the cluster
said it was ready, on shards that were about to split. So "prompt" is not fully kept there.

Still loose: a greedy query may stop for any stated reason, and the first and last 0.5 s of an outage may go unmarked.

### The unmarked start of an outage

`every_gap_marks_its_windows` failed five times in one run, and the guess was that the checker placed the outage 0.7 s early. It
did not. Both followers were paused for 6 s, and no request sent after that was accepted until they woke. The leader went on proposing
ticks, up to its limit of 20 that are not yet applied. Those committed when the followers woke, so the log's gap began 0.73 s into the outage. Windows
in that stretch lacked their records with no mark, and the silence alarm raised nearly all its keys with no mark. That breaks "not our delay", so the check stands.
The simulator could not see it, because `Marked` takes its gaps from the same ticks.

### Kafka

Reading the topic back needs an end that no timeout decides. `kafka out` exits once its queries are dropped and written, so the
checker gives it queries of its own, drops them, and judges the topic as one more subscription. `kcat` is the other party, since it shares no code with the connectors.

## A second review

Another model, which had written none of the code or of these checks, read each later change beside what it replaced. It planted no bugs.

| Change | Verdict | Why |
|---|---|---|
| The storm's and the mixes' reference for late rows | Stricter | A late row or a stopped query still fails the run, but every other answer is now checked too. The count in the ack must fit some watermark. A window that lacks all its rows has no line, so no mark is asked of it |
| `Final`: a dropped query's last windows; the earliest stop of a sliced query | Stricter; as strict | It needs a fork, the grace and unfinished work. The earliest stop is the one that subscribers are told |
| `Accounted` | Stricter | Nine more shares, and half the slack for windows. The log's reads are still unchecked |
| The two checks of holds, and Kafka, in the promise checker | Stricter | They are additions. One of them [found a fault](runs/promises-again.md#a-third-check) |
| `SerialAlarm`, `RaisedIsExact`, `Marked`: operators' orders | As strict with no orders, and stricter with them | An order's content comes from its sender, and only its time from the ticks. One applied twice or never fails. One just at a line's position may count or not. Alarms in forks get no orders there, so the promise checker gives them some |
| `AlarmWatcher`: what is raised over results goes to `Stacked` | **Looser than the manual** | The keys must be exact as of the line's position, but nothing asks that position to be recent. The manual made no exception, and a `SELECT` over such a query did miss closed windows |
| `CreditTest`: bounds follow `ALLOWED_MS` | **Looser, by 65 ms** | The design's constant rose from 50 to 115 ms, and the bounds will follow any later rise in silence. `OverloadTest` still holds the promised 300 ms as a number |
| `PaceTest`, `TickPaceTest` | 5 ms looser, by design | The period went from 5 to 10 ms, and is asserted. The allowance for hops is unchanged |
| `ForkTest.alarmsThatFillTheRoomStopNoSmallQuery` | Same assertions, **narrower load** | It failed because an alarm met its own limit first, which the product had halved. The load was changed to pass, and it does still fill the room. That a modest alarm now stops sooner is a loss that no test holds |
| `FoldTaskTest`: 4 batches for 5 | As strict | Still an exact list |
| `BudgetTest` | As strict about when, **looser about what** | It asserts that the batch is called unavoidable, and no longer that its limits are lifted |
| `GivingWayTest`, `PlacementControllerTest` | As strict | The old crowd of 1,000 has a test of its own with the new exact figure. The cut's assertion is the old one in new terms |
| `ThrowawayClusterTest`: over 1,000 queries, for the name `q2000` | **Looser** | The name proved that churn had run, and churn could take it away. The count was first guessed at 1,500 and then lowered to pass. It shows only that the warm-up defined its queries. No promise rests on it |

The stricter rules for `Prompt` are still not on the main line, because the product fails them.

## A third review

A model that had written neither change read these two beside what they replaced. It planted no bugs.

| Change | Verdict | Why |
|---|---|---|
| `only_gaps_mark_windows`: a mark just before a hold | **Looser than before**, and by up to 300 ms than the manual | The manual marks from a stall's start, so the old check was wrong. The new excuse needs both a hold within 530 ms and a client that waited. But that client may have begun up to 300 ms after the window ended, and while a node is down its pulses always count. The simulator's `Marked` still wants the exact windows |
| `Final`: `lost` lines | Stricter | They were ignored. Each must now be the serial alarm's next result, and none may be skipped. Their `from` is not checked |
| `Marked`, `SerialAlarm`: holds that a delay touched | As strict | Both still demand equality, and the serial alarm now runs on while a hold is open. It restates the engine's new rule, so it shows that the rule is kept, and not that the rule tells of every miss |
| `losses_have_a_cause` and `only_gaps_mark_windows`: the alarm with a `FOR` | **Looser** | A `lost` line or a mark passes whenever a listed hold overlaps the last 250 ms. Nothing asks that a key's hold broke there, though the check has the rows to know, and nothing demands the line where one did. Only the simulator holds that rule |

The last was then made strict: the serial run must break a key's hold in that very line, and that hold must have stood still or met a listed one. `test_a_loss_of_an_alarm_needs_a_hold_that_broke_there_in_a_delay` forges three lines that passed before.

A real run then failed for timers' marks up to 200 ms before a listed hold, while clients waited 500 ms. The product had begun to mark timers from a stall's start, as the manual says, so they now have the excuse that windows have,
on the same evidence (`test_so_does_a_timers_mark`).
