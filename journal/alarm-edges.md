# Alarms at the edges: gaps, empty windows, old readings and tables

Release 0.1.0 was careful in ways that gave wrong answers. Each was reproduced on one real node.

| Fault | Cause |
|---|---|
| After a stall of 1.5 s, 500 kW for 12 s raised nothing under `MAX(kw) > 100` on 20 s windows | Every window with a gap was skipped |
| `COUNT(*) >= 3 CLEAR WHEN COUNT(*) = 0` was still raised after 7 empty windows | An empty window was no reading |
| An alarm cleared 60 s before it was raised | Readings counted by arrival, but were dated by their stamps |
| A retired meter stayed raised | Only a record could clear it, and the filter hid them all |

None of the options below was benchmarked. They were weighed on what they get wrong.

## When could a gap explain a verdict?

| Option | Why not |
|---|---|
| Judge every window, and mark it | `SUM(kw) < 80` then reports our own stall as the plant's fault |
| Scale sums by the share of the window that ran | It assumes a steady rate. A meter that reports once in 15 minutes loses everything or nothing |
| Derive from the expression which way it leans | It needs a rule for each operator, and more for negative thresholds, ratios and `CASE` |
| **Bend the values, and ask the condition again** | Chosen |

`WindowReading` tries the verdict with counts and sums 2^24 times as large, and with the extremes far apart. If the window begins inside a stall it
also tries counts and sums of 0, since rows that were sent earlier land in it. A verdict that survives stands. Scaling, unlike adding, keeps a sum's
sign and a ratio's value. It also [searches between the ends](bugs/w31-bands-raised-by-gaps.md). Means are not bent: any mean
*could* be explained by some missing row, and that reading would blind most real rules again.

A doubtful window first seemed fit to break a hold, as before. But then a stall restarts a hold of ten minutes, which is the same blindness. Counting it
lets two windows around an hour's outage raise. So the hold stands still, as timers do.

Whether a window begins inside a stall is asked of `Outages`. `Gaps` keeps only the latest, and when it drops the others differs between replicas.

## Empty windows

The alarm wakes at each window's end only while an empty window could change a key. A raised key sleeps after one such window has left it alone, so a
watermark that jumps years costs a few steps. A restored alarm wakes every key once, which changes nothing, so who sleeps is not saved.

Plain three-valued logic would let `COALESCE(SUM(kw), 0) > 900` clear a dead feeder. So a condition must read a `COUNT` to be met by an empty window.

## The newest reading

Waiting for the watermark to sort readings would add its delay to every alarm. So a tick's rows are sorted, and an older reading is passed over. That
needs the newest stamp of quiet keys too, or an old low reading raises a meter that is well. Keeping them for ever would stop an alarm whose keys churn.
Sweeping when the table has doubled would make the count of keys, and so the stop at the limit, depend on when a replica restarted. Sweeps run on
the alarm's own timer, whose time is in the checkpoint.

## Tables

Sending the rows that fail the filter to the shard would cost every record, and miss the meter that is retired because it is dead. `KeyCondition`
takes the parts of the filter that the key and the tables decide, and the shard follows those tables as it does for `EXPECTING`. A join on a column
that is not in `PER` decides nothing about a key, and is not followed.

A `reason` on every alarm would change the rows that programs read today. Only alarms that a table can affect get the column. One that 0.1.0 created
keeps its columns, and clears with NULL for what it reports.

## The upgrade

The first tick that this release commits records `RulesChanged`. A flag on each query would have left existing alarms stuck for good, and new rules on
an old log would change delivered results. Keys that were stuck clear in the first result after that tick. A saved state of 0.1.0 begins with a key's
length, so the new form begins with a length that no key has.

## Found on the way

Alarms with the same rows but different numbers of key columns shared a fold, yet each read its own block, and only the first was filled.
