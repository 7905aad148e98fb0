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
