# Line protocol: one row for each series and stamp

## The problem

Release 0.3.0 [knew a point by all of its text](points-count-once.md). InfluxDB's writers rely on its series and stamp.

| What was sent | What came of it |
|---|---|
| A point's fields on two lines | Two rows with NULLs, so a sag of 5 minutes raised nothing |
| A point again, with 3.5 for 3 | A bill of 6.5 |
| A retry that was cut anew, after 2,000,000 other points (N5) | It counted twice |
| A table's older point, retried after a newer | The older value stayed |
| An unstamped point, retried (E8) | It counted twice |

## Conflicts

InfluxDB keeps the last value. Here results are final, so the first stays and the later line is rejected. That holds within a body too, since otherwise the outcome would depend on where a collector cuts its batches.

The rest of a point that comes in a later body is rejected as well. As a second row its sums would be right, but its NULLs would silently end a `FOR` hold, and counts would be too high.

Only the sequencer knows of a conflict, and it sees no rows. So it names the lines in its receipt, and the node that has the body writes them to `_rejected` before it answers. If that node dies in between, the retry meets the same conflict.

## Past the newest 2,000,000 points

Only the last design was built.

| Design | Where it fails |
|---|---|
| Each series' newest stamp | History that is loaded beside live readings is all rejected, and so are batches that pass each other |
| Its newest forgotten stamp | The same history, once the live readings are an hour old |
| Its oldest and newest | A load that runs from the past towards the live readings is rejected after 2,000,000 points |
| Four stretches for each series | Eight writers that load a month each need eight |
| **Stretches from one budget of 2,097,152** | A load in random order, of over 2,000,000 points, is partly rejected |

Past 500,000 series, the largest stream falls back on one set of stretches. Evicting series one by one would add an order to keep up for every point, and would end in the same shared set.

A table needs its key's newest stamp at once. That is the stretch from the beginning of time to that stamp, so it needs no state of its own.

## Points with no stamp

The first plan was to refuse them all with a 400 unless the stream opted in. That breaks the first `curl` that most people try, and collectors that send a coil with no time. Only a line that has come before is in doubt, so only that is rejected.
Lines were at first remembered for 10 minutes, over three times the 180 s for which InfluxDB's Java client retries. But a gateway that keeps its batches on disk retries after any outage, and then counted twice.
So they now last as long as their stream. A sensor that repeats a value is hit, and sees it in `status`. Its remedies are a stamp, producer headers or `unstamped=new`.
That is in the URL and not on the stream, since it is the writer that knows whether it retries. Older streams kept the old rule [until 0.5.0](bugs/e8-dates-and-points-misread.md).

When 250,000 such lines are remembered, the next is rejected. Forgetting the oldest early would let a retry count twice in silence.

## The upgrade

Old points have no series in the voters' state. Each line still carries its old fingerprint, so a retry across the upgrade counts once within the old limits. A correction of such a point is not noticed.
The old fingerprint is of the whole line, so it cannot tell a correction from a new point. Rejecting every unknown stamp from before the upgrade would catch it, but also the backlog that collectors
kept during the upgrade, and all history that is ever loaded into that stream. So this half of E8 stays open. A table does reject such stamps, since there an old point replaces the present row.

## What it costs

Three nodes and a Python sender shared 3 cores of a busy machine. Each figure is one run of 5 to 8 million points in bodies of 5,000, with 12 in flight.

| Traffic | Points a second, 0.3.0 | Now | µs of CPU a point, 0.3.0 | Now |
|---|---|---|---|---|
| 1,000 series | 742,000 and 755,000 | 460,000 | 3.1 | 5.2 |
| 100,000 series | 779,000 and 713,000 | 404,000 | 2.9 and 3.3 | 5.9 |
| The same, with an integer field | 414,000 and 413,000 | 353,000 | 6.3 and 6.4 | 7.0 |

Integers cost less than they did, since `17i` no longer goes through `BigDecimal`. In a profile, the three voters' cache misses led: 1,600 samples for recent points and 1,650 for stretches.
Reading ahead in both, so that misses overlap, gave 5.2, 5.5 and 7.3 µs, which is within the noise, and was dropped.

With heaps of 768 MiB, 6,720,000 points of 480,000 series and then 4,000,000 of 1,000,000 series all went in, from 12 concurrent writers. After the leader was killed, and then all nodes, a retry that was cut anew was rejected and counted once.

## E81: rows that were changed in other ways

A delayed point overwrote a row that SQL had changed since. Such a change now has the cluster's time as its stamp, and bars what is older.

It was first left open for three costs, and each is now paid in the open or avoided:

| Cost | Choice |
|---|---|
| One `UPDATE` rejects the rest of that key's replay | Paid. A replay and a delayed point look alike, and a rejection shows |
| Each key of a loaded table becomes a series to remember | Avoided. Until a table has had a point, a statement bars all keys with one stretch |
| Barring the whole table rejects a lagging collector's other keys | Avoided for statements and unstamped points, whose keys the sequencer sees. Paid for other formats, where a hash for each row would go through consensus for every table, with points or not |

`InfluxClientTest` and `SeriesRuleTest` have the cases.
