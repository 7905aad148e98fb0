# Telling a query's subscribers of the rows that it left out

Each query on measured time must say, for each second, how many of the rows that it matched came too late. That must be exact, the same on every node, and free when no row is late.

## Options

| Option | Cost |
|---|---|
| A hidden query for each filter, over `S_late` | Up to twice the catalog, at about 3 kB each, and a second index. Every listing, limit, drop, move and upgrade must know of them. One could be stopped while its query went on. It also needs the watermark as a column, since which rows a query leaves out depends on its windows |
| Lines among the query's own results | Their windows are behind the cursor. A reader of results would have to fetch all the results under it to find them |
| **A second id in the query's shard** | Chosen |

## How it works

The query's own match finds the row. A match that is left out adds to a count, a least and a greatest stamp beside the fold's entry, and goes down a ladder of thresholds as faults do.
The partial has one more entry, under the twin's id. The shard adds those up for each query and second, and gives them as windows of the twin.

So a twin has no plan, no entry in the catalog or the log, and no state until a row is late. It starts, forks, stops and ends with its query, and queries from before an upgrade have one at once.
`Catalog.query` and `ShardMap` answer for a twin's id, which is all that storing, copying and delivering its windows need.

| Detail | Why |
|---|---|
| An entry has a time at which its queries must be in force | Rows that come just after a `DROP` or just before a handover, in the same epoch, must not count for the wrong definition. Without it, a replacement told of 41 rows for 40 |
| A twin's last window ends with its query | Otherwise the rows of the last second would be untold |
| The view keeps a dropped derived stream's inputs | A dropped reader can still be followed from its start |
| A twin is kept for the longest retention above it, and so is its dropped query's entry in the catalog | A reader may keep a day of results from an input that keeps a minute |

## Cost

On a busy machine, against release 0.3.0, in alternate runs:

| Run | 0.3.0 | With twins |
|---|---|---|
| `bench storm --mix assets --nodes 1 --rate 300000`, with no late row: cores | 1.16, 1.10 | 1.06, 1.27 |
| Its 40,000 queries: seconds to register, and the node's megabytes | 4.8, 5.3; 1,515, 1,504 | 5.3, 5.1; 1,556, 1,554 |
| `TimeBenchmark`, with 1% of rows late: ns a record for `clock` | 89, 89 | 76, 84 |
| The same for `data` | 130, 131 | 131, 149 |
| The same for `clock-zone`, where the late rows now count | 33, 42 | 57, 60 |

Only the last difference is beyond the noise between runs. A block with no late row is only scanned, where it used to be scanned and copied.

## Rows from before a definition began

[A new reader and a sliding replacement](bugs/earlier-rows-untold.md) are told of those in their first notice.
