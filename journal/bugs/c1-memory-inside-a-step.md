# C1: one query and a small body put every node in a crash loop

It was on the first list of known bugs.

## How it showed

Six queries, with bodies of 5 kB to 12 MB, ran every replica out of memory, and again at each start. `DROP` changed nothing, since a dropped query
still owes its last windows.

## The cause

A shard looked at its room between windows, and between blocks of 1,024 readings. Inside those nothing had a limit.

| Held | Where |
|---|---|
| Every group's computed text key | `ORDER BY`, even with `LIMIT 1` |
| Every operand's text, for a whole block | Alarms' conditions, and any text that was not outermost in a window's expressions |
| Each key's reported values | `REPORT` |
| One record, as often as it had come | `LAG` and `SESSION`, where equal records are one group with a count |
| One row with the same long value in each column | Any window |

## The fix

- All that a shard does for a query goes through `QueryWork.attempt`, on one `Effort`. Evaluators there are strict: they give the right value or
  throw `BrokenOff`. The query is then shed as one that outgrows its room is. No `Evaluator` can be made without an `Effort`.
- That effort looks at the alarm's size whenever work is counted, so once for each value of a report or record.
- So that no query which used to finish is stopped, texts are made for a few rows at a time, an operand's text stops counting once it has been used,
  and `ORDER BY` lets go of the keys that are beaten.
- For a crash that no limit foresees, see [work that was given up](c2-abandoned-work.md).

Checking a flag after each evaluation, as the fold step does, was the other way. One forgotten check would have let a NULL that means nothing into a result.

## The tests

`StepWorkTest`, and `long_rows` in the soak.

## The cost

A query whose `ORDER BY` texts or passing texts take over twice a step's output is stopped, where it might have finished on a heap that was otherwise empty.
