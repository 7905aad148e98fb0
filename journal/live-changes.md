# Changing and showing live definitions

## Replacing a query

`DROP` and `CREATE` in one tick lose records: the old query gives only the windows that have ended, and the new one sees only what
comes next. An hourly total replaced at 10:20 would lack 20 minutes.

| Option | Verdict |
|---|---|
| Replay the log into the new query | Not built. It needs records that retention may have deleted, and folding for a lane whose epochs are closed |
| Fix the instant of the change in advance | Not built. Ticks do not land on a chosen instant, so the old query would end between two ticks, after a batch had been folded for it |
| Start an understudy, as a move to a heavy lane does | Chosen. The catalog, shards and delivery already knew how to join two lives with no line between them |

A move takes over once its next window is whole. That is not enough when the windows differ: from an hour to a minute it would
take over at 10:21, and the hour would never be given. So the two must also have ended their last windows together. The rule is
asked anew at each tick, so an outage that hides one boundary only delays it. The price is a wait of up to a window.

A replaced life could not be treated quite as a moved one. That stays as long as its heir, so a query that is replaced every minute
would grow without bound. And a withdrawn understudy, on expiry, would have taken with it every life that had its start time.

## Adding a column

A plan names columns by position, and `accepted_at` follows the declared ones, so a new column takes the place that old plans
mean by `accepted_at`.

| Option | Verdict |
|---|---|
| Put added columns after `accepted_at` | Not built. Joined columns are there |
| Rewrite the live plans | Not built. A fold's identity and partition follow from its plan, so state would have to move |
| Keep each plan on the schema that it was made for | Chosen. It costs one decoding of a batch for each version in use, and no sharing between versions |

No stored batch changes. A chunk already said how many columns it has, so the reader fills in NULLs or skips the rest.

The entry node's view can be a tick behind. A body or statement that it finds bad is therefore refused only after a fresh tick shows
the same schema, which adds a tick to every such 400. A stream that ignores unknown fields would lose the new value with no error at
all, so there the sequencer refuses batches that were read with an older schema.

## Where the texts are

Only voters keep the text of definitions. Copying it into every view would cost each node about 170 bytes a query, the mean in the
test below, for a statement that is rarely run. So `SHOW CREATE` asks the leader in pages, and the rest is answered from the node's own view.

With 10,000 queries on three local nodes, on a box with a load average over 80, three calls of each took:

| Statement | ms |
|---|---|
| `SHOW QUERIES` | 661, 216, 128 |
| `SHOW CREATE ALL` | 234, 132, 160 |
| `EXPLAIN` | 82, 38, 55 |
| `DESCRIBE` | 27, 45, 24 |

Replacing all 10,000 in one request took 1.2 s, and creating them 1.5 s.

Mixing `SHOW` with changes in one request was considered and refused: a listing that fails after the changes are applied has no
honest status code.
