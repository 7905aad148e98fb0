# Backfill

## The problem

A new rule saw nothing from before it, so one with an hour's window was blind for an hour. The log already had the records, and forks already read it at their own pace.

## The design

A backfill is a fork that is born in the past. It starts empty, reads old ticks from the history, and asks the holders to fold the batches. It needs no new way to move or count a record, so its results equal a twin's
for the same reason that a replica's do.

| Question | Answer | Why |
|---|---|---|
| What holds the log for it? | A cut of its own, `Backfill.savedThrough`, which holds only its stream and its tables | The log's cut cannot go back. Holding it for hours would make every shard's recovery longer |
| When does it end? | Once its cut has come level with the log's | It is then an ordinary fork, and rejoins by the usual rule |
| Which batches does it read? | All of its stream's, whatever their lanes | An old tick names only the lanes that had queries then |
| Who decides how far back it may go? | The sequencer, as it applies the request | Expiry is decided there too, so nothing can go between the check and the hold |
| What if something is gone? | The request is refused, with the time that would work | A quiet later start would look like a whole answer |
| What shares a pass? | The queries of one request with the same stream and lane | Joining a pass under way would need a second one for what it had missed |
| What does a changed retention apply to? | Every record that is still there | Someone who lengthens it wants to keep what they have |

Queries over results are refused. Their inputs' windows would have to be computed again too, or kept as long as the records.

## Pacing

Forks fold on half of the cores at a low priority. That was not enough: reading, sending and collecting garbage still fell on the moments when live windows close. So a backfill starts no run from 100 ms before a whole
second to 250 ms after it, and its batches do not stay in the cache.

`python3 -B -m experiments.beside_storm backfill --warmup 8 --seconds 24` runs three nodes on 8 cores, with 40,000 queries and 5M records a second. One run of each:

| | The backfill read | The others' p99 in its worst second | The backfill read, with no load |
|---|---|---|---|
| Low priority alone | 36M records a second | 309 ms | 79M |
| With the pauses | 22M | 186 ms | 51M |

The p99 of the other seconds was about 100 ms.
