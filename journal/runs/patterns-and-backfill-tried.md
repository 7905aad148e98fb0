# Patterns, backfill and rules, tried from the manual

These trials used three real nodes with 1 GB heaps on a busy machine, unless they say otherwise. They judged answers and not delays. Each ran once.

## What held

| Trial | Faults | Compared with |
|---|---|---|
| 25 patterns, joined windows and alarms on the three kinds of time, with late rows and a changing table. Each was backfilled four times | A node killed, all killed, a standby, and its restore | Twins that ran from the start: the same windows, marks, `lost` lines and late notices. One pattern's 106 matches also equalled a regular expression's over the acknowledged rows |
| 18 backfills near the edge of a retention that was changed four times between 6 and 40 s. Another 33 were refused with 410 | A lost disk, 12 s with all nodes down, a standby, and its restore | Sums over the acknowledged requests, in 719 windows |
| Six rules over four days with 12 records, in the simulator (`SparseBackfillTest`) | Six shutdowns of 17 hours | Twins |
| A sink, an alarm on `RAISED` and a reader, each created in one request with its backfilled input | None | The manual |
| About 40 statements on owners, teams, limits, `CASCADE`, sinks and retention, from seven users of a secure cluster | None | The manual |
| `mqtt in` from Mosquitto, with 16,000 good messages and 20 odd ones | The connector killed twice, and all nodes once | What was published: each gave a row or was rejected with its reason |

Avro, Protobuf, and days of history on a cluster that stayed up were not tried.

## What did not

| Finding | Outcome |
|---|---|
| [A pattern's notice did not reach its match](../bugs/notices-of-patterns.md) | Fixed, apart from M1 |
| `APPLY DRY RUN` let the role `define` test guesses at a sink's secret: 200 if right, and 403 if wrong | Fixed |
| Taking `backfill` out of a rule's file made a pattern start afresh | Fixed |
| A lone `SELECT` with `MATCH_RECOGNIZE` got "unexpected '('" | It now says that this needs a standing query |
| An alarm with `FOR` on a pattern raises only if there is a match every 200 ms | That is the rule for empty windows, and the manual now says so |
| 10,000 patterns on one unfiltered source collapse | Open, as M2 |

## M2

`PatternsBenchmark` with `define ts 2000000`, on six busy cores, had not ended after 100 s. The voters were then in their 39th term, so the harm is not confined to the patterns.

A third of the nodes' loop time was the leader's review of placement. It listed all 10,000 queries of each slice several times, mostly to learn whether there was any. Those questions now stop at the first query that answers them. What that gains has not been measured.

The cause remains: one fold can be cut only by key, so each slice decodes, indexes and delivers every pattern. `ManyPatternsTest` counts 2,400 placements of 300 patterns. To share the patterns out instead
would send every row to every fork, so the cure is probably slices that share their plans and their index.
