# Clock steps

## The problem

Release 0.1.0 doubted a jump of the voters' median only while some node's clock had not jumped. Nodes that share a machine or a time server
step together, and a lone node has no witness. Two runs of three real nodes, with `clock_gettime` shifted by a preloaded library, showed the cost:

| Step | 0.1.0 | Now |
|---|---|---|
| Two days ahead for 20 s | Every record and result deleted, new records stamped 48 h ahead, no problem in `status` | All 100 records and the result kept, stamps right |
| 10 s back, at 10 records a second | 110 records in a window of 1 s, unmarked | 10 in each of 19 windows, and `status` names the step |

The simulator missed it because it made only one clock wrong at a time.

## Who judges a step

| Option | Verdict |
|---|---|
| The leader, against the time of the last tick | Rejected on paper. A new leader knows that time only as of when it applied the tick, which is late by the commit, a pause or a replay of its log. It would take its own lag for a step, and then hold stamps back for five minutes |
| Each node, against its own monotonic clock | Chosen. It is exact, needs no handover, and the median is taken over the steadied clocks as before |

The old witness rule stays, for voters that restart under a bad clock and so have no step to see.

A node that starts with a wrong clock sees the correction as a step. Left alone, two such nodes would outvote the right one, so a step that
brings a clock nearer to the cluster's time is believed at once. I guessed that a stale view would make this err harmlessly.
The simulator's new check said otherwise within 100 seeds: a step back of 634 ms fell in a stall of about that length, every node believed it,
and the jump back hid in a quick restart, unmarked. Now only a clock that has never agreed with the cluster takes the short cut.
That was not enough, since voters that restart under the step follow it anyway. So a leader's first tick is marked too if it gains 100 ms, but only on
`accepted_at`: marking measured time as well, which I tried first, marked windows in plain failovers that a hold had kept whole.

A first draft believed any step before a node's first tick, for machines whose clock is set just after boot. That would let a step in the
moments after a power cut on all nodes through at any size, so it went.

## When to adopt

A step back could be adopted at once, since it destroys nothing. But a bad one of 10 s would then cost 20 s of marked windows and a false
surge alarm, where waiting costs nothing. So both directions wait the same five minutes. The price is five minutes of stamps that are off after
a true correction or a suspend, which `status` reports.

| When the clocks are behind the log | Verdict |
|---|---|
| Creep by 1 ms a tick, as 0.1.0 did | One window takes in the whole step, results stop meanwhile, and the rate depends on the tick period |
| Keep the offset for good | Windows are right, but stamps never are again |
| Slew by 1%, unmarked | An hour's error would take four days |
| Half speed, marked | Chosen. Results keep coming, no window is more than doubled, and an error of x is gone after 2x |

The mark is `TimeBent`, not `TimeSkipped`, because that also stops the clock of silence alarms, which would be blind for the whole stretch.

## Retention

A restart two days later and a restart with a clock two days fast are the same to the cluster, so both must be adopted at once and neither may
delete. The leader puts the monotonic time since the last tick in its proposal, and the voters record what that leaves unexplained as
`TimeUncounted`. The voters do the subtraction because a new leader may not have applied the tick before its own. A log of 0.1.0 has no such
change, so it replays as it did.

The view keeps every skip, at 16 bytes for each restart of the whole cluster or adopted jump. Merging old ones would bound that, but it moves
expiry times that were already acted on, and a node restored from a snapshot could then disagree with the others about a dropped query.

A segment of results stores only its latest expiry, so it is kept for all the skips since its first result. One that spans a skip stays longer than it must.

## What is left

- Nodes that all start with a clock far ahead stamp ahead for twice the error after it is corrected. Offsets promise that `accepted_at` never falls.
- Clocks that are a little fast on all nodes pass for slow producers. See [W13](bugs/w13-clock-faults.md).

## A step during a short power cut

Seeds 195 and 208 cut every node's power for under a second while their clocks were wrong. They came back with other clocks, and the log's time lost up to 1.4 s in an unmarked window:
no monotonic clock had run across the cut, and the ticks were too close for a gap. A leader that has seen no live tick since it started now always marks its first.
Real processes take over a second to start, so this marks nothing new unless the clocks went back.
