# Patterns: packed rows, short windows, and attempts that keep no rows

## Problem

`MATCH_RECOGNIZE` needs each key's rows in order of time, in one place. Everything else in Millrace folds rows wherever they arrive, in any order, and ships only partials.
Patterns had to be final, survive failures and work on measured time, and 10,000 of them had to hold 2M records/s on 8 cores.

The roofline: a folding node cannot know which keys have a match under way, and a row that fits no variable still ends a match, since a match has no other row in between.
So every row that passes a pattern's filter must reach its shard. The least that a row can cost is a few bytes to each of three replicas, and there one look-up of its key and one of the conditions that begin a match.

## How rows reach a pattern

| Design | Verdict |
|---|---|
| The lane of alerts, which already carries rows | Not built. It has no measured time, no layers and no slices |
| A group for each row, keyed by its stamp and offset, as `LAG` has | Not built. It pays a hash table's entry for each row, in the fold and again in the pane |
| One aggregate, `ROWS`, that appends each row to a buffer, at about 24 bytes | Built. With a filter for each feeder it took 5.1 cores, at a p99 of 112 ms. With one source for all, the shard was cut in 8 slices and never caught up |
| **The same aggregate, packed in columns as the log is** | Chosen. The two loads took 4.1 cores at 90 ms, and 1.6 cores at 47 ms |

A pattern is thus a query with tumbling windows of 200 ms. Coverage, watermarks, late notices, gaps, checkpoints, forks, layers and sinks apply to it as they are, and `cluster` has no new protocol.
Patterns with one filter, key and set of columns share a fold, and so their rows. The price is a wait of up to 200 ms for the window's end.

## How a shard searches

| Design | Verdict |
|---|---|
| Keep each key's rows and backtrack | Not built, except as the simulator's reference. State would grow with a match's length |
| A fixed limit on a key's attempts | Not built. It would lose matches, and the memory account already stops a pattern that explodes |
| **Attempts that advance together, in order of preference, each with only the values that its expressions need** | Chosen |

A window's rows are screened in two passes, so that only those of keys with an opening row or an attempt under way are sorted and searched. The openings of all of a fold's patterns are in one index.

`PREV` must remember every key, since it may read a row from before the match. In a `HashMap` of byte arrays, two million keys took 7.4 cores, over half of it for garbage, and the cluster fell behind.
In flat arrays they take 5.8 cores, at a p99 of 450 ms.

## What the checks found

- Simulator seed 4000039 found [a fold that went on after it was denied rows](bugs/denied-readings.md). Alarms had the same bug.
- 10,000 patterns in 8 slices found a loop in `SliceJoin.release`, and a search for a reader that was quadratic.
- Flink gave the same matches wherever no row fits two variables. [The manual](../docs/patterns.md#compared-with-flink) has the rest.
- Seed 4000012, with a heap of 1.7 MB and 180 forks, held 817 kB of windows against a limit of 542, because windows that are owed do not wait for room. That looks like [K29](bugs/k29-tiny-memories.md).
  Reserving growth and sharing scratch space did not cure it. The seed passes on a later build, where it makes 56 forks, so the cause is not known to be gone.

The storm's engine took 52, 69 and 81 ns a record before the change, and 57, 61 and 63 after it, in alternate runs on a busy machine. That rules out only a large cost.

## What is left

- `PREV` over millions of keys misses 300 ms, since every row rewrites its key's history.
- Each slice of a fold holds objects for every one of its patterns, which the account does not see, and placement's work grows with queries times forks. So thousands of patterns on one source do badly once it is cut.
- A late row or a gap can change where a key's next match begins. The notice [says so](bugs/notices-of-patterns.md), but the later match has no mark of its own.
